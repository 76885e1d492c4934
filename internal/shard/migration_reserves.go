package shard

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/migrate"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// An UpgradedBucket is what FinishUpgrade needs of the bucket.
type UpgradedBucket interface {
	// AllHaveBases reports whether the head of every shard names a base. There are at least as many shards as given.
	AllHaveBases(ctx context.Context, shards int) (bool, error)
	RemoveDeleteLists(ctx context.Context, shard ids.Shard) error
}

// FinishUpgrade returns the task that waits until every shard has a base. It then removes what earlier formats kept
// for the sake of their backups: the reserves, and the lists of deletions. See migrate/reserves.go.
func (s Migrations) FinishUpgrade(bucket UpgradedBucket, log *slog.Logger) task.Task {
	return task.Task{Name: "finish the upgrade", Step: func(ctx context.Context) (time.Duration, error) {
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		view := s.Arbiter.Committed()
		state := view.State()
		if !state.Migrating() || state.Migration.Cleared {
			return time.Hour, view.Err()
		}
		if state.Serving() != nil { // It may be a copy, whose original still needs the lists.
			return time.Second, nil
		}
		if state.AwaitsBases() {
			ready, err := bucket.AllHaveBases(ctx, state.Shards)
			if !ready {
				return time.Second, err
			}
			return 0, s.Arbiter.Do(ctx, arbiter.Background, migrate.NoteBases)
		}
		page := view.Reserves(0, migrationPageWhileServing)
		if view.Err() != nil {
			return 0, view.Err()
		}
		if len(page) == 0 {
			if err := bucket.RemoveDeleteLists(ctx, s.ID); err != nil {
				return 0, err
			}
			return 0, s.Arbiter.Do(ctx, arbiter.Background, migrate.NoteCleared)
		}
		trashed, err := s.endReserves(ctx, page)
		for _, id := range trashed {
			log.Warn("a snapshot is in the trash, because one that took its place cannot be restored; tidemark undelete brings it back", "snapshot", id)
		}
		return 0, err
	}}
}

// endReserves returns the snapshots that it has put in the trash.
func (s Migrations) endReserves(ctx context.Context, page []schema.Reserve) ([]ids.Snapshot, error) {
	var successors []ids.Snapshot
	for _, r := range page {
		successors = append(successors, r.Successors()...)
	}
	asking, cancel := context.WithTimeout(ctx, 2*verifyTimeout)
	defer cancel()
	var lost []string
	asked := byShard(successors)
	for _, shard := range slices.Sorted(maps.Keys(asked)) {
		reply, err := s.Peers.ConfirmSuccessors(asking, &api.ConfirmSuccessorsRequest{Shard: uint32(shard), Snapshots: asked[shard]})
		if err != nil {
			return nil, fmt.Errorf("asking shard %d: %v", shard, err)
		}
		lost = append(lost, reply.Unusable...)
	}
	isLost := func(id ids.Snapshot) bool { return slices.Contains(lost, id.String()) }
	return arbiter.Decide(ctx, s.Arbiter, arbiter.Background, func(tx *catalog.Tx) (trashed []ids.Snapshot, _ error) {
		for _, r := range page {
			inTrash := migrate.EndReserve(tx, r.Original.ID.Serial, slices.ContainsFunc(r.Successors(), isLost))
			if inTrash {
				trashed = append(trashed, r.Original.ID)
			}
			if tx.Spent() {
				break
			}
		}
		return trashed, nil
	})
}
