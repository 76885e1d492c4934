package sim

import (
	"fmt"
	"regexp"
	"strings"
)

// A path is a rare situation that the schedules are meant to reach. The tests count them, so that a
// simulation which has stopped reaching one fails, and does not pass for lack of trying.
type path string

const (
	commitStale          path = "a commit failed its guard"
	commitLandedLate     path = "a commit landed after it had timed out"
	groupsInFlight       path = "several groups were in flight"
	readFailed           path = "a read failed"
	deposedAsked         path = "a deposed arbiter got a call"
	rootForwarded        path = "a root was forwarded"
	childForwarded       path = "a popular parent's child was forwarded"
	childNamedShard      path = "a child's token named another shard than its parent's"
	forwardExpired       path = "a forward expired"
	linkReleased         path = "a link was released"
	linkPinReleased      path = "a link's pin was repeated after its release"
	linkPinExpired       path = "a link's token expired"
	linkParentGone       path = "a link's parent was condemned first"
	pinnedUnderLink      path = "a pinned chain crossed shards"
	fencesCopied         path = "a joining shard copied fences"
	fenceFinishedAlone   path = "a fence was finished without its caller"
	putAfterDelete       path = "a PUT landed after the DELETE"
	deleteReplyLost      path = "a DELETE's reply was lost"
	keyStuck             path = "one key kept failing"
	listingCutShort      path = "a listing was cut short"
	lossNoticed          path = "a lost object raised the alarm"
	horizonCaughtUp      path = "a horizon made up for downtime"
	replayedAfterEnd     path = "a retry was told released or deleted"
	replayedBelowHorizon path = "a retry older than the window found its grant"
	expiredAfterGrant    path = "a granted token expired"
	refusedCondemned     path = "layer_condemned"
	refusedForgotten     path = "not_found, for something forgotten"
	refusedUnsealed      path = "layer_not_sealed"
	refusedFenced        path = "holder_fenced"
	refusedTooDeep       path = "chain_too_deep"
	refusedMismatch      path = "token_mismatch"
	refusedNamed         path = "snapshot_named"
	namingLost           path = "a naming lost to a deletion"

	startedCold      path = "a shard started cold"
	stoppedCleanly   path = "a shard wrote a final record"
	layerDenied      path = "the store denied a layer that it had"
	recordDenied     path = "the store denied a record that it had"
	alarmEnded       path = "an alarm ended"
	listingStale     path = "a listing was stale"
	recordLandedLate path = "a record landed after its write had failed"
	recordsDiffer    path = "a record reached only one of two buckets"

	twinFounded    path = "two clusters were founded together"
	copyOfOneShard path = "a copy of one shard ran among the original's others"
	originalDown   path = "a copy waited while one of the original's shards was down"
	allDisksBlank  path = "all disks were blank"
	recordDeleted  path = "somebody deleted a record"
	foreignNoticed path = "a shard read a foreign record"
	copyWon        path = "a copy won a head with no operator"
	grantedByLoser path = "a history granted after it had lost the record"

	followedAcrossShards path = "a snapshot followed one on another shard"
	copiedAcrossShards   path = "a snapshot was the copy of one on another shard"
	datedByForeignHold   path = "a late writer was dated by its hold on another shard"

	holeForced          path = "a log dropped its entries"
	shippedOnceUpgraded path = "an upgraded shard shipped"
	loadedFromBucket    path = "a shard started from the bucket alone"
	segmentReplayed     path = "a segment was replayed"
	logObjectLandedLate path = "a segment or a part landed late"
	answeredOnIntent    path = "a checkpoint was answered while the bucket had only its intent"
	intentFinished      path = "a cold start finished an intent"
	unsentLayerSealed   path = "a cold start finished an intent whose layer was not uploaded"

	incrementsOverlapped path = "an increment was stored before the one that it follows"
	incrementsClaimed    path = "a claim took in increments"
	incrementRefused     path = "an increment met an end mark"
	endMarkRefused       path = "an end mark met an increment"
	incrementsSwept      path = "increments were deleted"
	logTrimmed           path = "the bucket's log was trimmed"
	logTrimmedLate       path = "a DELETE of the log's objects landed late"

	oldDisksRegrouped   path = "a shard regrouped on old disks"
	emptyDisksRegrouped path = "a shard regrouped from the bucket alone"
	tailWon             path = "a deposed leader's uncommitted decisions won"
	pinLost             path = "an early pin was lost"
	addLost             path = "an early add was lost"
	pinRestored         path = "a receipt restored a pin"
	addedAgain          path = "a receipt added layers again"
	addedAgainUnderLink path = "it did so under a link"
	heldEarlyOnLink     path = "an open's hold on a link was early"
	heldOnTentativeLink path = "an open had an interim hold"
	earlyOpenLost       path = "an open was lost after its hold was answered"
	earlyHoldRestored   path = "a receipt restored such a hold"
	gapsVoided          path = "a shard sent its gaps to another"

	claimObjected      path = "a leader objected to a claim"
	returnedToGate     path = "a group found its head claimed, and returned to the gate"
	stuckAtGate        path = "old or empty disks waited for a recovery"
	trapSprung         path = "a shard lost its disks under a call between shards"
	wentByHead         path = "a round went by the head alone"
	doubtInherited     path = "a group inherited a doubt"
	wokeDeposed        path = "an old cluster woke after its recovery"
	wokeDuringRecovery path = "an old cluster woke during its recovery"
	deposedAlive       path = "a history was deposed while it ran"
	grantedByDeposed   path = "a ticket holder acted on the grant of a deposed history"
	oldGroupRejected   path = "a ticket holder rejected an earlier group's grant"

	shardGivenUp  path = "a salvage gave up a whole shard"
	chainLost     path = "a salvage lost a layer above another shard's reference"
	sealLost      path = "a salvage lost a seal above another shard's reference"
	objectLost    path = "a salvage brought back a reference whose object was deleted"
	fenceLost     path = "a salvage chose rows that lacked a fence"
	nameDangled   path = "a salvage found a name dangling"
	returnedWhole path = "a salvage brought back a whole reference"
	linkSalvaged  path = "a salvage kept a chain that crosses shards"
	lossAccepted  path = "an operator accepted a loss"
)

// Paths counts the schedules that reached each rare path.
type Paths map[path]int

// Add adds other's counts.
func (p Paths) Add(other Paths) {
	for reached, n := range other {
		p[reached] += n
	}
}

// Missed names the family's paths that were never reached.
func (f Family) Missed(p Paths) (names []string) {
	for _, wanted := range f.paths {
		if p[wanted] == 0 {
			names = append(names, string(wanted))
		}
	}
	return names
}

// Table has a line for each of the family's paths.
func (f Family) Table(p Paths) string {
	var b strings.Builder
	for _, wanted := range f.paths {
		fmt.Fprintf(&b, "%9d  %s\n", p[wanted], wanted)
	}
	return b.String()
}

// reach records that this schedule has reached a rare path.
func (w *world) reach(p path) { w.reached[p] = 1 }

func (w *world) reachIf(reached bool, p path) {
	if reached {
		w.reach(p)
	}
}

var longName = regexp.MustCompile(`\b[lsph]\d+-[0-9a-v]{16,24}\b|\b[0-9a-f]{8}-[0-9a-f-]{27}\b`)

// nicknames make a trace readable, by numbering IDs and tokens in the order in which they appear.
// For example, layer7@1 is a layer on shard 1.
type nicknames map[string]string

func (n nicknames) shorten(line string) string {
	return longName.ReplaceAllStringFunc(line, func(id string) string {
		if n[id] == "" {
			kind, found := map[byte]string{'l': "layer", 's': "snapshot", 'p': "hold", 'h': "holder"}[id[0]]
			n[id] = fmt.Sprint("token", len(n))
			if found {
				n[id] = fmt.Sprint(kind, len(n)-1, "@", shardOf(id))
			}
		}
		return n[id]
	})
}

// logHolds adds the holds that still have rows to the trace, which explains most leaks.
func (w *world) logHolds() {
	for _, c := range w.shards {
		for _, hold := range allHolds(c.ledger.view(c.id)) {
			w.logf("%v, under %v, still holds %v", hold.ID, hold.Token, hold.Layer)
		}
	}
}
