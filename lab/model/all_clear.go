package model

// In the model "allClear", a node asks a shard about losses, and relies on an all-clear for some ticks from its question.
// Meanwhile the shard records a finding, hears a reader's report, or changes its leader.
type allClear struct {
	// These are in the leader's memory. Each time is a number of ticks from now.
	lastEnds, reportWaits         uint8
	withheld, suspect, isReported bool

	finding, told bool // The finding is committed, and the reader has had its answer.

	// The node has one question at a time.
	question        suspectQuestion
	sinceAsked      uint8
	offered, isGood bool
	relies          uint8
}

const (
	allClearTicks    = 2
	confirmedOnShown = "confirmed on a loss that was shown"
)

func allClearNext(s allClear, emit step[allClear]) {
	take := func(what string, allowed bool, change func(n *allClear)) {
		if n := s; allowed {
			change(&n)
			emit(what, 0, false, n, violationIf(n.relies > 0 && (n.finding || n.told), confirmedOnShown))
		}
	}
	take("tick", true, func(n *allClear) {
		for _, left := range []*uint8{&n.lastEnds, &n.reportWaits, &n.relies} {
			*left = max(*left, 1) - 1
		}
		n.sinceAsked = min(s.sinceAsked+1, allClearTicks)
	})

	offer := func(n *allClear) {
		n.offered = !s.withheld
		if n.offered {
			n.lastEnds = allClearTicks
		}
	}
	look := func(n *allClear) { n.isGood = !s.finding && !s.suspect }
	first, second := offer, look
	if is("looksBeforeOffering") {
		first, second = look, offer
	}
	take("ask", s.question == notAsked, func(n *allClear) { n.question, n.sinceAsked = justAsked, 0 })
	take("beginAnswer", s.question == justAsked, func(n *allClear) { first(n); n.question = halfAnswered })
	take("endAnswer", s.question == halfAnswered, func(n *allClear) { second(n); n.question = answered })
	take("hear", s.question == answered, func(n *allClear) {
		if is("countsFromTheReply") {
			n.sinceAsked = 0
		}
		if s.offered && s.isGood {
			n.relies = allClearTicks - n.sinceAsked
		}
		n.question = notAsked
	})

	// A decision may run after its caller has given up, and has resumed the offers.
	take("withholdOrResume", true, func(n *allClear) { n.withheld = !s.withheld })
	take("commitFinding", s.lastEnds == 0 || is("findsAtOnce"), func(n *allClear) { n.finding = true })
	take("report", !s.isReported, func(n *allClear) { n.suspect, n.isReported, n.reportWaits = true, true, s.lastEnds })
	take("answerReport", s.isReported && (s.reportWaits == 0 || is("answersReportsAtOnce")), func(n *allClear) { n.told = true })

	// A report is lost with its leader, as in the model "suspect". A question ends too, unless its look was committed.
	take("failOver", !s.isReported, func(n *allClear) {
		n.lastEnds, n.withheld = allClearTicks, false
		if is("newLeaderForgets") {
			n.lastEnds = 0
		}
		if s.question != answered {
			n.question = notAsked
		}
	})
}
