package retention

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
)

const (
	// pageBytes bounds a reply of Prune, beside api.MaxPruned.
	pageBytes = 16 << 20
	// deleteFor is how long one call goes on to further batches. Each batch has its successors checked just before.
	deleteFor = 10 * time.Second
)

// A Repository adds the calls with which Prune deletes. They are a user's, so it works while rules are paused.
type Repository interface {
	Cluster
	GetSnapshot(context.Context, *api.GetSnapshotRequest) (*api.GetSnapshotResponse, error)
	DeleteSnapshot(context.Context, *api.DeleteSnapshotRequest) (*api.DeleteSnapshotResponse, error)
}

// Prune runs a rule once, and deals with one page of the snapshots that are due. Unlike a namespace's
// rule, it also selects snapshots that have an expiry, and it fails if it cannot list a shard.
func Prune(ctx context.Context, repository Repository, sizes Sizes, req *api.PruneRequest, scope Scope) (*api.PruneResponse, error) {
	p := &pruning{repository: repository, req: req, scope: scope, only: map[string]bool{}, page: map[string]selected{}}
	p.listing = listing{
		cluster: repository, sizes: sizes, namespace: req.Namespace, labels: req.Rule.Labels, sideBySide: scope.SideBySide,
		rule: req.Rule, now: scope.Now, once: true, withSizes: req.DryRun,
	}
	for _, id := range req.Only {
		p.only[id] = true
	}
	after, runName, err := parsePageToken(req.PageToken)
	if err != nil {
		return nil, err
	}
	p.after = after
	err = p.findPage(ctx, cmp.Or(runName, rand.Text()))
	reply := &api.PruneResponse{Examined: p.found.examined, NowUnixMs: scope.Now, Incomplete: errors.Is(err, errOutOfTime), Abandoned: p.found.abandoned}
	if err != nil && !reply.Incomplete {
		return nil, err
	}
	// With `only`, callers go by the flag to tell whether an unlisted snapshot is gone. A lack of memory leaves none unlisted.
	if len(req.Only) == 0 {
		reply.Incomplete = reply.Incomplete || p.incomplete || p.found.incomplete
	}
	page := p.cutPage()
	stop := time.Now().Add(deleteFor)
	for batch := range slices.Chunk(page, sizes.Page) {
		pruned, err := p.dealWith(ctx, batch)
		if err != nil && len(reply.Snapshots) == 0 {
			return nil, err
		}
		if err != nil { // The caller hears of what is done, and then meets this error on the next page.
			break
		}
		reply.Snapshots = append(reply.Snapshots, pruned...)
		if time.Now().After(stop) {
			break
		}
	}
	if done := len(reply.Snapshots); p.beyond != nil || done < len(page) {
		reply.NextPageToken = pageToken(page[done-1].Snapshot, p.found.name)
	} else if p.lastConsidered != nil {
		reply.NextPageToken = pageToken(p.lastConsidered, p.found.name)
	}
	return reply, nil
}

// A pruning is the visitor that collects one page. That has the oldest, so that no ancestor outlasts the marks which lead to it.
type pruning struct {
	listing
	repository Repository
	req        *api.PruneRequest
	scope      Scope
	only       map[string]bool
	after      *api.Snapshot // the page begins after this one

	found *run
	// Unless chosen is nil, the page has none but those snapshots.
	chosen map[string]bool
	// lastConsidered is the last snapshot that was taken from a remembered run, if more may be due.
	lastConsidered *api.Snapshot

	chosenListed        int
	examined, abandoned int64
	page                map[string]selected
	bytes               int           // of the page
	beyond              *api.Snapshot // the first that has not fitted, or nil
}

// A selected is a snapshot of the page. It is not due if it is there only because the request names it.
type selected struct {
	*candidate
	due bool
}

func (p *pruning) begin() {
	if p.chosen == nil {
		p.found.due, p.found.cutAt = nil, nil
	}
	p.clearPage()
	p.again()
}

func (p *pruning) again() {
	p.chosenListed = 0
	p.examined = 0
	p.abandoned = 0
}

func (p *pruning) clearPage() {
	p.page = map[string]selected{}
	p.bytes = 0
	p.beyond = nil
}

func (p *pruning) shardFailed(err error) error           { return err }
func (p *pruning) flush(context.Context) error           { return nil }
func (p *pruning) keepsAbandoned(snapshots []*candidate) { p.abandoned += int64(len(snapshots)) }

func (p *pruning) visit(_ context.Context, listed *api.Snapshot, due []*candidate) error {
	if listed != nil {
		p.examined++
		if p.chosen[listed.Id] {
			p.chosenListed++
		}
		if p.only[listed.Id] && !p.page[listed.Id].due {
			p.offer(selected{&candidate{Snapshot: listed}, false})
		}
	}
	for _, c := range due {
		if p.chosen == nil {
			p.found.add(asDue(c.Snapshot))
		}
		if p.chosen == nil || p.chosen[c.Id] {
			p.offer(selected{c, true})
		}
	}
	if time.Now().After(p.scope.Until) {
		return errOutOfTime
	}
	return nil
}

func (p *pruning) offer(s selected) {
	tooOld := newestFirst(s.Snapshot, p.after) >= 0
	tooNew := p.beyond != nil && newestFirst(s.Snapshot, p.beyond) <= 0
	if tooOld || tooNew {
		return
	}
	p.page[s.Id] = s
	p.bytes += s.size()
	if len(p.page) > 2*p.sizes.Pruned || p.bytes > 2*pageBytes {
		p.cutPage()
	}
}

// cutPage drops what does not fit, and returns the rest, oldest first.
func (p *pruning) cutPage() []selected {
	all := slices.SortedFunc(maps.Values(p.page), func(a, b selected) int { return newestFirst(b.Snapshot, a.Snapshot) })
	var fit int
	for p.bytes = 0; fit < min(len(all), p.sizes.Pruned) && p.bytes < pageBytes; fit++ {
		p.bytes += all[fit].size()
	}
	for _, s := range slices.Backward(all[fit:]) {
		delete(p.page, s.Id)
		p.beyond = s.Snapshot
	}
	return all[:fit]
}

// size is about how many bytes a snapshot may add to the reply.
func (s selected) size() int { return proto.Size(s.Snapshot) + len(s.newer)*len(s.Id) }

// dealWith decides the outcome for each of a batch, and deletes unless this is a dry run.
func (p *pruning) dealWith(ctx context.Context, batch []selected) ([]*api.Pruned, error) {
	var all []*api.Pruned
	var due []*candidate
	outcomes := map[*candidate]*api.Pruned{}
	for _, s := range batch {
		outcomes[s.candidate] = &api.Pruned{Snapshot: s.Snapshot, Outcome: api.PruneSpared}
		all = append(all, outcomes[s.candidate])
		if s.due {
			due = append(due, s.candidate)
		}
	}
	var doomed []*candidate
	err := p.lookUpNames(ctx, due, func(c *candidate, named bool) {
		outcomes[c].Outcome = api.PruneDue
		if named {
			outcomes[c].Outcome = api.PruneNamed
		}
		if !named || p.only[c.Id] {
			doomed = append(doomed, c)
		}
	})
	if err != nil || p.req.DryRun {
		return all, err
	}
	intact, err := p.checkSuccessors(ctx, doomed)
	if err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(p.sizes.AtOnce)
	for _, c := range doomed {
		successors := idsOf(c.successors())
		switch pruned := outcomes[c]; {
		case slices.ContainsFunc(successors, func(id string) bool { return !intact[id] }):
			pruned.Outcome = api.PruneSpared
		case pruned.Outcome == api.PruneNamed:
			pruned.InFavourOf = successors
		default:
			group.Go(func() (err error) {
				ctx, cancel := context.WithTimeout(ctx, callTimeout)
				defer cancel()
				req := &api.DeleteSnapshotRequest{Snapshot: c.Id, InFavourOf: successors, Undeletions: new(c.Undeletions), Caller: p.req.Caller}
				pruned.Outcome, err = DeletePruned(ctx, p.repository.DeleteSnapshot, req, p.req.SkipTrash)
				return err
			})
		}
	}
	return all, group.Wait()
}

// checkSuccessors says, for each snapshot that is kept in place of some others, whether it is still
// there, and expires no sooner than it did in the listing. It fails if one is there, but cannot be restored.
func (p *pruning) checkSuccessors(ctx context.Context, doomed []*candidate) (intact map[string]bool, _ error) {
	displaces := displacedBy(doomed)
	intact = map[string]bool{}
	for _, c := range doomed {
		for _, kept := range c.successors() {
			if _, checked := intact[kept.Id]; checked {
				continue
			}
			reply, err := call(ctx, p.repository.GetSnapshot, &api.GetSnapshotRequest{Snapshot: kept.Id, OnlyIfIntact: true, InsteadOf: displaces[kept.Id]})
			reason := api.ReasonOf(err)
			gone := reason == api.SnapshotDeleted || reason == api.NotFound
			if err != nil && !gone {
				return nil, during("nothing more is deleted in favour of "+kept.Id, err)
			}
			intact[kept.Id] = !gone && outlasts(reply.Snapshot, kept.Snapshot)
		}
	}
	return intact, nil
}

// spares are the reasons for which a shard keeps a snapshot that a rule has made due.
var spares = []api.Reason{api.SnapshotNamed, api.NameMoved, api.SandboxHead, api.SnapshotUndeleted}

// DeletePruned completes and sends the deletion of a snapshot that Prune has found to be due, and returns the outcome.
func DeletePruned(ctx context.Context, send func(context.Context, *api.DeleteSnapshotRequest) (*api.DeleteSnapshotResponse, error),
	req *api.DeleteSnapshotRequest, skipTrash bool,
) (outcome string, _ error) {
	req.Pruning = true
	if !skipTrash {
		req.TrashForMs = api.DefaultTrash.Milliseconds()
	}
	reply, err := send(ctx, req)
	switch {
	case slices.Contains(spares, api.ReasonOf(err)), reply.GetSpared(), reply.GetReplacedBy() != "":
		return api.PruneSpared, nil
	case err != nil:
		return "", err
	}
	return api.PruneDeleted, nil
}

// during says what a call was for. The error keeps its reason and its cause, by which the caller decides whether to retry.
func during(what string, err error) error {
	reason := api.ReasonOf(err)
	message := err.Error()
	if stated, ok := errors.AsType[*connect.Error](err); ok {
		message = strings.TrimPrefix(stated.Message(), string(reason)+": ")
	}
	return api.CauseOf(err).Errorf(reason, "%s: %s", what, message)
}
