package ownership

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/shipper"
	"github.com/tidemark/tidemark/internal/store"
)

// spacingPerCaller is how much longer the next write waits for each further caller that the last has served (P2).
const spacingPerCaller = 50 * time.Millisecond

// writeForAnswers writes the latest record that an answer needs, and so serves all who wait, unless increments do. Unless that record is
// final, it goes only into the head. Its condition is that the head is still this epoch's last write, so it needs no read and no
// commit. If that fails, a whole round finds out why.
func (o *Owner) writeForAnswers(ctx context.Context, untilRound time.Duration) (time.Duration, error) {
	o.mu.Lock()
	needed, inBucket, failing := o.needed, o.inBucket, o.failure != nil
	untilHead := o.untilHeadIsDue()
	wantsHead := o.mustHead > o.chain.inHead || untilHead <= 0
	mustWrite := o.mustWrite.Number > o.written.Number || wantsHead
	waiting := needed.Number > max(o.written.Number, o.vouched) || mustWrite
	leftToIncrements := o.awaitsIncrement() && !wantsHead
	untilWrite := o.nextWrite - o.Clock.Monotonic()
	urgent := o.urgent > max(o.written.Number, o.vouched) || wantsHead
	o.mu.Unlock()
	if failing {
		return untilRound, nil
	}
	if leftToIncrements {
		o.increments.Notify()
	}
	if !waiting || leftToIncrements {
		return min(untilRound, untilHead), nil
	}
	if untilWrite > 0 && !urgent {
		return min(untilRound, untilWrite), nil
	}
	if !mustWrite && o.recordsAreUnchanged(ctx) {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.vouched = needed.Number
		o.endAttempt(nil)
		return 0, nil
	}
	if mustWrite && inBucket != nil {
		_, err := o.write(ctx, inBucket, needed, needed.Final || len(inBucket) == 1)
		if err == nil {
			return 0, nil
		}
	}
	return o.runRound(ctx)
}

// write replaces the head, or the records everywhere, on condition that they are still the old ones. It writes a given record or a
// later one, and returns that. The record has been committed, so the head that carries it has every entry up to that commit.
func (o *Owner) write(ctx context.Context, old []store.Record, atLeast recovery.RecordWrite, everywhere bool) (recovery.RecordWrite, error) {
	began := o.Clock.Monotonic()
	o.noteWriting(began)
	record := o.recordForHead(atLeast)
	written, err := o.ship(ctx, old, record.Record, everywhere)
	if err != nil {
		return recovery.RecordWrite{}, err
	}
	if slices.ContainsFunc(written, func(r store.Record) bool { return r.Data == nil }) {
		written = nil // Only the head was read (G23), so the next write needs a round.
	}
	if err := o.noteShipped(ctx, record); err != nil {
		return recovery.RecordWrite{}, err
	}
	o.noteHead(record, written, began, everywhere)
	return record, o.releaseAnswers(ctx) // Increments may have waited for this head, because one before them has failed.
}

func (o *Owner) noteHead(record recovery.RecordWrite, written []store.Record, began time.Duration, everywhere bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if record.Number > o.written.Number {
		o.nextWrite = max(o.nextWrite, began+o.spacingAfter(record.Record, o.written.Number))
		o.written, o.shippedAt = record, max(o.shippedAt, began)
	}
	if record.Number > o.chain.inHead {
		o.inBucket, o.headAt = written, began
		o.chain.headAccepted(record)
		o.renewLease(record)
	}
	if everywhere && record.Number > o.everywhere.Number {
		o.everywhere = record
	}
	o.writingSince = nil
	o.endAttempt(nil)
}

// stallAfter is how long the writes of a head may fail or hang before the shard counts as stalled.
const stallAfter = 2 * time.Second

func (o *Owner) noteWriting(began time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.writingSince == nil {
		o.writingSince = &began
	}
}

// Stalled reports whether the shard has for a while been unable to write its head. An outage takes much longer to begin if the writes hang.
func (o *Owner) Stalled() bool {
	if o == nil {
		return false
	}
	if o.Outage() != nil {
		return true
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.writingSince != nil && o.Clock.Monotonic()-*o.writingSince > stallAfter
}

// CannotAnswer reports whether nearly every answer now waits for a bucket that is silent.
func (o *Owner) CannotAnswer() bool {
	return o.leaseLeft(o.Clock.Monotonic()) < -o.Period/2 // It is 0 before the epoch's first head.
}

// spacingAfter applies P2 to the write of a record, given the number of the one before it.
func (o *Owner) spacingAfter(record recovery.Record, previous uint64) time.Duration {
	if record.Complete || previous == 0 { // Under a complete record, pins wait too.
		return 0
	}
	callers := record.Number - previous // each has prepared a record of its own
	return min(time.Duration(callers-1)*spacingPerCaller, o.AnswerSpacing)
}

// ship writes a record to the log's bucket as part of a head, and perhaps to the others.
func (o *Owner) ship(ctx context.Context, old []store.Record, record recovery.Record, everywhere bool) ([]store.Record, error) {
	if o.Shipper == nil {
		return o.put(ctx, old, []byte(record.String()), everywhere)
	}
	view := o.Arbiter.Committed()
	state := view.State()
	if view.Err() != nil {
		return nil, view.Err()
	}
	bucket := store.LogBucket(o.Shard, len(old))
	found := shipper.Found{Head: old[bucket].Head}
	drafting, cancel := o.timeFor(ctx, 2) // That is enough for one segment and its witnesses, which the next round builds on.
	defer cancel()
	head, err := o.Shipper.Next(drafting, found, shipper.Facts{Record: record.String(), Counter: state.NextSerial(), Others: state.OthersMayHoldEarly(), Final: record.Final})
	if err != nil {
		return nil, err
	}
	written, err := o.put(ctx, old, head.Data, everywhere)
	if err != nil {
		return nil, err
	}
	o.Shipper.Written(head)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.headAdmitsOthers = head.Others
	return written, nil
}

func (o *Owner) put(ctx context.Context, old []store.Record, data []byte, everywhere bool) ([]store.Record, error) {
	write, requests := o.Store.WriteHead, 1
	if everywhere {
		write, requests = o.Store.WriteRecords, len(old)
	}
	ctx, cancel := o.timeFor(ctx, requests)
	defer cancel()
	return write(ctx, o.Shard, old, data)
}

// AskForBase has the shard's log get a new base soon, after which no older object of it is needed. A nil owner has no log.
func (o *Owner) AskForBase() {
	if o != nil && o.Shipper != nil {
		o.Shipper.AskForBase()
	}
}

func (o *Owner) lastWritten() uint64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.written.Number
}
