package arbiter

import (
	"context"
	"math"
	"time"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/panics"
)

const (
	// maxQueued bounds the grants that wait for a turn, and so their delay.
	maxQueued = 4096
	// A group takes no more grants once it has this many decisions or writes.
	maxDecisions, maxWrites = 2048, 16384
	// backgroundShare is how many background decisions each group has room for.
	backgroundShare = 4
	// grantsAtOnce is how many grants are decided before the loop looks for other events.
	grantsAtOnce = 32
)

// gap is how long after the cut of a group the next may be cut. Most of a
// commit's cost is fixed, so a busy shard waits for larger groups: in the end, for
// a time in proportion to its rate. A lone caller never waits (journal/log-sync.md).
func gap(decisions int) time.Duration {
	const scale, longest = 750 * time.Microsecond, 8 * time.Millisecond
	// A node has several shards, each too quiet for the square root to matter.
	// Their commits were two fifths of its work (journal/cost-of-a-call.md).
	const step, usual = 1250 * time.Microsecond, 5 * time.Millisecond
	others := time.Duration(decisions - 1)
	busy := time.Duration(math.Sqrt(float64(others)) * float64(scale))
	return min(max(min(others*step, usual), busy), longest)
}

type call struct {
	ctx    context.Context
	decide func(*catalog.Tx)
	done   chan error
}

type result struct {
	group *Group
	err   error
}

// A Loop is an Arbiter. While one group commits it decides the next, so
// groups grow with the load.
type Loop struct {
	order              *Order
	grants, background chan call
	stopped            chan struct{}

	inFlight bool
	share    int // background decisions in the open group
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

// Do implements Arbiter.
func (l *Loop) Do(ctx context.Context, priority Priority, decide func(*catalog.Tx)) error {
	c := call{ctx, decide, make(chan error, 1)}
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
	cuts, results := make(chan *Group, 1), make(chan result, 1)
	defer close(cuts)
	go func() {
		for g := range cuts {
			results <- result{g, g.Wait()}
		}
	}()
	var resting <-chan time.Time
	for l.order.Err() == nil {
		grants, background := l.grants, l.background
		if l.full() {
			grants = nil
		}
		// Grants go first, but the collector may compete for one turn in each
		// group, so that it is never starved.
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
			// Waking a large group's callers takes as long as deciding for them did.
			go l.order.Finish(r.group, r.err)()
		case <-resting:
			resting = nil
		case <-ctx.Done():
			l.order.Abandon(ErrEnded)
		}
		if decisions, _ := l.order.Open(); decisions == 0 {
			l.share = 0 // decisions that failed are in no group, so no cut would free their share
		} else if !l.inFlight && (resting == nil || l.full()) {
			l.decideQueued(maxQueued)
			if decisions, _ = l.order.Open(); decisions > 1 {
				resting = time.After(gap(decisions))
			}
			cuts <- l.order.Cut()
			l.inFlight, l.share = true, 0
		}
	}
	return l.order.Err()
}

// decideQueued decides some of the grants that wait, without the cost of a select for each.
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
		c.done <- err // its caller has gone, so spare the work
		return
	}
	l.order.Decide(c.decideOrAbort, func(err error) { c.done <- err })
}

// decideOrAbort has the order undo a decision that panics, as it undoes one that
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
