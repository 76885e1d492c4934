package ownership

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/shipper"
	"github.com/tidemark/tidemark/internal/store"
)

// Only one write of the head can be on its way, and some stores take twice as long to replace an object as to create one.
// So a busy shard's answers wait for increments, of which several can be on their way (N1 to N4). The head takes them in
// about once a second. Whenever an increment will not do, the answers wait for a head. See journal/increments.md.

const (
	// DefaultOverlap is how many increments of a shard may be on their way.
	DefaultOverlap = 8
	// spacingPerShard keeps all shards together from overlapping more than 1,000 increments a second.
	spacingPerShard = time.Millisecond
)

// An incrementPace says when the next increment may begin.
type incrementPace struct {
	sending int           // how many are on their way
	lastAt  time.Duration // when the last one began
	// failed is the number of the record of the last that has failed. None follows until a head has that, or before restsUntil.
	failed     uint64
	restsUntil time.Duration
}

// headAges returns the age at which a head with increments is replaced, and that after which it gets no more.
// The first is over a period, so that the collector's rounds usually come first. The second bounds how long a leader
// answers while it cannot write its head. A claim takes longer than that.
func (o *Owner) headAges() (due, limit time.Duration) {
	const requestsOfRounds = 4 // from the start of one write of the head to the end of the next
	period := min(o.Period, DefaultPeriod)
	return period + period/4, 2*period + requestsOfRounds*o.StoreLatency()
}

// mayIncrement reports whether the needed record may go into an increment. The caller has locked mu.
func (o *Owner) mayIncrement() bool {
	_, limit := o.headAges()
	hasFreshHead := o.failure == nil && o.inBucket != nil && o.Clock.Monotonic()-o.headAt < limit
	// An increment cannot clear the head's flags, and none follows a final record.
	onlyAddsEntries := !o.headAdmitsOthers && !o.needed.Final && !o.chain.tip.Final
	hasFailed := o.Clock.Monotonic() < o.pace.restsUntil || o.pace.failed > o.chain.inHead
	return o.Overlap > 0 && hasFreshHead && onlyAddsEntries && !hasFailed
}

// untilHeadIsDue returns how long the increments may stay outside the head. The caller has locked mu.
func (o *Owner) untilHeadIsDue() time.Duration {
	due, _ := o.headAges()
	switch {
	case !o.chain.hasIncrements():
		return due
	case o.chain.size() >= o.Shipper.Sizes.MaxSegment:
		return 0
	}
	return o.headAt + due - o.Clock.Monotonic()
}

// writeIncrement sends the next increment, if answers wait for one. Several tasks take this step side by side.
func (o *Owner) writeIncrement(ctx context.Context) (time.Duration, error) {
	next, wait := o.takeLink()
	if next == nil {
		return wait, nil
	}
	err := o.sendLink(ctx, next)
	if err == nil {
		err = o.releaseAnswers(ctx)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.pace.sending--
	if err != nil && next.record.Number > o.written.Number {
		o.pace.failed = max(o.pace.failed, next.record.Number)
		o.mustHead = max(o.mustHead, o.pace.failed)
		if !errors.Is(err, shipper.ErrTooLarge) {
			o.pace.restsUntil = o.Clock.Monotonic() + o.Period
		}
	}
	if o.needed.Number > o.written.Number && !o.awaitsIncrement() || o.untilHeadIsDue() <= 0 || o.mustHead > o.chain.inHead {
		o.asked.Notify()
	}
	return 0, nil // The head's write reports a store that fails.
}

// awaitsIncrement reports whether the waiting answers are left to the increments. The caller has locked mu.
func (o *Owner) awaitsIncrement() bool {
	return o.mustWrite.Number > o.written.Number && o.mayIncrement()
}

// takeLink returns the link to send now, or else how long to wait.
func (o *Owner) takeLink() (*link, time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.awaitsIncrement() {
		if o.needed.Number > o.written.Number {
			o.asked.Notify()
		}
		return nil, time.Hour
	}
	next := o.chain.unsent() // A head that is on its way has left one.
	if next == nil {
		if o.needed.Number <= o.chain.tip.Number {
			return nil, time.Hour
		}
		if wait := o.untilIncrement(); wait > 0 {
			return nil, wait
		}
		o.pace.lastAt = o.Clock.Monotonic()
		o.nextWrite = o.pace.lastAt + o.spacingAfter(o.needed.Record, o.chain.tip.Number)
		o.chain.extend(o.needed, o.Shipper.Engine.Committed())
		next = o.chain.unsent()
	} else {
		o.increments.Notify()
	}
	if !o.chain.hasIncrements() {
		o.asked.Notify() // From now on a head will be due.
	}
	next.sent = true
	o.pace.sending++
	return next, 0
}

// untilIncrement applies P2. The caller has locked mu.
func (o *Owner) untilIncrement() time.Duration {
	now := o.Clock.Monotonic()
	switch {
	case o.pace.sending > 0:
		evenly := o.StoreLatency() / time.Duration(o.Overlap) // or else all would leave together, and then none for long
		return o.pace.lastAt + max(o.AnswerSpacing, evenly, time.Duration(o.shards.Load())*spacingPerShard) - now
	case o.urgent > o.chain.tip.Number:
		return 0
	}
	return o.nextWrite - now
}

func (o *Owner) sendLink(ctx context.Context, l *link) error {
	inc, err := o.Shipper.NextIncrement(l.after, l.through)
	if err != nil {
		return err
	}
	inc.Record, inc.Counter = l.record.String(), l.record.Covers()
	o.mu.Lock()
	l.increment, l.size = inc, bucketlog.Size(inc.Entries)
	fits := o.chain.size() <= 2*o.Shipper.Sizes.MaxSegment // A claim puts them all into one head.
	o.mu.Unlock()
	if !fits {
		return shipper.ErrTooLarge
	}
	ctx, cancel := o.timeFor(ctx, 1)
	defer cancel()
	var unwritten, headless error
	o.SideBySide.Run([]func(){
		func() { unwritten = o.Shipper.WriteIncrement(ctx, l.previous.String(), inc) },
		func() { headless = o.checkHead(ctx) },
	})
	if err := cmp.Or(unwritten, headless); err != nil {
		return err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	l.stored = true
	o.chain.advance()
	return nil
}

var errHeadChanged = errors.New("the head is not the one that this epoch has written")

// checkHead fails if the head has been deleted or rolled back, since no reader would then get to an increment (N2).
// While this epoch is replacing the head it cannot know the version, and that write's own condition is the check.
func (o *Owner) checkHead(ctx context.Context) error {
	o.mu.Lock()
	known, number, wasWriting := o.inBucket, o.chain.inHead, o.writingSince != nil
	o.mu.Unlock()
	version, err := o.HeadVersion(ctx, o.Shard)
	if err != nil {
		return err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	isKnown := known != nil && known[store.LogBucket(o.Shard, len(known))].Version == version
	metOwnWrite := wasWriting || o.writingSince != nil || o.chain.inHead != number
	if !isKnown && !metOwnWrite {
		return errHeadChanged
	}
	return nil
}

// releaseAnswers lets the answers leave whose records the increments have shipped.
func (o *Owner) releaseAnswers(ctx context.Context) error {
	o.mu.Lock()
	shipped, known := o.chain.shipped, o.written.Number
	o.mu.Unlock()
	if shipped.Number <= known {
		return nil
	}
	if err := o.noteShipped(ctx, shipped); err != nil {
		return err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if shipped.Number > o.written.Number {
		o.written, o.shippedAt = shipped, max(o.shippedAt, shipped.PreparedAt())
		o.wakeAnswers(nil)
	}
	return nil
}

// recordForHead returns the record to put in a head, which is no earlier than a given one. An earlier record than
// the chain's last would lead to none of the later increments (N1).
func (o *Owner) recordForHead(record recovery.RecordWrite) recovery.RecordWrite {
	var end engine.Position
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.Shipper != nil {
		end = o.Shipper.Engine.Committed()
	}
	o.chain.extend(record, end)
	if !o.mayIncrement() {
		o.chain.leaveToHead()
	}
	return o.chain.tip
}

// ShippedHead returns the last head that this epoch has written, with the increments that count since, or nil.
func (o *Owner) ShippedHead() (*bucketlog.Head, error) {
	o.mu.Lock()
	increments := make([]bucketlog.Increment, len(o.chain.passed))
	for i, l := range o.chain.passed {
		increments[i] = l.increment
	}
	o.mu.Unlock()
	head := o.Shipper.Confirmed()
	if head == nil || len(increments) == 0 {
		return head, nil
	}
	continued, err := head.Plus(increments)
	return &continued, err
}

// AwaitHead returns once the head itself has all that has been answered.
func (o *Owner) AwaitHead(ctx context.Context) error {
	o.mu.Lock()
	answered := o.written.Number
	o.mu.Unlock()
	for {
		o.mu.Lock()
		o.mustHead = max(o.mustHead, answered)
		next, done := o.attempt, o.chain.inHead >= answered
		o.mu.Unlock()
		if done {
			return nil
		}
		o.asked.Notify()
		if err := o.AwaitAttempt(ctx, next); err != nil {
			return err
		}
	}
}

// followChain returns the increments after another epoch's head, if the shard has started cold. These disks may then
// be a copy that lacks them. A successor in a running group has every commit, and need not look (N3).
func (o *Owner) followChain(ctx context.Context, read []store.Record) (bucketlog.Chain, error) {
	head := read[store.LogBucket(o.Shard, len(read))]
	record, _ := recovery.ParseRecord(string(head.Data))
	startedCold := o.Arbiter.Committed().State().Mode.Starting()
	if o.Shipper == nil || head.Head == nil || record.Epoch == o.Epoch || !startedCold {
		return bucketlog.Chain{}, nil
	}
	ctx, cancel := o.timeFor(ctx, 3)
	defer cancel()
	return o.Shipper.Archive.Follow(ctx, string(head.Data))
}

// endChain comes before the write of a head in place of one whose chain was followed.
func (o *Owner) endChain(ctx context.Context, followed bucketlog.Chain) error {
	if followed.Record == "" {
		return nil
	}
	ctx, cancel := o.timeFor(ctx, 2)
	defer cancel()
	return o.Shipper.Archive.End(ctx, followed)
}
