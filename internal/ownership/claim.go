package ownership

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// If the bucket is rolled back together with the catalog, so are the claims, and nothing remembers
// which IDs were issued. So each claim leaves out some IDs by chance, and fewer than these. A clock
// would do that better, but one wrong clock would use up the IDs. The holders' gaps are small,
// because there are few numbers, and a node that starts reads two bytes for each.
const (
	skippedBlocks       = 16 // of serials, after a cold start
	skippedSerials      = 1 << 34
	skippedHolderBlocks = 4
	skippedHolders      = schema.HolderBlock * 3 / 4
)

// claim claims a new block of serials in the buckets whenever the shard needs one. On shard 0 it
// also claims blocks of holder numbers (I14).
func (o *Owner) claim(ctx context.Context) (time.Duration, error) {
	const interval = 200 * time.Millisecond
	if !o.rightBuckets.Load() {
		// The bucket may be a copy. An epoch that has no block can put no layer there.
		return interval, nil
	}
	if o.lastWritten() == 0 {
		return interval, nil // The block's reservation could not be shipped yet.
	}
	view := o.Arbiter.Committed()
	state := view.State()
	if view.Err() != nil {
		return 0, view.Err()
	}
	if lowest, due := state.WantsSerials(o.hasBlock); due {
		if state.Serials.Inherited && state.Serials.Block() != 0 {
			lowest += o.RandomBelow(skippedBlocks)
		}
		return 0, o.claimSerials(ctx, max(lowest, o.FirstBlock))
	}
	if lowest, due := state.WantsHolders(); due && o.Shard == 0 && o.hasBlock {
		return 0, o.claimHolders(ctx, lowest)
	}
	if !o.hasBlock {
		return interval, nil
	}
	return task.Idle(ctx, interval), nil
}

// timeToClaim limits a claim. A request that hangs must time out sooner than the callers who wait for the block. But a claim
// that runs out of time may leave blocks behind, which the next must pass over, so that one gets twice as long.
func (o *Owner) timeToClaim(ctx context.Context) (context.Context, context.CancelFunc) {
	const mostDoublings = 4
	ctx, cancel := o.timeFor(ctx, 2<<o.lateClaims)
	return ctx, func() {
		o.lateClaims = min(o.lateClaims+1, mostDoublings)
		if ctx.Err() == nil {
			o.lateClaims = 0
		}
		cancel()
	}
}

func (o *Owner) claimSerials(ctx context.Context, lowest uint64) error {
	claiming, cancel := o.timeToClaim(ctx)
	defer cancel()
	block, err := o.Store.ClaimSerials(claiming, o.Shard, lowest)
	if err != nil {
		return err
	}
	reservation, err := decide(ctx, o, func(tx *catalog.Tx) (recovery.RecordWrite, error) {
		return recovery.ReserveSerials(tx, o.writer(), block), nil
	})
	if reservation.Number == 0 {
		return err
	}
	if err := o.awaitRecord(ctx, reservation); err != nil {
		return err
	}
	skip := o.RandomBelow(skippedSerials)
	taken, err := decide(ctx, o, func(tx *catalog.Tx) (bool, error) {
		return recovery.TakeSerials(tx, block, skip, o.FirstBlock), nil
	})
	o.hasBlock = o.hasBlock || taken
	return err
}

// claimHolders also claims the blocks that it leaves out. Otherwise a history that has lost this
// commit could take one of those, whose numbers the nodes have listed as having no host.
func (o *Owner) claimHolders(ctx context.Context, lowest uint32) error {
	ctx, cancel := o.timeToClaim(ctx)
	defer cancel()
	toLeaveOut := o.RandomBelow(skippedHolderBlocks)
	block, err := o.Store.ClaimHolders(ctx, lowest)
	for ; err == nil && toLeaveOut > 0; toLeaveOut-- {
		block, err = o.Store.ClaimHolders(ctx, block+1)
	}
	if err != nil {
		return err
	}
	skip := uint32(o.RandomBelow(skippedHolders))
	_, err = decide(ctx, o, func(tx *catalog.Tx) (struct{}, error) {
		recovery.TakeHolders(tx, block, skip)
		return struct{}{}, nil
	})
	return err
}
