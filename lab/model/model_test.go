// The explorer has one goroutine, and the race detector would only slow it
// tenfold. `make test` runs these through `make model`.

//go:build !race

package model

import (
	"flag"
	"strings"
	"testing"
)

// A model that passes must also have exactly the number of states that is given here, because a
// model that has lost some of its steps by mistake would pass too. Change a number only after
// reading why it moved.
var cases = []struct {
	model, variant, violation string
	states                    int
}{
	{"core", "", "", 978876},
	{"core", "epochOnlyCommit", "protected layer condemned", 0},
	{"core", "expireByWindow", "executed twice", 0},
	{"core", "sealBeforeLookup", "one token, two results", 0},
	{"core", "noRecheck", "protected layer condemned", 0},
	{"core", "uncondemn", "protected bytes missing", 0},
	{"core", "parentEarly", "not leaves-first", 0},
	{"core", "noHorizon", "executed twice", 0},
	{"core", "refusalsUnrecorded", "one token, two results", 0},
	{"core", "sealBlind", "protected bytes missing", 0},
	{"core", "sealUnchecked", "protected bytes missing", 0},
	{"core", "adoptOutsideArbiter", "protected bytes missing", 0},
	{"core", "strayCountsAsChild", "not leaves-first", 0},
	{"core", "noReconciler", "leak", 0},
	{"core", "fenceDoesNotRefuse", "leak", 0},
	{"link", "", "", 269576},
	{"link", "one is named", "", 196612},
	{"link", "shardNotInToken", "one token, two results", 0},
	{"link", "forwardExpiresAlone", "one token, two results", 0},
	{"link", "releaseWithoutTombstone", "leak", 0},
	{"link", "linkRecordExpiresByWindow", "leak", 0},
	{"link", "liveBlind", "foreign parent condemned under a child", 0},
	{"link", "childOnPending", "foreign parent condemned under a child", 0},
	{"link", "linkIdentityReused", "foreign parent condemned under a child", 0},
	{"link", "linkIgnoresCondemnedChild", "foreign parent condemned under a child", 0},
	{"link", "deadLinkRefuses", "layer_condemned for a healthy parent", 0},
	{"link", "linkHolderFenceable", "foreign parent condemned under a child", 0},
	{"join", "", "", 38},
	{"join", "copyThenList", "grant after FenceHost replied", 0},
	{"join", "replyOnRecord", "grant after FenceHost replied", 0},
	{"join", "homeRecomputed", "executed twice", 0},
	{"fences", "", "", 4657},
	{"fences", "sendsUnshipped", "a fence that shard 0 lacks", 0},
	{"fences", "listReadOnce", "grant after FenceHost replied", 0},
	{"fences", "countIgnored", "grant after FenceHost replied", 0},
	{"fences", "anyRoundWillDo", "grant after FenceHost replied", 0},
	{"fences", "trimsForOne", "grant after FenceHost replied", 0},
	{"name", "", "", 366},
	{"name", "deleteWithoutAsking", "dangling name", 0},
	{"name", "anyClearingWillDo", "dangling name", 0},
	{"name", "ticketNotVoided", "dangling name", 0},
	{"name", "anyTicketWillDo", "dangling name", 0},
	{"name", "stampGoesBack", "dangling name", 0},
	{"copies", "", "", 28813},
	{"copies", "movesWhileCopied", "stale name", 0},
	{"copies", "anyWithdrawalWillDo", "stale name", 0},
	{"copies", "noFloorForCopies", "stale name", 0},
	{"copies", "oneCopyWillDo", "stale name", 0},
	{"copies", "anyVersionsWillDo", "stale name", 0},
	{"sleep", "", "", 5298},
	{"sleep", "anyPulseWillDo", "hidden failure", 0},
	{"sleep", "wakingEndsThePromise", "hidden failure", 0},
	{"sleep", "followerPromisesNothing", "hidden failure", 0},
	{"sleep", "restartKeepsTheGeneration", "hidden failure", 0},
	{"sleep", "sleepersDoNotWatch", "leak", 0},
	{"horizon", "", "", 79872},
	{"horizon", "someClientsWild", "", 357165},
	{"horizon", "unagedWithinTwoWindows", "", 79872},
	{"horizon", "unaged", "leak", 0},
	{"horizon", "noCatchUp", "leak", 0},
	{"horizon", "trustWallClock", "a young token expired", 0},
	{"horizon", "trustTokens", "a young token expired", 0},
	{"horizon", "newestToken", "a young token expired", 0},
	{"horizon", "partOfAWindow", "a young token expired", 0},
	{"horizon", "allClientsWild", "a young token expired", 0},
	{"horizon", "rightClientsOnlyTry", "a young token expired", 0},
	{"horizon", "followsWallClockBack", "executed twice", 0},
	{"gate3", "", "", 171820},
	{"gate3", "noFloor", lostWrite, 0},
	{"gate3", "noTerm", lostWrite, 0},
	{"gate3", "noWait", twoLeaders, 0},
	{"gate3", "standsBelowFloor", lostWrite, 0},
	{"gate3", "floorNeverFalls", "leak", 0},
	{"gate3", "erasedLeaderReturns", twoLeaders, 0},
	{"gate3busy", "", "", 113040},
	{"gate3busy", "noBarrier", lostWrite, 0},
	{"gate5", "", "", 388406},
	{"gate5", "noFloor", lostWrite, 0},
	{"gate5", "noTerm", twoLeaders, 0},
	{"gate5", "noWait", twoLeaders, 0},
	{"gate1to2", "", "", 33392},
	{"gate1to2", "standsBelowFloor", lostWrite, 0},
	{"gate1to2", "ownListOnly", lostWrite, 0},
	{"moved1to2", "", "", 188877},
	{"moved1to2", "noStoredList", lostWrite, 0},
	{"moved2to3", "", "", 819014},
	{"moved2to3", "noStoredList", lostWrite, 0},
	{"gate3to4", "", "", 190855},
	{"gate3to4", "floorFromALearner", "leak", 0},
	{"gate4to3", "", "", 1363132},
	{"gate4to3", "removedIsHeard", twoLeaders, 0},
	{"gate4to3", "removedMayLead", lostWrite, 0},
	{"gateNew3", "", "", 248930},
	{"gateNew3", "emptyMeansNew", twoLeaders, 0},
	{"gateNew3", "welcomeWithoutCommit", twoLeaders, 0},
	{"gateNew3", "welcomeTwice", remembered, 0},
	{"gateNew3", "anyLeaderWelcomes", remembered, 0},
	{"gateNew4", "", "", 170304},
	{"starts3", "", "", 597401},
	{"starts3", "startsWithoutLogs", lostUnasked, 0},
	{"starts3", "partLogCounts", lostUnasked, 0},
	{"starts3", "floorFallsInPlace", noColdStart, 0},
	{"starts3old", "", "", 131003},
	{"starts3old", "noColdStart", noColdStart, 0},
	{"starts3old", "runsBelowFloor", noColdStart, 0},
	{"starts5", "", "", 900102},
	{"outages3", "", "", 132345},
	{"outages3", "noColdStart", warmOutage, 0},
	{"kept3", "", "", 1976410},
	{"kept3", "keptFromAdmission", falseVouch, 0},
	{"kept3", "leaderAloneVouches", falseVouch, 0},
	{"largeKept3", "", "", 2937566},
	{"largeKept5", "", "", 3620560},
	{"largeKept2to3", "", "", 3332605},
	{"largeKept3to4", "", "", 9774097},
	{"largeKept4to3", "", "", 16722693},
	{"largeOutages3", "", "", 1532182},
	{"largeMoved3to2", "", "", 1216088},
	{"largeMoved3to4", "", "", 1616681},
	{"largeMoved3to4", "noStoredList", lostWrite, 0},
	{"largeNew4", "", "", 3024842},
	{"large3", "", "", 2371475},
	{"large3slow", "", "", 1291345},
	{"large5", "", "", 6279625},
	{"large5terms", "", "", 1869140},
	{"large3to4", "", "", 3358443},
	{"large3to4terms", "", "", 928151},
	{"large3to4terms", "promotedNotAsked", twoLeaders, 0},
	{"large4to3", "", "", 5289630},
	{"large4to5", "", "", 6095209},
	{"block", "", "", 21549},
	{"block", "keepsItsBlock", givenTwice, 0},
	{"block", "skipFixedNumber", givenTwice, 0},
	{"block", "takesTheNextBlock", givenTwice, 0},
	{"block", "issuesBeforeRecording", givenTwice, 0},
	{"block", "takesAnyBlock", givenTwice, 0},
	{"number", "", "", 345},
	{"number", "registersInNewEpoch", hostChanged, 0},
	{"group", "", "", 1490},
	{"group", "counterLost", "", 1249},
	{"group", "bothLost", groupTwice, 0},
	{"group", "numberFromHead", groupTwice, 0},
	{"group", "onlySkipsGroups", groupTwice, 0},
	{"group", "counterUnconditional", groupTwice, 0},
	{"serial", "", "", 974058},
	{"serial", "pinsBeforeClaiming", holdIDTwice, 0},
	{"serial", "failoverForgetsColdStart", holdIDTwice, 0},
	{"serial", "runsPastItsBlock", holdIDTwice, 0},
	{"serial", "claimOverwrites", holdIDTwice, 0},
	{"serial", "rollbackWithoutColdStart", holdIDTwice, 0},
	{"serial", "claimsDeleted", holdIDTwice, 0},
	{"stale", "", "", 6811},
	{"stale", "anyOwnRecord", storedInCopy, 0},
	{"stale", "claimsBeforeVerdict", storedInCopy, 0},
	{"stale", "comparesAfterRead", falseStaleness, 0},
	{"stale", "comparesWithPrepared", falseStaleness, 0},
	{"largeStarts3to4", "", "", 1744673},
	{"largeStarts4to3", "", "", 5048389},
	{"largeStarts4to3", "halfIsEnough", lostUnasked, 0},
}

var large = flag.Bool("large", false, "also explore the models that take minutes and gigabytes")

func TestModels(t *testing.T) {
	for _, c := range cases {
		if strings.HasPrefix(c.model, "large") && !*large {
			continue
		}
		t.Run(strings.TrimSuffix(c.model+"/"+c.variant, "/"), func(t *testing.T) {
			got := Check(c.model, c.variant)
			t.Logf("%d states. %s %s", got.States, got.Violation, got.Trace)
			if got.Violation != c.violation {
				t.Errorf("found %q, want %q", got.Violation, c.violation)
			} else if c.violation == "" && got.States != c.states {
				t.Errorf("explored %d states, want %d", got.States, c.states)
			}
		})
	}
}
