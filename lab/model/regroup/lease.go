package regroup

// The model "lease" checks G22. A leader keeps its majority for ever, and a claimer may depose it through the bucket.
//
// Time passes in ticks of a second, and ages stop growing once they no longer matter. Every request may take any time
// to reach the bucket, and so may its reply, which covers cuts, outages and freezes. The lease is rounded up to the
// claimer's whole wait, which is the worst case.

const oldAge = questionTicks + 1

// These are the stages of a request to the bucket.
const (
	unsent = iota
	sent
	landed
)

type lease struct {
	question uint8 // 0 while the bucket has none

	poll, pollAge, pollResult uint8
	seen, seenAge             uint8 // the result of the last poll, and the time since that began

	write, writeAge uint8
	writeFollows    bool // the write in flight was prepared after the node first saw that result
	headAge         uint8
	headFollows     bool // these two are about the last write that succeeded

	phase, waited uint8
	changed       bool // the head has changed since the claimer read it
}

func checkLease() Result {
	return explore(lease{seenAge: oldAge, headAge: oldAge}, leaseNext, func(s lease) bool { return s.holds() || s.phase == claimed })
}

func (s *lease) holds() bool {
	term := uint8(questionTicks)
	if is("leaseOutlastsTheWait") {
		term++
	}
	exists := s.seen != 0 || is("aMissingQuestionCounts")
	answered := s.headFollows || is("aPollAloneCounts")
	extended := exists && answered && s.seenAge < term
	return s.headAge < term || extended || is("noLease")
}

func leaseNext(s lease, offer step[lease]) {
	do := func(enabled bool, name string, change func(n *lease)) {
		if !enabled {
			return
		}
		n, violation := s, ""
		change(&n)
		if n.phase == claimed && n.holds() {
			violation = "stale read"
		}
		offer(name, 0, true, n, violation)
	}
	do(true, "tick", (*lease).tick)

	do(s.poll == unsent, "poll", func(n *lease) { n.poll = sent })
	do(s.poll == sent, "pollLands", func(n *lease) { n.poll, n.pollResult = landed, s.question })
	do(s.poll == sent, "false404", func(n *lease) { n.poll = landed })
	do(s.poll == landed, "pollReturns", (*lease).endPoll)

	do(s.write == unsent, "write", func(n *lease) { n.write, n.writeFollows = sent, true })
	do(s.write == sent && s.phase != claimed, "writeLands", func(n *lease) { n.write, n.changed = landed, true })
	do(s.write == landed, "writeReturns", (*lease).endWrite)

	const mostQuestions = 3
	do(s.question < mostQuestions-1, "anotherShardAsks", func(n *lease) { n.question++ })
	do(s.phase == resting, "readHead", func(n *lease) { n.phase, n.changed = asking, false })
	do(s.phase == asking && s.question < mostQuestions, "ask", func(n *lease) { n.phase, n.question = counting, s.question+1 })
	do(s.phase == counting && s.waited == questionTicks, "claim", func(n *lease) {
		n.phase, n.waited = claimed, 0
		if s.changed {
			n.phase = resting
		}
	})
}

func (s *lease) tick() {
	s.seenAge, s.headAge = min(s.seenAge+1, oldAge), min(s.headAge+1, oldAge)
	if s.poll != unsent {
		s.pollAge = min(s.pollAge+1, oldAge)
	}
	if s.write != unsent {
		s.writeAge = min(s.writeAge+1, oldAge)
	}
	if s.phase == counting {
		s.waited = min(s.waited+1, questionTicks)
	}
}

func (s *lease) endPoll() {
	if s.pollResult != s.seen {
		s.headFollows, s.writeFollows = false, s.writeFollows && is("aWriteCountsFromItsReply")
	}
	s.seen, s.seenAge = s.pollResult, s.pollAge
	if is("aPollCountsFromItsReply") {
		s.seenAge = 0
	}
	s.poll, s.pollAge, s.pollResult = unsent, 0, 0
}

func (s *lease) endWrite() {
	s.headAge, s.headFollows = s.writeAge, s.writeFollows
	s.write, s.writeAge, s.writeFollows = unsent, 0, false
}
