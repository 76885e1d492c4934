package model

// The model "numbered" checks the increments of a shard's log (N1 to N4 in docs/internals/log.md).
//
// A leader's records form a chain. The object in slot i leads from record i to record i+1, and several are on their way at once.
// A head has one of those records. A claimer reads the head and the increments after it, ends the chain with a mark, and then
// replaces the head. It stands for every second history: a regrouping, a recovery, a salvage, or a copy that starts with no claim.
// A successor in the leader's own group has all its commits, and so replaces the head with no mark.
//
// The model has no lease and no question, because no acknowledged write rests on a clock. Witnesses and further buckets see only heads.

const (
	answeredButNotLoaded = "the claimer lacks an entry that the old leader has answered"
	answeredButNotStored = "the bucket lacks an entry that the leader has answered"
)

const numberedSlots = 3

type slotContent uint8

const (
	emptySlot slotContent = iota
	incrementSlot
	markSlot
)

type headWriter uint8

const (
	byLeader headWriter = iota
	bySuccessor
	byClaimer
)

type numberedHead struct {
	writer   headWriter
	record   int
	offChain bool // its record is between this one and the next, so no increment is named after it
}

type numbered struct {
	slots [numberedSlots + 1]slotContent
	head  numberedHead
	// succeeded says that the leader can commit no more.
	succeeded bool

	// These are the leader's. A request that it has sent may arrive at any time, and more than once.
	tip, shipped int
	accepted     [numberedSlots]bool
	confirmed    numberedHead // the last that the bucket has accepted, and the condition of the next
	sentHead     numberedHead
	needless     [numberedSlots + 1]bool // a DELETE has been sent

	// These are the claimer's.
	read            numberedHead
	hasRead, marked bool
	loaded          int
}

func numberedNext(s numbered, emit step[numbered]) {
	offer := func(name string, i int, allowed bool, change func(*numbered)) {
		if next := s; allowed {
			change(&next)
			emit(name, i, true, next, next.broken())
		}
	}
	s.offerLeader(offer)
	s.offerClaimer(offer)
	offer("succeed", 0, s.head.writer == byLeader, func(n *numbered) {
		n.head, n.succeeded = numberedHead{writer: bySuccessor, record: n.tip}, true
	})
	for i, content := range s.slots {
		passed := i < s.confirmed.record
		// Another epoch deletes what it had listed before the bucket accepted its own head.
		leftOver := s.head.writer != byLeader || is("trimsWithNoLaterHead")
		listed := content == incrementSlot || content == markSlot && is("trimsTheMark")
		offer("sendDelete", i, listed && (passed || leftOver), func(n *numbered) { n.needless[i] = true })
		offer("delete", i, s.needless[i], func(n *numbered) { n.slots[i] = emptySlot })
	}
}

func (s numbered) offerLeader(offer func(string, int, bool, func(*numbered))) {
	offer("commit", s.tip, s.tip < numberedSlots && !s.succeeded, func(n *numbered) { n.tip++ })
	isIdle := s.sentHead == s.confirmed
	offer("sendHead", 0, isIdle, func(n *numbered) { n.sentHead = numberedHead{record: n.tip} })
	offer("sendOlderRecord", 0, isIdle && is("headOffTheChain"), func(n *numbered) { n.sentHead = numberedHead{record: n.tip, offChain: true} })
	offer("headLands", 0, s.head == s.confirmed, func(n *numbered) { n.head = n.sentHead })
	offer("headIsAccepted", 0, s.head == s.sentHead, func(n *numbered) {
		n.confirmed, n.shipped = n.sentHead, max(n.shipped, n.sentHead.record)
	})
	for i := range s.tip {
		offer("create", i, s.slots[i] == emptySlot, func(n *numbered) { n.slots[i], n.accepted[i] = incrementSlot, true })
		isNext := i == s.shipped || i > s.shipped && is("answersOutOfOrder")
		offer("answer", i, s.accepted[i] && isNext, func(n *numbered) { n.shipped = i + 1 })
	}
}

func (s numbered) offerClaimer(offer func(string, int, bool, func(*numbered))) {
	if s.head.writer == byClaimer {
		return
	}
	offer("readHead", 0, true, func(n *numbered) { n.hasRead, n.marked, n.read, n.loaded = true, false, n.head, n.head.record })
	if !s.hasRead {
		return
	}
	// It may stop loading anywhere, since a listing may be short.
	onChain := s.read.writer == byLeader && !s.read.offChain
	offer("load", s.loaded, onChain && !s.marked && s.slots[s.loaded] == incrementSlot, func(n *numbered) { n.loaded++ })
	offer("mark", s.loaded, onChain && s.slots[s.loaded] != incrementSlot, func(n *numbered) { n.slots[n.loaded], n.marked = markSlot, true })
	offer("markAnotherChain", 0, !onChain, func(n *numbered) { n.marked = true })
	isEnded := s.marked || is("believesAListing") && s.slots[s.loaded] == emptySlot
	isUnchanged := s.head == s.read || is("claimsAChangedHead")
	offer("claim", 0, isEnded && isUnchanged, func(n *numbered) { n.head = numberedHead{writer: byClaimer, record: n.loaded} })
}

func (s numbered) broken() string {
	if s.head.writer == byClaimer && s.shipped > s.head.record {
		return answeredButNotLoaded
	}
	stored := s.head.record
	for s.head.writer == byLeader && !s.head.offChain && s.slots[stored] == incrementSlot {
		stored++
	}
	if s.shipped > stored {
		return answeredButNotStored
	}
	return ""
}
