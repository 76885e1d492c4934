package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
)

// A migration cannot be undone, so a shard migrates only when that is safe (C4, C5).

const (
	// leaderWait is how long a node that is being upgraded waits for the others to elect a leader in its place.
	leaderWait = 10 * time.Second
	// yieldTimeout is how long a shard may go unserved while its leader tries to leave it to an earlier version.
	yieldTimeout = 10 * time.Second
	// successorWait is how long it waits if no such node seems able to lead, since gossip may be late.
	successorWait = 3 * time.Second
	yieldStep     = 20 * time.Millisecond
)

// leadIfSafe is lead, unless the shard is better left to a node of an earlier version (C4).
func (n *node) leadIfSafe(ctx context.Context, id ids.Shard, rows engine.Shard) {
	if yielder, ok := rows.(engine.Yielder); ok {
		yieldWhileUnsafe(ctx, id, rows, yielder)
	}
	if ctx.Err() == nil {
		n.lead(ctx, id, rows)
	}
}

// yieldWhileUnsafe returns once another node has taken over, or this one is to lead.
func yieldWhileUnsafe(ctx context.Context, id ids.Shard, rows engine.Shard, yielder engine.Yielder) {
	ctx, cancel := context.WithTimeout(ctx, yieldTimeout)
	defer cancel()
	lastSeen := time.Now()
	current := false // whether the rows show all that is committed
	for going := true; going; going = clock.Sleep(ctx, yieldStep) {
		earlier, mostUpgraded := yielder.Upgrade()
		if earlier != "" {
			lastSeen = time.Now()
		} else if mostUpgraded || time.Since(lastSeen) > successorWait {
			return
		}
		if !current {
			_, err := rows.Begin(ctx)
			current = err == nil
			continue
		}
		view := schema.NewView(id, rows)
		state := view.State()
		migrated := view.Err() != nil || state.Version == schema.FormatVersion // The epoch reports an error.
		safe := mostUpgraded && !state.NeedsItsOwnVersion()
		if migrated || safe {
			return
		}
		yielder.YieldTo(earlier)
	}
}

func (n *node) upgradeCheck() engine.UpgradeCheck {
	return engine.UpgradeCheck{Key: schema.Table(schema.TableState), Judge: n.judgeUpgrade}
}

// judgeUpgrade refuses a shard that has no log in the bucket, unless it is settled, and runs or has stopped cleanly (C5).
func (n *node) judgeUpgrade(ctx context.Context, stored engine.StoredShard) error {
	var state schema.State
	if unreadable := state.Decode(stored.Row); unreadable != nil || state.Version >= schema.FirstShippedFormat {
		return nil
	}
	for began := time.Now(); ; {
		// The leader is looked for first, because a clean stop writes its record before the leader goes.
		if stored.HasLeader(ctx) && !state.NeedsItsOwnVersion() {
			return nil
		}
		var records []store.Record
		err := askStore(ctx, n.log, func(ctx context.Context) (err error) {
			records, err = n.layers.ReadRecords(ctx, stored.ID)
			return err
		})
		switch {
		case err != nil:
			return err
		case records[store.LogBucket(stored.ID, len(records))].Head != nil:
			return nil // The other nodes have migrated it.
		case state.NeedsItsOwnVersion():
			return refuseUpgrade(stored.ID, "has not been resumed after a restore, a forced start, an accepted loss or a crash")
		case !slices.ContainsFunc(records, mayLackAnswers):
			return nil
		case time.Since(began) > leaderWait:
			return refuseUpgrade(stored.ID, "has stopped uncleanly, so nothing shows that its disks have all that it has confirmed")
		}
		if !clock.Sleep(ctx, leaderWait/40) {
			return ctx.Err()
		}
	}
}

// mayLackAnswers reports whether a shard may have answered calls after the commit that a record names.
func mayLackAnswers(stored store.Record) bool {
	record, err := recovery.ParseRecord(string(stored.Data))
	return err == nil && !record.Final && !record.Complete // Without a whole record, the shard answers nothing anyway.
}

func refuseUpgrade(id ids.Shard, why string) error {
	return fmt.Errorf("%w: shard %d %s; start the earlier version again, do what its tidemark status says until all is well, stop all nodes, and then upgrade them. "+
		"If you cannot, turn all nodes off, and run tidemark salvage --disk", engine.ErrNotUpgradable, id, why)
}
