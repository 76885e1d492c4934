package shard

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A squash, a rule and prune each delete snapshots in favour of others, their successors. All take the same steps:
//
//  1. The successors' shards ask the store about them (checkSuccessors). That may be slow.
//  2. The shard that deletes lists the attempt (see replacements).
//  3. It asks the successors' shards whether they are still there (ConfirmSuccessors).
//  4. It deletes, in a decision that fails if the attempt has ended.
//
// The caller's word is not enough, because its request may be late. If a forced start could still
// lose a successor, the deleted snapshot stays in reserve (see catalog/reserve.go).

// maxSuccessors is how many snapshots one may be deleted in favour of.
const maxSuccessors = maxKeepLast

// replicasWaitMs is how long step 3 waits for lagging replicas, which saves a reserve.
const replicasWaitMs = 50

var (
	errAttemptEnded = errors.New("the deletion was too slow to rely on the snapshots that are kept, and must ask about them again")
	errSpared       = errors.New("a snapshot that was to be kept is not there")
)

// A confirmation is the result of steps 2 and 3.
type confirmation struct {
	attempt *replacementAttempt
	found   map[string]*api.Snapshot // by ID
	lagging map[ids.Shard]bool       // the shards whose successors some replica may lack
	failure error                    // of a shard that did not answer; its snapshots are not found
}

// confirm takes steps 2 and 3. The caller must finish the attempt.
func (s *Shard) confirm(ctx context.Context, namespace string, doomed, successors []ids.Snapshot) confirmation {
	c := confirmation{attempt: s.replacements.begin(namespace, doomed), found: map[string]*api.Snapshot{}, lagging: map[ids.Shard]bool{}}
	byShard := map[ids.Shard][]string{}
	for _, id := range successors {
		byShard[id.Shard] = append(byShard[id.Shard], id.String())
	}
	ctx, cancel := context.WithTimeout(ctx, verifyTimeout)
	defer cancel()
	for _, shard := range slices.Sorted(maps.Keys(byShard)) {
		distinct := slices.Compact(slices.Sorted(slices.Values(byShard[shard])))
		reply, err := s.Peers.ConfirmSuccessors(ctx, &api.ConfirmSuccessorsRequest{Shard: uint32(shard), Snapshots: distinct, ReplicasWaitMs: replicasWaitMs})
		if err != nil {
			c.failure = fmt.Errorf("asking shard %d about the snapshots that are kept: %v", shard, err)
		}
		c.lagging[shard] = reply.GetReplicasLag()
		for _, found := range reply.GetSnapshots() {
			c.found[found.Id] = found
		}
	}
	return c
}

// outlast reports whether all of some successors are there, in a snapshot's namespace, and expire no sooner than it.
func (c confirmation) outlast(doomed schema.Snapshot, successors []ids.Snapshot) bool {
	for _, id := range successors {
		found := c.found[id.String()]
		if found == nil || found.Namespace != doomed.Namespace {
			return false
		}
		if found.ExpiresUnixMs != 0 && (doomed.Expires == 0 || found.ExpiresUnixMs < doomed.Expires) {
			return false
		}
	}
	return true
}

// atRisk returns those of some successors that a forced start could lose.
func (c confirmation) atRisk(successors []ids.Snapshot) []ids.Snapshot {
	return slices.DeleteFunc(slices.Clone(successors), func(id ids.Snapshot) bool { return !c.lagging[id.Shard] })
}

// A deletionCheck is step 4 for one snapshot, as the decision that deletes it has read it.
type deletionCheck func(doomed schema.Snapshot) error

// A deletion is one request to delete a snapshot, in favour of a copy, or of newer ones that the caller has checked, or of nothing.
type deletion struct {
	id, replacement ids.Snapshot
	kept            []ids.Snapshot
	pruning         bool // the caller chose it as retention would
	// copied is the result of step 1. A request takes that step once, or it could never finish with a copy that takes several calls to read.
	copied *api.Snapshot
	// atRisk lists those of kept that a forced start could lose, as the last step 3 has found.
	atRisk []ids.Snapshot
	// These are the last result of findNamedCopies, which only a plain deletion needs.
	named, inDoubt, asked []ids.Snapshot
}

// isPlain reports whether the caller has named no successor, and has not chosen the snapshot as retention would.
func (d deletion) isPlain() bool { return d.replacement.Serial == 0 && len(d.kept) == 0 && !d.pruning }

// apply deletes the snapshot, or returns the intent that shard 0 must clear first.
func (d deletion) apply(tx *catalog.Tx, cleared uint64) (toClear uint64) {
	doomed, gone := tx.Snapshot(d.id)
	if gone == nil && d.isPlain() {
		return tx.DeleteOriginal(doomed, d.heirs(doomed), d.inDoubt, cleared)
	}
	if len(d.kept) == 0 && !d.pruning {
		return tx.ReplaceSnapshot(d.id, d.replacement, cleared)
	}
	if gone != nil {
		return 0
	}
	return tx.DisplaceSnapshot(doomed, d.atRisk, cleared)
}

// heirs returns the copies that may have a snapshot's former names. One that was noted too late to be asked about counts.
func (d deletion) heirs(doomed schema.Snapshot) []ids.Snapshot {
	late := slices.DeleteFunc(slices.Clone(doomed.NamedCopies), func(id ids.Snapshot) bool { return slices.Contains(d.asked, id) })
	return slices.Concat(d.named, late)
}

// findNamedCopies follows a snapshot's names from copy to copy, and returns the copies that have names now, those about which a
// shard has not answered, and all that it has asked about. The notes alone would not do, because they outlast the names and the copies.
func (s *Shard) findNamedCopies(ctx context.Context, id ids.Snapshot) (named, inDoubt, asked []ids.Snapshot) {
	original, gone := s.Arbiter.Committed().Snapshot(id)
	if gone != nil || len(original.NamedCopies) == 0 {
		return nil, nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, lookUpTimeout)
	defer cancel()
	asked = slices.Clone(original.NamedCopies)
	for i := 0; i < len(asked); i++ {
		further, err := s.copiesOfNameless(ctx, asked[i])
		if api.ReasonOf(err) == api.SnapshotNamed {
			named = append(named, asked[i])
		} else if err != nil {
			inDoubt = append(inDoubt, asked[i])
		}
		for _, text := range further {
			if next, err := ids.ParseSnapshot(text); err == nil && next != id && !slices.Contains(asked, next) {
				asked = append(asked, next)
			}
		}
	}
	return named, inDoubt, asked
}

// copiesOfNameless fails unless a snapshot has no name, and returns the copies to which its names may have gone.
// It asks in that order, because a move is noted before it is made.
func (s *Shard) copiesOfNameless(ctx context.Context, id ids.Snapshot) ([]string, error) {
	_, err := s.Peers.ClearSnapshot(ctx, &api.Intent{Snapshot: id.String()}) // With no intent, this changes nothing.
	if err != nil {
		return nil, err
	}
	reply, err := s.Peers.ConfirmSuccessors(ctx, &api.ConfirmSuccessorsRequest{Shard: uint32(id.Shard), Snapshots: []string{id.String()}})
	return reply.GetNamedCopies(), err
}

// prepareDeletion takes steps 1 to 3. The check fails once done has been called.
func (s *Shard) prepareDeletion(ctx context.Context, d *deletion) (check func(*catalog.Tx) error, done func()) {
	if d.isPlain() {
		d.named, d.inDoubt, d.asked = s.findNamedCopies(ctx, d.id)
	}
	if d.replacement.Serial == 0 && len(d.kept) == 0 {
		return func(*catalog.Tx) error { return nil }, func() {}
	}
	mayGo, done := s.askAboutSuccessors(ctx, d)
	return func(tx *catalog.Tx) error {
		doomed, gone := tx.Snapshot(d.id)
		if gone != nil {
			return nil
		}
		if d.pruning && !tx.CheckpointDisplaced(doomed, len(d.kept)) {
			return errSpared
		}
		return mayGo(doomed)
	}, done
}

func (s *Shard) askAboutSuccessors(ctx context.Context, d *deletion) (_ deletionCheck, done func()) {
	fail := func(err error) (deletionCheck, func()) { return func(schema.Snapshot) error { return err }, func() {} }
	listed, gone := s.Arbiter.Committed().Snapshot(d.id)
	if gone != nil { // nothing is read for a repeat, which needs no right to the successors
		return fail(errAttemptEnded)
	}
	turn, err := s.Admission.replacing.Enter(ctx, "all callers", 1)
	if err != nil {
		return fail(err)
	}
	defer turn.End()
	if d.replacement.Serial != 0 && d.copied == nil {
		d.copied, err = s.askAboutCopy(ctx, d.id, d.replacement, listed.Namespace)
		if err != nil {
			return fail(err)
		}
	}
	successors := d.kept
	if d.copied != nil {
		successors = []ids.Snapshot{d.replacement}
	}
	c := s.confirm(ctx, listed.Namespace, []ids.Snapshot{d.id}, successors)
	d.atRisk = c.atRisk(d.kept)
	return func(doomed schema.Snapshot) error {
		switch {
		case c.attempt.hasEnded():
			return errAttemptEnded
		case c.failure != nil:
			return c.failure
		case d.copied != nil:
			return checkIsCopy(doomed, d.copied, c.found[d.copied.Id])
		case !c.outlast(doomed, d.kept):
			return errSpared
		}
		return nil
	}, func() { s.replacements.finish(c.attempt) }
}

// askAboutCopy is step 1 for a squash.
func (s *Shard) askAboutCopy(ctx context.Context, id, replacement ids.Snapshot, namespace string) (*api.Snapshot, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*verifyTimeout)
	defer cancel()
	found, err := s.Peers.CheckCopy(ctx, &api.CheckCopyRequest{Snapshot: replacement.String(), Namespace: namespace})
	switch reason := api.ReasonOf(err); {
	case reason == api.NotFound || reason == api.SnapshotDeleted || reason == api.InvalidArgument:
		return nil, api.CauseOf(err).Errorf(reason, "replaced_by: %v stays, since %v cannot take its place: %v", id, replacement, err)
	case reason == api.LayerCondemned || reason == api.WrongKey:
		return nil, api.Errorf(api.InvalidArgument, "replaced_by: %v stays, since %v cannot be restored: %v", id, replacement, err)
	case err != nil:
		return nil, fmt.Errorf("asking the shard of the copy: %v", err)
	}
	return found, nil
}

// checkIsCopy compares a snapshot with its copy, as steps 1 and 3 have found that.
func checkIsCopy(original schema.Snapshot, found, confirmed *api.Snapshot) error {
	switch {
	case found.Namespace != original.Namespace || found.CreatedUnixMs != original.Created:
		return api.Errorf(api.InvalidArgument, "replaced_by: %v is not a copy of %v; publish it with copy_of", found.Id, original.ID)
	case confirmed == nil: // the next try learns in step 1 whether that is final
		return fmt.Errorf("the copy %s has just gone, or is being replaced itself", found.Id)
	case confirmed.ExpiresUnixMs != original.Expires:
		// The user has changed the expiry since the copy was published, so the copy might expire too soon.
		return api.Errorf(api.InvalidArgument, "replaced_by: the copy has another expiry than the snapshot; delete the copy, and make it again")
	}
	return nil
}
