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

// poll takes one step of the work that follows a cold start (catalog/recovery/wait.go). It first
// searches for lost commits. It then asks each other shard in turn whether that shard is confirmed,
// which means that it has found its own record after the wait. It does not move on until a shard
// says yes, because a shard that does not answer may be the one that has found another history's
// record.
func (o *Owner) poll(ctx context.Context) (time.Duration, error) {
	view := o.Arbiter.Committed()
	state := view.State()
	own := state.Ownership
	soon := o.Period / writesPerPeriod
	switch {
	case view.Err() != nil:
		return 0, view.Err()
	case !own.Waiting:
		return time.Hour, nil // Another wait can only begin with another epoch.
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

// search takes one step in looking for traces of lost commits. If old disks lack only the commits
// since the last record, then that record looks like their own, and the shard would go on to delete
// what the lost commits keep (I15). A lost layer can be found as an object in the bucket. A lost
// hold of a link is found by the link's shard, which repeats its pin, and so gets the hold back if
// the parent is still there.
//
// The search runs during the wait and not after it, because nothing is condemned until it ends.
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

// listBucket looks for objects that have serials which the shard does not remember issuing. It
// looks only at the block that the shard was using. Objects in later blocks may have been made by a
// copy, and those must not make the original pause and wait for an operator.
func (o *Owner) listBucket(ctx context.Context, unissued uint64) error {
	lowest, err := o.firstListed(ctx, unissued)
	if err != nil {
		return err
	}
	found := lowest != 0 && schema.BlockOf(lowest) == schema.BlockOf(unissued)
	return o.Arbiter.Do(ctx, arbiter.Background, func(tx *catalog.Tx) { recovery.NoteListing(tx, unissued, found) })
}

// firstListed returns the lowest serial, not below from, for which the bucket lists an object. It
// returns 0 if there is none.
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
