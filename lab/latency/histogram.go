// Package latency has what the load generators share: an open loop that starts calls on
// time however slow the answers are, and a histogram of how long the calls took.
package latency

import (
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"
)

// significantBits keeps a recorded value within 0.8% of the true one.
const significantBits = 8

// A Histogram counts durations in buckets that grow with the value, as an HDR histogram does.
// A bucket's key is its highest value in microseconds. It is a map and not an array because a
// run keeps several histograms for every second, and most of their buckets are empty.
type Histogram map[uint32]uint32

// Record counts one duration. It rounds up, so a limit is never met by rounding.
func (h *Histogram) Record(d time.Duration) {
	micros := uint32(min(max(0, (d+time.Microsecond-1)/time.Microsecond), math.MaxUint32))
	h.add(micros|(1<<max(0, bits.Len32(micros)-significantBits)-1), 1)
}

// Merge adds the counts of another histogram.
func (h *Histogram) Merge(other Histogram) {
	for bucket, n := range other {
		h.add(bucket, n)
	}
}

func (h *Histogram) add(bucket, n uint32) {
	if *h == nil {
		*h = Histogram{}
	}
	(*h)[bucket] += n
}

// Count returns how many durations were recorded.
func (h Histogram) Count() int64 { return h.AtLeast(0) }

// AtLeast returns how many durations reached a limit.
func (h Histogram) AtLeast(limit time.Duration) (total int64) {
	for bucket, n := range h {
		if time.Duration(bucket)*time.Microsecond >= limit {
			total += int64(n)
		}
	}
	return total
}

// Quantile returns the least duration that a share q of all do not exceed, or
// 0 if there are none.
func (h Histogram) Quantile(q float64) time.Duration {
	rank := int64(math.Ceil(q * float64(h.Count())))
	for _, bucket := range slices.Sorted(maps.Keys(h)) {
		rank -= int64(h[bucket])
		if rank <= 0 {
			return time.Duration(bucket) * time.Microsecond
		}
	}
	return 0
}

// Millis returns a quantile in milliseconds.
func (h Histogram) Millis(q float64) float64 { return float64(h.Quantile(q).Microseconds()) / 1e3 }
