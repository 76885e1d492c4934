// Package threads decides how many threads run a node's goroutines.
//
// While Go has an idle thread, it wakes one for nearly every goroutine that becomes ready. And each collection
// of the heap fills all idle threads, which delays every other process on the machine.
// So a node has only the threads that its load needs (journal/fewer-packets.md).
package threads

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/delay"
)

var most = runtime.GOMAXPROCS(0)

// Most returns how many cores the process may use. Size things by this, and not by GOMAXPROCS, which follows the load.
func Most() int { return most }

var hasSpare atomic.Bool

// HasSpare reports whether the process could well use more CPU. It is false unless Keep runs.
func HasSpare() bool { return hasSpare.Load() }

const (
	// With one thread, a sync or a long step in the background would stop all calls.
	fewest = 2

	// Threads that have been this busy since the last look are doubled at once.
	lookEvery = 50 * time.Millisecond
	saturated = 0.9
	// A process that uses fewer cores than this looks only when it wakes anyway.
	idleCores = 0.15

	// Other changes are decided once in a window. Threads are taken away until they are this busy.
	looksInWindow = 20
	wantedUse     = 0.7

	// A goroutine is late if it has waited this long for a thread. If more than tooLate of them are,
	// threads are added, and they stay until there have been calmWindows without that.
	lateAfter   = time.Millisecond
	tooLate     = 0.02
	calmWindows = 5
)

// A load is what a process has done in some time.
type load struct {
	cores       float64 // how many were busy, on average
	woken, late uint64  // in a sample of the goroutines
}

// A headroom averages the load over about half a second.
type headroom struct{ cores, woken, late float64 }

// look reports whether the process uses under half of its cores, and others leave it those that it asks for.
func (h *headroom) look(l load, most int) bool {
	const looks, mostLate = 10, 0.2
	h.cores += (l.cores - h.cores) / looks
	h.woken += (float64(l.woken) - h.woken) / looks
	h.late += (float64(l.late) - h.late) / looks
	return h.cores < float64(most)/2 && h.late <= mostLate*h.woken
}

// A governor has no clock.
type governor struct {
	threads, most int

	looks   int
	window  load
	holdFor int // windows
}

// look takes the load since the last look, and returns how many threads there should be.
func (g *governor) look(l load) int {
	g.looks++
	g.window.cores += l.cores / looksInWindow
	g.window.woken += l.woken
	g.window.late += l.late
	switch {
	case l.cores > saturated*float64(g.threads), l.mostlyLate():
		g.threads *= 2
	case g.looks == looksInWindow:
		g.endWindow()
	default:
		return g.threads
	}
	g.looks = 0
	g.window = load{}
	g.threads = min(max(g.threads, fewest), g.most)
	return g.threads
}

// mostlyLate shows a burst even if other processes keep the threads from being busy.
func (l load) mostlyLate() bool {
	const leastSample = 16
	return l.woken >= leastSample && l.late > l.woken/2
}

func (g *governor) endWindow() {
	needed := int(math.Ceil(g.window.cores / wantedUse))
	switch {
	case float64(g.window.late) > tooLate*float64(g.window.woken):
		g.threads += max(g.threads/4, 1)
		g.holdFor = calmWindows
	case g.holdFor > 0:
		g.holdFor--
	default:
		g.threads = min(g.threads, needed)
	}
	// If threads are mostly idle, then what is late waits for the machine, and more of them would not help.
	g.threads = min(g.threads, 2*max(needed, fewest))
}

// setting has the two parts of GOMAXPROCS.
var setting struct {
	sync.Mutex
	forLoad       int // 0 unless Keep runs
	forCollection int
	collected     bool // a collection has run since the last look
}

// change calls update under the setting's lock, and then applies the setting.
func change(update func()) {
	setting.Lock()
	defer setting.Unlock()
	update()
	if setting.forLoad > 0 {
		runtime.GOMAXPROCS(min(setting.forLoad+setting.forCollection, most))
	}
}

// Collect collects the heap, with threads of its own, so that calls do not wait for it. Do not call it concurrently.
func Collect() {
	change(func() { setting.forCollection = max(setting.forLoad/2, 2) })
	runtime.GC()
	change(func() {
		setting.forCollection = 0
		setting.collected = true
	})
}

// Keep adjusts GOMAXPROCS until ctx ends, unless the environment sets that.
func Keep(ctx context.Context) {
	if most <= fewest || os.Getenv("GOMAXPROCS") != "" {
		return
	}
	defer change(func() { setting.forLoad = most })
	g := governor{threads: most, most: most}
	cpu := delay.NewCPUMeter(1)
	waits := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	var before load
	var room headroom
	defer hasSpare.Store(false)
	for wait := lookEvery; clock.Sleep(ctx, wait); {
		metrics.Read(waits)
		total := countWaits(waits[0].Value.Float64Histogram())
		l := load{cpu.Read(time.Now()), total.woken - before.woken, total.late - before.late}
		before = total
		hasSpare.Store(room.look(l, most))
		change(func() {
			if setting.collected || setting.forCollection > 0 { // A collection fills every idle thread, so only the waits mean anything.
				l.cores = min(l.cores, wantedUse*float64(g.threads))
			}
			setting.collected = false
			setting.forLoad = g.look(l)
		})
		wait = lookEvery
		if l.cores < idleCores && g.threads == fewest {
			wait = max(wait, clock.UntilNext(clock.Grid))
		}
	}
}

func countWaits(waits *metrics.Float64Histogram) (l load) {
	for i, count := range waits.Counts {
		l.woken += count
		if waits.Buckets[i] >= lateAfter.Seconds() {
			l.late += count
		}
	}
	return l
}
