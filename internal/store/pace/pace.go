// Package pace shares a bucket's capacity among a node's work, and knows how long the bucket takes to answer.
//
// While a bucket copes, no request waits. Once it refuses requests, or suddenly answers late, deletion and background
// reads share a rate that is cut until the users' saves get through. See journal/slow-stores.md.
package pace

import (
	"context"
	"fmt"
	"math"
	"sync"
	"time"
)

// A Class says how urgent a request is.
type Class int

const (
	// Save is for all that users wait for, and for the records that keep a shard serving. It is the default, and never waits.
	Save Class = iota
	// Deletion is for the deletion of layers.
	Deletion
	// Background is for retention's reads, scrubs and scans.
	Background

	classes
)

type classKey struct{}

// As returns a context whose requests have a class.
func As(ctx context.Context, class Class) context.Context {
	return context.WithValue(ctx, classKey{}, class)
}

// ClassOf returns the class of a context's requests.
func ClassOf(ctx context.Context) Class {
	class, _ := ctx.Value(classKey{}).(Class)
	return class
}

const (
	// leastRate is how many keys a second deletion and background reads get, however the bucket fares.
	leastRate = 50
	// A cut leaves this part of the rate that the bucket has lately accepted.
	keptByACut = 0.6
	// leastBetweenCuts lets one cut take effect before the next.
	leastBetweenCuts = 250 * time.Millisecond
	// After a cut the rate grows slowly, and then ever faster: by the factor e^(t/regrowth)³. It is back where it
	// was after 0.8 of regrowth, and is lifted after twice regrowth, when it would be 3,000 times as high.
	// Each return to the bucket's limit costs saves some refusals, so it should be rare. But a cut to leastRate
	// has found no such limit, and may have been for an outage, so that one is undone sooner.
	regrowth, regrowthFromLeast = 20 * time.Second, 6 * time.Second
	liftedAfter                 = 2
	// A bucket is strained once so many of a class's recent requests have fared badly, and at least this share of them.
	// Every store refuses a request now and then.
	leastTroubles, leastShare = 2.5, 0.02
)

// A Budget belongs to one node and one bucket. It is safe for concurrent use, and its zero value is ready.
type Budget struct {
	mu      sync.Mutex
	latency latency
	refused refusedReads
	// These count each class's recent requests.
	answered, troubled [classes]recent
	// accepted counts the recent keys of deletions and background reads that the bucket has not refused.
	accepted recent
	// throttledAt is when a refusal last showed that the bucket is strained.
	throttledAt time.Time

	cutAt   time.Time // zero while there is no limit
	cutTo   float64
	waiting queue
}

// A Reply is how the bucket has answered one request.
type Reply struct {
	Class Class
	Sent  time.Time
	// Accepted is how many keys the bucket has dealt with.
	Accepted int
	// Throttled says that the bucket has refused some key with a 429 or a 503.
	Throttled bool
	// Read is the object, if the request was a read of one.
	Read string
	// Timed says that the request was small and did not queue, so that it shows the bucket's latency.
	Timed bool
}

// Note adjusts the budget to a reply.
func (b *Budget) Note(r Reply) {
	now := time.Now()
	b.mu.Lock()
	defer b.mu.Unlock()
	if r.Throttled && b.refused.repeats(r.Read, now) {
		return
	}
	late := false
	if r.Timed && !r.Throttled {
		late = b.latency.note(now.Sub(r.Sent), now)
	}
	if r.Class != Save {
		b.accepted.add(float64(r.Accepted), now)
	}
	answered := b.answered[r.Class].add(1, now)
	if !r.Throttled && !late {
		return
	}
	troubled := b.troubled[r.Class].add(1, now)
	if troubled < leastShare*answered {
		return
	}
	strained := troubled >= leastTroubles
	if strained && r.Throttled {
		b.throttledAt = now
	}
	// Under a limit there are few requests, and waiting for several to fail would let the rate overshoot for long.
	if !strained && math.IsInf(b.rate(now), 1) {
		return
	}
	// A request from before the last cut says nothing about the present rate.
	if r.Sent.After(b.cutAt) && now.Sub(b.cutAt) >= leastBetweenCuts {
		b.cutTo = max(leastRate, keptByACut*min(b.rate(now), b.accepted.perSecond(now)))
		b.cutAt = now
	}
}

// rate returns how many keys a second deletion and background reads may have. The caller has locked mu.
func (b *Budget) rate(now time.Time) float64 {
	const repliesToRegrow = 4 // A slow bucket takes longer to show what a rate does to it.
	period := regrowth
	if b.cutTo == leastRate {
		period = regrowthFromLeast
	}
	age := now.Sub(b.cutAt).Seconds() / max(period, repliesToRegrow*b.latency.usual).Seconds()
	if age >= liftedAfter {
		return math.Inf(1)
	}
	return b.cutTo * math.Exp(age*age*age)
}

// Rate returns how many keys a second deletion and background reads may have together. It is infinite while the bucket copes.
func (b *Budget) Rate() float64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.rate(time.Now())
}

// Delays reports whether a context's requests may have to wait. Such a request must not be repeated for being late.
func (b *Budget) Delays(ctx context.Context) bool {
	return ClassOf(ctx) != Save && !math.IsInf(b.Rate(), 1)
}

// Burst returns how many keys one request should have, up to a most.
func (b *Budget) Burst(most int) int {
	return int(min(b.Rate()*leastBetweenCuts.Seconds(), float64(most)))
}

// throttlingLingers is how long a bucket counts as throttling after the last sign of that.
const throttlingLingers = 3 * time.Second

// Throttling returns an error while the bucket keeps telling this node to slow down.
func (b *Budget) Throttling() error {
	now := time.Now()
	b.mu.Lock()
	defer b.mu.Unlock()
	if now.Sub(b.throttledAt) > throttlingLingers {
		return nil
	}
	var troubled, answered float64
	for class := range classes {
		troubled += b.troubled[class].add(0, now)
		answered += b.answered[class].add(0, now)
	}
	return fmt.Errorf("the store is throttling this node, and refuses %.0f%% of its requests", math.Ceil(100*troubled/answered))
}

// Slowness returns an error while the bucket's usual reply takes a second or more.
func (b *Budget) Slowness() error {
	if usual := b.Latency(); usual >= slow {
		return fmt.Errorf("the store is slow, and takes %v for a request", usual.Round(100*time.Millisecond))
	}
	return nil
}

// Latency returns the median time of the bucket's latest replies, or 0 before the first.
func (b *Budget) Latency() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.latency.usual
}

// Limit returns the time limit for so many requests in a row: twice what they now take, and no less than least.
// Only replies count, so an outage in which requests hang lengthens no limit. Never use it for a lease.
func (b *Budget) Limit(least time.Duration, requests int) time.Duration {
	return max(least, 2*time.Duration(requests)*b.Latency())
}
