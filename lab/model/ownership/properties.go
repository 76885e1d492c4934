package ownership

// checks is a set of properties that a shape can ask for. These five are checked in every shape:
//
//   - A history that contains a record of its shard has every object of every chain that it holds.
//     Beyond a link, that is required only if the commit which granted the link's hold is in the
//     same history as the record of the parent's shard. The one exception is
//     an object whose loss the operator has accepted.
//   - Such a history grants no pin on objects that are gone.
//   - The parent of a marked link stays until the operator accepts the loss.
//   - A layer that only one history has issued stays while that history holds it.
//   - The original cluster never declares a record foreign while it contains all of its records.
type checks uint32

const (
	progress      checks = 1 << iota // from every state, fair steps reclaim everything, and all shards grant
	leavesFirst                      // no DELETE of a parent is sent before its children's
	uniqueIDs                        // no key is issued twice
	originalSafe                     // the original keeps its bytes, whoever has the record
	originalStays                    // the original never loses a record
	everyGrant                       // no history at all grants a pin on bytes that have gone
	untilResume                      // lost holds keep their bytes until the operator resumes
	linksToo                         // a link's parent is kept, whatever happened on its shard
	oneWinner                        // the two clusters do not both lose bytes
	oneFounder                       // a history that has granted is never outside the record
	onlyForward                      // a write extends what it replaces, unless the operator saw that very value
	noABA                            // a write that has been overtaken never lands
	intactKept                       // no acceptance drops a chain that has all its bytes
	afterFinalToo                    // an epoch that follows a final value is promised its record at once
	toldKept                         // until the resume, a pin that a client was told of keeps its bytes, whatever disks are used
	parentKept                       // until the resume, the layer of such a pin is not condemned either
	whileDownToo                     // a shard that is down is promised its record too
	neverClean                       // fails if everything can be reclaimed; it counts writes
)

const (
	issuedTwice = iota + 1
	parentFirst
	pinnedNothing
	wentBack
	cameAgain
	falselyForeign
	droppedIntact
	forgotAnswer
)

const (
	lostBytes      = "the history in the record lost bytes"
	lostOrig       = "the original lost bytes"
	lostOwn        = "a layer was deleted by a history that never issued it"
	lostUnaccepted = "bytes under a marked link went before their loss was accepted"
	intactLost     = "an intact chain was dropped"
	lostBoth       = "both clusters lost bytes"
	falseAlarm     = "a false alarm needs an operator"
	forgot         = "a history that lacks an answered commit has written the record"
	lostTold       = "bytes were deleted that an answered commit keeps"
	displaced      = "the original lost a record"
	twoFounders    = "a founder that lost has granted"
	reclaimed      = "everything was reclaimed"
	twice          = "a key was issued twice"
	notLeaves      = "a parent was deleted before its child"
	notForward     = "a record was replaced by a point that does not follow it"
	aba            = "an overtaken write landed (ABA)"
	badPin         = "a pin was granted on bytes that have gone"
)

// inRecord counts the records of its shard, in the real buckets, that a history contains.
func (m *model) inRecord(s *state, h *history) (n uint8) {
	for b := range m.records() {
		if p := s.lastValue(h.shard, b); p == 0 || s.contains(h.head, p) {
			n++
		}
	}
	return n
}

// needs returns the objects in the chains of some of a history's layers.
func (m *model) needs(s *state, h *history, k keys, anyLink bool) keys {
	if h.shard == shardA {
		return (k &^ L).chain() & (m.layers | X | Y | Z)
	}
	r := s.record[shardA][0]
	if k&D != 0 && h.linkGrant != 0 && (anyLink || s.contains(r, h.linkGrant) || s.contains(h.linkGrant, r)) {
		return D | P
	}
	return k & D
}

func (m *model) granted(s *state, h *history, k keys) {
	all := m.check&everyGrant != 0
	if (all || m.inRecord(s, h) > 0 && m.check&oneWinner == 0) && m.needs(s, h, k, all)&^s.objects&^s.conceded != 0 {
		s.bad = pinnedNothing
	}
}

func (m *model) violation(s *state) string {
	if s.bad != 0 {
		return []string{issuedTwice: twice, parentFirst: notLeaves, pinnedNothing: badPin,
			wentBack: notForward, cameAgain: aba, falselyForeign: falseAlarm, droppedIntact: intactLost, forgotAnswer: forgot}[s.bad]
	}
	var losers uint8
	for i := range s.h {
		h := &s.h[i]
		original := i == 0 || i == 2 && m.twoShards
		in := m.inRecord(s, h)
		if h.status == unused || h.status == off && !original {
			continue // a copy is judged once it has started
		}
		held := (h.held | h.dropped) &^ h.open
		absent := ^(s.objects | s.conceded | h.gone)
		lost := m.needs(s, h, held, m.check&linksToo != 0) & absent
		lostAny := m.needs(s, h, held, true) & absent
		if lostAny != 0 {
			losers |= 1 << h.cluster
		}
		shared := keys(0)
		for j := range s.h {
			if j != i {
				shared |= s.h[j].issued
			}
		}
		switch {
		case h.offline():
		case h.held&D != 0 && h.underMark&absent != 0:
			return lostUnaccepted
		case lost != 0 && in > 0 && m.check&oneWinner == 0:
			return lostBytes
		case lost&h.issued&^shared != 0:
			return lostOwn
		case lostAny != 0 && original && (m.check&originalSafe != 0 || m.check&untilResume != 0 && !s.resumed):
			return lostOrig
		}
		switch {
		case m.check&originalStays != 0 && original && in < m.records() && m.entitled(s, h):
			return displaced
		case m.check&oneFounder != 0 && h.issued != 0 && in == 0:
			return twoFounders
		}
	}
	parentGone := s.objects&P == 0 && !s.resumed
	parentCondemned := s.h[1].status == running && s.h[1].condemned&P != 0 && !s.resumed
	switch {
	case m.check&toldKept != 0 && parentGone && s.told:
		return lostTold
	case m.check&parentKept != 0 && parentCondemned && s.told:
		return lostTold
	case m.check&oneWinner != 0 && losers == 3:
		return lostBoth
	case m.check&neverClean != 0 && m.clean(s) && (!m.twoShards || s.used&D != 0):
		return reclaimed
	}
	return ""
}

// entitled reports whether a shard of the original is promised that it keeps its records. That holds
// while it is running, has written its record since it started, and is not stopping. It also holds
// after a clean stop that followed a grant which the copy lacks.
func (m *model) entitled(s *state, h *history) bool {
	if m.restarts {
		return s.h[0].warm || m.copyStartsLast
	}
	return h.status == running || m.check&whileDownToo != 0
}

func (m *model) clean(s *state) bool {
	for i := range s.h {
		if h := &s.h[i]; h.status != unused && (!m.grants(h) || h.waitsSince != 0 || h.open|h.live|h.condemned|h.held != 0) {
			return false
		}
	}
	return s.objects == 0
}
