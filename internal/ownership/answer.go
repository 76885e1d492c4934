package ownership

import (
	"context"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/store"
)

// Answer runs a decision whose result leaves the shard. It refuses every such decision, even a
// read, unless this history may own the shard. If the shard waits for the store, Answer returns
// only once the buckets have a record that names the decision's commit, or a later one. Disks that
// lack the commit then find a foreign record, and stop (I15).
//
// With a nil owner it waits for no record, which suits tests that have no bucket.
func Answer[T any](ctx context.Context, a arbiter.Arbiter, o *Owner, priority arbiter.Priority, f func(*catalog.Tx) (T, error)) (T, error) {
	var none T
	var outcome struct {
		value  T
		err    error
		record recovery.Record
	}
	_, err := arbiter.Decide(ctx, a, priority, func(tx *catalog.Tx) (struct{}, error) {
		if err := tx.State.Serving(); err != nil {
			return struct{}{}, err
		}
		outcome.value, outcome.err = f(tx)
		if o != nil {
			outcome.record = recovery.RecordForAnswer(tx, o.writer())
		}
		return struct{}{}, nil
	})
	if err == nil && outcome.record.Number != 0 {
		err = o.awaitRecord(ctx, outcome.record)
	}
	if err != nil {
		return none, err
	}
	return outcome.value, outcome.err
}

// Confirm is Answer for something that was found in the bucket before the call. Another history may
// have caused that, so it first reads the records, even if answers do not wait for the store.
func (o *Owner) Confirm(ctx context.Context) error {
	_, reading, err := o.readRecords(ctx)
	if err != nil {
		return err
	}
	_, err = Answer(ctx, o.Arbiter, o, arbiter.Grant, func(tx *catalog.Tx) (struct{}, error) {
		_, _ = recovery.JudgeRecords(tx, reading) // Only a foreign record matters here, and the state shows that.
		return struct{}{}, tx.State.Serving()
	})
	return err
}

// An attempt is one try at writing the records, as the waiting answers see it.
type attempt struct {
	ended chan struct{}
	err   error // it is set before ended is closed
}

func newAttempt() *attempt { return &attempt{ended: make(chan struct{})} }

// endAttempt wakes the answers that are waiting. The caller has locked mu.
func (o *Owner) endAttempt(err error) {
	o.attempt.err = err
	close(o.attempt.ended)
	o.attempt = newAttempt()
}

// awaitRecord waits until a committed record, or a later one, is in every bucket. It gives up when
// a round fails.
func (o *Owner) awaitRecord(ctx context.Context, record recovery.Record) error {
	for {
		next := o.need(record)
		if next == nil {
			return nil
		}
		o.asked.Notify()
		if err := o.Await(ctx, next.ended); err != nil {
			return err
		}
		if next.err != nil {
			// The cause is not wrapped, because whatever it is, the call's outcome is open.
			return fmt.Errorf("shard %d answers only once it has written its ownership record; see tidemark status: %v", o.Shard, next.err)
		}
	}
}

// need asks for a record to be written, and returns the attempt to wait for. It returns nil if that
// record or a later one has been written.
func (o *Owner) need(record recovery.Record) *attempt {
	o.mu.Lock()
	defer o.mu.Unlock()
	if record.Number <= o.written {
		return nil
	}
	if record.Number > o.needed.Number {
		o.needed = record
	}
	return o.attempt
}

// writeForAnswers writes the latest record that an answer needs, and so serves all who wait. Its
// condition is that the buckets still have this epoch's last write, so it needs no read and no
// commit. If that fails, a whole round finds out why.
func (o *Owner) writeForAnswers(ctx context.Context, untilRound time.Duration) (time.Duration, error) {
	o.mu.Lock()
	needed := o.needed
	due := needed.Number > o.written && o.failure == nil
	inBucket := o.inBucket
	o.mu.Unlock()
	if !due {
		return untilRound, nil
	}
	if inBucket != nil {
		writeCtx, cancel := context.WithTimeout(ctx, roundTimeout)
		defer cancel()
		err := o.write(writeCtx, inBucket, needed)
		if err == nil {
			return 0, nil
		}
	}
	return o.runRound(ctx)
}

// write replaces the records, on condition that they are still the old ones.
func (o *Owner) write(ctx context.Context, old []store.Record, record recovery.Record) error {
	written, err := o.Store.WriteRecords(ctx, o.Shard, old, []byte(record.String()))
	if err != nil {
		return err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if record.Number > o.written {
		o.written = record.Number
		o.inBucket = written
	}
	o.endAttempt(nil)
	return nil
}

func (o *Owner) lastWritten() uint64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.written
}
