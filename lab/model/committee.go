package model

import "math/bits"

// In the model "committee", node 0 of nine, in three zones, has found a layer and asks witnesses for it, again and again (I15).
// Any minority of the nodes may have a copy of the bucket, and any node may be unable to look. A set of nodes is a bit mask.
const (
	committeeNodes           = 9
	everyNode         uint16 = 1<<committeeNodes - 1
	firstZone         uint16 = 0b111
	majorityOfWitness        = committeeNodes / 2
)

const (
	fewVouch      = "two nodes confirm what only a copy has"
	oneZoneVouch  = "one zone confirms what only a copy has"
	denialIgnored = "a minority confirms what only a copy has, after a denial"
	minorityVouch = "a minority confirms what only a copy has"
	rightRefused  = "the bucket of most nodes is refused"
)

type committee struct {
	begun       bool
	copy, blind uint16 // who has the copy, and who cannot look
	asked       uint16 // in this poll, with node 0
	denied      bool   // some witness has denied something, in this poll or lately
}

func count(nodes uint16) int { return bits.OnesCount16(nodes) }

// agreeing returns the nodes that can look, and have the bucket of node 0.
func (s committee) agreeing() uint16 {
	if s.copy&1 != 0 {
		return s.copy &^ s.blind
	}
	return everyNode &^ s.copy &^ s.blind
}

func (s committee) enough() bool {
	finders := s.asked & s.agreeing() &^ 1
	needed := 2
	if is("oneWitness") {
		needed = 1
	}
	switch {
	case count(finders) >= majorityOfWitness:
		return true
	case variant == "": // The variants are all of a design in which the committee has the last word.
		return false
	case s.denied && !is("committeeOutvotesDenial"):
		return false
	case finders&^firstZone == 0 && !is("anyZone"):
		return false
	}
	return count(finders) >= needed
}

// judge returns what is wrong with the outcome of a poll. Nothing is promised unless most of those that can look have the original.
func (s committee) judge(confirmed bool) string {
	inCopy := s.copy&1 != 0
	switch {
	case count(s.copy&^s.blind) >= count(everyNode&^s.copy&^s.blind):
	case !inCopy && !confirmed:
		return rightRefused
	case !inCopy, !confirmed:
	case count(s.copy) <= 2:
		return fewVouch
	case s.copy == firstZone:
		return oneZoneVouch
	case s.denied:
		return denialIgnored
	case variant == "", is("committeeAlone"):
		return minorityVouch
	}
	return ""
}

func committeeNext(s committee, emit step[committee]) {
	if !s.begun {
		for copied := range everyNode {
			for _, blind := range []uint16{0, 1 << 1, 1 << 3, 0b111 << 3, 0b11111 << 3, 0b111111 << 3} {
				if count(copied) <= majorityOfWitness {
					emit("begin", int(copied), true, committee{begun: true, copy: copied, blind: blind, asked: 1}, "")
				}
			}
		}
		return
	}
	next := s
	next.asked = 1
	if s.enough() {
		emit("confirm", 0, true, next, s.judge(true))
		return
	}
	if s.asked == everyNode || is("asksOnlyTheCommittee") && count(s.asked) == 5 {
		finders := count(s.asked&s.agreeing()) - 1
		deniers := count(s.asked &^ s.agreeing() &^ s.blind)
		emit("countVotes", 0, true, next, s.judge(deniers <= finders))
		return
	}
	for i := range committeeNodes {
		peer := uint16(1) << i
		next = s
		next.asked |= peer
		next.denied = s.denied || peer&(s.agreeing()|s.blind) == 0
		emit("ask", i, true, next, "")
	}
}
