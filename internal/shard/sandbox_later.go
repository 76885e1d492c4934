package shard

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/expiry"
	"github.com/tidemark/tidemark/internal/catalog/sandbox"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/store/pace"
)

// A sandbox whose head is lost can only be rolled back, and its shard may not have noticed the loss. So an expiry, a rule by
// age or prune deletes a checkpoint only once the shard has read what the next checkpoint adds to it. That one can then be
// restored if this one could, and goes by the same rule. So the newest checkpoint that can be restored always stays, and
// each layer is read about once. A deletion in favour of successors reads those instead (see replace.go).

const (
	// laterChecksAtOnce is how many checkpoints of a batch are read side by side.
	laterChecksAtOnce = 32
	// laterCheckTries is how often a check asks a store that fails quickly.
	laterCheckTries = 3
)

// A laterCheck finds out whether a later checkpoint can take the place of one that is due.
type laterCheck struct {
	doomed schema.Snapshot
	life   catalog.Lifespan
	later  ids.Snapshot
	// layers are those of the later checkpoint that the doomed one may do without.
	layers []schema.Layer
	// problem says why the doomed one must stay, if it must. It is errSpared if the store cannot change that.
	problem error
}

func (c *laterCheck) mustRead() bool { return c.problem == nil && len(c.layers) > 0 }

// planLaterCheck asks the catalog alone. A snapshot that is in no sandbox gets a check with nothing to read.
func (s Successors) planLaterCheck(id ids.Snapshot) (*laterCheck, error) {
	view := s.Arbiter.Committed()
	doomed, gone := view.LiveOrTrashed(id)
	if gone != nil || doomed.Checkpoint.Sandbox == 0 {
		return &laterCheck{}, view.Err()
	}
	box, found := view.Sandbox(doomed.Checkpoint.Sandbox)
	if !found {
		return &laterCheck{}, view.Err()
	}
	c := &laterCheck{doomed: doomed, life: catalog.LifespanOf(view.View, doomed), problem: errSpared}
	if c.life.Kept { // It may be the head now, and no longer in the decision.
		return c, view.Err()
	}
	// After a rollback, the next checkpoint may be known to be damaged, and may stay for good.
	candidates := []ids.Snapshot{box.Head}
	if next, _ := sandbox.Checkpoints(view.View, box.ID, doomed.Checkpoint.Sequence, 1); len(next) > 0 {
		candidates = []ids.Snapshot{next[0].ID, box.Head}
	}
	state := view.State()
	for _, candidate := range candidates {
		later := s.lookUpSuccessor(view, &state, candidate)
		if later.problem != nil {
			continue
		}
		c.layers = s.layersAtStake([]successor{later}, displaced{candidate: {id}})[candidate]
		c.later = candidate
		c.problem = nil
		break
	}
	return c, view.Err()
}

// runLaterChecks reads the layers of some checks, and sets their problems. Each
// check asks the store by itself, so an object that hangs counts against no other.
func (s Successors) runLaterChecks(ctx context.Context, checks []*laterCheck) {
	objects := 0
	for _, c := range checks {
		objects += countObjects(c.layers)
	}
	turn, err := s.admission.checking.Enter(ctx, checks[0].doomed.Namespace, objects)
	if err != nil {
		for _, c := range checks {
			c.problem = err
		}
		return
	}
	defer turn.End()
	checks = sandboxesInTurn(checks)
	workers := min(len(checks), laterChecksAtOnce)
	ctx = store.AmongCalls(ctx, workers)
	var taken atomic.Int32
	work := func() {
		for n := int(taken.Add(1)); n <= len(checks); n = int(taken.Add(1)) {
			checks[n-1].problem = s.readLater(ctx, checks[n-1])
		}
	}
	s.SideBySide.Run(slices.Repeat([]func(){work}, workers))
}

// sandboxesInTurn puts each sandbox's first check before any second, so that one sandbox whose objects all hang cannot take every place.
func sandboxesInTurn(checks []*laterCheck) []*laterCheck {
	seen := map[uint64]int{}
	round := map[*laterCheck]int{}
	for _, c := range checks {
		round[c] = seen[c.doomed.Checkpoint.Sandbox]
		seen[c.doomed.Checkpoint.Sandbox]++
	}
	return slices.SortedStableFunc(slices.Values(checks), func(a, b *laterCheck) int { return cmp.Compare(round[a], round[b]) })
}

// readLater returns nil if the store has every byte of a check's layers. It reports damage, as any reader does.
func (s Successors) readLater(ctx context.Context, c *laterCheck) error {
	left := slices.Clone(c.layers)
	for try := 1; ; try++ {
		verdicts, err := s.store.ReadAll(pace.As(ctx, pace.Background), left)
		for _, layer := range left {
			if intact, answered := verdicts[layer.ID]; answered && !intact {
				s.losses.suspect(layer.ID)
				return errSpared
			}
		}
		left = slices.DeleteFunc(left, func(l schema.Layer) bool { return verdicts[l.ID] })
		if len(left) == 0 {
			return nil
		}
		if ctx.Err() != nil || try == laterCheckTries {
			return s.unanswered(c.later, err)
		}
	}
}

// checkLater returns nil if prune may delete a snapshot that has no successors, as far as its sandbox is concerned.
func (s Successors) checkLater(ctx context.Context, id ids.Snapshot) error {
	c, err := s.planLaterCheck(id)
	if err != nil || !c.mustRead() {
		return cmp.Or(err, c.problem)
	}
	ctx, cancel := context.WithTimeout(ctx, verifyTimeout+readTimeout)
	defer cancel()
	turn, err := s.admission.replacing.Enter(ctx, "all callers", 1)
	if err != nil {
		return err
	}
	defer turn.End()
	s.runLaterChecks(ctx, []*laterCheck{c})
	return c.problem
}

// withoutNeededCheckpoints leaves out the checkpoints that have no successors, unless later ones can take their place.
// It returns the rest even if it fails. The error is Overloaded if a repeat would get further.
func (s Expiries) withoutNeededCheckpoints(ctx context.Context, batch []expiry.Deleting, successors map[ids.Snapshot][]ids.Snapshot) (rest []expiry.Deleting, _ error) {
	var checks []*laterCheck
	for _, d := range batch {
		if len(successors[d.ID]) > 0 {
			rest = append(rest, d)
			continue
		}
		c, err := s.successors.planLaterCheck(d.ID)
		switch {
		case err != nil:
			return nil, err
		case c.mustRead():
			checks = append(checks, c)
		case c.problem == nil:
			rest = append(rest, d)
		}
	}
	if len(checks) == 0 {
		return rest, nil
	}
	ctx, cancel := context.WithTimeout(ctx, verifyTimeout+readTimeout)
	defer cancel()
	checks, failure := s.withoutSparedAnyway(ctx, checks)
	if len(checks) == 0 {
		return rest, failure
	}
	s.successors.runLaterChecks(ctx, checks)
	for _, c := range checks {
		switch {
		case c.problem == nil:
			rest = append(rest, expiry.Deleting{ID: c.doomed.ID})
		case errors.Is(c.problem, errStillReading):
			failure = api.Errorf(api.Overloaded, "%v", c.problem)
		case !errors.Is(c.problem, errSpared):
			failure = cmp.Or(failure, c.problem)
		}
	}
	return rest, failure
}

// withoutSparedAnyway leaves out the checkpoints that a name, an undeletion or a pause keeps. They
// are due at every pass, and the next ones would be read each time. It returns the rest even if it fails.
func (s Expiries) withoutSparedAnyway(ctx context.Context, checks []*laterCheck) (rest []*laterCheck, _ error) {
	grace, err := decideInBackground(ctx, s, func(tx *catalog.Tx) (catalog.Grace, error) { return tx.Grace(), expiry.MayRetain(tx.State) })
	if err != nil {
		return nil, err
	}
	var onceNamed []expiry.Deleting
	byID := map[ids.Snapshot]*laterCheck{}
	for _, c := range checks {
		switch {
		case c.life.Spared(grace):
		case c.doomed.Intent == 0:
			rest = append(rest, c)
		default:
			onceNamed = append(onceNamed, expiry.Deleting{ID: c.doomed.ID})
			byID[c.doomed.ID] = c
		}
	}
	if len(onceNamed) == 0 {
		return rest, nil
	}
	ctx, cancel := context.WithTimeout(ctx, verifyTimeout/2)
	defer cancel()
	nameless, err := s.clearAll(ctx, onceNamed) // with no intents, this only asks
	for _, d := range nameless {
		rest = append(rest, byID[d.ID])
	}
	return rest, err
}
