package beacon

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// All nodes choose the same chair for a bucket, so one beacon serves them all. Nothing but the cost depends on that. Only a few nodes
// are ever asked, and a node writes beacons itself only if they all fail, and then seldom. So lateness, which more
// beacons would only add to, cannot multiply the work.

const (
	// Candidates is how many nodes may be a bucket's chair.
	Candidates = 3
	// A chair looks for every new object in its buckets, so a large cluster divides those among one chair for every nodesPerChair.
	nodesPerChair = 15
	// A chair lags if it takes lagFactor times as long as the quickest of the others, and at least leastLag more.
	lagFactor, leastLag = 2, 50 * time.Millisecond
	// It is late for lagRests once it has lagged in mostLags more batches than it has not.
	mostLags, lagRests = 20, time.Minute
)

// Chairs chooses whom one node asks to vouch for its objects. Its zero value is ready to use.
type Chairs struct {
	mu sync.Mutex
	// These say until when a node is not asked, and until when it is asked only if no other candidate is prompt.
	passedOver, late map[string]time.Time
	lags             map[string]int
}

func seats(nodes, buckets int) int { return max(min(nodes/nodesPerChair, buckets), 1) }

// Choose returns each bucket's chair, or "" if no candidate is fit. It sorts the URLs of the running nodes, which include this one.
// The candidates are those with the highest URLs, but those with much else to do come last.
func (c *Chairs) Choose(running []string, isOccupied func(url string) bool, nodes, buckets int) []string {
	slices.Sort(running)
	slices.Reverse(running)
	var free, occupied []string
	for _, url := range running {
		if isOccupied(url) {
			occupied = append(occupied, url)
		} else {
			free = append(free, url)
		}
	}
	ranked := append(free, occupied...)
	seats := seats(nodes, buckets)
	ranked = ranked[:min(Candidates*seats, len(ranked))]
	chairs := make([]string, buckets)
	for bucket := range chairs {
		if bucket < seats {
			chairs[bucket] = c.best(ranked, bucket, seats)
		} else {
			chairs[bucket] = chairs[bucket%seats]
		}
	}
	return chairs
}

// best returns the first prompt candidate for a seat, or else the first that is only late.
func (c *Chairs) best(ranked []string, seat, seats int) (late string) {
	now := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	for rank := seat; rank < len(ranked); rank += seats {
		switch url := ranked[rank]; {
		case now.Before(c.passedOver[url]):
		case now.Before(c.late[url]):
			late = cmp.Or(late, url)
		default:
			return url
		}
	}
	return late
}

// PassOver has the next candidate take a chair's place for a while.
func (c *Chairs) PassOver(chair string, duration time.Duration) {
	c.mark(&c.passedOver, chair, duration)
}

// NoteLate is PassOver for a chair that still works. It stays in office if the others are no better.
func (c *Chairs) NoteLate(chair string, duration time.Duration) { c.mark(&c.late, chair, duration) }

// Compare is told how long a chair has taken for a batch, and how long the quickest of that batch's chairs has.
// A store or a network that is slow for everybody delays them all, and so replaces none.
func (c *Chairs) Compare(chair string, took, quickest time.Duration) {
	if lags := c.countLag(chair, took >= max(lagFactor*quickest, quickest+leastLag)); lags >= mostLags {
		c.NoteLate(chair, lagRests)
	}
}

func (c *Chairs) countLag(chair string, lagged bool) (lags int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lags == nil {
		c.lags = map[string]int{}
	}
	lags = max(c.lags[chair]-1, 0)
	if lagged {
		lags = c.lags[chair] + 1
	}
	c.lags[chair] = lags % mostLags
	return lags
}

func (c *Chairs) mark(until *map[string]time.Time, chair string, duration time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if *until == nil {
		*until = map[string]time.Time{}
	}
	(*until)[chair] = time.Now().Add(duration)
}
