// The explorer has one goroutine, and the race detector would only slow it
// tenfold. `make test` runs these through `make model`.

//go:build !race

package model

import (
	"flag"
	"strings"
	"testing"
)

// A model that passes must also have as many states as it had when it was last
// read, because one that has lost its steps passes too.
var cases = []struct {
	model, variant, violation string
	states                    int
}{
	{"core", "", "", 759676},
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
	{"link", "", "", 253876},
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
	{"name", "", "", 366},
	{"name", "deleteWithoutAsking", "dangling name", 0},
	{"name", "anyClearingWillDo", "dangling name", 0},
	{"name", "ticketNotVoided", "dangling name", 0},
	{"name", "anyTicketWillDo", "dangling name", 0},
	{"name", "stampGoesBack", "dangling name", 0},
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
	{"gate1to2", "oldListForgets", lostWrite, 0},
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
	{"relinkA", "", "", 434941},
	{"relinkA", "forcedCollects", lostBytes, 0},
	{"relinkA", "grantsUnsettled", lostBytes, 0},
	{"relinkA", "resumeUnsettled", brokenPromise, 0},
	{"relinkA", "noWalk", notWhole, 0},
	{"relinkA", "liveLinksOnly", notWhole, 0},
	{"relinkA", "spentTokenWillDo", notWhole, 0},
	{"relinkA", "openParentWillDo", notWhole, 0},
	{"relinkA", "orphansStay", notWhole, 0},
	{"relinkA", "orphansCollected", lostBytes, 0},
	{"relinkA", "linkHoldsStay", lostBytes, 0},
	{"relinkA", "onlyUnsettledPass", brokenPromise, 0},
	{"relinkA", "oneRound", brokenPromise, 0},
	{"relinkA", "finishBlind", notWhole, 0},
	{"relinkA", "forceKeepsStamp", notWhole, 0},
	{"relinkA", "newTokenIsNoChange", notWhole, 0},
	{"relinkA", "dropIsNoChange", lostBytes, 0},
	{"relinkA", "passesOverlap", brokenPromise, 0},
	{"relinkA", "choreOnlyAsks", "", 443957},
	{"relinkB", "", "", 96130},
	{"relinkB", "revivedKeepsToken", brokenPromise, 0},
	{"relinkB", "noChore", "leak", 0},
	{"relinkB", "choreOnlyInAPass", "leak", 0},
	{"relinkB", "choreIgnoresPause", lostBytes, 0},
	{"relinkB", "choreOnlyAsks", "", 96130},
	{"relinkHold", "", "", 228393},
	{"relinkHold", "noRepin", brokenPromise, 0},
	{"relinkAA", "", "", 96117},
	{"relinkAB", "", "", 149571},
	{"relinkBA", "", "", 751276},
	{"relinkBB", "", "", 419729},
	{"relink3A", "", "", 628244},
	{"relink3B", "", "", 480186},
	{"restamp0", "", "", 15080},
	{"restamp0", "noRestamp", dangling, 0},
	{"restamp0", "lowestTicket", dangling, 0},
	{"restamp0", "ticketsStayOpen", dangling, 0},
	{"restamp0", "namesStay", dangling, 0},
	{"restamp0", "scanByName", dangling, 0},
	{"restamp1", "", "", 20012},
	{"restamp1", "deletesUnsettled", nameLost, 0},
	{"restamp1", "dropIsNoChange", dangling, 0},
	{"restamp1", "passesOverlap", nameLost, 0},
	{"restamp00", "", "", 110530},
	{"restamp01", "", "", 144118},
	{"restamp10", "", "", 155453},
	{"restamp11", "", "", 123900},
	{"refence", "", "", 205124},
	{"refence", "grantsUnsettled", fencedGrant, 0},
	{"refence", "nobodyTellsShard0", fencedGrant, 0},
	{"refence", "shard0TellsNobody", fencedGrant, 0},
	{"refence", "shard0First", fencedGrant, 0},
	{"refence", "toldNotDriven", fencedGrant, 0},
	{"refence", "holdersOnlyInAPass", "leak", 0},
	{"block", "", "", 21549},
	{"block", "keepsItsBlock", givenTwice, 0},
	{"block", "skipFixedNumber", givenTwice, 0},
	{"block", "takesTheNextBlock", givenTwice, 0},
	{"block", "issuesBeforeRecording", givenTwice, 0},
	{"block", "takesAnyBlock", givenTwice, 0},
	{"largeRelink3A", "", "", 1799219},
	{"largeRelink3B", "", "", 13969891},
	{"largeRelink3BA", "", "", 2602324},
	{"largeRelink3BC", "", "", 9155202},
	{"largeRelinkAA", "", "", 13869971},
	{"largeRelinkAB", "", "", 6996016},
	{"largeRelinkBA", "", "", 9324371},
	{"largeRelinkBB", "", "", 1621693},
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
