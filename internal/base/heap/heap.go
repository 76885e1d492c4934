// Package heap decides when a node's Go heap is collected.
//
// By default, Go begins a collection at the last moment, and makes every goroutine that allocates
// assist it until it is over. On a node, that stops all grants for tens of milliseconds. Under a
// memory limit it also collects without pause once an overload has filled the heap with waiting
// calls, which makes the overload worse. So the node begins each collection itself, long before Go
// would (journal/garbage-collection.md).
package heap

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/threads"
)

const (
	lookEvery = 50 * time.Millisecond
	// A heap that has used less than this share of its growth since the last look is looked at less often.
	quietShare = 64
	// Between collections, the heap grows by at least half of what is live, and by at most
	// mostGrowth times what is live. So a small node stays small, and a full one is not collected
	// all the time.
	mostGrowth = 4
	// A live heap that is smaller than this is treated as if it had this size.
	smallest = 16 << 20
)

// Keep keeps the heap under budget bytes until ctx ends, or as near to that as the live data
// allows.
func Keep(ctx context.Context, budget uint64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	var percent int
	var usedBefore uint64
	for {
		metrics.Read(samples)
		live := samples[0].Value.Uint64()
		used := samples[1].Value.Uint64()
		growth := allowedGrowth(live, budget)
		// Set Go's own trigger at twice our allowed growth. It matters only if this loop is too
		// slow.
		if wanted := int(200 * growth / max(live, smallest/4)); wanted != percent {
			percent = wanted
			debug.SetGCPercent(percent)
		}
		if used > live+growth {
			threads.Collect()
		}
		wait := lookEvery
		if used >= usedBefore && used-usedBefore < growth/quietShare {
			wait = clock.UntilNext(clock.Grid)
		}
		usedBefore = used
		if !clock.Sleep(ctx, wait) {
			return
		}
	}
}

// allowedGrowth returns how many bytes may be allocated before the next collection.
func allowedGrowth(live, budget uint64) uint64 {
	live = max(live, smallest)
	room := budget - min(live, budget)
	return min(max(room, live/2), live*mostGrowth)
}
