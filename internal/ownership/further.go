package ownership

import (
	"context"
	"errors"
	"time"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/store"
)

// An answer waits only for the head. So while a further bucket fails, a round judges and replaces the head alone (G23).
// Such a record never counts as written, and so allows no deletion, no claim of IDs and no end of a cold start.

// furtherBuckets is what an epoch knows of the buckets that do not have its log.
type furtherBuckets struct {
	failure error         // why one of them has got no record; only a whole round clears it
	since   time.Duration // when that began
	answers bool          // they have answered reads and writes since they last failed, so the next round tries them
}

// replaceWhatAnswers is replaceRecords, but does without a further bucket that fails. It then returns no record.
func (o *Owner) replaceWhatAnswers(ctx context.Context) (recovery.RecordWrite, error) {
	if o.skipsFurther() && o.mayGoByHead() {
		return recovery.RecordWrite{}, o.replaceHead(ctx)
	}
	write, err := o.replaceRecords(ctx)
	goesByHead := errors.Is(err, store.ErrFurtherBucket) && o.mayGoByHead()
	if err == nil || goesByHead {
		o.noteFurther(err)
	}
	if goesByHead {
		return recovery.RecordWrite{}, o.replaceHead(ctx)
	}
	return write, err
}

func (o *Owner) skipsFurther() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.further.failure != nil && !o.further.answers
}

func (o *Owner) mayGoByHead() bool {
	state := o.Arbiter.Committed().State()
	runs := state.Ownership.Founded && !state.Mode.Starting() && !state.Mode.Stopping()
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.ReadHead != nil && runs && !o.rejected
}

func (o *Owner) noteFurther(failure error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.further.failure == nil {
		o.further.since = o.Clock.Monotonic()
	}
	o.further.failure, o.further.answers = failure, false
	if failure == nil {
		o.furtherOutage.Store(nil)
	} else {
		o.furtherFailed.Notify()
	}
}

// replaceHead is replaceRecords for the log's bucket alone.
func (o *Owner) replaceHead(ctx context.Context) error {
	read, reading, err := o.read(ctx, o.ReadHead)
	if err != nil {
		return err
	}
	ofHead := reading
	ofHead.Values, ofHead.LogBucket = []string{reading.Values[reading.LogBucket]}, 0
	write, err := decideInTime(ctx, o, func(tx *catalog.Tx) (recovery.RecordWrite, error) { return recovery.JudgeRecords(tx, ofHead) })
	if errors.Is(err, recovery.ErrRecordStale) {
		o.noteStaleness(read, reading, err)
	}
	if err != nil {
		return err
	}
	_, err = o.write(ctx, read, write, false)
	return err
}

// watchFurther asks for a whole round once the further buckets answer again. It is a task of its own, so that no answer waits for one that hangs.
func (o *Owner) watchFurther(ctx context.Context) (time.Duration, error) {
	o.mu.Lock()
	further := o.further
	if further.failure != nil && o.Clock.Monotonic()-further.since >= o.Period {
		o.furtherOutage.Store(&further.failure)
	}
	o.mu.Unlock()
	if further.failure == nil {
		return time.Hour, nil
	}
	if _, _, err := o.readRecords(ctx); err == nil && (o.TakesWrites == nil || o.TakesWrites()) {
		o.mu.Lock()
		o.further.answers = true
		o.mu.Unlock()
		o.Ask()
	}
	return o.Period, nil
}

// MaySeal is Outage, but also fails while a further bucket gets no records. Only those would betray a copy of it that lacks the layer (I15).
func (o *Owner) MaySeal() error {
	if o == nil {
		return nil
	}
	return o.outageOfAnyBucket()
}

func (o *Owner) outageOfAnyBucket() error {
	if cause := o.furtherOutage.Load(); cause != nil {
		return o.unwritten(*cause)
	}
	return o.Outage()
}
