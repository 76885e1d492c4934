package ownership

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// Answer runs a decision whose result leaves the shard. It refuses every such decision, even a
// read, unless this history may own the shard. It returns only once the buckets have a record that
// names all on which the result rests. Unless the decision says otherwise, that is the watermark (W1).
// Disks that lack any of it then find a foreign record, and stop (I15). With no lease, it waits for a new record (G22).
//
// With a nil owner it waits for no record, which suits tests that have no bucket.
func Answer[T any](ctx context.Context, a arbiter.Arbiter, o *Owner, priority arbiter.Priority, f func(*catalog.Tx) (T, error)) (T, error) {
	var none T
	if err := o.MayAnswer(ctx); err != nil {
		return none, err
	}
	var value T
	var outcome Outcome
	err := a.Do(ctx, priority, func(tx *catalog.Tx) {
		outcome = o.Decide(tx, func(tx *catalog.Tx) (err error) {
			value, err = f(tx)
			return err
		})
	})
	if err == nil && outcome.record.Number != 0 {
		err = o.awaitRecord(ctx, outcome.record)
	}
	if err != nil {
		return none, err
	}
	return value, outcome.err
}

// An Outcome is the result of a decision, and what it must wait for.
type Outcome struct {
	err    error
	record recovery.RecordWrite
}

// Err returns the decision's error.
func (o Outcome) Err() error { return o.err }

// Decide is the part of Answer that runs in the arbiter's order. A caller that does not use Answer must
// ask MayAnswer first, and may use the outcome once it is committed and Awaits returns nil.
func (o *Owner) Decide(tx *catalog.Tx, f func(*catalog.Tx) error) Outcome {
	if err := tx.State.Serving(); err != nil {
		return Outcome{err: err}
	}
	if o != nil && o.unnoted.Load() != nil {
		recovery.NoteShipped(tx, *o.unnoted.Load())
	}
	if o != nil {
		tx.LeaseLeft = o.leaseLeft(o.Clock.Monotonic()).Milliseconds()
	}
	before := *tx.State
	outcome := Outcome{err: f(tx)}
	if isFinal(outcome.err) {
		tx.RevokeExemption() // Only a success is ever early (W2).
	}
	if o != nil {
		outcome.record = o.recordFor(tx, tx.NoteWrites(&before))
	}
	return outcome
}

// Awaits returns the attempt that a committed outcome must wait for next, or nil if it may leave the shard.
func (o *Owner) Awaits(outcome Outcome) *Attempt {
	if outcome.record.Number == 0 {
		return nil
	}
	return o.askFor(outcome.record)
}

// ShippedBelow returns a bound below which every stamp and serial of this history is shipped. It is
// at least as high as when the last Answer returned. A nil owner counts everything as shipped.
func (o *Owner) ShippedBelow() uint64 {
	if o == nil {
		return math.MaxUint64
	}
	if record := o.unnoted.Load(); record != nil {
		return max(o.shipped.Load(), record.Covers())
	}
	return o.shipped.Load()
}

// Group returns schema.Doubt.Group, once an Answer has returned. It is the same for all the answers of an epoch.
func (o *Owner) Group() uint64 {
	if o == nil {
		return 0
	}
	return o.group.Load()
}

// isFinal reports whether an error is an answer. Any other leaves the call's outcome open.
func isFinal(err error) bool {
	if err == nil {
		return false
	}
	if reason, stated := api.StatedReason(err); stated {
		return !reason.Retryable()
	}
	_, refused := errors.AsType[schema.Refusal](err)
	return refused
}

// recordFor returns the record for which a decision's answer must wait, if any. In an outage it
// undoes the decision instead. Its caller then learns of the outage at once, and the decision leaves
// no unshipped stamp, which would hold up the pins of that row until the outage ends.
func (o *Owner) recordFor(tx *catalog.Tx, stamp uint64) recovery.RecordWrite {
	o.shipped.Store(tx.State.Shipping.Below) // An earlier epoch may have committed this.
	o.shards.Store(int64(tx.State.Shards))
	o.group.Store(tx.State.Doubt.Group)
	if tx.WaitsForRoom && !tx.StandsInOutage && o.LacksRoom != nil {
		if err := o.LacksRoom(); err != nil {
			tx.Abort(err)
			return recovery.RecordWrite{}
		}
	}
	record := recovery.RecordForAnswer(tx, o.writer(), stamp)
	if record.Number == 0 || tx.StandsInOutage {
		return record
	}
	if err := o.Outage(); err != nil {
		tx.Abort(err)
	}
	return record
}

// Outage returns the error of the calls that must wait for the bucket, if its last writes have failed.
func (o *Owner) Outage() error {
	if o == nil {
		return nil
	}
	if cause := o.outage.Load(); cause != nil {
		return o.unwritten(*cause)
	}
	return nil
}

// unwritten is the error of a call that needs a record which cannot be written.
// The cause is not wrapped, because whatever it is, the call's outcome is open.
func (o *Owner) unwritten(cause error) error {
	return fmt.Errorf("shard %d answers this call only once it has written its ownership record to the bucket; retry with the same token, and see tidemark status: %v", o.Shard, cause)
}

// Confirm is Answer for something that was found in the bucket before the call. Another history may
// have caused that, so it first reads the records, even if answers do not wait for the store.
func (o *Owner) Confirm(ctx context.Context) error {
	_, reading, err := o.readRecords(ctx)
	if err != nil {
		return err
	}
	_, err = decide(ctx, o, func(tx *catalog.Tx) (struct{}, error) {
		_, _ = recovery.JudgeRecords(tx, reading) // Only a foreign record matters here, and the state shows that.
		return struct{}{}, nil
	})
	if err != nil {
		return err
	}
	_, err = Answer(ctx, o.Arbiter, o, arbiter.Grant, func(*catalog.Tx) (struct{}, error) { return struct{}{}, nil })
	return err
}

// An Attempt is one try at writing the records, as the waiting answers see it.
type Attempt struct {
	ended chan struct{}
	err   error // it is set before ended is closed
}

func newAttempt() *Attempt { return &Attempt{ended: make(chan struct{})} }

// failuresOfAnOutage is how many attempts must fail in a row before answers stop waiting for the next.
const failuresOfAnOutage = 2

// endAttempt is told how each try at the head has ended, and wakes the answers that are waiting. The caller has locked mu.
func (o *Owner) endAttempt(err error) {
	o.failures++
	if err == nil {
		o.failures = 0
		o.outage.Store(nil)
	} else if o.failures >= failuresOfAnOutage {
		o.outage.Store(&err)
	}
	o.wakeAnswers(err)
}

func (o *Owner) wakeAnswers(err error) {
	o.attempt.err = err
	close(o.attempt.ended)
	o.attempt = newAttempt()
}

// awaitRecord waits until a committed record, or a later one, is in every bucket. It gives up when
// a round fails.
func (o *Owner) awaitRecord(ctx context.Context, record recovery.RecordWrite) error {
	for {
		next := o.askFor(record)
		if next == nil {
			return nil
		}
		if err := o.AwaitAttempt(ctx, next); err != nil {
			return err
		}
	}
}

// AwaitAttempt waits for the end of an attempt, and returns an error if it has failed.
func (o *Owner) AwaitAttempt(ctx context.Context, next *Attempt) error {
	if err := o.Await(ctx, next.ended); err != nil {
		return err
	}
	if next.err != nil {
		return o.unwritten(next.err)
	}
	return nil
}

// askFor asks for a record to be written, and returns the attempt to wait for. It returns nil if that
// record or a later one has been written.
func (o *Owner) askFor(record recovery.RecordWrite) *Attempt {
	o.mu.Lock()
	defer o.mu.Unlock()
	if record.IsServedBy(o.written) || record.AddsNothing() && record.Number <= o.vouched {
		return nil
	}
	if record.IsServedBy(o.chain.tip) && record.IsServedBy(o.mustWrite) {
		return o.attempt // A write that will do is on its way.
	}
	if !record.AddsNothing() && record.Number > o.mustWrite.Number {
		o.mustWrite = record
	}
	if record.Urgent() {
		o.urgent = max(o.urgent, record.Number)
	}
	if record.Number > o.needed.Number {
		o.needed = record
	}
	if !o.awaitsIncrement() {
		o.asked.Notify()
	} else if record.Number > o.chain.tip.Number {
		o.increments.Notify()
	}
	return o.attempt
}

// noteShipped commits that a record is in the buckets. No answer that waits for the record may leave before that (W3).
// Under a complete record all answers wait, so the next leader need not know. The next answer's decision then notes it, which saves a commit.
// But a replica must know, in case a recovery would replace it with an older head (G18).
func (o *Owner) noteShipped(ctx context.Context, record recovery.RecordWrite) error {
	replicated := o.Voters != nil && o.Voters() > 1
	if record.Complete && !replicated {
		o.mu.Lock()
		defer o.mu.Unlock()
		if known := o.unnoted.Load(); known == nil || known.Number < record.Number {
			o.unnoted.Store(&record)
		}
		return nil
	}
	_, err := decideInTime(ctx, o, func(tx *catalog.Tx) (struct{}, error) {
		recovery.NoteShipped(tx, record)
		o.shipped.Store(tx.State.Shipping.Below)
		return struct{}{}, nil
	})
	return err
}
