package sim

import (
	"container/heap"
	"fmt"
	"iter"
	"runtime/debug"
	"time"
)

// maxSteps ends a schedule that makes no progress. An ordinary one takes a few thousand steps.
const maxSteps = 1_000_000

// A scheduler runs events in the order of simulated time, one at a time.
type scheduler struct {
	now       time.Duration
	step      int64 // counts events, which orders even those that happen at the same instant
	violation string

	events      events
	issued      int64
	current     *coroutine // nil during an event that is not a coroutine, and so cannot wait
	tasks, idle []*coroutine
}

type event struct {
	at    time.Duration
	order int64
	run   func()
}

type events []*event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(*event)) }

func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].order < e[j].order
}

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

// A coroutine runs one request or background task at a time, and can wait in simulated time. It is
// reused when its work is done, because growing a new stack costs more than most of the work.
type coroutine struct {
	name string
	work func()
	site *site         // where its calls go, if it is a client
	turn *turn         // shared by tasks that may hold one lock while they read
	host *shardHistory // whose process runs it, if any
	// sources are the histories that have helped to answer the call that it serves.
	sources []*shardHistory

	resume func()
	yield  func(struct{}) bool
	stop   func()
}

// A turn stands in for a real mutex that a node's tasks share. While one task waits with that mutex
// locked, the others are not resumed, because they would block the simulation's only thread.
type turn struct {
	owner *coroutine
	until time.Duration
}

// unwind is the panic that ends a waiting task when its schedule is over.
type unwind struct{}

// breach records a violation, which ends the schedule. Only the first one is kept.
func (s *scheduler) breach(format string, args ...any) {
	if s.violation == "" {
		s.violation = fmt.Sprintf(format, args...)
	}
}

// after runs a function once some simulated time has passed. The function must not wait.
func (s *scheduler) after(d time.Duration, run func()) {
	s.issued++
	heap.Push(&s.events, &event{s.now + max(d, 0), s.issued, run})
}

// spawn starts a coroutine once some simulated time has passed.
func (s *scheduler) spawn(name string, d time.Duration, work func()) {
	s.after(d, func() {
		if len(s.idle) == 0 {
			s.idle = append(s.idle, s.newTask())
		}
		t := s.idle[len(s.idle)-1]
		s.idle = s.idle[:len(s.idle)-1]
		t.name = name
		t.work = work
		t.turn = nil
		t.site = nil
		t.host = nil
		t.sources = nil
		t.resume()
	})
}

func (s *scheduler) newTask() *coroutine {
	t := &coroutine{}
	next, stop := iter.Pull(func(yield func(struct{}) bool) {
		defer s.catch()
		for t.yield = yield; ; s.park() {
			t.work()
			s.idle = append(s.idle, t)
			t.turn = nil
		}
	})
	t.stop = stop
	t.resume = func() {
		s.current = t
		next()
		s.current = nil
	}
	s.tasks = append(s.tasks, t)
	return t
}

// catch turns a panic in the code under test into a violation with a seed.
func (s *scheduler) catch() {
	if r := recover(); r != nil && r != (unwind{}) {
		s.breach("panic: %v\n%s", r, debug.Stack())
	}
}

// park suspends the current coroutine until it is resumed, its process runs, and no other has its turn.
func (s *scheduler) park() {
	for t := s.current; ; {
		if !t.yield(struct{}{}) {
			panic(unwind{})
		}
		switch {
		case t.host != nil && s.now < t.host.frozenUntil:
			s.after(t.host.frozenUntil-s.now, t.resume)
		case t.turn == nil || t.turn.owner == nil || t.turn.owner == t:
			return
		default:
			s.after(t.turn.until-s.now, t.resume)
		}
	}
}

func (s *scheduler) sleep(d time.Duration) {
	s.after(d, s.current.resume)
	s.park()
}

// sleepLocked is sleep for a task that may hold a real lock.
func (s *scheduler) sleepLocked(d time.Duration) {
	if t := s.current; t.turn != nil {
		*t.turn = turn{owner: t, until: s.now + d}
		defer func() { t.turn.owner = nil }()
	}
	s.sleep(d)
}

// await calls start, and suspends the current coroutine until done is first called. Later calls of
// done are ignored.
func await[T any](s *scheduler, start func(done func(T))) T {
	var result T
	t := s.current
	waiting := true
	start(func(value T) {
		if waiting {
			result = value
			waiting = false
			s.after(0, t.resume)
		}
	})
	s.park()
	return result
}

func (s *scheduler) actor() string {
	if s.current == nil {
		return ""
	}
	return s.current.name
}

// runUntilEndOf runs events until script returns or something fails.
func (s *scheduler) runUntilEndOf(name string, script func()) {
	defer func() {
		for _, t := range s.tasks {
			t.stop()
		}
	}()
	defer s.catch()
	ended := false
	s.spawn(name, 0, func() {
		script()
		ended = true
	})
	for !ended && s.violation == "" {
		s.step++
		if s.step > maxSteps || len(s.events) == 0 {
			s.breach("no progress: the schedule has not ended after %d steps", s.step)
			return
		}
		e := heap.Pop(&s.events).(*event)
		s.now = e.at
		e.run()
	}
}
