package beacon

import (
	"cmp"
	"maps"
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
	// It is avoided for lagRests once it has lagged in mostLags batches in a row. Only the chairs that have answered within paceLasts count.
	mostLags, lagRests, paceLasts = 12, time.Minute, time.Second
)

// A Burden is what keeps a node from being a good chair.
type Burden int

// A slow node comes after the leaders. In a cluster with a shard for each node, only the slow ones lead nothing.
const (
	Free Burden = iota
	Leads
	Slow
)

// Chairs chooses whom one node asks to vouch for its objects. Its zero value is ready to use.
type Chairs struct {
	mu sync.Mutex
	// These say until when a node is not asked, and until when it is asked only if no other candidate is prompt.
	// One that lags behind other chairs is the last resort.
	passedOver, late, lagging map[string]time.Time
	paces                     map[string]*pace
}

// Seats returns how many chairs a cluster has. A bucket belongs to the seat of its index, modulo that.
func Seats(nodes, buckets int) int { return max(min(nodes/nodesPerChair, buckets), 1) }

// Choose returns each bucket's chair, or "" if no candidate is fit. It sorts the URLs of the running nodes, which include this one.
// The candidates are those with the highest URLs, among those with the least burden.
func (c *Chairs) Choose(running []string, burdenOf func(url string) Burden, nodes, buckets int) []string {
	burdens := make(map[string]Burden, len(running))
	for _, url := range running {
		burdens[url] = burdenOf(url)
	}
	ranked := running
	slices.SortFunc(ranked, func(a, b string) int { return cmp.Or(cmp.Compare(burdens[a], burdens[b]), cmp.Compare(b, a)) })
	seats := Seats(nodes, buckets)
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

// best returns the first prompt candidate for a seat, or else the first that is only late, or else the first that lags.
func (c *Chairs) best(ranked []string, seat, seats int) string {
	var late, lagging string
	now := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	for rank := seat; rank < len(ranked); rank += seats {
		switch url := ranked[rank]; {
		case now.Before(c.passedOver[url]):
		case now.Before(c.lagging[url]):
			lagging = cmp.Or(lagging, url)
		case now.Before(c.late[url]):
			late = cmp.Or(late, url)
		default:
			return url
		}
	}
	return cmp.Or(late, lagging)
}

// PassOver has the next candidate take a chair's place for a while.
func (c *Chairs) PassOver(chair string, duration time.Duration) {
	c.mark(&c.passedOver, chair, duration)
}

// NoteLate is PassOver for a chair that still works. It stays in office if the others are no better.
func (c *Chairs) NoteLate(chair string, duration time.Duration) { c.mark(&c.late, chair, duration) }

// A pace is how long a chair has lately taken.
type pace struct {
	average time.Duration
	notedAt time.Time
	lags    int // how many of its last answers in a row have found it lagging
}

// Note is told how long a chair has taken to agree. A store or a network that is slow for everybody delays all chairs, and so replaces none.
func (c *Chairs) Note(chair string, took time.Duration) {
	if lags := c.countLags(chair, took, time.Now()); lags >= mostLags {
		c.mark(&c.lagging, chair, lagRests)
	}
}

func (c *Chairs) countLags(chair string, took time.Duration, now time.Time) int {
	const averageOver = 8
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.paces, func(_ string, p *pace) bool { return now.Sub(p.notedAt) > paceLasts })
	if c.paces == nil {
		c.paces = map[string]*pace{}
	}
	own := cmp.Or(c.paces[chair], &pace{average: took})
	c.paces[chair] = own
	own.average += (took - own.average) / averageOver
	own.notedAt = now
	quickest := own.average
	for _, p := range c.paces {
		quickest = min(quickest, p.average)
	}
	own.lags++
	if min(own.average, took) < max(lagFactor*quickest, quickest+leastLag) {
		own.lags = 0
	}
	return own.lags
}

func (c *Chairs) mark(until *map[string]time.Time, chair string, duration time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if *until == nil {
		*until = map[string]time.Time{}
	}
	(*until)[chair] = time.Now().Add(duration)
}
