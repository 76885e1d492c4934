package mux

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/base/panics"
	"github.com/tidemark/tidemark/internal/transport/door"
)

// A Starter makes a call in steps, with no goroutine of its own. In the end it calls either Answer or Repeat.
type Starter func(*batch.Batch, *Call)

// maxBatched is the size of the largest request that is decoded in a batch.
const maxBatched = 4 << 10

// A Call is one that a session has read, and has yet to answer.
type Call struct {
	// Hurry is the context of the call's steps.
	Hurry batch.Hurry

	job
	began   time.Time
	stopped atomic.Pointer[error]
	cancel  context.CancelFunc // ends job.ctx, if it has one; session.calls guards it
	waiting atomic.Bool
	next    batch.Step
}

// Procedure returns the name of the call's method.
func (c *Call) Procedure() string { return c.session.methods[c.kind].procedure }

// Request returns the request, which the connection's Checker has accepted.
func (c *Call) Request() proto.Message { return c.request }

// Began returns when the call was read.
func (c *Call) Began() time.Time { return c.began }

func (c *Call) deadline() time.Time { return c.began.Add(TimeoutOf(c.Procedure())) }

// Err returns an error once the caller has given up, or the call is overdue.
func (c *Call) Err() error {
	if why := c.stopped.Load(); why != nil {
		return *why
	}
	return nil
}

// Await comes before a wait whose end will continue c. That in turn continues next, unless the call
// is stopped first. Then next gets an error at once. After any error it must not call Await again.
func (c *Call) Await(next batch.Step) {
	c.next = next
	c.waiting.Store(true)
}

// Continue implements batch.Step.
func (c *Call) Continue(b *batch.Batch, err error) {
	if first := c.waiting.Swap(false); first {
		c.next.Continue(b, err)
	}
}

// stop ends the call's wait.
func (c *Call) stop(b *batch.Batch, why error) {
	c.stopped.Store(&why)
	c.session.calls.Lock()
	cancel := c.cancel
	c.session.calls.Unlock()
	if cancel != nil && why != context.DeadlineExceeded { // A context notices its deadline by itself.
		cancel()
	}
	c.Continue(b, why)
}

// Context returns an ordinary context, for a call that goes on in a goroutine.
func (c *Call) Context() context.Context {
	c.session.calls.Lock()
	defer c.session.calls.Unlock()
	if c.ctx == nil {
		// The calls have no parent context, whose lock they would all contend for.
		c.ctx, c.cancel = context.WithDeadline(context.Background(), c.deadline())
		if c.isRetry {
			c.ctx = door.Retrying(c.ctx)
		}
		if c.Rides() {
			c.ctx = context.WithValue(c.ctx, ridesKey{}, true)
		}
	}
	if c.Err() != nil {
		c.cancel()
	}
	return c.ctx
}

// Repeat makes the whole call in a goroutine, through the Handler's Wrapper and Services.
func (c *Call) Repeat() {
	c.Context()
	c.session.start(c.job)
}

// Answer ends the call. Its reply is written at the end of the batch. The context is Hurry, or that of Context.
func (c *Call) Answer(ctx context.Context, b *batch.Batch, route string, reply proto.Message, err error) {
	s := c.session
	err = s.checker.CheckReply(ctx, c.request, reply, err)
	if ctx == &c.Hurry && ctx.Err() != nil {
		c.Repeat()
		return
	}
	nodeLateness.note(c.kind, time.Since(c.Began()))
	if mustFlush := s.conclude(&c.job, route, reply, err); mustFlush {
		b.AtEnd(s)
	}
}

// dispatch starts a call whose request has been read.
func (s *session) dispatch(b *batch.Batch, c *Call) {
	if s.Start == nil || len(*c.payload) > maxBatched {
		c.Repeat()
		return
	}
	// The goroutine also explains what is wrong with a request, so that all failures are counted in one place.
	if err := s.vet(c); err != nil || c.Hurry.Err() != nil {
		c.Repeat()
		return
	}
	c.hasEntered = true
	if s.Door.Admits(c.atDoor()) {
		s.Start(b, c)
		return
	}
	c.Await((*afterDoor)(c))
	s.Door.Join(c.atDoor(), c)
}

// An afterDoor is the step that follows a call's wait at the door.
type afterDoor Call

func (a *afterDoor) Continue(b *batch.Batch, err error) {
	c := (*Call)(a)
	s := c.session
	if err == nil {
		s.Start(b, c)
	} else if mustFlush := s.conclude(&c.job, "", nil, c.atDoor().Refusal()); mustFlush {
		b.AtEnd(s)
	}
}

// vet decodes and checks a request without waiting.
func (s *session) vet(c *Call) (err error) {
	defer panics.Recover(c.Procedure(), &err)
	if err := s.decode(&c.job); err != nil {
		return err
	}
	return s.checker.Check(&c.Hurry, c.Procedure(), c.request)
}

// register lists a call. From then on its time runs, and it can be abandoned. It reports false if the call's number is in use.
func (s *session) register(c *Call) bool {
	s.calls.Lock()
	defer s.calls.Unlock()
	if s.running[c.call] != nil {
		return false
	}
	s.running[c.call] = c
	if s.sweep == nil {
		s.sweep = time.AfterFunc(CallTimeout, s.stopOverdue)
	}
	return true
}

// stopOverdue runs when the session's oldest call may be overdue. So all its calls share one timer.
func (s *session) stopOverdue() {
	const leastPause = 100 * time.Millisecond
	now := time.Now()
	var overdue []*Call
	pause := CallTimeout
	s.calls.Lock()
	for _, c := range s.running {
		left := c.deadline().Sub(now)
		pause = min(pause, left)
		if left <= 0 {
			overdue = append(overdue, c)
		}
	}
	s.sweep = nil
	if len(s.running) > 0 {
		s.sweep = time.AfterFunc(max(pause, leastPause), s.stopOverdue)
	}
	s.calls.Unlock()
	stopAll(overdue, context.DeadlineExceeded)
}

func stopAll(calls []*Call, why error) {
	var b batch.Batch
	for _, c := range calls {
		c.stop(&b, why)
	}
	b.End()
}
