package mux

import (
	"math"
	"runtime"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
)

// A call that needs the store is dear to start, since it takes several goroutines and perhaps a new
// connection. Thousands that start together fill the run queue, where Raft's heartbeats, pings and
// pins then wait. So a session starts such calls only as fast as they are answered and as the CPU allows.
// The rest wait without a goroutine. journal/pacing-calls-to-the-store.md has the measurements.
const (
	// restingCredit is how many calls an idle session may start at once. It is also how many
	// it starts in each creditMemory if none is answered, so calls that hang never stop the others.
	restingCredit = 256
	creditMemory  = time.Second

	// A call is refused once it has waited for backlogPatience, if no other was answered in that time.
	backlogPatience = 2 * time.Second
	// maxBacklog is as many calls as a whole node admits.
	maxBacklog = 8192
	// backlogTick is how often a backlog is looked at while no call ends.
	backlogTick = 20 * time.Millisecond
)

// A backlog decides when one session's calls that need the store may start. It is safe for concurrent use.
type backlog struct {
	// earned wakes the goroutine that drains the backlog.
	earned chan struct{}

	mu       sync.Mutex
	waiting  []waitingJob
	draining bool      // some goroutine calls next until nothing waits
	credit   float64   // how many calls may start
	updated  time.Time // when credit was last brought up to date
	answered time.Time // when a call last got a final answer
}

type waitingJob struct {
	job
	since time.Time
}

// A step is what a session must do with a call, or with its backlog.
type step int

const (
	startJob step = iota
	// startAndYield also sends the session's next call to the back of the run queue, so that a node which is short of CPU starts fewer.
	startAndYield
	refuseJob
	keepWaiting
	startDraining
	stopDraining
)

func newBacklog(now time.Time) *backlog {
	return &backlog{earned: make(chan struct{}, 1), credit: restingCredit, updated: now}
}

// add takes a call that has just arrived. It keeps the call, unless it returns startJob or refuseJob.
func (b *backlog) add(j job, now time.Time) step {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.age(now)
	if len(b.waiting) == 0 && b.hasEarnings() {
		b.credit--
		return startJob
	}
	if len(b.waiting) >= maxBacklog {
		return refuseJob
	}
	b.waiting = append(b.waiting, waitingJob{j, now})
	if b.draining {
		return keepWaiting
	}
	b.draining = true
	return startDraining
}

// takeCredit reports whether a batched call may start at once. It starts no goroutine, so it need not yield.
func (b *backlog) takeCredit(now time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.age(now)
	if len(b.waiting) > 0 || b.credit < 1 {
		return false
	}
	b.credit--
	return true
}

// refund undoes takeCredit, for a call that needs a goroutine after all.
func (b *backlog) refund() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.credit++
}

// next decides about the oldest call. It hands that call over, if it is to be started or refused.
func (b *backlog) next(now time.Time) (job, step) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.waiting) == 0 {
		b.waiting = nil
		b.draining = false
		return job{}, stopDraining
	}
	b.age(now)
	oldest := b.waiting[0]
	stalled := min(now.Sub(oldest.since), now.Sub(b.answered)) >= backlogPatience
	switch {
	case stalled, oldest.ctx.Err() != nil:
		return b.pop(), refuseJob
	case b.hasEarnings():
		b.credit--
		return b.pop(), startJob
	case b.credit >= 1:
		b.credit--
		return b.pop(), startAndYield
	}
	return job{}, keepWaiting
}

func (b *backlog) pop() job {
	oldest := b.waiting[0].job
	b.waiting[0] = waitingJob{}
	b.waiting = b.waiting[1:]
	return oldest
}

// ended notes the outcome of a call that was started. A final answer pays for two more calls, so a
// healthy burst doubles with each round trip. A call that was refused as one too many has cost little,
// and gets its credit back. Any other failure earns nothing, which paces the retries in an outage.
func (b *backlog) ended(err error, now time.Time) {
	reason := api.ReasonOf(err)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.age(now)
	switch {
	case reason == api.Overloaded:
		b.credit++
	case !reason.Retryable():
		b.credit += 2
		b.answered = now
	}
	select {
	case b.earned <- struct{}{}:
	default:
	}
}

// hasEarnings reports whether recent answers have paid for another call. They always have under a steady, healthy load.
func (b *backlog) hasEarnings() bool { return b.credit >= restingCredit+1 }

// age moves the credit towards restingCredit, from below or from above.
func (b *backlog) age(now time.Time) {
	if passed := now.Sub(b.updated); passed > 0 {
		b.credit = restingCredit + (b.credit-restingCredit)*math.Exp(-float64(passed)/float64(creditMemory))
		b.updated = now
	}
}

// pace starts a call that needs the store, now or in its turn, or refuses it.
func (s *session) pace(j job) {
	switch s.backlog.add(j, time.Now()) {
	case startJob:
		s.start(j)
	case refuseJob:
		s.shed(j)
	case startDraining:
		go s.drain()
	}
}

// drain runs until the backlog is empty. A session that ends cancels its calls, which empties it.
func (s *session) drain() {
	ticker := time.NewTicker(backlogTick)
	defer ticker.Stop()
	for {
		switch j, step := s.backlog.next(time.Now()); step {
		case startJob:
			s.start(j)
		case startAndYield:
			s.start(j)
			runtime.Gosched()
		case refuseJob:
			s.shed(j)
		case keepWaiting:
			select {
			case <-s.backlog.earned:
			case <-ticker.C:
			}
		case stopDraining:
			return
		}
	}
}

var errBacklog = api.Errorf(api.Overloaded, "this connection has too many calls that wait for the store; back off and retry with the same token")

// shed refuses a call that has not been started.
func (s *session) shed(j job) {
	j.paced = false // It has taken no credit.
	if mustFlush := s.conclude(&j, "", nil, errBacklog); mustFlush {
		go s.flush(true)
	}
}
