package ownership

import (
	"context"
	"reflect"
	"time"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// This file decides what a shard does when nobody waits for the bucket. An idle shard writes nothing (P3).
// So whoever needs to know whether a leader runs must ask the question (G3), and cannot watch its head.

const (
	// lazyPeriods is for how many periods a decision may stay unshipped, and the records unread.
	lazyPeriods = 10
	// maxHousekeeping is how many bytes of unshipped entries start a write, even if none of them is a decision.
	maxHousekeeping = 1 << 20
)

// tend does what has become due, once in each period. It returns the time until its next turn.
func (o *Owner) tend(ctx context.Context) (time.Duration, error) {
	o.mu.Lock()
	now := o.Clock.Monotonic()
	failing := o.failure != nil
	untilTurn := o.tendedAt + o.Period - now
	unread := now-max(o.readAt, o.headAt) >= lazyPeriods*o.Period
	o.mu.Unlock()
	if failing { // Rounds then follow each other anyway.
		return o.Period, nil
	}
	if untilTurn > 0 {
		return untilTurn, nil
	}
	o.tendedAt = now
	if unread {
		o.readAt = now
	}
	view := o.Arbiter.Committed()
	state := view.State()
	if view.Err() != nil {
		return 0, view.Err()
	}
	state.Shipping.Below = max(state.Shipping.Below, o.ShippedBelow())
	o.followUp(&state)
	switch {
	case o.needsRound():
		o.Ask()
	case o.needsHead(&state), unread && o.Shipper != nil && o.Shipper.UnshippedReaches(maxHousekeeping):
		return o.Period, o.prepareHead(ctx)
	case unread && !o.recordsAreUnchanged(ctx):
		o.Ask()
	}
	return o.Period, nil
}

// followUp has the witnesses look for a record that was written between rounds. It also keeps idle time from counting as a delay.
func (o *Owner) followUp(state *schema.State) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.offerToWitnesses(o.everywhere)
	now := o.Clock.Monotonic()
	if state.Unshipped() == schema.NothingUnshipped {
		o.shippedAt = now
	}
	if o.confirmFailure == nil && o.unconfirmed.Number == 0 {
		o.writtenAt = now
	}
}

// needsRound reports whether every bucket must get a new record, although nobody has asked for one.
func (o *Owner) needsRound() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.everywhere.Complete != o.WaitsForStore() {
		return true
	}
	// The shard's layers are in the further buckets too, and only an old record betrays an old copy of one (I15).
	behindHead := o.everywhere.Number < o.written
	return behindHead && o.Clock.Monotonic()-o.triedAt >= lazyPeriods*o.Period
}

// needsHead applies P2 to the decisions for which nobody waits.
func (o *Owner) needsHead(state *schema.State) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	// The head shows the flag as clear only once that change is shipped, and G2 waits for every voter until then.
	if o.headAdmitsOthers && !state.OthersMayHoldEarly() {
		return true
	}
	unshipped := state.Unshipped()
	if unshipped == schema.HoldsUnshipped && state.OthersMayHoldEarly() {
		return true
	}
	nextTurn := o.Clock.Monotonic() + o.Period
	return unshipped != schema.NothingUnshipped && nextTurn-o.headAt > lazyPeriods*o.Period
}

// prepareHead commits a record, which is then written as if an answer needed it.
func (o *Owner) prepareHead(ctx context.Context) error {
	record, err := decide(ctx, o, func(tx *catalog.Tx) (recovery.RecordWrite, error) {
		if written := o.unnoted.Load(); written != nil {
			recovery.NoteShipped(tx, *written)
		}
		return recovery.RecordForAnswer(tx, o.writer(), tx.State.NextSerial()), nil
	})
	if err == nil {
		o.need(record)
	}
	return err
}

// recordsAreUnchanged reads the records, and reports whether they are what this epoch last wrote. If not, a round finds out why.
func (o *Owner) recordsAreUnchanged(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	read, _, err := o.readRecords(ctx)
	o.mu.Lock()
	defer o.mu.Unlock()
	return err == nil && reflect.DeepEqual(read, o.inBucket)
}
