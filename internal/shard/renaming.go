package shard

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// Names live on shard 0, so an undeleted snapshot gets them back in three steps, which its own shard drives:
//
//  1. The undeletion records each name with a token. Retention spares the snapshot while that record lasts.
//  2. Shard 0 sets each name that is free. The token keeps a duplicate from setting one that has been removed since (I8).
//  3. The names that are done leave the record, a batch at a time, so a try that is cut short keeps its progress.

// renamingBatch is how many names are given back at once.
const renamingBatch = 32

// finalForAName are the outcomes after which a name is no longer owed.
var finalForAName = []api.Reason{"", api.NameMoved, api.QuotaExceeded, api.SnapshotDeleted, api.NotFound}

// GiveNameBack takes step 2. It runs on shard 0.
func (ns Names) GiveNameBack(ctx context.Context, req *api.SetNameRequest) (*api.SetNameResponse, error) {
	if _, err := ns.s.BeginChange(ctx, &api.BeginChangeRequest{Token: req.Token, IgnoreDate: true}); err != nil {
		return nil, err
	}
	return ns.setName(ctx, req, true)
}

// finishRenaming takes the steps after the first. It may run several times at once.
func (ns Names) finishRenaming(ctx context.Context, id ids.Snapshot) error {
	owed, err := decide(ctx, ns.s, func(tx *catalog.Tx) ([]schema.OwedName, error) { // The record must be safe before it has an effect (I15).
		return tx.OwedNames(id.Serial), nil
	})
	if err != nil || len(owed) == 0 {
		return err
	}
	var failure error
	for batch := range slices.Chunk(owed, renamingBatch) {
		answered, err := ns.giveNamesBack(ctx, id, batch)
		if !answered {
			return err
		}
		failure = cmp.Or(failure, err)
	}
	return failure
}

// giveNamesBack takes steps 2 and 3 for a batch. It reports whether shard 0 has answered for any of the names.
func (ns Names) giveNamesBack(ctx context.Context, id ids.Snapshot, batch []schema.OwedName) (answered bool, failure error) {
	outcomes := make([]error, len(batch))
	var calls []func()
	for i, n := range batch {
		calls = append(calls, func() {
			ctx, cancel := context.WithTimeout(ctx, 2*verifyTimeout)
			defer cancel()
			_, outcomes[i] = ns.s.Peers.GiveNameBack(ctx, &api.SetNameRequest{Token: n.Token.String(), Name: n.Name, Snapshot: id.String(), Expected: new("")})
		})
	}
	ns.s.SideBySide.Run(calls)
	var done, spent []schema.OwedName
	for i, err := range outcomes {
		if slices.Contains(finalForAName, api.ReasonOf(err)) || api.Overtaken.In(err) {
			done = append(done, batch[i])
			continue
		}
		failure = fmt.Errorf("%v is back, and will be called %s once shard 0 agrees: %v", id, batch[i].Name, err)
		if !api.ReasonOf(err).Retryable() {
			spent = append(spent, batch[i])
		}
	}
	if len(done)+len(spent) == 0 {
		return false, failure
	}
	return true, cmp.Or(ns.s.do(ctx, func(tx *catalog.Tx) { tx.SettleNames(id.Serial, done, spent) }), failure)
}

// DriveRenamings is the step of a task that finishes the undeletions whose requests have stopped half way.
// The snapshots take turns, so one that keeps failing holds up no other.
func (ns Names) DriveRenamings(ctx context.Context) (time.Duration, error) {
	view := ns.s.Arbiter.Committed()
	waiting := catalog.AwaitingNames(view.View, ns.s.lastRenamed, maxPage)
	if len(waiting) == 0 {
		waiting = catalog.AwaitingNames(view.View, 0, maxPage)
	}
	for _, serial := range waiting {
		ns.s.lastRenamed = serial
		if err := ns.finishRenaming(ctx, ids.Snapshot{Shard: ns.s.ID, Serial: serial}); err != nil {
			return time.Second, err
		}
	}
	if len(waiting) > 0 {
		return 0, view.Err()
	}
	return task.Idle(ctx, time.Second), view.Err()
}
