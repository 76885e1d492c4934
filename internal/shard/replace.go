package shard

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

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
// The caller's word is not enough, because its request may be late. The answer of step 3 leaves only once the
// successors are shipped (W1), so no recovery can lose them and keep the deletion.

// maxSuccessors is how many snapshots one may be deleted in favour of.
const maxSuccessors = maxKeepLast

var (
	errAttemptEnded = errors.New("the deletion was too slow to rely on the snapshots that are kept, and must ask about them again")
	errSpared       = errors.New("a snapshot that was to be kept is not there")
)

// A confirmation is the result of steps 2 and 3.
type confirmation struct {
	attempt *replacementAttempt
	found   map[string]*api.Snapshot // by ID
	failure error                    // of a shard that did not answer; its snapshots are not found
}

// confirm takes steps 2 and 3. The caller must finish the attempt.
func (s Successors) confirm(ctx context.Context, namespace string, doomed, successors []ids.Snapshot) confirmation {
	if left := s.recallLeases(doomed); left > 0 && s.sleep != nil {
		s.sleep(ctx, left)
	}
	c := confirmation{attempt: s.replacements.begin(namespace, doomed), found: map[string]*api.Snapshot{}}
	if s.recallLeases(doomed) > 0 { // A pin under a lease would show the snapshot without ending the attempt.
		c.attempt.end()
	}
	asked := byShard(successors)
	ctx, cancel := context.WithTimeout(ctx, verifyTimeout)
	defer cancel()
	var mu sync.Mutex
	var calls []func()
	for _, shard := range slices.Sorted(maps.Keys(asked)) {
		calls = append(calls, func() {
			reply, err := s.Peers.ConfirmSuccessors(ctx, &api.ConfirmSuccessorsRequest{Shard: uint32(shard), Snapshots: asked[shard]})
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				c.failure = fmt.Errorf("asking shard %d about the snapshots that are kept: %v", shard, err)
			}
			for _, found := range reply.GetSnapshots() {
				c.found[found.Id] = found
			}
		})
	}
	s.SideBySide.Run(calls)
	return c
}

// byShard returns the distinct IDs of each shard.
func byShard(snapshots []ids.Snapshot) map[ids.Shard][]string {
	groups := map[ids.Shard][]string{}
	for _, id := range snapshots {
		groups[id.Shard] = append(groups[id.Shard], id.String())
	}
	for shard, group := range groups {
		slices.Sort(group)
		groups[shard] = slices.Compact(group)
	}
	return groups
}

// outlast reports whether all of some successors are there, in a snapshot's namespace, and last as long as it.
func (c confirmation) outlast(namespace string, doomed catalog.Lifespan, successors []ids.Snapshot) bool {
	for _, id := range successors {
		found := c.found[id.String()]
		if found == nil || found.Namespace != namespace {
			return false
		}
		if !catalog.ShownLifespan(found).Outlasts(doomed) {
			return false
		}
	}
	return true
}

// A deletionCheck is step 4 for one snapshot, as the decision that deletes it has read it.
type deletionCheck func(doomed schema.Snapshot, life catalog.Lifespan) error

// A deletion is one request to delete a snapshot, in favour of a copy, or of newer ones that the caller has checked, or of nothing.
type deletion struct {
	id, replacement ids.Snapshot
	kept            []ids.Snapshot
	pruning         bool // the caller chose it as retention would
	purges          bool // it takes the snapshot out of the trash too
	// copied is the result of step 1. A request takes that step once, or it could never finish with a copy that takes several calls to read.
	copied *api.Snapshot
	// laterIsRead says the same of checkLater.
	laterIsRead bool
}

func (d *deletion) hasSuccessors() bool { return d.replacement.Serial != 0 || len(d.kept) > 0 }

// prepareDeletion takes steps 1 to 3. The check fails once done has been called.
func (s Successors) prepareDeletion(ctx context.Context, d *deletion) (check func(*catalog.Tx) error, done func()) {
	if !d.hasSuccessors() && !d.pruning {
		return func(*catalog.Tx) error { return nil }, func() {}
	}
	mayGo, done := s.askAboutSuccessors(ctx, d)
	return func(tx *catalog.Tx) error {
		doomed, found := tx.AtStake(d.id, d.purges)
		if !found {
			return nil
		}
		life := catalog.LifespanOf(&tx.View, doomed)
		spared := life.Spared(tx.Grace())
		switch {
		case !d.pruning:
		case spared && doomed.Undeletions > 0:
			return schema.ErrUndeleted
		case spared, !tx.CheckpointDisplaced(doomed, len(d.kept)):
			return errSpared
		}
		return mayGo(doomed, life)
	}, done
}

func (s Successors) askAboutSuccessors(ctx context.Context, d *deletion) (_ deletionCheck, done func()) {
	answer := func(err error) (deletionCheck, func()) {
		return func(schema.Snapshot, catalog.Lifespan) error { return err }, func() {}
	}
	if d.laterIsRead && !d.hasSuccessors() {
		return answer(nil)
	}
	view := s.Arbiter.Committed()
	read := view.Snapshot
	if d.purges {
		read = view.LiveOrTrashed
	}
	listed, gone := read(d.id)
	if gone != nil { // nothing is read for a repeat, which needs no right to the successors
		return answer(errAttemptEnded)
	}
	if !d.hasSuccessors() {
		err := s.checkLater(ctx, d.id)
		d.laterIsRead = err == nil
		return answer(err)
	}
	turn, err := s.admission.replacing.Enter(ctx, "all callers", 1)
	if err != nil {
		return answer(err)
	}
	defer turn.End()
	if d.replacement.Serial != 0 && d.copied == nil {
		d.copied, err = s.askAboutCopy(ctx, d.id, d.replacement, listed.Namespace)
		if err != nil {
			return answer(err)
		}
	}
	successors := d.kept
	if d.copied != nil {
		successors = []ids.Snapshot{d.replacement}
	}
	c := s.confirm(ctx, listed.Namespace, []ids.Snapshot{d.id}, successors)
	return func(doomed schema.Snapshot, life catalog.Lifespan) error {
		switch {
		case c.attempt.hasEnded():
			return errAttemptEnded
		case c.failure != nil:
			return c.failure
		case d.copied != nil:
			return checkIsCopy(doomed, life, d.copied, c.found[d.copied.Id])
		case !c.outlast(doomed.Namespace, life, d.kept):
			return errSpared
		}
		return nil
	}, func() { s.replacements.finish(c.attempt) }
}

// askAboutCopy is step 1 for a squash.
func (s Successors) askAboutCopy(ctx context.Context, id, replacement ids.Snapshot, namespace string) (*api.Snapshot, error) {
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
func checkIsCopy(original schema.Snapshot, life catalog.Lifespan, found, confirmed *api.Snapshot) error {
	switch {
	case found.Namespace != original.Namespace || found.CreatedUnixMs != original.Created:
		return api.Errorf(api.InvalidArgument, "replaced_by: %v is not a copy of %v; publish it with copy_of", found.Id, original.ID)
	case confirmed == nil: // the next try learns in step 1 whether that is final
		return fmt.Errorf("the copy %s has just gone, or is being replaced itself", found.Id)
	case confirmed.ExpiresUnixMs != original.Expires, !catalog.ShownLifespan(confirmed).Outlasts(life):
		// The user has changed the expiry since the copy was published, so the copy might expire too soon.
		return api.Errorf(api.InvalidArgument, "replaced_by: the copy has another expiry than the snapshot; delete the copy, and make it again")
	}
	return nil
}
