// Package door decides when each call starts. Go's scheduler has no priorities, so a node that started every call at once
// would keep Raft waiting behind them. Instead it starts calls only as fast as its cores get through them, and the others wait in
// lines that take turns. docs/internals/admission.md explains the policy, and journal/one-door.md how it came about.
package door

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/base/delay"
	"github.com/tidemark/tidemark/internal/base/threads"
)

const (
	// A round starts this many calls for each core, which is a few milliseconds of work. Smaller rounds make smaller
	// commits, and so lower the capacity. Rounds are at least shortestRound apart.
	roundForEachCore = 64
	shortestRound    = time.Millisecond
	// If the cores have stayed busy for longestRound, a small round begins all the same, so that other work cannot shut the door.
	leastForEachCore = 4
	longestRound     = 20 * time.Millisecond

	// A tenant with fewer calls waiting for a shard is not causing the overload, so none of them waits for others to finish their work.
	fewCalls = 8
	// A call that begins something gives way to newer ones once it has waited for overdueAfter.
	overdueAfter = 100 * time.Millisecond
	// LongestWait is how long a call waits before it is turned away. That paces the callers that retry at once.
	LongestWait = 2 * time.Second
)

// turnsOf says how many calls of a stage start for each overdue one, while all stages have calls waiting.
var turnsOf = [stages]int{finishing: 256, continuing: 64, beginning: 4, overdue: 1}

// A Waiter is a call that waits without a goroutine. It is continued once: with nil to start it, or else with its refusal.
type Waiter interface {
	batch.Step
	// Err is not nil once the caller has gone.
	Err() error
}

// A Door is safe for concurrent use. A nil Door lets every call start at once.
type Door struct {
	cores    int
	claimsOf func(request any) Claims
	// awaitIdle is that of package delay, unless a test has replaced it.
	awaitIdle func(limit time.Duration) bool

	mu         sync.Mutex
	room       int  // how many more calls may start in this round
	turning    bool // a goroutine is in turn
	lines      [stages]line
	turnsLeft  [stages]int
	arrivals   list.List // of *waiting, the oldest first
	turnedAway int64
}

type waiting struct {
	Waiter
	call    Call
	path    path
	since   time.Time
	arrival *list.Element
	place   place
}

// New returns the door of this process. It asks claimsOf only about the requests that must wait.
func New(claimsOf func(request any) Claims) *Door {
	cores := threads.Most()
	return &Door{cores: cores, claimsOf: claimsOf, room: roundForEachCore * cores, awaitIdle: delay.NewIdleWatch().Await}
}

// Admits reports whether a call may start at once. Otherwise it must Join or Wait.
func (d *Door) Admits(c Call) bool {
	if d == nil || !Paces(c.Procedure) {
		return true
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.room <= 0 || d.arrivals.Len() > 0 {
		return false
	}
	d.room -= c.weight()
	if d.room <= roundForEachCore*d.cores/2 { // So a node with idle cores has the next round ready in time.
		d.startTurning()
	}
	return true
}

// Join puts a call in its line. The caller bounds how many wait.
func (d *Door) Join(c Call, waiter Waiter) {
	w := &waiting{Waiter: waiter, call: c, path: d.claimsOf(c.Request).path()}
	d.mu.Lock()
	defer d.mu.Unlock()
	w.since = time.Now()
	w.arrival = d.arrivals.PushBack(w)
	stage := c.stage()
	if stage != overdue && d.countTenants(w.path) < fewCalls {
		stage = finishing
	}
	d.lines[stage].add(w)
	d.startTurning()
}

// countTenants returns how many calls of a path's tenant wait for its shard. It needs the lock.
func (d *Door) countTenants(p path) (calls int) {
	for s := range stages {
		calls += d.lines[s].count(p[:2])
	}
	return calls
}

// Wait returns nil once a call may start.
func (d *Door) Wait(ctx context.Context, c Call) error {
	if d.Admits(c) {
		return nil
	}
	w := &sleeper{ctx, make(chan error, 1)}
	d.Join(c, w)
	select {
	case err := <-w.outcome:
		return err
	case <-ctx.Done():
		return c.Refusal()
	}
}

// A sleeper is the Waiter of a goroutine.
type sleeper struct {
	context.Context
	outcome chan error
}

func (s *sleeper) Continue(_ *batch.Batch, err error) { s.outcome <- err }

// Waiting returns how many calls wait now.
func (d *Door) Waiting() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.arrivals.Len()
}

// OldestWait returns how long the oldest call has waited, or 0 if none waits.
func (d *Door) OldestWait() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	if oldest := d.arrivals.Front(); oldest != nil {
		return time.Since(oldest.Value.(*waiting).since)
	}
	return 0
}

// TurnedAway returns how many calls have waited in vain.
func (d *Door) TurnedAway() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.turnedAway
}

// startTurning needs the lock.
func (d *Door) startTurning() {
	if !d.turning {
		d.turning = true
		go d.turn()
	}
}

// turn begins one round after another, until no call waits and the last round has room left.
func (d *Door) turn() {
	for more := true; more; {
		began := time.Now()
		room := leastForEachCore * d.cores
		if idle := d.awaitIdle(longestRound); idle {
			room = roundForEachCore * d.cores
		}
		var outcomes []outcome
		outcomes, more = d.beginRound(room, time.Now())
		batch.Run(outcomes, nil)
		if more {
			time.Sleep(shortestRound - time.Since(began))
		}
	}
}

// An outcome is a call that leaves its line, with its refusal if it is not to start.
type outcome struct {
	waiter  Waiter
	refusal error
}

func (o outcome) Continue(b *batch.Batch, _ error) { o.waiter.Continue(b, o.refusal) }

func (d *Door) beginRound(room int, now time.Time) (outcomes []outcome, more bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	leave := func(w *waiting, refusal error) {
		w.place.leave()
		d.arrivals.Remove(w.arrival)
		outcomes = append(outcomes, outcome{w.Waiter, refusal})
	}
	for e := d.arrivals.Front(); e != nil && now.Sub(e.Value.(*waiting).since) >= LongestWait; e = d.arrivals.Front() {
		w := e.Value.(*waiting)
		d.turnedAway++
		leave(w, w.call.Refusal())
	}
	d.room = max(d.room, room)
	for d.room > 0 && d.arrivals.Len() > 0 {
		stage := d.nextStage()
		w := d.lines[stage].first()
		switch {
		case w.Err() != nil:
			leave(w, w.call.Refusal())
		case stage == beginning && now.Sub(w.since) > overdueAfter:
			w.place.leave()
			d.lines[overdue].add(w)
		default:
			d.turnsLeft[stage]--
			d.room -= w.call.weight()
			w.place.endTurn()
			leave(w, nil)
		}
	}
	d.turning = d.room <= roundForEachCore*d.cores/2
	return outcomes, d.turning
}

// nextStage returns the latest stage that has both a call and a turn left. Some call must be waiting.
func (d *Door) nextStage() stage {
	for {
		for s := range stages {
			if d.turnsLeft[s] > 0 && !d.lines[s].isEmpty() {
				return s
			}
		}
		d.turnsLeft = turnsOf
	}
}

const refusalText = "this node is short of CPU; back off and retry with the same token"

var (
	errTurnedAway = api.TurnedAway.Errorf(api.Overloaded, refusalText)
	errOverloaded = api.Errorf(api.Overloaded, refusalText)
)

// Refusal is the error of a call that has not started. It says that the try has had no effect, unless a node has relayed the call. That node may have tried it elsewhere before.
func (c Call) Refusal() error {
	if c.FromNode {
		return errOverloaded
	}
	return errTurnedAway
}
