//go:build alternatives

package rounds

import (
	"flag"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/lab/model"
)

var cases = []struct {
	model, variant, violation string
	states                    int
}{
	{"relinkA", "", "", 641877},
	{"relinkA", "forcedCollects", lostBytes, 0},
	{"relinkA", "grantsUnsettled", lostBytes, 0},
	{"relinkA", "resumeUnsettled", brokenPromise, 0},
	{"relinkA", "noWalk", notWhole, 0},
	{"relinkA", "liveLinksOnly", notWhole, 0},
	{"relinkA", "spentTokenWillDo", notWhole, 0},
	{"relinkA", "openParentWillDo", notWhole, 0},
	{"relinkA", "firstPinIgnoresMarks", lostBytes, 0},
	{"relinkA", "orphansStay", notWhole, 0},
	{"relinkA", "orphansCollected", lostBytes, 0},
	{"relinkA", "linkHoldsStay", lostBytes, 0},
	{"relinkA", "onlyUnsettledPass", brokenPromise, 0},
	{"relinkA", "oneRound", brokenPromise, 0},
	{"relinkA", "finishBlind", notWhole, 0},
	{"relinkA", "forceKeepsStamp", notWhole, 0},
	{"relinkA", "newTokenIsNoChange", notWhole, 0},
	{"relink3A", "markIsNoChange", notWhole, 0},
	{"relinkA", "dropIsNoChange", lostBytes, 0},
	{"relinkA", "passesOverlap", brokenPromise, 0},
	{"relinkA", "choreOnlyAsks", "", 663561},
	{"relinkB", "", "", 105556},
	{"relinkB", "revivedKeepsToken", brokenPromise, 0},
	{"relinkB", "noChore", "leak", 0},
	{"relinkB", "choreOnlyInAPass", "leak", 0},
	{"relinkB", "choreIgnoresPause", lostBytes, 0},
	{"relinkB", "choreOnlyAsks", "", 105556},
	{"relinkHold", "", "", 324369},
	{"relinkHold", "noRepin", brokenPromise, 0},
	{"relinkAA", "", "", 114887},
	{"relinkAB", "", "", 235852},
	{"relinkBA", "", "", 1165983},
	{"relinkBB", "", "", 585875},
	{"relink3A", "", "", 1367604},
	{"relink3B", "", "", 687150},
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
	{"largeRelink3A", "", "", 1937901},
	{"largeRelink3B", "", "", 19334661},
	{"largeRelink3BA", "", "", 5383618},
	{"largeRelink3BC", "", "", 16223999},
	{"largeRelinkAA", "", "", 18903704},
	{"largeRelinkAB", "", "", 9731691},
	{"largeRelinkAB", "droppedIsWhole", lostBytes, 0},
	{"largeRelinkBA", "", "", 11155747},
	{"largeRelinkBB", "", "", 1793847},
}

func check(name string) model.Result {
	if start, ok := restamps[name]; ok {
		return model.Explore(start, restampNext, restampClean)
	}
	if start, ok := relinks[name]; ok {
		return model.Explore(start, relinkNext, relinkClean)
	}
	return model.Explore(newRefence(), refenceNext, refenceClean)
}

var large = flag.Bool("large", false, "also explore the models that take minutes and gigabytes")

func TestModels(t *testing.T) {
	for _, c := range cases {
		if strings.HasPrefix(c.model, "large") && !*large {
			continue
		}
		t.Run(strings.TrimSuffix(c.model+"/"+c.variant, "/"), func(t *testing.T) {
			variant = c.variant
			got := check(c.model)
			t.Logf("%d states. %s %s", got.States, got.Violation, got.Trace)
			if got.Violation != c.violation {
				t.Errorf("found %q, want %q", got.Violation, c.violation)
			} else if c.violation == "" && got.States != c.states {
				t.Errorf("explored %d states, want %d", got.States, c.states)
			}
		})
	}
}
