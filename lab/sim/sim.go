// Package sim is a deterministic simulation of a whole cluster. It runs the real catalog, arbiter,
// shard, collector, shipper and loader over a fake engine, network, store and clocks. One run is a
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
// nothing at all may be left (heal.go). Other families of schedules add cold starts (gate.go, restarts.go, waits.go),
// the loss of what was not shipped (early.go), old disks and copies of the cluster (rollbacks.go, copies.go),
// recoveries from the bucket (recoveries.go), salvages (salvages.go) and upgrades (upgrades.go).
//
// These checkers watch a schedule:
//
//   - The oracle (oracle.go) checks each reply and each DELETE against what clients were told. No fault turns it off.
//   - The early checker (check_early.go) tells the oracle which early grants a shard has lost, and has all the excuses.
//   - The ownership checker (check_ownership.go) requires proof for each deletion, in every
//     schedule in which shards start cold or have more than one history.
//   - The log checker (check_log.go) requires that the bucket alone gives each shard's rows.
//   - The salvage checker (check_salvage.go) starts a new oracle with all that a salvage must keep.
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
	script func(*world)
	paths  []path // the rare paths that it is meant to reach
}

var (
	// Ordinary schedules have every fault except cold starts.
	Ordinary = Family{(*world).ordinary, []path{
		commitStale, commitLandedLate, groupsInFlight, readFailed, deposedAsked, rootForwarded, childForwarded,
		forwardExpired, linkReleased, linkPinReleased, linkPinExpired, linkParentGone, pinnedUnderLink, fencesCopied,
		fenceFinishedAlone, putAfterDelete, deleteReplyLost, keyStuck, listingCutShort, lossNoticed, horizonCaughtUp,
		replayedAfterEnd, replayedBelowHorizon, expiredAfterGrant, refusedCondemned, refusedForgotten, refusedUnsealed,
		refusedFenced, refusedTooDeep, refusedMismatch, refusedNamed, namingLost,
	}}
	// Linked schedules are ordinary ones whose settings make races between links likely.
	Linked = Family{(*world).linked, []path{
		rootForwarded, childForwarded, childNamedShard, forwardExpired, linkReleased, linkPinReleased, linkPinExpired, linkParentGone, pinnedUnderLink,
	}}
	// Ages are ordinary schedules with late publishes, copies and merges, whose dates are checked.
	Ages = Family{(*world).ages, []path{followedAcrossShards, copiedAcrossShards, datedByForeignHold}}

	// Restarts are ordinary schedules with cold starts and a store that gives false answers. No
	// operator helps, except to vouch for callers with no ticket.
	Restarts = Family{(*world).restarts, []path{
		startedCold, stoppedCleanly, layerDenied, recordDenied, alarmEnded, listingStale, recordLandedLate, recordsDiffer, wentByHead,
	}}
	// Waits test the wait that follows a database's cold start. Its progress must survive a change of leader,
	// and must not survive another cold start.
	Waits = Family{script: (*world).waits}
	// FullDisks are Restarts and ReplicatedRollbacks with cold starts for which the engine vouches.
	// Those need no doubt, and must not hide a start that does.
	FullDisks = Family{script: (*world).fullDisks}

	// EarlyGrants have replicated shards regroup on old disks, on empty ones, and with a deposed leader's log. They may lose
	// early grants and nothing else. Tickets get theirs back, and the others protect their chains until an operator vouches.
	EarlyGrants = Family{(*world).earlyGrants, lossPaths}
	// Doubts are EarlyGrants in which all early callers have tickets, so no operator vouches.
	Doubts = Family{(*world).doubts, lossPaths}
	// Recoveries load shards from the bucket, often while a call between shards is on its way or a shard is joining.
	Recoveries = Family{(*world).recoveries, []path{loadedFromBucket, stuckAtGate, trapSprung, fencesCopied, addedAgainUnderLink}}
	// Wakings recover shards whose old nodes are not gone.
	Wakings = Family{(*world).wakings, []path{
		incrementRefused, endMarkRefused,
		wokeDuringRecovery, wokeDeposed, claimObjected, returnedToGate, grantedByDeposed, oldGroupRejected, pinRestored, addedAgain,
	}}

	// Copies run several histories of a shard side by side, from its founding on, on a store that gives false answers.
	Copies = Family{(*world).copies, []path{
		twinFounded, copyOfOneShard, originalDown, allDisksBlank, recordDeleted, foreignNoticed, copyWon, grantedByLoser,
		claimObjected, stuckAtGate, deposedAlive,
	}}
	// Rollbacks run old disks and copies of shards whose answers all wait. Nothing is excused in them.
	Rollbacks = Family{(*world).rollbacks, rollbackPaths}
	// ReplicatedRollbacks do that to shards that answer early, always or only sometimes.
	ReplicatedRollbacks = Family{(*world).replicatedRollbacks, rollbackPaths}

	// Shipping has logs with tiny segments and frequent bases, holes in them, and shards that start from the bucket alone.
	Shipping = Family{(*world).shipping, []path{
		holeForced, loadedFromBucket, segmentReplayed, logObjectLandedLate, logTrimmed, logTrimmedLate,
		incrementsOverlapped, incrementsClaimed, incrementsSwept,
	}}
	// ShippingCopies are Copies with such logs.
	ShippingCopies = Family{(*world).shippingCopies, []path{segmentReplayed, logObjectLandedLate, logTrimmed}}
	// TrimmingCopies are ShippingCopies whose logs are trimmed while the faults last, and not mostly afterwards.
	TrimmingCopies = Family{(*world).trimmingCopies, []path{segmentReplayed, logObjectLandedLate, logTrimmed, logTrimmedLate}}
	// Salvages take each shard back to a time of its own, and make them agree with the product's code.
	Salvages = Family{(*world).salvages, []path{
		shardGivenUp, chainLost, sealLost, objectLost, fenceLost, nameDangled, returnedWhole, linkSalvaged, lossAccepted,
	}}
	// Upgrades migrate shards that have no log yet, and lose disks meanwhile.
	Upgrades = Family{(*world).upgrades, []path{shippedOnceUpgraded, loadedFromBucket, oldDisksRegrouped}}
)

var (
	lossPaths = []path{
		oldDisksRegrouped, emptyDisksRegrouped, tailWon, pinLost, addLost, pinRestored, addedAgain, addedAgainUnderLink, gapsVoided, doubtInherited,
	}
	rollbackPaths = []path{foreignNoticed, copyWon, stuckAtGate, deposedAlive}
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

	shards    []*shardHistory // the original cluster's shards, or the histories that replaced them
	histories []*shardHistory // every history of every shard, running or not
	sites     []*site         // the copies that run beside the original cluster
	groups    uint64          // how many have been numbered
	askedAt   time.Duration   // when the question last changed
	// vouched has the cold starts that full disks have caused, each with the one before it. It is nil
	// in the families whose disks never fill.
	vouched map[uint64]uint64
	bucket  *bucket
	oracle  *oracle

	logs        [maxShards + 1]*shardLog
	logSettings logSettings
	shippers    []*shipper.Shipper
	upgraded    [maxShards + 1]bool // the shard has had a record with no log

	ownershipChecker *ownershipChecker // nil unless shards start cold in the schedule
	ageChecker       *ageChecker       // nil except in the families Ages and Retention
	sandboxChecker   *sandboxChecker   // nil except in the family Sandboxes
	early            *earlyChecker
	trap             trap

	// replicated is set while answers may be early, and answersEarly if they ever could.
	replicated, answersEarly bool
	// onDatabase says that a cold start makes no claim, as on PostgreSQL.
	onDatabase bool
	noTickets  bool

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
}

func (f Family) run(seed uint64, tracing bool) Result {
	w := &world{rand: rand.New(rand.NewPCG(seed, 0)), tracing: tracing, reached: Paths{}}
	w.mix = w.drawMix()
	w.bucket = newBucket(w)
	w.oracle = newOracle(w)
	w.early = newEarlyChecker(w)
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
	w.chooseEngine(0.7)
	hasLinks := w.mix.Template && w.mix.Shards > 1
	w.freshLoads = w.freshLoads || hasLinks && w.chance(0.3)
	w.bootstrap()
	if hasLinks && w.chance(0.25) {
		w.trapFirstLink()
	}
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

// chooseEngine decides whether the shards are replicated, given how likely that is. The others are on a database, or have one replica.
func (w *world) chooseEngine(replicated float64) {
	w.replicated = w.chance(replicated)
	w.answersEarly = w.replicated
	w.onDatabase = !w.replicated && w.chance(0.6)
}

func (w *world) logf(format string, args ...any) {
	if w.tracing && w.violation == "" {
		w.trace = append(w.trace, fmt.Sprintf("%9.3f %-14s %s", w.now.Seconds(), w.actor(), fmt.Sprintf(format, args...)))
	}
}
