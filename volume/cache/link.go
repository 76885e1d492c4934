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
	// leastOverdue keeps a straggler or two from passing for a queue.
	leastOverdue = 3
	// The link counts as tight for tightFactor times as long as it has been full, but for no more than longestTight from then.
	// If guesses were free as soon as it had room, they would fill it again, and keep every read late. If they always
	// waited that long, the working set of a lone VM would keep them from its first command.
	tightFactor  = 4
	longestTight = 3 * time.Second
)

// A link tells from the times of requests whether more of them would only delay the others.
type link struct {
	mu         sync.Mutex
	quickest   time.Duration
	quickestAt time.Time
	lateness   float64 // the moving share of requests that were late
	fullUntil  time.Time
	tightUntil time.Time
	// underWay counts the requests that have neither ended nor stalled, and overdue those of them that are late already.
	underWay, overdue int
}

// allowed returns after how long a request is late. The caller holds the lock.
func (l *link) allowed(size int64) time.Duration {
	return 2*l.quickest + queueAllowance + time.Duration(size)*time.Second/slowStream
}

// expect counts a request as under way until end is called. Behind a long queue no request ends for
// seconds, and the host would go on guessing if it learnt only from those that have.
func (l *link) expect(size int64) (end func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.quickestAt.IsZero() {
		return func() {}
	}
	l.underWay++
	hasEnded, overdue := false, 0
	late := time.AfterFunc(l.allowed(size), func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if !hasEnded {
			overdue = 1
			l.overdue++
		}
	})
	forget := sync.OnceFunc(func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		hasEnded = true
		l.underWay--
		l.overdue -= overdue
	})
	stalled := time.AfterFunc(stallTime, forget)
	return func() {
		late.Stop()
		stalled.Stop()
		forget()
	}
}

// isBackedUp reports whether most requests under way are late. The caller holds the lock.
func (l *link) isBackedUp() bool { return l.overdue >= leastOverdue && 2*l.overdue > l.underWay }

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
	if took > l.allowed(size) {
		late = 1
	}
	l.lateness += (late - l.lateness) / latenessWeight
	now := time.Now()
	if l.lateness <= 0.5 {
		l.fullUntil = now
		return
	}
	// The requests that are under way will take about as long.
	added := max(0, took-max(0, l.fullUntil.Sub(now)))
	l.fullUntil = now.Add(max(took, l.fullUntil.Sub(now)))
	l.tightUntil = now.Add(min(max(0, l.tightUntil.Sub(now))+tightFactor*added, took+longestTight))
}

func (l *link) isFull() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.isBackedUp() || time.Now().Before(l.fullUntil)
}

// isTight reports whether the link is full, or has lately been.
func (l *link) isTight() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.isBackedUp() || time.Now().Before(l.tightUntil)
}
