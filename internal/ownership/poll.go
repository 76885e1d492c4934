package ownership

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
)

// poll asks each other shard, once, whether it is confirmed (catalog/recovery/wait.go). It stays
// with a shard until that says so, because one that does not answer may be the one that would not.
// After a cold start, the search comes first.
func (o *Owner) poll(ctx context.Context) (time.Duration, error) {
	view := o.Arbiter.Committed()
	state := view.State()
	own := state.Ownership
	soon := o.Period / writesPerPeriod
	switch {
	case view.Err() != nil:
		return 0, view.Err()
	case !own.Waiting:
		return time.Hour, nil // the next wait has an epoch of its own
	case own.Wait.Poll.Done, own.MustSearch() && state.Serving() != nil:
		return soon, nil
	case own.MustSearch():
		return 0, o.search(ctx, own)
	case !own.Confirmed():
		return soon, nil
	}
	answer := &api.Ownership{Confirmed: true}
	var err error
	if next := own.Wait.Poll.Shard; next != uint32(o.Shard) {
		answer, err = o.Peers.GetOwnership(ctx, &api.GetOwnershipRequest{Shard: next})
	}
	if err != nil || !answer.Confirmed {
		return soon, err
	}
	return 0, o.Arbiter.Do(ctx, arbiter.Grant, func(tx *catalog.Tx) { recovery.AdvancePoll(tx, own, nil, answer.Shards) })
}

// search takes one step in looking for traces of lost commits. Old disks that lack only
// the commits since the last record win that record, and would then delete what those
// commits keep (I15). A lost layer shows in the bucket. A lost link shows on its own shard,
// which repeats its pin, and so gets its hold back if the parent is still there.
//
// It runs during the wait and not after it, because nothing is condemned until it ends.
func (o *Owner) search(ctx context.Context, own schema.Ownership) error {
	if own.Unissued != 0 {
		return o.listBucket(ctx, own.Unissued)
	}
	answer := &api.RecoverShardResponse{}
	var err error
	if poll := own.Wait.Poll; poll.Shard != uint32(o.Shard) {
		answer, err = o.Peers.RecoverShard(ctx, &api.RecoverShardRequest{Shard: poll.Shard, RepeatPinsOn: new(uint32(o.Shard)), From: []byte(poll.Page)})
	}
	if err != nil {
		return err
	}
	return o.Arbiter.Do(ctx, arbiter.Grant, func(tx *catalog.Tx) {
		for _, link := range answer.Broken {
			recovery.NoteBrokenLink(tx, ids.Layer{Shard: o.Shard, Serial: link.ParentSerial})
		}
		recovery.AdvancePoll(tx, own, answer.Next, answer.Shards)
	})
}

// listBucket looks only at the block that the shard was using. Objects of later blocks
// may be those of a copy, and that must not cost the original an operator.
func (o *Owner) listBucket(ctx context.Context, unissued uint64) error {
	lowest, err := o.firstListed(ctx, unissued)
	if err != nil {
		return err
	}
	found := lowest != 0 && schema.BlockOf(lowest) == schema.BlockOf(unissued)
	return o.Arbiter.Do(ctx, arbiter.Background, func(tx *catalog.Tx) { recovery.NoteListing(tx, unissued, found) })
}

// firstListed returns the lowest serial, from one on, that has an object in a listing, or 0.
func (o *Owner) firstListed(ctx context.Context, from uint64) (lowest uint64, _ error) {
	cursors := make([]store.Cursor, ids.HashPrefixes)
	for hashPrefix := range cursors {
		cursors[hashPrefix] = store.Cursor{After: ids.Layer{Shard: o.Shard, Serial: from - 1}, HashPrefix: hashPrefix}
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
