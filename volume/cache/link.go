package cache

import (
	"sync"
	"time"
)

// A host cannot see the queues between it and the store, and it shares the store's link with other hosts.
// But a queue makes requests late, so the link counts as full while most of them are. See journal/guesses-must-pay.md.

const (
	// A request is late if it takes longer than twice the quickest one, plus queueAllowance, plus its size at slowStream.
	queueAllowance = 25 * time.Millisecond
	slowStream     = 40 << 20 // bytes a second
	// quickestLife is how long the quickest request is remembered, because a store may move.
	quickestLife = 5 * time.Minute
	// Each request has a weight of one in latenessWeight, so the stragglers of a healthy store do not add up to half.
	latenessWeight = 8
	// fullFor is how long a late request says that the link is full, unless it took longer than that itself.
	fullFor = time.Second
)

// A link tells from the times of requests whether more of them would only delay the others.
type link struct {
	mu         sync.Mutex
	quickest   time.Duration
	quickestAt time.Time
	lateness   float64 // the moving share of requests that were late
	fullUntil  time.Time
}

// observeStore takes the time of a request that the store has served.
func (l *link) observeStore(size int64, took time.Duration) {
	l.mu.Lock()
	if took < l.quickest || time.Since(l.quickestAt) > quickestLife {
		l.quickest, l.quickestAt = took, time.Now()
	}
	l.mu.Unlock()
	l.observe(size, took)
}

// observe takes the time in which some bytes arrived.
func (l *link) observe(size int64, took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	late := 0.0
	if took > 2*l.quickest+queueAllowance+time.Duration(size)*time.Second/slowStream {
		late = 1
	}
	l.lateness += (late - l.lateness) / latenessWeight
	if l.lateness > 0.5 {
		l.fullUntil = time.Now().Add(max(fullFor, took))
	} else if time.Now().Before(l.fullUntil) {
		l.fullUntil = time.Now()
	}
}

// wasFull reports whether the link is full, or has been within so long.
func (l *link) wasFull(within time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return time.Since(l.fullUntil) < within
}

func (l *link) isFull() bool { return l.wasFull(0) }
