package beacon

import (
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
)

// Chairs chooses whom one node asks to vouch for its objects. Its zero value is ready to use.
type Chairs struct {
	mu         sync.Mutex
	passedOver map[string]time.Time // until when a node is not asked
}

// Choose returns each bucket's chair, or "" if no candidate is fit. It sorts the URLs of the running nodes, which include this one.
// The candidates are those with the highest URLs.
func (c *Chairs) Choose(running []string, nodes, buckets int) []string {
	slices.Sort(running)
	slices.Reverse(running)
	seats := max(min(nodes/nodesPerChair, buckets), 1)
	chairs := make([]string, buckets)
	now := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	for bucket := range chairs {
		for rank := bucket % seats; rank < min(Candidates*seats, len(running)); rank += seats {
			if !now.Before(c.passedOver[running[rank]]) {
				chairs[bucket] = running[rank]
				break
			}
		}
	}
	return chairs
}

// PassOver has the next candidate take a chair's place for a while.
func (c *Chairs) PassOver(chair string, duration time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.passedOver == nil {
		c.passedOver = map[string]time.Time{}
	}
	c.passedOver[chair] = time.Now().Add(duration)
}
