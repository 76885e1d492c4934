package model

// The model "numbered" is of a design that is not built: a log of numbered, create-only objects after the head (journal/checking-beside-the-log.md).
//
// A leader has several of those on their way at once, and answers for them in order. Now and then it moves them into the head,
// and they are trimmed. A claimer takes the head, reads on from there, and fences the leader by filling the first hole.

const answeredButNotLoaded = "the claimer lacks an entry that the old leader has answered"

const numberedSlots = 4

type slotContent uint8

const (
	emptySlot slotContent = iota
	entrySlot
	fenceSlot
)

type numbered struct {
	slots   [numberedSlots + 1]slotContent
	inHead  int  // how many entries the head has
	claimed bool // the head is the claimer's

	// These are the leader's. A request that it has sent may arrive at any time, and more than once.
	sent, answered int
	accepted       [numberedSlots]bool

	// These are the claimer's.
	hasRead, fenced bool
	loaded          int
}

func numberedNext(s numbered, emit step[numbered]) {
	offer := func(name string, i int, allowed bool, change func(*numbered)) {
		if !allowed {
			return
		}
		next, violation := s, ""
		change(&next)
		if next.fenced && next.claimed && next.answered > next.loaded {
			violation = answeredButNotLoaded
		}
		emit(name, i, true, next, violation)
	}
	offer("send", s.sent, s.sent < numberedSlots, func(n *numbered) { n.sent++ })
	offer("writeHead", 0, !s.claimed, func(n *numbered) { n.inHead = n.answered })
	for i := range s.sent {
		offer("create", i, s.slots[i] == emptySlot, func(n *numbered) { n.slots[i], n.accepted[i] = entrySlot, true })
		offer("answer", i, s.accepted[i] && (i == s.answered || i > s.answered && is("answersOutOfOrder")), func(n *numbered) { n.answered = i + 1 })
	}
	for i, content := range s.slots {
		isNeedless := i < s.inHead || s.fenced && s.claimed
		offer("trim", i, isNeedless && (content == entrySlot || is("trimsTheFence")), func(n *numbered) { n.slots[i] = emptySlot })
	}

	offer("readHead", 0, !s.hasRead, func(n *numbered) { n.hasRead, n.loaded = true, n.inHead })
	isUnchanged := s.loaded == s.inHead || is("claimsAChangedHead")
	offer("claim", 0, s.hasRead && !s.claimed && isUnchanged, func(n *numbered) { n.claimed = true })
	if s.claimed && !s.fenced {
		offer("load", s.loaded, s.slots[s.loaded] == entrySlot, func(n *numbered) { n.loaded++ })
		offer("fence", s.loaded, s.slots[s.loaded] == emptySlot, func(n *numbered) { n.slots[n.loaded], n.fenced = fenceSlot, true })
		offer("believe404", s.loaded, s.slots[s.loaded] == emptySlot && is("stopsAtA404"), func(n *numbered) { n.fenced = true })
	}
}
