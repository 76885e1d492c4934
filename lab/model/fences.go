package model

import "slices"

// In the model "fences", shard 0 sends its log of three fences to two other shards, of which the second joins meanwhile (I9).
// A fence is known by its position in the log, and a set of fences is a bit mask.
type fences struct {
	// Shard 0's log has the positions above trimmed, up to end. A cold start loses those above shipped.
	trimmed, shipped, end uint8
	listed                uint8 // how many other shards are on the list

	// These are in the memory of shard 0's leader.
	sent        [2]uint8 // the position up to which each shard has confirmed
	roundEnd    uint8    // of the round that is under way, or 0
	roundShards uint8

	refused [2]uint8
	joined  bool // the second shard has copied the fences, and grants
	replied uint8
}

const mostFences = 3

func fencesUpTo(position uint8) uint8 { return 1<<position - 1 }

func fencesNext(s fences, emit step[fences]) {
	offer := func(name string, i int, fair, enabled bool, change func(n *fences)) {
		if enabled {
			n := s
			change(&n)
			emit(name, i, fair, n, n.violation())
		}
	}
	offer("record", 0, true, s.end < mostFences, func(n *fences) { n.end++ })
	offer("ship", 0, true, true, func(n *fences) { n.shipped = s.end })
	offer("failover", 0, false, true, (*fences).forget)
	offer("coldStart", 0, false, true, func(n *fences) {
		n.forget()
		n.end = s.shipped
		n.trimmed = 0 // Trimming does not wait for the bucket.
	})
	offer("listShard", 0, true, true, func(n *fences) { n.listed = 2 })
	offer("copyFences", 0, true, s.listed == 2 && !s.joined && s.shipped == s.end, func(n *fences) {
		n.refused[1] |= fencesUpTo(s.end)
		n.joined = true
	})
	mayBegin := s.shipped == s.end || is("sendsUnshipped")
	offer("beginRound", 0, true, mayBegin, func(n *fences) {
		n.roundEnd = s.end
		if s.roundShards == 0 || !is("listReadOnce") {
			n.roundShards = s.listed
		}
	})
	if s.roundEnd == 0 {
		return
	}
	for i := range int(s.roundShards) {
		// A page may end at any fence.
		from := max(s.sent[i], s.trimmed)
		for to := min(from+1, s.roundEnd); to <= s.roundEnd; to++ {
			apply := func(n *fences) { n.refused[i] |= fencesUpTo(to) &^ fencesUpTo(from) }
			offer("sendAndLoseReply", i, false, true, apply)
			offer("send", i, true, true, func(n *fences) {
				apply(n)
				n.sent[i] = to
				if is("countIgnored") {
					n.sent[i] = s.roundEnd
				}
			})
		}
	}
	sent := s.sent[:s.roundShards]
	allHaveIt := slices.Min(sent) >= s.roundEnd
	offer("reply", 0, true, allHaveIt, func(n *fences) {
		n.replied = max(s.replied, s.roundEnd)
		if is("anyRoundWillDo") {
			n.replied = s.end
		}
	})
	mayTrim := allHaveIt || is("trimsForOne") && slices.Max(sent) >= s.roundEnd
	offer("trim", 0, true, mayTrim, func(n *fences) { n.trimmed = max(s.trimmed, s.roundEnd) })
}

func (s *fences) forget() {
	s.sent = [2]uint8{}
	s.roundEnd, s.roundShards = 0, 0
}

func (s *fences) violation() string {
	for i, refused := range s.refused {
		grants := i == 0 || s.joined
		if grants && fencesUpTo(s.replied)&^refused != 0 {
			return "grant after FenceHost replied"
		}
		if refused&^fencesUpTo(s.end) != 0 {
			return "a fence that shard 0 lacks"
		}
	}
	return ""
}

func fencesClean(s fences) bool { return s.replied == mostFences && s.trimmed == mostFences }
