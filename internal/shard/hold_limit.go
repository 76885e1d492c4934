package shard

import (
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
)

const (
	// maxHoldBytes limits the total size of the live holds of one host or one API key on one shard.
	// That is room for about 45,000 holds with ordinary terms. The limit protects the catalog's
	// disks, and is separate from the tenants' quotas.
	maxHoldBytes = 16 << 20
	// holdOverhead approximates the size of a hold's rows, apart from its terms.
	holdOverhead = 256
)

// A holdLimit keeps a caller from making an unlimited number of holds. An exact count would add a
// row write to every pin and release. Instead it sums, in memory, the sizes of the holds that a
// caller asks for, and counts the holds that are still live only when that sum reaches the limit. A
// new leader starts from zero.
type holdLimit struct {
	maxBytes int
	tallies  sync.Map // the caller's name → *holdTally
}

// A holdTally is what a shard knows of one caller's holds.
type holdTally struct {
	mu sync.Mutex
	// bytes is the size of the holds at the last count, plus that of all holds requested since.
	bytes int
	// holders lists the holders of those holds, in ascending order.
	holders   []uint32
	nextCount time.Time
}

func newHoldLimit(maxBytes int) *holdLimit { return &holdLimit{maxBytes: maxBytes} }

// limitHolds denies a request for a hold if its caller has too many. Unlike a refusal, a denial is
// not recorded under the token. So the token stays undecided, and a token that was decided earlier
// still gets its answer (I8).
func (s *Shard) limitHolds(caller *api.Caller, req *catalog.Request) {
	name := limitedName(caller)
	if s.Admission.holds == nil || name == "" || req.Denied != nil {
		return
	}
	req.Denied = s.Admission.holds.admit(name, req.Holder.Number, holdOverhead+len(req.Terms), s.bytesOfHolds)
}

// admit notes that a caller asks for a hold of some size, or returns an error if there is no room for it.
func (l *holdLimit) admit(caller string, holder uint32, size int, count func(holder uint32) (int, error)) error {
	stored, found := l.tallies.Load(caller)
	if !found {
		stored, _ = l.tallies.LoadOrStore(caller, &holdTally{})
	}
	t := stored.(*holdTally)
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
	return nil
}

// recount replaces the sum with the size of the live holds. It forgets the holders that have no
// holds, apart from the one that is asking.
func (t *holdTally) recount(count func(holder uint32) (int, error), asking uint32) error {
	// Pause between counts, so that a caller who stays at the limit cannot keep the shard busy
	// counting.
	const (
		pauseFactor  = 50
		longestPause = 5 * time.Second
	)
	began := time.Now()
	total := 0
	var holders []uint32
	for _, holder := range t.holders {
		bytes, err := count(holder)
		if err != nil {
			return err
		}
		total += bytes
		if bytes > 0 || holder == asking {
			holders = append(holders, holder)
		}
	}
	t.bytes = total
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
