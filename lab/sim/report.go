package sim

import (
	"fmt"
	"regexp"
	"strings"
)

// A path is a rare situation that the schedules are meant to reach. The tests count them, so that a
// simulation which has stopped reaching one fails, and does not pass for lack of trying.
type path int

const (
	commitStale path = iota
	commitLandedLate
	groupsInFlight
	readFailed
	deposedAsked
	rootForwarded
	childForwarded
	forwardExpired
	linkReleased
	linkPinReleased
	linkPinExpired
	linkParentGone
	pinnedUnderLink
	fencesCopied
	fenceFinishedAlone
	putAfterDelete
	deleteReplyLost
	keyStuck
	listingCutShort
	lossNoticed
	horizonCaughtUp
	replayedAfterEnd
	replayedBelowHorizon
	expiredAfterGrant
	refusedCondemned
	refusedForgotten
	refusedUnsealed
	refusedFenced
	refusedTooDeep
	refusedMismatch
	refusedNamed
	namingLost

	startedCold
	stoppedCleanly
	layerDenied
	recordDenied
	alarmEnded
	listingStale
	recordLandedLate
	recordsDiffer

	twinFounded
	copyOfOneShard
	originalDown
	allDisksBlank
	recordDeleted
	foreignNoticed
	copyWon
	grantedByLoser

	followedAcrossShards
	copiedAcrossShards
	datedByForeignHold

	holeForced
	shippedWithoutBase
	loadedFromBucket
	segmentReplayed
	logObjectLandedLate
	logTrimmed
	logTrimmedLate

	oldDisksRegrouped
	emptyDisksRegrouped
	tailWon
	pinLost
	addLost
	pinRestored
	addedAgain
	addedAgainUnderLink
	gapsVoided
	pathCount
)

var pathNames = [pathCount]string{
	commitStale:          "a commit failed its guard",
	commitLandedLate:     "a commit landed after it had timed out",
	groupsInFlight:       "several groups were in flight",
	readFailed:           "a read failed",
	deposedAsked:         "a deposed arbiter got a call",
	rootForwarded:        "a root was forwarded",
	childForwarded:       "a popular parent's child was forwarded",
	forwardExpired:       "a forward expired",
	linkReleased:         "a link was released",
	linkPinReleased:      "a link's pin was repeated after its release",
	linkPinExpired:       "a link's token expired",
	linkParentGone:       "a link's parent was condemned first",
	pinnedUnderLink:      "a pinned chain crossed shards",
	fencesCopied:         "a joining shard copied fences",
	fenceFinishedAlone:   "a fence was finished without its caller",
	putAfterDelete:       "a PUT landed after the DELETE",
	deleteReplyLost:      "a DELETE's reply was lost",
	keyStuck:             "one key kept failing",
	listingCutShort:      "a listing was cut short",
	lossNoticed:          "a lost object raised the alarm",
	horizonCaughtUp:      "a horizon made up for downtime",
	replayedAfterEnd:     "a retry was told released or deleted",
	replayedBelowHorizon: "a retry older than the window found its grant",
	expiredAfterGrant:    "a granted token expired",
	refusedCondemned:     "layer_condemned",
	refusedForgotten:     "not_found, for something forgotten",
	refusedUnsealed:      "layer_not_sealed",
	refusedFenced:        "holder_fenced",
	refusedTooDeep:       "chain_too_deep",
	refusedMismatch:      "token_mismatch",
	refusedNamed:         "snapshot_named",
	namingLost:           "a naming lost to a deletion",

	startedCold:      "a shard started cold",
	stoppedCleanly:   "a shard wrote a final record",
	layerDenied:      "the store denied a layer that it had",
	recordDenied:     "the store denied a record that it had",
	alarmEnded:       "an alarm ended",
	listingStale:     "a listing was stale",
	recordLandedLate: "a record landed after its write had failed",
	recordsDiffer:    "a record reached only one of two buckets",

	twinFounded:    "two clusters were founded together",
	copyOfOneShard: "a copy of one shard ran among the original's others",
	originalDown:   "a copy waited while one of the original's shards was down",
	allDisksBlank:  "all disks were blank",
	recordDeleted:  "somebody deleted a record",
	foreignNoticed: "a shard read a foreign record",
	copyWon:        "a copy won a record with no operator",
	grantedByLoser: "a history granted after it had lost the record",

	followedAcrossShards: "a snapshot followed one on another shard",
	copiedAcrossShards:   "a snapshot was the copy of one on another shard",
	datedByForeignHold:   "a late writer was dated by its hold on another shard",

	oldDisksRegrouped:   "a shard regrouped on old disks",
	emptyDisksRegrouped: "a shard regrouped from the bucket alone",
	tailWon:             "a deposed leader's uncommitted decisions won",
	pinLost:             "an early pin was lost",
	addLost:             "an early add was lost",
	pinRestored:         "a receipt restored a pin",
	addedAgain:          "a receipt added layers again",
	addedAgainUnderLink: "it did so under a link",
	gapsVoided:          "a shard sent its gaps to another",

	holeForced:          "a log dropped its entries",
	shippedWithoutBase:  "an upgraded shard shipped before its first base",
	loadedFromBucket:    "a shard started from the bucket alone",
	segmentReplayed:     "a segment was replayed",
	logObjectLandedLate: "a segment or a part landed late",
	logTrimmed:          "the bucket's log was trimmed",
	logTrimmedLate:      "a DELETE of the log's objects landed late",
}

// Paths counts the schedules that reached each rare path.
type Paths [pathCount]int

// Add adds other's counts.
func (p *Paths) Add(other Paths) {
	for i, n := range other {
		p[i] += n
	}
}

// Missed names the family's paths that were never reached.
func (f Family) Missed(p Paths) (names []string) {
	for i := f.from; i < f.to; i++ {
		if p[i] == 0 {
			names = append(names, pathNames[i])
		}
	}
	return names
}

// Table has a line for each of the family's paths.
func (f Family) Table(p Paths) string {
	var b strings.Builder
	for i := f.from; i < f.to; i++ {
		fmt.Fprintf(&b, "%9d  %s\n", p[i], pathNames[i])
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
