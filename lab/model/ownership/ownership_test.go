// Each exploration has one goroutine, and the race detector would only slow it
// tenfold. `make test` runs these through `make model`.

//go:build !race

package ownership

import (
	"flag"
	"strings"
	"testing"
)

type testCase struct {
	name  string
	shape shape
	rules rules
	want  string // the violation, or "" if every property holds
}

func (s shape) with(c checks) shape {
	s.check |= c
	return s
}

func ways(a, b uint8) [2]uint8 { return [2]uint8{a, b} }

const moves = onlyForward | noABA

var (
	// One history.
	healthy         = shape{layers: P, lateUploads: P, failovers: true, deposedRun: true, powerCuts: true, lateWrites: 2, false404: true, check: progress | moves}
	healthyRestarts = shape{layers: P, restarts: true, failovers: true, deposedRun: true, powerCuts: true, lateWrites: 1, false404: true, check: progress | moves}
	healthyBuckets  = shape{layers: P | C, twoBuckets: true, failovers: true, deposedRun: true, powerCuts: true, lateWrites: 1, false404: true, forgetOvertaken: true, check: progress | onlyForward}
	healthyLink     = shape{layers: P, twoShards: true, failovers: true, powerCuts: true, lateWrites: 1, forgetOvertaken: true, check: progress | leavesFirst}
	healthyChain    = shape{layers: P | C | G, newLayers: true, failovers: true, check: progress | leavesFirst | uniqueIDs}

	// Two or three histories of one shard, with nothing assumed about time.
	clone          = shape{layers: P, copied: ways(beside|oldDisks, 0), failovers: true, deposedRun: true, powerCuts: true, lateWrites: 1}
	cloneChain     = shape{layers: P | C | G, copied: ways(beside|oldDisks, 0), failovers: true}
	buckets        = shape{layers: P | C, twoBuckets: true, copied: ways(beside|oldDisks, 0), failovers: true, lateWrites: 1, forgetOvertaken: true}
	twoRoots       = shape{layers: X | Y, twoBuckets: true, copied: ways(beside, 0), coarse: true, check: oneWinner}
	rollback       = shape{layers: P, copied: ways(oldDisks, 0), failovers: true, powerCuts: true, lateWrites: 1}
	salvage        = shape{layers: P | C, lateUploads: C, copied: ways(salvaged, 0), false404: true, coarse: true}
	salvageLate    = shape{layers: P, copied: ways(salvaged, 0), failovers: true, deposedRun: true, lateWrites: 1, forgetOvertaken: true}
	salvageBuckets = shape{layers: P, twoBuckets: true, copied: ways(salvaged, 0), failovers: true}
	orphans        = shape{newLayers: true, copied: ways(beside|oldDisks, 0), coarse: true}
	orphanSalvage  = shape{newLayers: true, copied: ways(salvaged, 0), coarse: true}
	founders       = shape{newLayers: true, founding: true, failovers: true, false404: true, check: oneFounder | uniqueIDs}

	// Two shards and a link.
	linkClone       = shape{layers: P, twoShards: true, copied: ways(beside, beside), coarse: true}
	linkBackA       = shape{layers: P, twoShards: true, copied: ways(oldDisks, 0), failovers: true}
	linkBackB       = shape{layers: P, twoShards: true, copied: ways(0, oldDisks|crossed), failovers: true}
	linkSalvageA    = shape{layers: P, twoShards: true, copied: ways(salvaged, 0), false404: true, coarse: true}
	linkSalvageB    = shape{layers: P, twoShards: true, copied: ways(0, salvaged), false404: true, coarse: true}
	linkSalvageBoth = shape{layers: P, twoShards: true, copied: ways(salvaged, salvaged), coarse: true}

	// A copy beside an original that runs, and reaches the bucket.
	live         = shape{layers: P, copied: ways(beside, 0), failovers: true, deposedRun: true, lateWrites: 1, forgetOvertaken: true, timed: true}
	liveShards   = shape{layers: P, twoShards: true, copied: ways(beside, beside), shardDown: true, timed: true, coarse: true}
	liveBuckets  = shape{layers: P, twoBuckets: true, privateBucket: true, copied: ways(beside, 0), failovers: true, timed: true}
	liveRestarts = shape{layers: P, copied: ways(beside, 0), restarts: true, failovers: true, deposedRun: true, lateWrites: 1, forgetOvertaken: true, timed: true, check: originalStays}
	stopped      = shape{layers: P, copied: ways(beside, 0), restarts: true, copyStartsLast: true, failovers: true, timed: true, check: originalStays}

	// The wait, while leaders keep moving, and on disks that have been through a wait before.
	restless  = shape{twoShards: true, powerCuts: true, restless: true, coarse: true, check: progress}
	liveAgain = shape{twoShards: true, copied: ways(beside, beside), oneCut: true, shardDown: true, timed: true, coarse: true, check: originalStays}

	// Old disks and copies that lack commits which were answered.
	answered          = shape{layers: P, copied: ways(beside|oldDisks, 0), failovers: true, powerCuts: true, lateWrites: 1, forgetOvertaken: true, coarse: true, check: toldKept}
	answeredTwice     = shape{layers: P, twoBuckets: true, copied: ways(oldDisks, 0), coarse: true, check: toldKept}
	answeredAfterStop = shape{layers: P, copied: ways(oldDisks, 0), restarts: true, failovers: true, answers: neverWait, check: toldKept}
	crashes           = shape{layers: P, twoShards: true, powerCuts: true, restless: true, coarse: true, check: progress}

	// Findings, their acceptance, and a record that somebody deletes.
	acceptOrphans   = shape{newLayers: true, copied: ways(beside, 0), acceptance: true, coarse: true}
	acceptMarks     = shape{layers: P | C, copied: ways(salvaged, 0), acceptance: true, false404: true, coarse: true}
	acceptLink      = shape{layers: P, unsealed: true, twoShards: true, copied: ways(salvaged, 0), acceptance: true, coarse: true}
	acceptLinkMarks = shape{layers: P, twoShards: true, copied: ways(salvaged, 0), acceptance: true, false404: true, coarse: true}
	erased          = shape{layers: P, copied: ways(beside, 0), erasures: 1, failovers: true, coarse: true}
)

func (s shape) answering(how uint8) shape {
	s.answers = how
	return s
}

func (s shape) only(c checks) shape {
	s.check = c
	return s
}

func chain(writes uint8) shape {
	return shape{layers: P | C | G, coarse: true, maxWrites: writes, check: neverClean}
}

func linkedChain(writes uint8) shape {
	return shape{layers: P, twoShards: true, coarse: true, maxWrites: writes, check: neverClean}
}

func (s shape) plain() shape {
	s.lateWrites = 0
	s.deposedRun = false
	s.powerCuts = false
	return s
}

var cases = []testCase{
	// The protocol as it stands.
	{"holds/healthy", healthy, 0, ""},
	{"holds/healthyRestarts", healthyRestarts, 0, ""},
	{"large/holds/healthyBuckets", healthyBuckets, 0, ""},
	{"holds/healthyLink", healthyLink, 0, ""},
	{"holds/healthyChain", healthyChain, 0, ""},
	{"large/holds/clone", clone.with(moves), 0, ""},
	{"holds/cloneChain", cloneChain, 0, ""},
	{"large/holds/buckets", buckets.with(onlyForward), 0, ""},
	{"holds/bucketsOneWinner", twoRoots, 0, ""},
	{"holds/rollback", rollback.with(everyGrant), 0, ""},
	{"holds/salvage", salvage.with(untilResume), 0, ""},
	{"large/holds/salvageLate", salvageLate.with(onlyForward), 0, ""},
	{"large/holds/salvageBuckets", salvageBuckets.with(onlyForward), 0, ""},
	{"holds/strays", orphans.with(uniqueIDs), 0, ""},
	{"holds/straySalvage", orphanSalvage.with(uniqueIDs), 0, ""},
	{"holds/founders", founders, 0, ""},
	{"large/holds/linkClone", linkClone, 0, ""},
	{"holds/linkBackA", linkBackA, 0, ""},
	{"large/holds/linkBackB", linkBackB, 0, ""},
	{"holds/linkSalvageA", linkSalvageA, 0, ""},
	{"holds/linkSalvageB", linkSalvageB, 0, ""},
	{"large/holds/linkSalvageBoth", linkSalvageBoth, 0, ""},
	{"holds/live", live.with(originalStays | originalSafe), 0, ""},
	{"large/holds/liveShards", liveShards.with(originalStays), 0, ""},
	{"holds/liveBuckets", liveBuckets.with(originalStays | originalSafe), 0, ""},
	{"large/holds/liveRestarts", liveRestarts, 0, ""},
	{"holds/stopped", stopped, 0, ""},
	{"holds/restless", restless, 0, ""},
	{"holds/liveAgain", liveAgain, 0, ""},
	{"holds/answersWait", answered.answering(alwaysWait), 0, ""},
	{"holds/answersDoNotWait", answered.answering(neverWait), 0, ""},
	{"large/holds/settingChanges", answered.answering(switching), 0, ""},
	{"holds/settingChangesTwoBuckets", answeredTwice.answering(switching), 0, ""},
	{"holds/answeredAfterStop", answeredAfterStop, 0, ""},
	{"holds/crashesNeedNoOperator", crashes.answering(alwaysWait), 0, ""},
	{"holds/acceptStrays", acceptOrphans, 0, ""},
	{"holds/acceptMarks", acceptMarks, 0, ""},
	{"holds/acceptLink", acceptLink, 0, ""},
	{"holds/acceptLinkMarks", acceptLinkMarks, 0, ""},
	{"holds/erased", erased, 0, ""},

	// Each rule is needed.
	{"without/anyStray", orphans, anyOrphan, lostOwn},
	{"without/noStraySweep", healthy, noOrphanSweep, stuck},
	{"without/wholeBlockIsOurs", orphans, wholeBlockIsOurs, lostOwn},
	{"without/blockOnDisk", orphans.with(uniqueIDs), blockOnDisk, twice},
	{"without/dropOn404", salvage, dropOn404, lostBytes},
	{"without/firstBucketOnly", liveBuckets.with(originalSafe), firstBucketOnly, lostBytes},
	{"without/countedEpochs", clone, countedEpochs, lostBytes},
	{"without/noNumber", clone, noNumber, lostBytes},
	{"without/unacknowledged", healthy.plain().only(progress), unacknowledged, stuck},
	{"without/forgetsEpochs", healthy, forgetsEpochs, stuck},
	{"without/noCheck", clone, noCheck, lostBytes},
	{"without/unconditional", clone.plain(), unconditional, lostBytes},
	{"without/noTimer", live.with(originalStays), noTimer, displaced},
	{"without/noWriteOnStop", stopped, noWriteOnStop, displaced},
	{"without/readThenDelete", clone, readThenDelete, lostBytes},
	{"without/releaseUnrecorded", linkBackB, releaseUnrecorded, lostBytes},
	{"without/foreignStillGrants", rollback.with(everyGrant), foreignStillGrants, badPin},
	{"without/verdictOutsideCommit", healthy, verdictOutsideCommit, falseAlarm},
	{"without/refusalIsForeign", healthy, refusalIsForeign, falseAlarm},
	{"without/absentIsForeign", healthy, absentIsForeign, falseAlarm},
	{"without/founderGrants", founders, founderGrants, twoFounders},
	{"without/noWait", live.with(originalStays), noWait, displaced},
	{"without/markEndsWait", liveRestarts, markEndsWait, displaced},
	{"without/ownBucketOnly", twoRoots, ownBucketOnly, lostBoth},
	{"without/scansBeforeFence", salvage, scansBeforeFence, lostBytes},
	{"without/blockPerProcess", orphans, blockPerProcess, lostOwn},
	{"without/onlyMissingRefuses", salvage, onlyMissingRefuses, badPin},
	// Either of these two rules protects a parent that is sealed and only marked.
	{"without/missingRefusesLink", linkSalvageA, missingRefusesLink | resumeBeforeAcceptance, lostBytes},
	{"without/noCommitFirst", live.with(originalStays), noCommitFirst, displaced},
	{"without/grantAtOnce", rollback.with(everyGrant), grantAtOnce, badPin},
	{"without/oneBatch", healthyChain, oneBatch, notLeaves},
	{"without/releaseBeforeChildren", healthyLink, releaseBeforeChildren, notLeaves},
	{"without/grantsWhileStopping", stopped, grantsWhileStopping, displaced},
	{"without/timePerEpoch", restless, timePerEpoch, stuck},
	{"without/startKeepsTime", liveRestarts, startKeepsTime, displaced},
	{"without/answersAtOnce", answered.answering(alwaysWait), answersAtOnce, forgot},
	{"without/answersOnFailure", answered.answering(alwaysWait), answersOnFailure, forgot},
	{"without/answersUnderComplete", answeredTwice.answering(switching), answersUnderComplete, lostTold},
	{"without/answersUnderFinal", answeredAfterStop, answersUnderComplete, lostTold},
	{"without/noDoubt", answered.answering(neverWait), noDoubt, lostTold},
	{"without/doubtBySetting", answeredTwice.answering(switching), doubtBySetting, lostTold},
	{"without/condemnsWhileWaiting", answered.answering(neverWait).with(parentKept), condemnsWhileWaiting, lostTold},
	{"without/noWaitForDeletes", salvage, noWaitForDeletes, lostBytes},
	{"without/acceptsUnshown", acceptOrphans, acceptsUnshown, lostOwn},
	{"without/resumeBeforeAcceptance", acceptLink, resumeBeforeAcceptance, lostUnaccepted},
	{"without/recreatesRecord", erased, recreatesRecord, lostBytes},

	// In these shapes, these rules only add a margin of safety.
	{"large/slack/resumeBeforeAcceptance", linkSalvageA, resumeBeforeAcceptance, ""},
	{"slack/noStopMark", stopped, noStopMark, ""},
	{"slack/firstBucketOnlySameBuckets", buckets, firstBucketOnly, ""},
	{"large/slack/foreignStillDeletes", clone, foreignStillDeletes, ""},

	// What the rules do not prevent.
	{"residual/copyWins", clone.with(originalSafe), 0, lostOrig},
	{"residual/oldDisksWin", rollback.with(originalSafe), 0, lostOrig},
	{"residual/copyWinsWhileDown", liveShards.with(originalStays | whileDownToo), 0, displaced},
	{"residual/othersNeedAnOperator", crashes.answering(neverWait), 0, stuck},
	{"residual/loserGrants", clone.with(everyGrant), 0, badPin},
	{"residual/linkOnLostCommit", linkBackA.with(linksToo), 0, lostBytes},
	{"residual/shardsSplit", linkClone.with(linksToo), 0, lostBytes},
	{"residual/lostHoldAfterResume", salvage.with(originalSafe), 0, lostOrig},
	{"residual/copyWinsAfterFinal", liveRestarts.with(afterFinalToo), 0, displaced},
	{"residual/staleMarkAccepted", acceptMarks.with(intactKept), 0, intactLost},

	// These show how many writes of the record a dead chain needs. The "violation" that everything
	// was reclaimed means that so many writes are enough.
	{"chain/wholeChainOneWrite", chain(1), 0, reclaimed},
	{"chain/acrossALinkOneWrite", linkedChain(1), 0, ""},
	{"chain/acrossALinkTwoWrites", linkedChain(2), 0, reclaimed},
}

var large = flag.Bool("large", false, "also explore the shapes that take minutes and gigabytes")

func TestOwnership(t *testing.T) {
	// A few cases run at once, however many cores there are, to bound the memory.
	slots := make(chan struct{}, 4)
	for _, c := range cases {
		if strings.HasPrefix(c.name, "large/") && !*large {
			continue
		}
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			slots <- struct{}{}
			defer func() { <-slots }()
			m := &model{c.shape, c.rules}
			got := explore(m)
			t.Logf("%d states. %s", got.states, got.violation)
			for n, step := range got.trace {
				t.Logf("%2d. %s", n+1, m.describe(step))
			}
			if got.violation != c.want {
				t.Errorf("found %q, want %q", got.violation, c.want)
			}
		})
	}
}
