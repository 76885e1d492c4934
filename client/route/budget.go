package route

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/api"
)

const (
	// An admitted retry pays for this many more, so a backlog drains ever faster while the node has room.
	earnedByRetry       = 1.5
	earnedByCall        = 0.1
	earnedByHoldingBack = 0.02
	// With nothing earned, there is one retry after each gap. The gap triples while those are turned away.
	shortestGap = 150 * time.Millisecond
	longestGap  = 2 * time.Second
	// Even a refusal costs a node a sixth of a pin. So for each new call that it turns away,
	// this many of those that follow soon are held back, and wait among the retries.
	heldBackEach = 6
	holdsBackFor = 1500 * time.Millisecond
	// A call that has waited this long no longer gives way to new calls.
	givesWayFor = 10 * time.Second
)

// A budget limits the retries of all the calls that one node has turned away. If each call paced only its
// own retries, their sum would grow with the backlog, and the node would do nothing but refuse them.
type budget struct {
	turn   chan struct{} // a lock, held by the call that is retried next
	earned chan struct{} // wakes that call

	mu         sync.Mutex
	waiting    int
	credit     float64
	gap        time.Duration
	turnedAway time.Time // when the node last did that
	toHoldBack int
	holdsUntil time.Time
}

func newBudget() *budget {
	return &budget{turn: make(chan struct{}, 1), earned: make(chan struct{}, 1), gap: shortestGap}
}

// wait returns when the caller may retry.
func (b *budget) wait(ctx, life context.Context) error {
	b.addWaiting(1)
	defer b.addWaiting(-1)
	select {
	case b.turn <- struct{}{}:
		defer func() { <-b.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	var free <-chan time.Time
	for {
		paid, gap := b.pay()
		if paid {
			return nil
		}
		if free == nil {
			free = time.After(gap/2 + rand.N(gap))
		}
		select {
		case <-b.earned:
		case <-free:
			b.lengthenGap()
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-life.Done():
			return ErrClosed
		}
	}
}

func (b *budget) addWaiting(n int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.waiting += n
}

func (b *budget) pay() (paid bool, gap time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.credit < 1 {
		return false, b.gap
	}
	b.credit--
	return true, b.gap
}

func (b *budget) lengthenGap() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.gap = min(3*b.gap, longestGap)
}

func (b *budget) noteAdmitted(isRetry bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if isRetry {
		b.toHoldBack = 0
		b.earn(earnedByRetry)
	} else {
		b.earn(earnedByCall)
	}
}

// holdsBack reports whether a new call must wait, without being sent.
func (b *budget) holdsBack(now time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.toHoldBack == 0 || now.After(b.holdsUntil) {
		b.toHoldBack = 0
		return false
	}
	b.toHoldBack--
	b.earn(earnedByHoldingBack)
	return true
}

func (b *budget) earn(earned float64) {
	b.credit = min(b.credit+earned, float64(b.waiting))
	if b.credit >= 1 {
		select {
		case b.earned <- struct{}{}:
		default:
		}
	}
}

func (b *budget) noteTurnedAway(now time.Time, isRetry bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if now.Sub(b.turnedAway) > 2*longestGap {
		b.gap = shortestGap
	}
	b.turnedAway = now
	if !isRetry {
		b.toHoldBack += heldBackEach
		b.holdsUntil = now.Add(holdsBackFor)
	}
}

// congested reports whether the node has just turned a call away. It is then alive, and a probe would only add to its load.
func (b *budget) congested(now time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return now.Sub(b.turnedAway) < frozenAfter
}

// turnedAway is what a call knows of its last try.
type turnedAway struct {
	by    *node     // nil unless that node turned the try away
	since time.Time // when the call was first turned away
}

func (t *turnedAway) givesWay(a *attempt) bool {
	if a.lane.isAbandoned() && t.by == nil { // An overload leaves thousands of these, and nobody waits for them.
		return true
	}
	return t.by == a.node && a.started.Sub(t.since) < givesWayFor
}

var errHeldBack = refusal(api.TurnedAway.Errorf(api.Overloaded, "the node is short of CPU, so the call was not sent"), false)

// heldBack reports whether a call's first try counts as turned away, although it has not been sent.
func (t *turnedAway) heldBack(a *attempt) bool {
	switch a.request.(type) {
	case *api.PinRequest, *api.AddLayersRequest:
		if a.node.retries.holdsBack(a.started) {
			*t = turnedAway{by: a.node, since: a.started}
			return true
		}
	}
	return false
}

// note takes the outcome of a try.
func (t *turnedAway) note(a *attempt, err error) {
	if err != nil && api.TurnedAway.In(err) {
		a.node.retries.noteTurnedAway(time.Now(), t.by == a.node || a.lane.isAbandoned())
		t.by = a.node
		t.since = cmp.Or(t.since, a.started)
		return
	}
	a.node.retries.noteAdmitted(t.by == a.node)
	if t.by != nil && t.by != a.node { // The shard has moved, and so may the calls behind this one.
		t.by.retries.noteAdmitted(true)
	}
	t.by = nil
	noteTry(a, a.request)
}

type traceKey struct{}

// Trace returns a context for calls, and a function that reports whether any of them that has a token may have taken effect.
func Trace(ctx context.Context) (_ context.Context, mayHaveActed func() bool) {
	acted := new(atomic.Bool)
	return context.WithValue(ctx, traceKey{}, acted), acted.Load
}

// noteTry tells the context's Trace of a try that no node has turned away.
func noteTry(ctx context.Context, request any) {
	acted, traced := ctx.Value(traceKey{}).(*atomic.Bool)
	if _, hasToken := request.(interface{ GetToken() string }); traced && hasToken {
		acted.Store(true)
	}
}
