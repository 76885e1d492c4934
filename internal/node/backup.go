package node

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/backup"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/server"
	"github.com/tidemark/tidemark/internal/store"
)

// generationInterval is how often a node looks for a restore.
const generationInterval = 2 * time.Second

// watchGeneration stops the node once a restore has handed the repository to another cluster. If
// the operator has left this cluster running, it must stop acknowledging writes that the new
// cluster will not have. It also answers the roll call that comes before a restore.
func (n *node) watchGeneration(ctx context.Context) error {
	for clock.Sleep(ctx, generationInterval) {
		ask, cancel := context.WithTimeout(ctx, 5*time.Second)
		err := n.layers.CheckGeneration(ask)
		if err == nil {
			// If this fails, the next poll or another node answers.
			_ = n.layers.AnswerRollCall(ask, n.config.URL)
		}
		cancel()
		if errors.Is(err, store.ErrForeign) {
			return err
		}
	}
	return nil
}

// confirmedTime returns a time that the store's clock and those of two nodes have all reached, or zero.
func (n *node) confirmedTime(ctx context.Context) time.Time {
	byNodes, err := n.router.Clocks().Now(ctx)
	if err != nil {
		return time.Time{}
	}
	byStore := time.Now().Add(-n.layers.ClockOffset())
	return time.UnixMilli(min(byNodes, byStore.UnixMilli()))
}

// keepBackups sets up a shard so that it can be backed up. On shard 0 it also runs the schedule.
func (n *node) keepBackups(ctx context.Context, group *errgroup.Group, local *server.Local) {
	local.Backup = &backup.Shard{
		ID: local.ID, Arbiter: local.Arbiter, Owner: local.Owner, Store: n.layers, Log: local.Collector.Log,
		PartSize: backup.PartSize, Epoch: ctx, Now: n.layers.EarliestTime, ConfirmedTime: n.confirmedTime,
	}
	if every := n.config.BackupEvery; local.ID == 0 && every > 0 {
		local.Schedule = &backup.Schedule{
			Every: every, Keep: n.config.BackupKeep, Store: n.layers, Admin: n.router.Admin(), Shards: n.engine.Shards, Log: n.log,
			Now: n.layers.EarliestTime,
		}
		group.Go(func() error {
			local.Schedule.Run(ctx)
			return nil
		})
	}
}
