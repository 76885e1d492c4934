package arbiter

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/base/panics"
	"github.com/tidemark/tidemark/internal/base/threads"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/engine"
)

const (
	// A group takes no more grants once it has this many decisions, writes or bytes. A leader
	// that takes long over one commit cannot keep its lead.
	maxDecisions, maxWrites, maxBytes = 2048, 16384, engine.CommitBytes
	// backgroundShare is how many background decisions each group has room for.
	backgroundShare = 4
	// maxInFlight is how many groups may be waiting for their commits.
	maxInFlight = 4
	// grantsAtOnce is how many grants are decided before the loop looks for other events.
	grantsAtOnce = 32
)

// A Loop is an Arbiter for concurrent callers. It cuts a group in each beat, so the groups grow with the load.
// While the node has cores to spare, a commit that takes longer than a beat does not hold up the next one.
type Loop struct {
	// CannotAnswer reports whether a quick commit would gain nothing, as in an outage of the bucket. All decisions
	// then ride. It must not block, and may be nil. Set it before Run.
	CannotAnswer func() bool

	hasSpareCores func() bool

	order      *Order
	grants     queue
	background chan Request
	stopped    chan struct{}

	detours  atomic.Int32
	fetches  chan struct{} // has an element for each detour that is reading
	returned chan detour

	// Only Run uses these.
	open        []Request   // those of the open group
	inFlight    [][]Request // those of the groups that are being committed, oldest first
	failed      []failure
	share       int   // how many background decisions the open group has
	bytes       int   // how many its decisions have written
	refusal     error // why the last decision is in no group
	noteRefusal func(error)
	chores      choreCredit
	awaited     bool // the open group has a decision that must not wait for company
	wasAlone    bool // the last group had one decision, and no other was in flight
}

// NewLoop returns a loop that decides nothing until Run.
func NewLoop(order *Order) *Loop {
	l := &Loop{
		order:      order,
		grants:     queue{filled: make(chan struct{}, 1)},
		background: make(chan Request),
		stopped:    make(chan struct{}),
		fetches:    make(chan struct{}, maxFetches),
		returned:   make(chan detour),
	}
	l.hasSpareCores = threads.HasSpare
	l.noteRefusal = func(err error) { l.refusal = err }
	return l
}

// Committed implements Arbiter.
func (l *Loop) Committed() catalog.Committed { return l.order.Committed() }

// Submit is Do with the priority Grant, for a caller that does not wait.
func (l *Loop) Submit(b *batch.Batch, r Request) {
	if err := l.grants.add(r); err != nil {
		r.Continue(b, err)
		return
	}
	b.AtEnd(&l.grants)
}

// SubmitUnhurried is Submit for a grant that is not worth a commit of its own, since nobody waits for it.
func (l *Loop) SubmitUnhurried(b *batch.Batch, r Request) {
	if err := l.grants.add(r); err != nil {
		r.Continue(b, err)
		return
	}
	l.grants.flushLater()
}

// Do implements Arbiter. A grant is refused if the queue is full. A background decision waits for room.
func (l *Loop) Do(ctx context.Context, priority Priority, decide func(*catalog.Tx)) error {
	if batch.WouldWait(ctx) {
		return ctx.Err()
	}
	w := &waiter{Context: ctx, decide: decide, done: make(chan error, 1)}
	if priority == Grant {
		if err := l.grants.add(w); err != nil {
			return err
		}
		l.grants.Flush()
	} else {
		select {
		case l.background <- w:
		case <-l.stopped:
			return ErrEnded
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	select {
	case err := <-w.done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// A result is the outcome of a group's commit.
type result struct {
	group *Group
	err   error
	took  time.Duration
}

// Run decides until ctx ends or a commit fails, and returns why it stopped.
func (l *Loop) Run(ctx context.Context) error {
	defer close(l.stopped)
	cuts := make(chan *Group, maxInFlight)
	results := make(chan result, maxInFlight)
	defer close(cuts)
	go func() {
		for g := range cuts {
			err := g.Wait()
			results <- result{g, err, time.Since(g.cut)}
		}
	}()
	var pace pacer
	var pausing, riding <-chan time.Time
	var rideIsOver bool
	for l.order.Err() == nil {
		filled := l.grants.filled
		background := l.background
		returned := l.returned
		if l.full() {
			filled = nil
			returned = nil
		}
		if !l.hasRoomForBackground() {
			background = nil
		}
		select {
		case <-filled:
			l.decideQueued(grantsAtOnce)
		case r := <-background:
			l.share++
			l.decide(detour{Request: r, priority: Background})
		case d := <-returned:
			l.decide(d)
		case r := <-results:
			pace.note(r.took)
			l.order.Complete(r.group, r.err)
			batch.Run(l.inFlight[0], l.order.Err())
			l.inFlight = slices.Delete(l.inFlight, 0, 1)
		case <-pausing:
			pausing = nil
		case <-riding:
			rideIsOver = true
		case <-ctx.Done():
			l.order.Abandon(ErrEnded)
		}
		if decisions, _ := l.order.Open(); decisions == 0 {
			// Decisions that failed are in no group, so no cut would give their share back.
			l.share = 0
		} else if !rideIsOver && l.mayWaitForCompany() {
			if riding == nil { // All of a node's shards end their rides together, and so share a sync.
				riding = time.After(batch.UntilNext(longestRide, time.Now()))
			}
		} else if l.mayCut(pausing != nil) {
			l.decideQueued(l.grants.len())
			l.wasAlone = len(l.open) == 1 && len(l.inFlight) == 0
			pausing = time.After(pace.pause(time.Now(), l.hasSpareCores()))
			group := l.order.Cut()
			group.cut = time.Now()
			cuts <- group
			l.inFlight = append(l.inFlight, l.open)
			l.open = make([]Request, 0, len(l.open))
			l.share = 0
			l.bytes = 0
			l.awaited, rideIsOver, riding = false, false, nil
		}
		batch.Run(l.failed, nil)
		l.failed = nil
	}
	batch.Run(slices.Concat(slices.Concat(l.inFlight...), l.open, l.grants.close()), l.order.Err())
	return l.order.Err()
}

// decideQueued decides some of the queued grants, without the cost of a select for each one.
func (l *Loop) decideQueued(most int) {
	var room [grantsAtOnce]Request
	for ; most > 0 && !l.full(); most -= len(room) {
		taken := l.grants.take(room[:min(len(room), maxDecisions-len(l.open))])
		for i, r := range taken {
			if l.bytes >= maxBytes {
				l.grants.putBack(taken[i:])
				return
			}
			l.decide(detour{Request: r, priority: Grant})
		}
	}
}

// mayCut reports whether the open group's commit may begin. A single caller never waits for the beat. A full group
// waits for the earlier ones, since the engine is then the limit, and more in flight would only make each slower.
func (l *Loop) mayCut(inBeat bool) bool {
	if len(l.inFlight) == 0 {
		return !inBeat || l.wasAlone || l.full()
	}
	return !inBeat && !l.full() && len(l.inFlight) < maxInFlight && l.hasSpareCores()
}

// mayWaitForCompany reports whether the open group is not yet worth a commit.
func (l *Loop) mayWaitForCompany() bool {
	if l.full() || l.share >= backgroundShare {
		return false
	}
	return !l.awaited || l.CannotAnswer != nil && l.CannotAnswer()
}

func (l *Loop) full() bool {
	decisions, writes := l.order.Open()
	return decisions >= maxDecisions || writes >= maxWrites || l.bytes >= maxBytes
}

// hasRoomForBackground lets grants go first. But a background decision may compete with them for one
// turn in each group, even in a full one, so that the collector is never starved.
func (l *Loop) hasRoomForBackground() bool {
	switch l.share {
	case 0:
		return true
	case backgroundShare:
		return false
	}
	return l.grants.len() == 0 && l.bytes < maxBytes
}

// decide adds a request to the open group or to the failed ones, or sends it on a detour.
func (l *Loop) decide(d detour) {
	r := d.Request
	written, rides := 0, false
	l.refusal = r.Err()
	if l.refusal == nil {
		// The order answers at once only if the decision has failed. Run answers whole groups by itself.
		l.order.Decide(func(tx *catalog.Tx) {
			l.order.hot.Use(d.miss)
			decideOrAbort(r, tx)
			written = tx.Written()
			rides = d.priority == Background && !l.awaited && l.chores.mayRide(tx, time.Now())
		}, l.noteRefusal)
	}
	if miss, missed := l.refusal.(engine.Miss); missed {
		d.miss = miss
		l.refusal = l.sendOnDetour(d)
		if l.refusal == nil {
			return
		}
	}
	if onLoan, mustWait := l.refusal.(catalog.OnLoan); mustWait {
		l.refusal = l.postpone(d, onLoan.Left)
		if l.refusal == nil {
			return
		}
	}
	if l.refusal == nil {
		l.open = append(l.open, r)
		l.bytes += written
		l.awaited = l.awaited || !rides
	} else {
		l.failed = append(l.failed, failure{r, l.refusal})
	}
}

// decideOrAbort runs the decision. If that panics, the order undoes it, just as it undoes one that
// cannot read a row. The other decisions of its group are committed as usual.
func decideOrAbort(r Request, tx *catalog.Tx) {
	defer func() {
		value := recover()
		if value != nil {
			tx.Abort(panics.Error("a decision", value))
		}
	}()
	r.Decide(tx)
}
