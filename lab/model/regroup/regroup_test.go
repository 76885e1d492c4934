package regroup

import (
	"flag"
	"slices"
	"strings"
	"testing"
)

var (
	replacement = []set{0b0111, 0b1111, 0b1011}
	growth      = []set{0b001, 0b011, 0b111}
	shrinking   = []set{0b111, 0b110, 0b100}
)

// besideDead has three voters, of which node 2 may be dead, and one restart on a disk that may be bad.
func besideDead(sh regroupShape) func() Result {
	sh.nodes, sh.dead, sh.recoverOn, sh.faults, sh.badDisks = 3, 0b100, 0b011, 1, 1
	return sh.check
}

// woken has three old nodes that run on, while an operator recovers the shard on node 3.
func woken(sh regroupShape) func() Result {
	sh.nodes, sh.lists, sh.recoverOn, sh.mistaken = 4, []set{0b111}, 0b1000, true
	return sh.check
}

// decided gives a shape the rules that are built.
func decided(sh regroupShape, more consentShape) regroupShape {
	sh.consentShape = more
	sh.irreversible, sh.strict, sh.fences = true, true, true
	return sh
}

// removing has a shard that serves others, and removes its last voter. That one may be dead, or come back.
func removing(sh regroupShape, more consentShape) regroupShape {
	sh.dead = one(sh.nodes - 1)
	sh.lists = []set{sh.all(), sh.live()}
	sh.removalShape = removalShape{removes: true, writes: true}
	sh.noTicket, sh.exact, sh.fewFaults = true, true, true
	if more.forgives {
		sh.recoverOn = sh.live()
	}
	return decided(sh, more)
}

// inexact requires only what holds however many disks are old.
func inexact(sh regroupShape) regroupShape {
	sh.exact, sh.writes = false, false
	return sh
}

// deposed lets the other nodes run on, while an operator recovers the shard on node 0.
func deposed(sh regroupShape) regroupShape {
	sh.recoverOn, sh.mistaken, sh.fences, sh.allowStale = 0b1, true, false, true
	return inexact(sh)
}

var (
	plain     = consentShape{}
	forgiving = consentShape{forgives: true}
	emptied   = consentShape{forgives: true, onlyEmpty: true}
	final     = consentShape{irreversible: true}
)

var models = map[string]func() Result{
	// These four have no operator, and may lose no commit at all.
	"honest":        regroupShape{nodes: 3, dead: 0b100, faults: 1, holds: true, exact: true}.check,
	"largeHonest":   regroupShape{nodes: 3, dead: 0b100, faults: 2, exact: true}.check,
	"honestReplace": regroupShape{nodes: 4, dead: 0b100, faults: 1, lists: replacement, fewFaults: true, exact: true}.check,
	"oneOldOfThree": regroupShape{nodes: 3, faults: 2, badDisks: 1, holds: true, allAnswer: true, exact: true}.check,

	"oldBesideDead":  besideDead(regroupShape{holds: true}),
	"failover":       besideDead(regroupShape{holds: true, failovers: 1, fewFaults: true}),
	"elections":      besideDead(regroupShape{failovers: 3, fewFaults: true}),
	"largeElections": besideDead(regroupShape{failovers: 2}),
	"rowsAhead":      besideDead(regroupShape{holds: true, rowsAhead: true}),
	"cleanStop":      besideDead(regroupShape{holds: true, stops: true, fewFaults: true}),

	"oldDisks":     regroupShape{nodes: 3, recoverOn: 0b111, faults: 2, badDisks: 2, holds: true}.check,
	"largeOldDisk": regroupShape{nodes: 3, recoverOn: 0b111, faults: 2, badDisks: 1, failovers: 1, holds: true}.check,
	"thrice":       regroupShape{nodes: 3, recoverOn: 0b111, faults: 3, badDisks: 3}.check,
	"images":       regroupShape{nodes: 3, recoverOn: 0b111, faults: 2, badDisks: 1, failovers: 1, images: true}.check,
	"replace":      regroupShape{nodes: 4, dead: 0b100, recoverOn: 0b1011, faults: 1, badDisks: 1, lists: replacement, fewFaults: true}.check,
	"shrink":       regroupShape{nodes: 3, recoverOn: 0b111, faults: 2, badDisks: 1, lists: shrinking}.check,
	"five":         regroupShape{nodes: 5, dead: 0b11000, recoverOn: 0b00111, faults: 1, badDisks: 1, fewFaults: true}.check,

	"single":        regroupShape{nodes: 2, lists: []set{0b01}, recoverOn: 0b10, mistaken: true, faults: 3, badDisks: 1, holds: true, allowStale: true}.check,
	"woken":         woken(regroupShape{faults: 1, failovers: 1, holds: true, allowStale: true}),
	"largeWoken":    woken(regroupShape{faults: 2, holds: true, allowStale: true}),
	"wokenReads":    woken(regroupShape{faults: 1}),
	"wokenNoTicket": woken(regroupShape{faults: 1, holds: true, allowStale: true, noTicket: true}),
	"lateNoTicket":  besideDead(regroupShape{holds: true, noTicket: true}),
	"oldAndExact":   besideDead(regroupShape{holds: true, exact: true}),

	"grow":        decided(regroupShape{nodes: 2, faults: 1, lists: growth[:2], exact: true}, plain).check,
	"growEmpty":   decided(regroupShape{nodes: 3, recoverOn: 0b111, faults: 2, badDisks: 1, lists: growth[1:], exact: true}, emptied).check,
	"growOld":     decided(regroupShape{nodes: 3, recoverOn: 0b111, faults: 2, badDisks: 2, lists: growth}, plain).check,
	"growOthers":  decided(regroupShape{nodes: 3, recoverOn: 0b111, faults: 2, badDisks: 1, lists: growth[1:], holds: true, noTicket: true, exact: true}, forgiving).check,
	"shrinkEmpty": decided(regroupShape{nodes: 3, recoverOn: 0b111, faults: 2, badDisks: 2, lists: shrinking, exact: true}, emptied).check,

	"removed":        removing(regroupShape{nodes: 4}, plain).check,
	"removedOld":     removing(regroupShape{nodes: 4, badDisks: 1}, forgiving).check,
	"removedEmpty":   removing(regroupShape{nodes: 4, badDisks: 2}, emptied).check,
	"removedTwoOld":  inexact(removing(regroupShape{nodes: 4, badDisks: 2}, forgiving)).check,
	"removedWoken":   deposed(removing(regroupShape{nodes: 4}, forgiving)).check,
	"removedOfThree": removing(regroupShape{nodes: 3, badDisks: 1}, forgiving).check,
	"removedOfFive":  removing(regroupShape{nodes: 5, badDisks: 1}, forgiving).check,

	"duel": checkDuel,

	"irreversible":      besideDead(regroupShape{holds: true, failovers: 1, fewFaults: true, consentShape: final}),
	"largeIrreversible": decided(regroupShape{nodes: 3, recoverOn: 0b111, faults: 2, badDisks: 1, failovers: 1, holds: true}, plain).check,

	"lease":       checkLease,
	"question":    questionShape{outages: true}.check,
	"loneLeader":  questionShape{outages: true, noQuorum: true}.check,
	"frozen":      questionShape{freezes: true}.check,
	"frozenReads": questionShape{freezes: true, mayDepose: true}.check,
	"cutOffReads": questionShape{cuts: true, mayDepose: true}.check,

	"others":           besideDead(decided(regroupShape{holds: true, noTicket: true, exact: true}, forgiving)),
	"othersCleanStop":  besideDead(decided(regroupShape{holds: true, noTicket: true, stops: true, fewFaults: true}, forgiving)),
	"othersToggle":     besideDead(decided(regroupShape{holds: true, noTicket: true, fewFaults: true}, consentShape{forgives: true, toggles: true})),
	"othersAllAlive":   decided(regroupShape{nodes: 3, faults: 2, badDisks: 1, holds: true, noTicket: true}, plain).check,
	"othersTwoOld":     decided(regroupShape{nodes: 3, recoverOn: 0b111, faults: 2, badDisks: 2, holds: true, noTicket: true}, forgiving).check,
	"othersNoOperator": decided(regroupShape{nodes: 3, dead: 0b100, faults: 1, holds: true, noTicket: true}, plain).check,
	"othersSoundDisks": decided(regroupShape{nodes: 3, dead: 0b100, recoverOn: 0b011, faults: 1, holds: true, noTicket: true, exact: true}, plain).check,
	"ticketsOnly":      decided(regroupShape{nodes: 3, dead: 0b100, faults: 1, holds: true, exact: true}, plain).check,

	"empty":         decided(regroupShape{nodes: 3, dead: 0b100, recoverOn: 0b011, faults: 2, badDisks: 1, holds: true, fewFaults: true, exact: true}, emptied).check,
	"twoEmpty":      decided(regroupShape{nodes: 3, recoverOn: 0b111, faults: 2, badDisks: 2, holds: true, exact: true}, emptied).check,
	"refill":        decided(regroupShape{nodes: 3, recoverOn: 0b111, faults: 3, badDisks: 1, exact: true}, emptied).check,
	"oldIsNotEmpty": besideDead(decided(regroupShape{holds: true, exact: true}, forgiving)),

	"fenceTwo":   decided(regroupShape{nodes: 3, recoverOn: 0b001, mistaken: true, faults: 3}, plain).check,
	"fenceThree": woken(decided(regroupShape{faults: 2, holds: true}, plain)),
}

// Each case breaks one rule, or none, and requires what follows from that. The comments name the rules.
var cases = []struct{ model, variant, want string }{
	{"honest", "", ""},
	{"largeHonest", "", ""},
	{"honestReplace", "", ""},
	{"oneOldOfThree", "", ""},
	{"oldBesideDead", "", ""},
	{"failover", "", ""},
	{"elections", "", ""},
	{"largeElections", "", ""},
	{"rowsAhead", "", ""},
	{"cleanStop", "", ""},
	{"oldDisks", "", ""},
	{"largeOldDisk", "", ""},
	{"thrice", "", ""},
	{"images", "", ""},
	{"replace", "", ""},
	{"shrink", "", ""},
	{"five", "", ""},
	{"single", "", ""},
	{"woken", "", ""},
	{"largeWoken", "", ""},

	// No rule can prevent these four.
	{"oldAndExact", "", "commit lost"},
	{"wokenReads", "", "stale read"},
	{"wokenNoTicket", "", "lost hold"},
	{"lateNoTicket", "", "lost hold"},

	{"honest", "waitsForAllVoters", "leak"},                                         // G2
	{"failover", "ignoresHead", "leader lacks an acknowledged decision"},            // G2
	{"oldDisks", "claimListsNodes", "replicas differ"},                              // G4
	{"oneOldOfThree", "entersBeforeReports", "commit lost"},                         // G5
	{"oneOldOfThree", "floorIsOnlyTheHead", "commit lost"},                          // G5
	{"rowsAhead", "floorIgnoresRows", "replicas differ"},                            // G5
	{"oldDisks", "leaderAloneAdmits", "stale read"},                                 // G6
	{"failover", "rejoinsUnchecked", "replicas differ"},                             // G7
	{"failover", "rejoinsByIndex", "replicas differ"},                               // G7
	{"shrink", "changesTwiceUnshipped", "stale read"},                               // G8
	{"failover", "noDoubt", "lost hold"},                                            // G9
	{"oldDisks", "shipsBeforeItsStart", "deleted layer comes back"},                 // G9
	{"failover", "keepsCondemnations", "lost hold"},                                 // G10
	{"failover", "takesBackShipped", "deleted layer comes back"},                    // G10
	{"failover", "survivingLeaderVouches", "lost hold"},                             // G11
	{"oldDisks", "fullPollVouches", "lost hold"},                                    // G11
	{"single", "keptAcrossClaims", "lost hold"},                                     // G11
	{"cleanStop", "earlyUnderFinalHead", "lost hold"},                               // G11
	{"failover", "shipsUncommitted", "leader lacks an acknowledged decision"},       // G13
	{"elections", "headEndsInEarlierTerm", "leader lacks an acknowledged decision"}, // G13
	{"failover", "shipsIfItHasTheCommit", "leader lacks an acknowledged decision"},  // G14

	{"duel", "", ""},
	{"duel", "listsWithoutConsent", "more claims than faults"},   // G2
	{"duel", "minorityClaims", "more claims than faults"},        // G2
	{"duel", "pollsForItself", "more claims than faults"},        // G5
	{"duel", "noWait", "more claims than faults"},                // G12
	{"duel", "loserTriesAgainAtOnce", "more claims than faults"}, // G12
	{"duel", "claimsOnlyOnce", "leak"},                           // G12

	// G10 as it is built: no condemnation is taken back.
	{"irreversible", "", ""},
	{"largeIrreversible", "", ""},
	{"irreversible", "pinsUnreferencedLayer", "lost hold"},

	// G3 and G19. No rule can prevent the last two.
	{"question", "", ""},
	{"loneLeader", "", ""},
	{"frozenReads", "", ""},
	{"question", "questionNamesOneShard", "a copy deposes its original"},
	{"question", "newLeaderShipsLater", "a copy deposes its original"},
	{"question", "countsFromSending", "a copy deposes its original"},
	{"question", "countsThroughAnOutage", "a copy deposes its original"},
	{"frozenReads", "respondsWithNoEntry", "a copy deposes its original"},
	{"loneLeader", "respondsWithNoEntry", "leak"},
	{"frozenReads", "waryOnlyAfterThreeSeconds", "stale read"},
	{"frozenReads", "waryOnlyReadsTheHead", "stale read"},
	{"frozen", "", "a copy deposes its original"},
	{"cutOffReads", "", "stale read"},

	// G2's rule for others, with H1 and G18.
	{"others", "", ""},
	{"othersCleanStop", "", ""},
	{"othersToggle", "", ""},
	{"othersAllAlive", "", ""},
	{"othersSoundDisks", "", ""},
	{"ticketsOnly", "", ""},
	{"others", "majorityDespiteOthers", "commit lost"},
	{"othersToggle", "othersByShippedRowsAlone", "lost hold"},
	{"othersSoundDisks", "recoverAlwaysLoads", "commit lost"},
	{"othersNoOperator", "", "leak"},
	{"othersTwoOld", "", "lost hold"},

	// G2's rule for empty disks.
	{"empty", "", ""},
	{"twoEmpty", "", ""},
	{"empty", "emptyDiskCounts", "commit lost"},
	{"refill", "", ""},
	{"refill", "forgetsItWasEmpty", "commit lost"},
	{"othersAllAlive", "emptyDiskCannotConsent", "leak"},
	{"oldIsNotEmpty", "", "commit lost"},

	// G2 and G5, if the head lacks a change of voters.
	{"grow", "", ""},
	{"growEmpty", "", ""},
	{"growOld", "", ""},
	{"growOthers", "", ""},
	{"shrinkEmpty", "", ""},
	{"shrinkEmpty", "strandedLogCounts", "commit lost"},
	{"grow", "listsOnlyTheHeadsVoters", "leak"},
	{"growOthers", "othersIgnoreTheNewVoter", "commit lost"},
	{"growOthers", "newVoterSetsNoFloor", "commit lost"},

	// G2's rule for others, if the head lacks a removal.
	{"removed", "", ""},
	{"removedOld", "", ""},
	{"removedEmpty", "", ""},
	{"removedTwoOld", "", ""},
	{"removedWoken", "", ""},
	{"removedOfThree", "", ""},
	{"removedOfFive", "", ""},
	{"removed", "waitsForTheRemovedVoter", "leak"},
	{"removedOfThree", "excusesOneOfThree", "commit lost"},
	{"removedOfThree", "ignoresTheRemovedOfThree", "commit lost"},
	{"removedOfThree", "trustsARunningRemovedVoter", "commit lost"},
	{"removedOld", "excusesAnyVoter", "commit lost"},

	// G22.
	{"lease", "", ""},
	{"lease", "noLease", "stale read"},
	{"lease", "leaseOutlastsTheWait", "stale read"},
	{"lease", "aPollAloneCounts", "stale read"},
	{"lease", "aMissingQuestionCounts", "stale read"},
	{"lease", "aPollCountsFromItsReply", "stale read"},
	{"lease", "aWriteCountsFromItsReply", "stale read"},

	// G18's fence.
	{"fenceTwo", "", ""},
	{"fenceThree", "", ""},
	{"fenceTwo", "refusesOnlyForAMajority", "stale read"},
	{"fenceTwo", "ignoresNodesAtTheGate", "stale read"},
}

var large = flag.Bool("large", false, "also explore the shapes that take minutes and gigabytes")

// small has the shapes that take about a second or less.
var small = []string{
	"honest", "oneOldOfThree", "rowsAhead", "duel", "question", "loneLeader", "frozenReads",
	"others", "othersSoundDisks", "empty", "grow", "lease",
}

func TestModels(t *testing.T) {
	for _, c := range cases {
		t.Run(c.model+"-"+c.variant, func(t *testing.T) {
			if !*large && !slices.Contains(small, c.model) {
				t.Skip("it needs -large")
			}
			variant, symmetric = c.variant, c.want == ""
			got := models[c.model]()
			t.Logf("%d states %s %s", got.States, got.Violation, strings.Join(got.Trace, " "))
			if got.Violation != c.want {
				t.Errorf("got %q, want %q", got.Violation, c.want)
			}
		})
	}
}
