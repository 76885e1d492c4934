// Package loans lets a shard promise, for a short time, that it will not delete a popular snapshot, or move a popular name.
//
// Other shards grant pins and forks of such a snapshot on their links to its head, and must know that it is not deleted.
// An answer that comes with a lease spares them the question until the lease ends. In return, a decision that would
// delete the snapshot recalls the lease, and runs only once that has ended. The links keep the bytes whatever the clocks do.
// A name's lease is one more of its copies (I11), and is withdrawn with them in the same way.
// lab/model/lease.go checks this, and journal/hot-snapshots.md has the reasons.
package loans

import (
	"maps"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/allclear"
)

const (
	// lasts is how long a lease binds its shard.
	lasts = relied + allclear.ClockLoss
	// relied is how long after its question a node relies on the answer. Each lease comes with an all-clear, and must not outlast that.
	relied = 400 * time.Millisecond
	// recallLasts is how long a recalled subject gets no new lease. It leaves a slow deletion time to run again.
	recallLasts = 10 * time.Second
	// mostLeases bounds the subjects that a shard leases, and those that a node has leases of.
	mostLeases = 4096
)

// A Lender gives the leases of one epoch of a shard. Its zero value is ready, and a nil Lender gives none.
// A subject is a snapshot's serial, or a names.LeaseKey. Call its methods only while the shard serves, since no other leader answers then.
type Lender struct {
	mu sync.Mutex
	// inheritedEnd is when the leases of earlier leaders have certainly ended. The first call sets it.
	inheritedEnd time.Time
	leases       map[uint64]lease
}

type lease struct{ ends, recalledUntil time.Time }

// lock returns the present time.
func (l *Lender) lock() time.Time {
	l.mu.Lock()
	now := time.Now()
	if l.leases == nil {
		l.leases, l.inheritedEnd = map[uint64]lease{}, now.Add(lasts)
	}
	return now
}

// Begin begins to wait out the leases of earlier leaders, as the first call of another method would.
func (l *Lender) Begin() {
	l.lock()
	defer l.mu.Unlock()
}

// Offer reports whether an answer may come with a lease. Call it in the decision that reads the subject.
func (l *Lender) Offer(subject uint64) bool {
	if l == nil {
		return false
	}
	now := l.lock()
	defer l.mu.Unlock()
	known, isKnown := l.leases[subject]
	if now.Before(known.recalledUntil) {
		return false
	}
	if !isKnown && len(l.leases) >= mostLeases {
		maps.DeleteFunc(l.leases, func(_ uint64, old lease) bool { return now.After(old.ends) && now.After(old.recalledUntil) })
		if len(l.leases) >= mostLeases {
			return false
		}
	}
	l.leases[subject] = lease{ends: now.Add(lasts)}
	return true
}

// Recall stops a subject's leases, and returns for how long a node may still rely on one. While
// those of earlier leaders may be running, it calls isLent to learn whether the subject can have had any.
func (l *Lender) Recall(subject uint64, isLent func() bool) time.Duration {
	if l == nil {
		return 0
	}
	now := l.lock()
	known, isKnown := l.leases[subject]
	if isKnown && now.Before(known.ends.Add(recallLasts)) {
		known.recalledUntil = now.Add(recallLasts)
		l.leases[subject] = known
	}
	inherited := l.inheritedEnd.Sub(now)
	l.mu.Unlock()
	if isKnown { // This epoch's lease began later than any inherited one.
		return max(known.ends.Sub(now), 0)
	}
	if inherited > 0 && isLent() {
		return inherited
	}
	return 0
}
