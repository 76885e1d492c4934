package shard

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/expiry"
	"github.com/tidemark/tidemark/internal/catalog/sandbox"
)

// Sleeping returns the task that begins a rest once no decision has changed the rows for a quarter of a round.
// It begins the next rest after each round, so no periodic work is later than that. Once the shard has
// slept for longRound, its rounds are that long. See journal/idle-shards.md.
func (s *Shard) Sleeping(round, longRound time.Duration) task.Task {
	var stirsBefore uint64
	var slept time.Duration
	return task.Task{Name: "fall asleep", Step: func(ctx context.Context) (time.Duration, error) {
		stirs := s.Rest.Stirs()
		if stirs != stirsBefore {
			stirsBefore, slept = stirs, 0
			return round / 4, nil
		}
		next := round
		if slept >= longRound {
			next = longRound
		}
		// The tasks read committed rows, and this decision is committed after all that stirs counts.
		maySleep, err := arbiter.Decide(ctx, s.Arbiter, arbiter.Background, func(tx *catalog.Tx) (bool, error) {
			tx.Housekeeping()
			return tx.State.Serving() == nil && !fallsDueWithin(tx, next+round), nil
		})
		if !maySleep {
			s.Rest.Stir()
			return round / 4, err
		}
		s.Rest.Begin(stirs)
		slept += next
		return next, nil
	}}
}

// fallsDueWithin reports whether a snapshot or a sandbox is about to expire, or to leave the trash. Those that
// have expired already do not count, since a name or a writer may keep them for ever.
func fallsDueWithin(tx *catalog.Tx, d time.Duration) bool {
	if expiry.MayRetain(tx.State) != nil {
		return false
	}
	now := expiry.RetentionTime(tx)
	until := now + d.Milliseconds()
	snapshots := expiry.Expired(&tx.View, expiry.Position{At: now}, until, 1)
	sandboxes := sandbox.ListDue(&tx.View, sandbox.Due{At: now}, until, 1)
	return len(snapshots)+len(sandboxes)+len(catalog.DueTrash(&tx.View, until, 1)) > 0
}
