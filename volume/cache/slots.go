package cache

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"
)

// Priority says how soon the bytes of a prefetch are needed.
type Priority int

const (
	// Soon is for bytes that a reader is about to need, such as a working set.
	Soon Priority = iota
	// Background is for bytes that may be needed some day.
	Background
	// needed is for bytes that a reader is waiting for.
	needed
	// relayed is for bytes that another host is waiting for.
	relayed
)

// admitBelow gives, for each priority, the number of taken slots below which a request of that
// priority may start. Slots taken by any priority count. So reads never wait for prefetches to end,
// and background work starts only while the more urgent work leaves room.
var admitBelow = [...]int{Background: 128, Soon: 256, relayed: 384, needed: 1024}

// fullLinkBelow gives the bytes under way below which a prefetch may start while the link is full.
// More would arrive no sooner, and reads would queue behind them.
var fullLinkBelow = [...]int64{Background: 1 << 20, Soon: 6 << 20, relayed: math.MaxInt64}

const (
	// After stallTime, a request no longer counts against the prefetches of other layers.
	stallTime = 2 * time.Second
	// maxStalledPrefetches bounds the slots of prefetches to which that happens, and so their memory.
	maxStalledPrefetches = 256
)

// A load is what some requests take.
type load struct {
	slots int
	bytes int64
}

// loadOf returns what one request takes. A large one takes several slots, so
// that many small ones, as for a working set, can run at once in the same memory.
func loadOf(size int64) load {
	const slotSize = requestSize / 4
	return load{int((size + slotSize - 1) / slotSize), size}
}

func (l load) plus(other load) load  { return load{l.slots + other.slots, l.bytes + other.bytes} }
func (l load) minus(other load) load { return load{l.slots - other.slots, l.bytes - other.bytes} }

// A tally is what some requests take, and how much of that the stalled ones do.
type tally struct{ all, stalled load }

// A slot is the room that one request has, or is waiting for.
type slot struct {
	object   objectID
	priority Priority
	load
	granted chan struct{}

	isTaken, isStalled bool // guarded by the lock of slots
}

// slots limits the concurrent requests of a whole Cache, by priority. The store may stall for some layers
// only, so it also keeps one layer's requests from taking the room of all others.
type slots struct {
	link *link

	mu                sync.Mutex
	total             tally
	layers            map[objectID]tally
	stalledPrefetches int
	waiting           [len(admitBelow)][]*slot
}

func newSlots(l *link) *slots { return &slots{link: l, layers: map[objectID]tally{}} }

// acquire takes room for a request once its priority may have some.
func (s *slots) acquire(ctx context.Context, object objectID, p Priority, size int64) (*slot, error) {
	if p == relayed {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, relayPatience)
		defer cancel()
	}
	wanted := &slot{object: object, priority: p, load: loadOf(size), granted: make(chan struct{})}
	s.mu.Lock()
	s.waiting[p] = append(s.waiting[p], wanted)
	s.grant()
	s.mu.Unlock()
	select {
	case <-wanted.granted:
		return wanted, nil
	case <-ctx.Done():
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.Index(s.waiting[p], wanted)
	if i < 0 {
		return wanted, nil // it was granted after all
	}
	s.waiting[p] = slices.Delete(s.waiting[p], i, i+1)
	return nil, context.Cause(ctx)
}

// occupy takes room for a request that has been admitted, without waiting.
func (s *slots) occupy(object objectID, p Priority, size int64) (release func()) {
	taken := &slot{object: object, priority: p, load: loadOf(size)}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.take(taken)
	timer := time.AfterFunc(stallTime, func() { s.markStalled(taken) })
	return func() {
		timer.Stop()
		s.release(taken)
	}
}

func (s *slots) take(t *slot) {
	t.isTaken = true
	s.count(t.object, func(sum *tally) { sum.all = sum.all.plus(t.load) })
}

func (s *slots) markStalled(t *slot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	isPrefetch := t.priority != needed
	if !t.isTaken || isPrefetch && s.stalledPrefetches >= maxStalledPrefetches {
		return
	}
	if isPrefetch {
		s.stalledPrefetches += t.slots
	}
	t.isStalled = true
	s.count(t.object, func(sum *tally) { sum.stalled = sum.stalled.plus(t.load) })
	s.grant()
}

func (s *slots) release(t *slot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	t.isTaken = false
	if t.isStalled {
		s.count(t.object, func(sum *tally) { sum.stalled = sum.stalled.minus(t.load) })
	}
	if t.isStalled && t.priority != needed {
		s.stalledPrefetches -= t.slots
	}
	s.count(t.object, func(sum *tally) { sum.all = sum.all.minus(t.load) })
	s.grant()
}

// count makes one change to the total, and to a layer's tally.
func (s *slots) count(object objectID, change func(*tally)) {
	change(&s.total)
	own := s.layers[object]
	change(&own)
	s.layers[object] = own
	if own == (tally{}) {
		delete(s.layers, object)
	}
}

// grant admits the waiters that have room, the most urgent and then the oldest first.
func (s *slots) grant() {
	isFull := s.link.isFull()
	for _, p := range [...]Priority{needed, relayed, Soon, Background} {
		// This saves looking through thousands of prefetches.
		if p != needed && !fits(s.total.all.minus(s.total.stalled), p, isFull) {
			continue
		}
		s.waiting[p] = slices.DeleteFunc(s.waiting[p], func(t *slot) bool { return s.admit(t, isFull) })
	}
}

// admit gives a waiter its room, if there is some, and reports whether it did.
func (s *slots) admit(t *slot, linkIsFull bool) bool {
	own := s.layers[t.object]
	var hasRoom bool
	if t.priority == needed {
		// A layer gets a slot only while more are free than it has, and can always have one.
		hasRoom = own.all.slots == 0 || own.all.slots < admitBelow[needed]-s.total.all.slots
	} else {
		hasRoom = fits(s.total.all.minus(s.total.stalled).plus(own.stalled), t.priority, linkIsFull)
	}
	if hasRoom {
		s.take(t)
		close(t.granted)
	}
	return hasRoom
}

// fits reports whether a prefetch may start beside some load.
func fits(taken load, p Priority, linkIsFull bool) bool {
	return taken.slots < admitBelow[p] && (!linkIsFull || taken.bytes < fullLinkBelow[p])
}
