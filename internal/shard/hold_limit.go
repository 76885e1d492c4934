package shard

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

const (
	// maxHoldBytes limits the total size of the live holds of one host or one API key on one shard.
	// That is room for about 45,000 holds with ordinary terms. The limit protects the catalog's
	// disks, and is separate from the tenants' quotas.
	maxHoldBytes = 16 << 20
	// holdOverhead approximates the size of a hold's rows, apart from its terms.
	holdOverhead = 256
	// A leader first counts a caller's holds when it has asked for this fraction of the limit.
	firstCountDivisor = 64
)

// A holdLimit keeps a caller from making an unlimited number of holds. An exact count would add a
// row write to every pin and release. Instead it sums, in memory, the sizes of the holds that a
// caller asks for, and counts the holds that are still live only when that sum reaches the limit. A
// new leader knows nothing of earlier holds, so it makes its first count much sooner. It does not
// count at once, because every host calls just after a failover.
type holdLimit struct {
	maxBytes int
	tallies  sync.Map // the caller's name → *holdTally
}

// A holdTally is what a shard knows of one caller's holds.
type holdTally struct {
	counting atomic.Bool // recount has mu

	mu sync.Mutex
	// bytes is the size of the holds at the last count, plus that of all holds requested since.
	bytes int
	// undecided is the size of the requests that are admitted, and that a count may not find yet.
	undecided int
	// holders lists the holders of those holds, in ascending order.
	holders   []uint32
	nextCount time.Time
	counted   bool // the earlier leaders' holds are included
}

func newHoldLimit(maxBytes int) *holdLimit { return &holdLimit{maxBytes: maxBytes} }

// limitHolds denies a request for a hold if its caller has too many. Unlike a refusal, a denial is
// not recorded under the token. So the token stays undecided, and a token that was decided earlier
// still gets its answer (I8). The caller must call done once the request has been decided.
func (s *Shard) limitHolds(ctx context.Context, caller *api.Caller, req *catalog.Request) (done func()) {
	limit := s.Admission.holds
	name := limitedName(caller)
	if limit == nil || name == "" || req.Denied != nil {
		return func() {}
	}
	size := holdOverhead + len(req.Terms)
	// A count can take many milliseconds, so a batch neither makes one nor waits for one.
	tally := limit.tallyOf(name)
	if tally.counting.Load() && batch.WouldWait(ctx) {
		return func() {}
	}
	count := func(holder uint32) (int, error) {
		if batch.WouldWait(ctx) {
			return 0, ctx.Err()
		}
		return s.bytesOfHolds(holder)
	}
	limit.includeEarlier(name, s.holdersOf, count)
	req.Denied = limit.admit(name, req.Holder.Number, size, count)
	if req.Denied != nil {
		return func() {}
	}
	return func() { tally.decided(size) }
}

// holdersOf returns the holders of a machine, as far as this node has heard of them.
func (s *Shard) holdersOf(machine string) (holders []uint32) {
	if s.KnownHosts == nil {
		return nil
	}
	for holder := range s.KnownHosts.Holders() {
		if s.machineOf(holder) == machine {
			holders = append(holders, holder)
		}
	}
	return holders
}

func (l *holdLimit) tallyOf(caller string) *holdTally {
	stored, found := l.tallies.Load(caller)
	if !found {
		stored, _ = l.tallies.LoadOrStore(caller, &holdTally{})
	}
	return stored.(*holdTally)
}

// includeEarlier counts the holds of all of a caller's holders, if that is due and has not been done.
func (l *holdLimit) includeEarlier(caller string, holdersOf func(string) []uint32, count func(holder uint32) (int, error)) {
	t := l.tallyOf(caller)
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.counted || t.bytes < l.maxBytes/firstCountDivisor {
		return
	}
	all := append(holdersOf(caller), t.holders...)
	slices.Sort(all)
	t.holders = slices.Compact(all)
	t.counted = t.recount(count, schema.LinkHolder) == nil // after a failure, the next request tries again
}

// admit notes that a caller asks for a hold of some size, or returns an error if there is no room for it.
func (l *holdLimit) admit(caller string, holder uint32, size int, count func(holder uint32) (int, error)) error {
	t := l.tallyOf(caller)
	t.mu.Lock()
	defer t.mu.Unlock()
	at, known := slices.BinarySearch(t.holders, holder)
	if !known {
		t.holders = slices.Insert(t.holders, at, holder)
	}
	if t.bytes+size > l.maxBytes && !time.Now().Before(t.nextCount) {
		if err := t.recount(count, holder); err != nil {
			return err
		}
	}
	if t.bytes+size > l.maxBytes {
		return api.Errorf(api.Overloaded, "%.64s has too many holds on this shard; release some, and retry with the same token", caller)
	}
	t.bytes += size
	t.undecided += size
	return nil
}

// decided notes that a request which admit has let in has ended.
func (t *holdTally) decided(size int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.undecided -= size
}

// recount replaces the sum with the size of the live holds. It forgets the holders that have no
// holds, unless they may be about to get one.
func (t *holdTally) recount(count func(holder uint32) (int, error), asking uint32) error {
	// Pause between counts, so that a caller who stays at the limit cannot keep the shard busy
	// counting.
	const (
		pauseFactor  = 50
		longestPause = 5 * time.Second
	)
	t.counting.Store(true)
	defer t.counting.Store(false)
	began := time.Now()
	total := 0
	var holders []uint32
	for _, holder := range t.holders {
		bytes, err := count(holder)
		if err != nil {
			return err
		}
		total += bytes
		if bytes > 0 || holder == asking || t.undecided > 0 {
			holders = append(holders, holder)
		}
	}
	t.bytes = total + t.undecided
	t.holders = holders
	t.nextCount = time.Now().Add(min(pauseFactor*time.Since(began), longestPause))
	return nil
}

// bytesOfHolds returns the total size of a holder's committed holds. It reads them without going
// through the arbiter's queue.
func (s *Shard) bytesOfHolds(holder uint32) (int, error) {
	const pageSize = 256
	view := s.Arbiter.Committed()
	total := 0
	var after uint64
	for {
		page := view.Holds(holder, after, pageSize)
		for _, h := range page {
			total += holdOverhead + len(h.Terms)
			after = h.ID.Serial
		}
		if len(page) < pageSize {
			return total, view.Err()
		}
	}
}
