package ownership

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
)

// A search looks for traces of lost commits, during the wait after a cold start. Old disks
// that lack only the commits since the last record win that record, and would then delete
// what those commits keep (I15). A lost layer shows in the bucket. A lost link shows on its
// own shard, which repeats its pin and so gets its hold back if the parent is still there.
type search struct {
	*Owner
	listed bool
	shard  uint32 // that is being asked
	next   []byte // its next page
	shards uint32 // the longest list of shards that anybody has reported
}

func (s *search) step(ctx context.Context) (time.Duration, error) {
	view := s.Arbiter.Committed()
	state := view.State()
	switch {
	case view.Err() != nil:
		return 0, view.Err()
	case !state.Ownership.Searching:
		return time.Hour, nil // the next cold start has an epoch of its own
	case state.Serving() != nil:
		return s.Period / writesPerPeriod, nil
	case !s.listed:
		return 0, s.listBucket(ctx, state.Ownership.Unissued)
	case s.shard == uint32(s.Shard):
		s.shard++
		return 0, nil
	case s.shard < max(s.shards, uint32(state.Shards), 1):
		return 0, s.askShard(ctx)
	}
	return 0, s.do(ctx, func(tx *catalog.Tx) { tx.State.Ownership.Searching = false })
}

// listBucket looks only at the block that the shard was using. Objects of later blocks
// may be those of a copy, and that must not cost the original an operator.
func (s *search) listBucket(ctx context.Context, unissued uint64) error {
	lowest, err := s.firstListed(ctx, unissued)
	if err != nil {
		return err
	}
	if lowest != 0 && catalog.BlockOf(lowest) == catalog.BlockOf(unissued) {
		if err := s.do(ctx, (*catalog.Tx).NoteLostCommits); err != nil {
			return err
		}
	}
	s.listed = true
	return nil
}

func (s *search) askShard(ctx context.Context) error {
	reply, err := s.Peers.SettleShard(ctx, &api.SettleShardRequest{Shard: s.shard, RepeatPinsOn: new(uint32(s.Shard)), From: s.next})
	if err != nil {
		return err
	}
	if reply.Broken {
		if err := s.do(ctx, (*catalog.Tx).NoteLostCommits); err != nil {
			return err
		}
	}
	s.shards = max(s.shards, reply.Shards)
	s.next = reply.Next
	if len(s.next) == 0 {
		s.shard++
	}
	return nil
}

func (s *search) do(ctx context.Context, f func(*catalog.Tx)) error {
	return s.Arbiter.Do(ctx, arbiter.Background, f)
}

// firstListed returns the lowest serial, from one on, that has an object in a listing, or 0.
func (o *Owner) firstListed(ctx context.Context, from uint64) (lowest uint64, _ error) {
	cursors := make([]store.Cursor, ids.Spreads)
	for spread := range cursors {
		cursors[spread] = store.Cursor{After: ids.Layer{Shard: o.Shard, Serial: from - 1}, Spread: spread}
	}
	for _, page := range o.Store.ListEach(ctx, cursors) {
		if page.Err != nil {
			return 0, page.Err
		}
		if len(page.Listed) > 0 && (lowest == 0 || page.Listed[0].ID.Serial < lowest) {
			lowest = page.Listed[0].ID.Serial
		}
	}
	return lowest, nil
}
