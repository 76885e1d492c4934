package threads

import (
	"math"
	"runtime/metrics"
	"testing"
)

func TestThreadsFollowTheLoad(t *testing.T) {
	g := governor{threads: 32, most: 32}
	for _, step := range []struct {
		what    string
		looks   int
		load    load
		threads int
	}{
		{"a steady load", looksInWindow, load{3, 100, 1}, 5},
		{"an idle second", looksInWindow, load{0.01, 0, 0}, fewest},
		{"one late goroutine", 1, load{0.01, 1, 1}, fewest},
		{"some that are late", looksInWindow - 1, load{1, 100, 5}, 3},
		{"a short calm", calmWindows * looksInWindow, load{1, 100, 0}, 3},
		{"a longer calm", looksInWindow, load{1, 100, 0}, fewest},
		{"the start of a burst", 1, load{1.9, 100, 0}, 4},
		{"a burst on a busy machine", 1, load{1, 100, 90}, 8},
		{"an overload", 10, load{32, 100, 90}, 32},
		{"a light load on a busy machine", looksInWindow, load{1, 100, 10}, 4},
	} {
		var threads int
		for range step.looks {
			threads = g.look(step.load)
		}
		if threads != step.threads {
			t.Errorf("after %s there are %d threads, and not %d", step.what, threads, step.threads)
		}
	}
}

func TestOnlyLongWaitsAreLate(t *testing.T) {
	waits := &metrics.Float64Histogram{Buckets: []float64{math.Inf(-1), 0.0005, 0.001, math.Inf(1)}, Counts: []uint64{4, 2, 1}}
	if l := countWaits(waits); l.woken != 7 || l.late != 1 {
		t.Errorf("%+v", l)
	}
}
