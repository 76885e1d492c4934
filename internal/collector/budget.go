package collector

import (
	"cmp"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// The store charges for each request. So the scan and the scrub each have a budget for the whole
// cluster, of which every shard takes an equal share. See journal/background-budget.md.

const (
	// listingsPerRest is how many listings the full scans of all shards may ask for in each ReconcileRest.
	listingsPerRest = 1500
	// objectsPerListing is the size of the store's pages.
	objectsPerListing = 1000
	// pausePerObject keeps a background scan to a small part of a core, also while it has budget left.
	pausePerObject = 200 * time.Microsecond
	// defaultScrubRequests is how many requests a second the scrubs of all shards may make.
	defaultScrubRequests = 64
	// wholeShare is the part of the scrub's requests that may go to reading whole layers.
	wholeShare = 1.0 / 8
)

// listingTime returns how long a shard's budget takes to pay for some listings.
func (c *Collector) listingTime(listings int, state schema.State) time.Duration {
	seconds := c.Config.ReconcileRest.Seconds() / listingsPerRest * float64(listings*max(state.Shards, 1))
	return inSeconds(seconds)
}

// readingTime returns how long a part of a shard's budget for the scrub takes to pay for reading a layer.
func (c *Collector) readingTime(l schema.Layer, part float64) time.Duration {
	const requestsPerObject = 2 // a HEAD and a GET
	shards := max(c.Arbiter.Committed().State().Shards, 1)
	return inSeconds(float64(requestsPerObject*l.Spec.Objects()*shards) / (part * cmp.Or(c.Config.ScrubRequests, defaultScrubRequests)))
}

// inSeconds returns at most a year, so that no setting makes a wait overflow.
func inSeconds(seconds float64) time.Duration {
	const year = 365 * 24 * time.Hour
	return time.Duration(min(seconds, year.Seconds()) * float64(time.Second))
}

const (
	// recordsPerPeriod is how many records all shards together ask for in a period, if each deletes all the time.
	recordsPerPeriod = 5
	// Whatever its share, such a shard lets between these many periods pass from one record to the next.
	leastPeriods, mostPeriods = 3, 120
	// savedRecords is how many records a shard can save up for.
	savedRecords = 600
)

// A thriftyOwner bounds how often a record is written only so that garbage can go. It drops the
// requests that are over its budget, because a sweeper repeats its request until it is covered.
type thriftyOwner struct {
	Owner
	clock  clock.Clock
	period time.Duration
	shards func() int

	mu        sync.Mutex
	paidUntil time.Duration // when the savings will be whole again
	next      time.Duration // the earliest time for another request
}

// Thrifty returns an Owner that keeps to the budget for records. The period is the least time between two of the owner's records.
func Thrifty(owner Owner, clock clock.Clock, period time.Duration, shards func() int) Owner {
	return &thriftyOwner{Owner: owner, clock: clock, period: period, shards: shards}
}

func (o *thriftyOwner) Ask() {
	o.mu.Lock()
	defer o.mu.Unlock()
	now := o.clock.Monotonic()
	if now < o.next {
		return
	}
	price := time.Duration(min(max(o.shards()/recordsPerPeriod, leastPeriods), mostPeriods)) * o.period
	o.paidUntil = max(o.paidUntil, now) + price
	o.next = max(now+o.period, o.paidUntil-savedRecords*price)
	o.Owner.Ask()
}
