package arbiter

import (
	"context"
	"math"
	"time"

	"github.com/tidemark/tidemark/internal/base/panics"
	"github.com/tidemark/tidemark/internal/catalog"
)

const (
	// maxQueued bounds the number of grants that wait for their turn, and so bounds their delay.
	maxQueued = 4096
	// A group takes no more grants once it has this many decisions or writes.
	maxDecisions, maxWrites = 2048, 16384
	// backgroundShare is how many background decisions each group has room for.
	backgroundShare = 4
	// grantsAtOnce is how many grants are decided before the loop looks for other events.
	grantsAtOnce = 32
)

// gap returns how long the next group must wait after a group of this many decisions was cut. Most
// of the cost of a commit does not depend on its size, so a busy shard saves work by waiting for
// larger groups. The square root makes the wait tend to a time that is proportional to the rate
// of requests. A single caller never waits (journal/log-sync.md).
func gap(decisions int) time.Duration {
	const scale, longest = 750 * time.Microsecond, 8 * time.Millisecond
	// A node usually has several shards, each of which is too quiet for the square root to matter.
	// Without this second rule, their commits were two fifths of the node's work
	// (journal/cost-of-a-call.md).
	const step, usual = 2500 * time.Microsecond, 6 * time.Millisecond
	others := time.Duration(decisions - 1)
	busy := time.Duration(math.Sqrt(float64(others)) * float64(scale))
	return min(max(min(others*step, usual), busy), longest)
}

// A call is a decision that waits for its turn.
type call struct {
	ctx    context.Context
	decide func(*catalog.Tx)
	done   chan error
}

// A result is the outcome of a group's commit.
type result struct {
	group *Group
	err   error
}

// A Loop is an Arbiter for concurrent callers. While one group is being committed, it decides the
// next one, so the groups grow with the load.
type Loop struct {
	order              *Order
	grants, background chan call
	stopped            chan struct{}

	inFlight bool // whether a group is being committed
	share    int  // how many background decisions the open group has
}

// NewLoop returns a loop that decides nothing until Run.
func NewLoop(order *Order) *Loop {
	return &Loop{
		order:      order,
		grants:     make(chan call, maxQueued),
		background: make(chan call),
		stopped:    make(chan struct{}),
	}
}

// Committed implements Arbiter.
func (l *Loop) Committed() catalog.Committed { return l.order.Committed() }

// Do implements Arbiter. A grant is refused if the queue is full. A background decision waits for room.
func (l *Loop) Do(ctx context.Context, priority Priority, decide func(*catalog.Tx)) error {
	c := call{ctx: ctx, decide: decide, done: make(chan error, 1)}
	if priority == Grant {
		select {
		case l.grants <- c:
		default:
			return ErrOverloaded
		}
	} else {
		select {
		case l.background <- c:
		case <-l.stopped:
			return ErrEnded
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	select {
	case err := <-c.done:
		return err
	case <-l.stopped:
		return ErrEnded
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Run decides until ctx ends or a commit fails, and returns why it stopped.
func (l *Loop) Run(ctx context.Context) error {
	defer close(l.stopped)
	cuts := make(chan *Group, 1)
	results := make(chan result, 1)
	defer close(cuts)
	go func() {
		for g := range cuts {
			results <- result{g, g.Wait()}
		}
	}()
	var pausing <-chan time.Time
	for l.order.Err() == nil {
		grants := l.grants
		background := l.background
		if l.full() {
			grants = nil
		}
		// Grants go first, but a background decision may compete with them for one turn in each
		// group, so that the collector is never starved.
		if l.share == backgroundShare || l.share > 0 && len(grants) > 0 {
			background = nil
		}
		select {
		case c := <-grants:
			l.decide(c)
			l.decideQueued(grantsAtOnce)
		case c := <-background:
			l.share++
			l.decide(c)
		case r := <-results:
			l.inFlight = false
			// Waking the callers of a large group takes as long as deciding it did, so another
			// goroutine does that.
			answer := l.order.Finish(r.group, r.err)
			go answer()
		case <-pausing:
			pausing = nil
		case <-ctx.Done():
			l.order.Abandon(ErrEnded)
		}
		if decisions, _ := l.order.Open(); decisions == 0 {
			// Decisions that failed are in no group, so no cut would give their share back.
			l.share = 0
		} else if !l.inFlight && (pausing == nil || l.full()) {
			l.decideQueued(maxQueued)
			decisions, _ = l.order.Open()
			if decisions > 1 {
				pausing = time.After(gap(decisions))
			}
			cuts <- l.order.Cut()
			l.inFlight = true
			l.share = 0
		}
	}
	return l.order.Err()
}

// decideQueued decides some of the queued grants, without the cost of a select for each one.
func (l *Loop) decideQueued(most int) {
	for n := min(len(l.grants), most); n > 0 && !l.full(); n-- {
		l.decide(<-l.grants)
	}
}

func (l *Loop) full() bool {
	decisions, writes := l.order.Open()
	return decisions >= maxDecisions || writes >= maxWrites
}

func (l *Loop) decide(c call) {
	if err := c.ctx.Err(); err != nil {
		c.done <- err // The caller has gone, so the decision need not run.
		return
	}
	l.order.Decide(c.decideOrAbort, func(err error) { c.done <- err })
}

// decideOrAbort runs the decision. If that panics, the order undoes it, just as it undoes one that
// cannot read a row. The other decisions of its group are committed as usual.
func (c call) decideOrAbort(tx *catalog.Tx) {
	defer func() {
		value := recover()
		if value != nil {
			tx.Abort(panics.Error("a decision", value))
		}
	}()
	c.decide(tx)
}
