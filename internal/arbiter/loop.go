package arbiter

import (
	"context"

	"github.com/tidemark/tidemark/internal/catalog"
)

const (
	// maxQueued bounds the grants that wait for a turn, and so their delay.
	maxQueued = 4096
	// A group takes no more grants once it has this many decisions or writes.
	maxDecisions, maxWrites = 2048, 16384
	// backgroundShare is how many background decisions each group has room for.
	backgroundShare = 4
	maxInFlight     = 1
)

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
// groups grow with the load and no timer is needed.
type Loop struct {
	order              *Order
	grants, background chan call
	stopped            chan struct{}

	inFlight int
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
	cuts, results := make(chan *Group, maxInFlight), make(chan result, maxInFlight)
	defer close(cuts)
	go func() {
		for g := range cuts {
			results <- result{g, g.Wait()}
		}
	}()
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
		case c := <-background:
			l.share++
			l.decide(c)
		case r := <-results:
			l.inFlight--
			l.order.Settle(r.group, r.err)
		case <-ctx.Done():
			l.order.Abandon(ErrEnded)
		}
		if decisions, _ := l.order.Open(); decisions == 0 {
			l.share = 0 // decisions that failed are in no group, so no cut would free their share
		} else if l.inFlight < maxInFlight {
			for n := len(l.grants); n > 0 && !l.full(); n-- {
				l.decide(<-l.grants)
			}
			cuts <- l.order.Cut()
			l.inFlight, l.share = l.inFlight+1, 0
		}
	}
	return l.order.Err()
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
	l.order.Decide(c.decide, func(err error) { c.done <- err })
}
