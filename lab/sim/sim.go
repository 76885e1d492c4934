// Package sim runs the real catalog, arbiter.Order, shard and collector code
// over a fake engine, network, store and clocks. One seed chooses the work,
// the faults and the order of every step, so a failure can be replayed:
//
//	go test ./lab/sim -run Schedules -seed 1234
//
// That code starts no goroutine and blocks only in calls on its interfaces.
// So each request and each task is a coroutine here, and yields in the fakes.
//
// A schedule has three parts. Clients work under faults (clients.go), while
// the oracle judges each reply and each DELETE (oracle.go). Then the faults
// end, and the garbage must go. Then, as a rule, everything is dropped, and
// nothing may be left (heal.go). Schedules with forced starts have a script
// (force.go) and a judge (historian.go) of their own. Wherever shards start
// cold (restarts.go) or have several histories (copies.go), the referee also
// requires proof for each deletion (referee.go).
package sim

import (
	"fmt"
	"math/rand/v2"
	"time"
)

// A Result is what one schedule found.
type Result struct {
	Violation string // "" if every promise was kept
	Steps     int64
	Reached   Paths
	Trace     []string // only from Trace
}

// A Family is a kind of schedule. Each has seeds of its own, so that adding to
// one moves no seed of another.
type Family struct {
	script   func(*world)
	from, to path // the rare paths that it is meant to reach
}

var (
	// Ordinary schedules have every fault but the loss of commits.
	Ordinary = Family{(*world).ordinary, 0, linkHoldLost}
	// Linked schedules are ordinary ones that all favour links.
	Linked = Family{(*world).linked, rootForwarded, fencesCopied}
	// Forced schedules also take shards back to earlier commits.
	Forced = Family{(*world).forced, linkHoldLost, startedCold}
	// Restarts are ordinary schedules with cold starts, a store that lies, and no operator.
	Restarts = Family{(*world).restarts, startedCold, twinFounded}
	// Copies run several histories of a shard, side by side or one after another.
	Copies = Family{(*world).copies, twinFounded, pathCount}
	// Waits try the wait after a cold start, whose progress outlives an epoch but not another start.
	Waits = Family{(*world).waits, 0, 0}
)

// Run runs the schedule of a seed.
func (f Family) Run(seed uint64) Result { return f.run(seed, false) }

// Trace is Run with a record of what happened, which makes it slower.
func (f Family) Trace(seed uint64) Result { return f.run(seed, true) }

// dawn is the true time at which each schedule starts.
var dawn = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// A world is everything in one schedule.
type world struct {
	scheduler
	rand   *rand.Rand
	mix    mix
	faults faults // none, at the start and at the end

	shards     []*cluster // the original's, or those that took their place
	histories  []*cluster // all that there have been
	sites      []*site    // beside the original's
	coldStarts uint64
	bucket     *bucket
	oracle     *oracle
	operator   *operator

	historian *historian // only where starts are forced
	referee   *referee   // only where shards start cold
	trap      trap
	misled    bool // commits were lost, so the oracle is only the clients' memory

	template  *layer   // the popular parent, if there is one
	linkHolds []string // overheard between shards

	busy       int           // clients, and their requests, that have not finished
	lastDue    time.Duration // when the longest delay so far ends
	pace       time.Duration // how far a task's rest may be stretched
	freshLoads bool          // but not that of comparing loads, so shards go on forwarding
	punctual   bool          // nor that of writing the record
	reached    Paths
	tracing    bool
	trace      []string
}

func (f Family) run(seed uint64, tracing bool) Result {
	w := &world{rand: rand.New(rand.NewPCG(seed, 0)), tracing: tracing}
	w.mix = w.drawMix()
	w.bucket = newBucket(w)
	w.oracle = newOracle(w)
	w.operator = newOperator()
	w.runUntilEndOf("script", func() { f.script(w) })
	result := Result{Violation: w.violation, Steps: w.step, Reached: w.reached}
	if tracing {
		names := nicknames{}
		for _, line := range w.trace {
			result.Trace = append(result.Trace, names.shorten(line))
		}
		result.Violation = names.shorten(result.Violation)
	}
	return result
}

func (w *world) ordinary() {
	w.found()
	w.work()
	w.heal()
	w.finish()
}

func (w *world) linked() {
	w.mix.favourLinks(w)
	w.mix.Weights["restore"] = 30
	w.mix.Actions = w.mix.Actions * 3 / 2
	w.freshLoads = true
	w.ordinary()
}

// failf reports what the oracle objects to, for as long as it can be believed.
func (w *world) failf(format string, args ...any) {
	if !w.misled {
		w.breach(format, args...)
	}
}

func (w *world) logf(format string, args ...any) {
	if w.tracing && w.violation == "" {
		w.trace = append(w.trace, fmt.Sprintf("%9.3f %-14s %s", w.now.Seconds(), w.actor(), fmt.Sprintf(format, args...)))
	}
}
