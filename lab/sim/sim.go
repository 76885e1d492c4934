// Package sim is a deterministic simulation of a whole cluster. It runs the real catalog, arbiter,
// shard, collector and recovery code over a fake engine, network, store and clocks. One run is a
// schedule. Its seed chooses the work, the faults and the order of every step, so any failure can
// be replayed:
//
//	go test ./lab/sim -run Schedules -seed 1234
//
// This works because the code under test starts no goroutine, and blocks only in calls on its
// interfaces. Each request and each background task is a coroutine here, and it yields to the
// scheduler whenever it calls one of the fakes.
//
// An ordinary schedule has three parts. First, clients work while faults happen (clients.go). Then
// the faults end, and all garbage must be deleted. Last, most schedules end every reference, and
// nothing at all may be left (heal.go). Other families of schedules add forced starts (force.go),
// cold starts (restarts.go, waits.go), copies of the cluster (copies.go, rollbacks.go), checks of
// the dates of snapshots (ages.go), and backups that race with squashes (backups.go).
//
// These checkers watch a schedule:
//
//   - The oracle (oracle.go) checks each reply and each DELETE against what clients were told.
//   - The ownership checker (check_ownership.go) requires proof for each deletion, in every
//     schedule in which shards start cold or have more than one history.
//   - The early checker (check_early.go) tells the oracle which early grants a shard has lost.
//   - The log checker (check_log.go) requires that the bucket alone gives each shard's rows.
package sim

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tidemark/tidemark/internal/shipper"
)

// A Result is what one schedule found.
type Result struct {
	Violation string // "" if every promise was kept
	Steps     int64
	Reached   Paths
	Trace     []string // only from Trace
}

// A Family is a kind of schedule. Each family has its own script, so adding a fault to one family
// does not change what a seed does in another.
type Family struct {
	script   func(*world)
	from, to path // the rare paths that it is meant to reach
}

var (
	// Ordinary schedules have every fault except the loss of commits.
	Ordinary = Family{(*world).ordinary, 0, startedCold}
	// Linked schedules are ordinary ones whose settings make races between links likely.
	Linked = Family{(*world).linked, rootForwarded, fencesCopied}
	// Restarts are ordinary schedules with cold starts and a store that gives false answers. No
	// operator helps, except to end the pause that follows an unclean stop of a replicated shard.
	Restarts = Family{(*world).restarts, startedCold, twinFounded}
	// Copies run several histories of a shard, side by side or one after another.
	Copies = Family{(*world).copies, twinFounded, followedAcrossShards}
	// Waits test the wait that follows a cold start. Its progress must survive a change of leader,
	// and must not survive another cold start.
	Waits = Family{(*world).waits, 0, 0}
	// Rollbacks run old disks and copies of shards whose answers wait for the store. No operator takes
	// anything over, so the oracle stays on, and every promise must hold.
	Rollbacks = Family{(*world).rollbacks, foreignNoticed, grantedByLoser}
	// ReplicatedRollbacks do that to shards whose answers do not wait, or only sometimes. Those may
	// give wrong answers, but must delete no layer that a confirmed reference keeps.
	ReplicatedRollbacks = Family{(*world).replicatedRollbacks, foreignNoticed, grantedByLoser}
	// FullDisks are Restarts and ReplicatedRollbacks with cold starts for which the engine vouches.
	// Those need no pause, and must not hide a start that does.
	FullDisks = Family{(*world).fullDisks, 0, 0}
	// Ages are ordinary schedules with late publishes, copies and merges, whose dates are checked.
	Ages = Family{(*world).ages, followedAcrossShards, holeForced}
	// Shipping has logs with tiny segments and frequent bases, holes in them, and shards that start from the bucket alone.
	Shipping = Family{(*world).shipping, holeForced, logTrimmedLate + 1}
	// EarlyGrants have replicated shards regroup on old disks, on empty ones, and with a deposed leader's log. They may
	// lose early grants and nothing else, and even those protect their chains until an operator resumes deletion.
	EarlyGrants = Family{(*world).earlyGrants, oldDisksRegrouped, pinRestored}
	// Doubts are EarlyGrants with tickets. Their holders must get every lost grant back, with no operator.
	Doubts = Family{(*world).doubts, oldDisksRegrouped, gapsVoided + 1}
	// ShippingCopies are Copies with such logs.
	ShippingCopies = Family{(*world).shippingCopies, segmentReplayed, logTrimmedLate}
	// TrimmingCopies are ShippingCopies whose logs are trimmed while the faults last, and not mostly afterwards.
	TrimmingCopies = Family{(*world).trimmingCopies, segmentReplayed, logTrimmedLate + 1}
)

// Run runs the schedule that a seed chooses.
func (f Family) Run(seed uint64) Result { return f.run(seed, false) }

// Trace is Run with a record of what happened, which makes it slower.
func (f Family) Trace(seed uint64) Result { return f.run(seed, true) }

// startTime is the true time at which each schedule begins.
var startTime = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// A world is the whole state of one schedule: the cluster, the store, the faults and the checkers.
type world struct {
	scheduler
	rand   *rand.Rand
	mix    mix
	faults faults // those now in force; none at the start or at the end

	shards     []*shardHistory // the original cluster's shards, or the histories that replaced them
	histories  []*shardHistory // every history of every shard, running or not
	sites      []*site         // the copies that run beside the original cluster
	coldStarts uint64
	// vouched has the cold starts that full disks have caused, each with the one before it. It is nil
	// in the families whose disks never fill.
	vouched  map[uint64]uint64
	bucket   *bucket
	oracle   *oracle
	operator *operator

	logs        [maxShards + 1]*shardLog
	logSettings logSettings
	shippers    []*shipper.Shipper
	upgraded    [maxShards + 1]bool // the shard has had a record with no log

	ownershipChecker *ownershipChecker // nil unless shards start cold in the schedule
	ageChecker       *ageChecker       // nil except in the families Ages and Backups
	sandboxChecker   *sandboxChecker   // nil except in the family Sandboxes
	early            *earlyChecker     // nil except in the families EarlyGrants and Doubts
	// doubting is set if an unclean stop begins a doubt, and not a pause.
	doubting bool
	// misled is set once commits may have been lost. From then on the oracle only remembers what
	// clients know, and its objections are ignored.
	misled bool
	// keepsConfirmed forbids the DELETE of a layer that a confirmed reference keeps, even once the
	// oracle is misled.
	keepsConfirmed bool
	// replicated is set while answers do not wait for the ownership record.
	replicated bool

	template  *layer   // the popular parent, if there is one
	linkHolds []string // the IDs of links' holds, seen in calls between shards

	busy       int           // clients, and their requests, that have not finished
	lastDue    time.Duration // when the longest delay so far ends
	pace       time.Duration // how much is added to the interval of a background task
	freshLoads bool          // the task that compares loads is not slowed, so shards go on forwarding
	punctual   bool          // the task that writes the ownership record is not slowed
	reached    Paths
	tracing    bool
	trace      []string

	registered int // how many holders there have been, also under earlier oracles
}

func (f Family) run(seed uint64, tracing bool) Result {
	w := &world{rand: rand.New(rand.NewPCG(seed, 0)), tracing: tracing, doubting: true}
	w.mix = w.drawMix()
	w.bucket = newBucket(w)
	w.oracle = newOracle(w)
	w.operator = newOperator()
	w.runUntilEndOf("script", func() { f.script(w) })
	for _, s := range w.shippers {
		s.Close()
	}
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

// ordinary is the script of the family Ordinary.
func (w *world) ordinary() {
	w.replicated = w.chance(0.7)
	w.bootstrap()
	w.work()
	w.heal()
	w.finish()
}

// linked is the script of the family Linked.
func (w *world) linked() {
	w.mix.favourLinks(w)
	w.mix.Weights["restore"] = 30
	w.mix.Actions = w.mix.Actions * 3 / 2
	w.freshLoads = true
	w.ordinary()
}

// failf reports a violation that the oracle has found, unless lost commits have made the oracle
// unreliable.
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
