package ownership

import (
	"cmp"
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
	// Among many shards, each takes longer, so that all together read and ship about lazyPerPeriod times in a
	// period. None takes longer than mostLazyPeriods. See journal/background-budget.md.
	lazyPerPeriod, mostLazyPeriods = 2, 300
	// maxHousekeeping is how many bytes of unshipped entries start a write, even if none of them is a decision.
	maxHousekeeping = 1 << 20
)

// tend does what has become due, once in each period. It returns the time until its next turn.
func (o *Owner) tend(ctx context.Context) (time.Duration, error) {
	o.mu.Lock()
	now := o.Clock.Monotonic()
	failing := o.failure != nil
	untilTurn := o.tendedAt + o.Period - now
	unreadFor := now - max(o.readAt, o.headAt)
	o.mu.Unlock()
	if failing { // Rounds then follow each other anyway.
		return o.Period, nil
	}
	if untilTurn > 0 {
		return untilTurn, nil
	}
	o.tendedAt = now
	view := o.Arbiter.Committed()
	state := view.State()
	if view.Err() != nil {
		return 0, view.Err()
	}
	unread := unreadFor >= o.laziness(&state)
	if unread {
		o.readAt = now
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
	if cmp.Or(o.confirmFailure, o.further.failure) == nil && o.unconfirmed.Number == 0 {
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
	behindHead := o.everywhere.Number < o.chain.inHead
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
	return unshipped != schema.NothingUnshipped && nextTurn-o.headAt > o.mayStayUnshipped(state)
}

// laziness returns how long a shard may put off what only its background work needs.
func (o *Owner) laziness(state *schema.State) time.Duration {
	return time.Duration(min(max(state.Shards/lazyPerPeriod, lazyPeriods), mostLazyPeriods)) * o.Period
}

// mayStayUnshipped does not keep an early answer waiting for longer among many shards, because its holder would soon repeat the call.
func (o *Owner) mayStayUnshipped(state *schema.State) time.Duration {
	if state.Unshipped() == schema.HoldsUnshipped || !state.Shipped(state.Shipping.Early) {
		return lazyPeriods * o.Period
	}
	return o.laziness(state)
}

// lag returns for how long the bucket has lacked a decision. While no write has failed, it leaves out the time that the shard
// waits only because there are many, so that one alert suits every cluster. The caller has locked mu.
func (o *Owner) lag(state *schema.State) time.Duration {
	lag := o.Clock.Monotonic() - o.shippedAt
	if o.failures > 0 {
		return lag
	}
	usual := lazyPeriods * o.Period
	return max(min(lag, usual), lag-o.mayStayUnshipped(state)+usual)
}

// prepareHead commits a record, which is then written to the head as if an answer needed it.
func (o *Owner) prepareHead(ctx context.Context) error {
	record, err := decide(ctx, o, func(tx *catalog.Tx) (recovery.RecordWrite, error) {
		if written := o.unnoted.Load(); written != nil {
			recovery.NoteShipped(tx, *written)
		}
		return recovery.RecordForAnswer(tx, o.writer(), tx.State.NextSerial()), nil
	})
	if err != nil {
		return err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if record.Number > o.needed.Number {
		o.needed = record
	}
	o.mustHead = max(o.mustHead, record.Number)
	return nil
}

// recordsAreUnchanged reads the records, and reports whether they are what this epoch last wrote. If not, a round finds out why.
func (o *Owner) recordsAreUnchanged(ctx context.Context) bool {
	if o.skipsFurther() {
		return false
	}
	read, _, err := o.readRecords(ctx)
	o.mu.Lock()
	defer o.mu.Unlock()
	return err == nil && reflect.DeepEqual(read, o.inBucket)
}
