package arbiter

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/tidemark/tidemark/internal/base/panics"
	"github.com/tidemark/tidemark/internal/catalog"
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
	const step, usual = 2500 * time.Microsecond, 6 * time.Millisecond
	others := time.Duration(decisions - 1)
	busy := time.Duration(math.Sqrt(float64(others)) * float64(scale))
	return min(max(min(others*step, usual), busy), longest)
}

type call struct {
	ctx    context.Context
	decide func(*catalog.Tx)
	done   chan error

	priority Priority
	fetched  Fetched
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
	// fetched has the grants that come back with a row. They have waited once, and go first.
	fetched chan call
	stopped chan struct{}

	inFlight bool
	share    int // background decisions in the open group
}

// NewLoop returns a loop that decides nothing until Run.
func NewLoop(order *Order) *Loop {
	return &Loop{
		order:      order,
		grants:     make(chan call, maxQueued),
		background: make(chan call),
		fetched:    make(chan call, maxQueued),
		stopped:    make(chan struct{}),
	}
}

// Committed implements Arbiter.
func (l *Loop) Committed() catalog.Committed { return l.order.Committed() }

// Do implements Arbiter.
func (l *Loop) Do(ctx context.Context, priority Priority, decide func(*catalog.Tx)) error {
	c := call{ctx: ctx, decide: decide, done: make(chan error, 1), priority: priority}
	err := l.submit(c, l.grants)
	for {
		cold, isCold := errors.AsType[*ColdRow](err)
		if !isCold {
			return err
		}
		c.fetched = cold.Fetch(c.fetched)
		err = l.submit(c, l.fetched)
	}
}

// submit waits for one try of a decision. A grant goes into the given queue.
func (l *Loop) submit(c call, queue chan call) error {
	ctx := c.ctx
	if c.priority == Grant {
		select {
		case queue <- c:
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
		fetched := l.fetched
		background := l.background
		if l.full() {
			grants = nil
			fetched = nil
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
		case c := <-fetched:
			l.decide(c)
		case c := <-background:
			l.share++
			l.decide(c)
		case r := <-results:
			l.inFlight = false
			// Waking a large group's callers takes as long as deciding for them did.
			go l.order.Finish(r.group, r.err)()
		case <-pausing:
			pausing = nil
		case <-ctx.Done():
			l.order.Abandon(ErrEnded)
		}
		if decisions, _ := l.order.Open(); decisions == 0 {
			l.share = 0 // decisions that failed are in no group, so no cut would free their share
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

// decideQueued decides some of the grants that wait, without the cost of a select for each.
func (l *Loop) decideQueued(most int) {
	for _, queue := range []chan call{l.fetched, l.grants} {
		for n := min(len(queue), most); n > 0 && !l.full(); n-- {
			l.decide(<-queue)
		}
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
	answer := func(err error) { c.done <- err }
	if c.priority == Grant {
		l.order.DecideUnlessCold(c.fetched, c.decideOrAbort, answer)
	} else {
		l.order.Decide(c.decideOrAbort, answer)
	}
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
