//go:build !race

package early

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/lab/model"
)

// Only these models are checked, unless LARGE is set. The others take seconds each, and have up to 5 million states.
var small = []string{"twice", "tickets", "linked", "stamp", "forkOnce", "rollCall", "refusal", "serial", "open"}

var models = map[string]func() model.Result{
	"slowWrites":      tailShape{starts: 1, slow: true, stops: true, fences: true}.check,
	"slowCopy":        tailShape{starts: 1, slow: true, copies: true}.check,
	"twoLayers":       tailShape{starts: 1, copies: true, twoLayers: true}.check,
	"silent":          tailShape{starts: 1, twoLayers: true, fences: true, silent: true}.check,
	"twice":           tailShape{starts: 2, copies: true, stops: true, fences: true}.check,
	"twoClusters":     tailShape{starts: 2, second: true}.check,
	"powerCuts":       tailShape{starts: 2, slow: true, onlyCuts: true}.check,
	"largeSlowPair":   tailShape{starts: 1, second: true, slow: true}.check,
	"largeSlowTwice":  tailShape{starts: 2, slow: true, copies: true}.check,
	"largePair":       tailShape{starts: 2, second: true, fences: true}.check,
	"largeThrice":     tailShape{starts: 3, copies: true, twoLayers: true}.check,
	"linked":          linkedShape{tokens: 2}.check,
	"linkedOverruled": linkedShape{tokens: 2, overruled: true}.check,
	"largeLinked":     linkedShape{tokens: 3}.check,
	"drafts":          tailShape{starts: 2, copies: true, drafts: true}.check,
	"draftsPair":      tailShape{starts: 3, second: true, drafts: true, noHolder: true}.check,
	"largeDrafts":     tailShape{starts: 1, second: true, drafts: true}.check,
	"tickets":         tailShape{starts: 2, copies: true, stops: true, fences: true, tickets: true}.check,
	"ticketsPair":     tailShape{starts: 2, second: true, tickets: true}.check,
	"stamp":           checkStamp,
	"rollCall":        checkRollCall,
	"takeBack":        forkShape{groups: 1, oneCall: true, takesBack: true}.check,
	"takeBackLosses":  forkShape{failovers: 1, groups: 2, oneCall: true, takesBack: true, onlyLosses: true}.check,
	"takeBackLink":    forkShape{failovers: 1, groups: 1, oneCall: true, takesBack: true, onlyLosses: true, link: true}.check,
	"fork":            forkShape{failovers: 2, groups: 2, oneCall: true}.check,
	"forkLink":        forkShape{failovers: 2, groups: 2, oneCall: true, link: true}.check,
	"forkPair":        forkShape{failovers: 1, groups: 1}.check,
	"forkLinkPair":    forkShape{failovers: 1, groups: 1, link: true}.check,
	"forkOnce":        forkShape{failovers: 1, groups: 1, oneCall: true}.check,
	"refusal":         checkRefusal,
	"serial":          checkSerial,
	"open":            checkOpen,
}

// Each case breaks one rule, or none, and requires what follows from that.
var cases = []struct{ model, variant, want string }{
	{"slowWrites", "", ""},
	{"slowCopy", "", ""},
	{"silent", "", ""},
	{"twoLayers", "", ""},
	{"twice", "", ""},
	{"twoClusters", "", ""},
	{"powerCuts", "", ""},
	{"largeSlowPair", "", ""},
	{"largeSlowTwice", "", ""},
	{"largePair", "", ""},
	{"largeThrice", "", ""},
	{"twoClusters", "unconditionalHead", "deleted layer can come back"},
	{"twoLayers", "overwritesAnyHead", "lost snapshot"},
	{"twoClusters", "servesBeforeItsHead", "deleted layer can come back"},
	{"slowWrites", "recoverTriesOnce", "leak"},
	{"twoLayers", "showsUnshipped", "lost snapshot"},
	{"twoLayers", "deletionAnsweredEarly", "deletion undone"},
	{"twoLayers", "deletesUnshipped", "deleted layer can come back"},
	{"twoLayers", "earlyOnUnshippedLayer", "hold on a layer that the log lacks"},
	{"twice", "earlyForAnybody", "lost hold"},
	{"twice", "unshippedRosterCounts", "lost hold"},
	{"twice", "earlyAfterFinal", "lost hold"},
	{"twice", "noDoubt", "lost hold"},
	{"twice", "startForgetsDoubt", "lost hold"},
	{"twice", "silenceEndsDoubt", "lost hold"},
	{"twice", "believesOlderStart", "lost hold"},
	{"twice", "answersBeforeRenewing", "lost hold"},
	{"twice", "oldAnswerCounts", "lost hold"},
	{"twice", "releaseAnsweredEarly", "leak"},
	{"twice", "releaseLeavesNoTombstone", "leak"},
	{"silent", "doubtStopsAll", "leak"},
	{"linked", "", ""},
	{"linkedOverruled", "", ""},
	{"largeLinked", "", ""},
	{"linked", "lostAddOnlyFails", "lost hold"},
	{"linked", "trustsTentativeLink", "lost hold"},
	{"linked", "settlesWithoutFirmLink", "lost hold"},
	{"linked", "settlesOnlyThatShard", "lost hold"},
	{"linked", "ignoresTheLinksGroup", "lost hold"},
	{"linked", "doubtSparesNoLink", "lost hold"},
	{"linked", "voidsDuringDoubt", "lost hold"},
	{"linked", "noVoiding", "leak"},
	{"linkedOverruled", "firmsAfterDeciding", "broken chain"},
	{"linkedOverruled", "firmsByPosition", "broken chain"},
	{"linkedOverruled", "firmsByWatermark", "broken chain"},
	{"drafts", "", ""},
	{"draftsPair", "", ""},
	{"largeDrafts", "", ""},
	{"drafts", "usesUnshippedClaim", "leak"},
	{"drafts", "lostDraftIsUnaccounted", "leak"},
	{"tickets", "", ""},
	{"ticketsPair", "", ""},
	{"ticketsPair", "ticketWithoutCounts", "lost hold"},
	{"stamp", "", ""},
	{"stamp", "oneWatermark", "resume waits for the bucket"},
	{"stamp", "waitsForItsKey", "resume waits for the bucket"},
	{"stamp", "shippedOnlyInMemory", "stale read"},
	{"stamp", "readsLatest", "answer can be undone"},
	{"stamp", "movesTwice", "answer can be undone"},
	{"rollCall", "", ""},
	{"rollCall", "verdictWithoutReport", "lost hold"},
	{"rollCall", "verdictBeforeShipped", "lost hold"},
	{"rollCall", "ticketBeforeShipped", "lost hold"},
	{"rollCall", "enrolmentIsReused", "lost hold"},
	{"rollCall", "answersOnce", "leak"},
	{"rollCall", "handsBackOnce", "leak"},
	{"takeBackLosses", "noSkip", "lost hold"},
	{"takeBack", "", "a usable layer is refused as condemned"},
	{"takeBackLink", "", "lost hold"},
	{"takeBackLosses", "leavesTheQueueEntry", "deleted layer comes back"},
	{"takeBackLosses", "", ""},
	{"fork", "", ""},
	{"forkPair", "", ""},
	{"forkLinkPair", "", ""},
	{"forkLink", "", ""},
	{"fork", "pinsUnreferencedLayer", "lost hold"},
	{"fork", "condemnsBeforeTheDropCommits", "lost hold"},
	{"forkPair", "noSkip", "a token has two outcomes"},
	{"forkPair", "tailIsUnbounded", "lost hold"},
	{"fork", "onlyGroupsLeaveGaps", "a token has two outcomes"},
	{"fork", "receiptNeedsSnapshot", "a token has two outcomes"},
	{"fork", "recordOutranksReceipt", "a token has two outcomes"},
	{"forkOnce", "", ""},
	{"forkOnce", "pinsUnreferencedLayer", "lost hold"},
	{"forkOnce", "condemnsBeforeTheDropCommits", "lost hold"},
	{"open", "", ""},
	{"open", "noReceipt", "held layer condemned"},
	{"open", "lostLinkIsVoidedAtOnce", "held layer condemned"},
	{"open", "placeIsNotConfirmed", "a lost place is relied on"},
	{"open", "receiptHasTheOpensToken", "a lost place is relied on"},
	{"open", "restoredHoldIsForgotten", "leak"},
	{"refusal", "", ""},
	{"refusal", "expiryWaitsForWatermark", "a token has two outcomes"},
	{"refusal", "forwardedRefusalIsEarly", "a token has two outcomes"},
	{"serial", "", ""},
	{"serial", "gapBeginsAtTheClaim", "receipt refused"},
	{"serial", "restoredHoldSettlesBySerial", "lost hold"},
}

func TestModels(t *testing.T) {
	for _, c := range cases {
		t.Run(c.model+"-"+c.variant, func(t *testing.T) {
			if !slices.Contains(small, c.model) && os.Getenv("LARGE") == "" {
				t.Skip("set LARGE=1")
			}
			variant = c.variant
			got := models[c.model]()
			t.Logf("%d states %s %s", got.States, got.Violation, strings.Join(got.Trace, " "))
			if got.Violation != c.want {
				t.Errorf("got %q, want %q", got.Violation, c.want)
			}
		})
	}
}
