package regroup

// The model "question" checks G3. One shard has an original cluster, and a claimer whose disks were copied from it
// at any moment. The two share only the bucket. Claimers of other shards write questions too.
//
// Time passes in ticks of a second. The original polls once in each tick, and finishes a response by the end of the
// next, unless it is frozen or cannot reach the bucket. Those faults last for whole ticks. An election takes no
// time. The claimer's question and its claim may each take any time to land.

const questionTicks = 3

const (
	resting = iota
	asking  // the question is on its way
	counting
	claiming // the claim is on its way
	claimed
	serving
)

type question struct {
	log, head uint8 // the positions of the original's log, and of the head
	changed   bool  // the head has changed since the claimer read it

	news, ours bool  // the question has changed since the last poll; it is this shard's
	owes       uint8 // 1 if the leader has begun a response in this tick, and 2 if in the last
	polled     bool
	wary       bool // it has not tried to poll for 3 s
	stopped    bool // it has read the claim
	unpolled   uint8

	frozen, cutOff, outage bool

	copied        bool
	copy          uint8 // the position of the claimer's log
	phase, waited uint8
	objected      bool // a response has been shipped since the copy was made
	spare         uint8
}

type questionShape struct {
	outages, freezes, cuts bool
	noQuorum               bool // the claimer is no copy, but the majority that has left the leader
	mayDepose              bool // a claim beside the original is not reported, unless that has objected before
}

func (sh questionShape) check() Result {
	return explore(question{spare: 4}, sh.next, func(s question) bool {
		if s.phase == serving {
			return s.stopped || sh.noQuorum
		}
		return !sh.noQuorum && s.copied && s.copy < s.head && s.phase == resting
	})
}

type questionStep func(enabled bool, name string, fair bool, change func(n *question))

func (sh questionShape) next(s question, offer step[question]) {
	do := func(enabled bool, name string, fair bool, change func(n *question)) {
		if !enabled {
			return
		}
		n, violation := s, ""
		change(&n)
		if n.copied && n.head > n.copy { // only the order of the positions matters from here on
			n.copy, n.head, n.log = 0, 1, 1+min(n.log-n.head, 1)
		}
		switch {
		case sh.noQuorum:
		case n.phase == claimed && (!sh.mayDepose || n.objected):
			violation = "a copy deposes its original"
		case n.phase == serving && !n.stopped && !n.frozen && !n.wary:
			violation = "stale read"
		}
		offer(name, 0, fair, n, violation)
	}
	sh.tick(s, do)
	sh.original(s, do)
	s.claimer(do)
}

func (s *question) reachesBucket() bool { return !s.frozen && !s.cutOff && !s.outage }

func (sh questionShape) tick(s question, do questionStep) {
	done := s.stopped || s.frozen || s.polled && (s.owes < 2 || !s.reachesBucket())
	tick := func(enabled bool, name string, frozen, cutOff, outage bool) {
		do(done && enabled, name, name == "tick", func(n *question) {
			if n.unpolled = min(s.unpolled+1, questionTicks); s.polled {
				n.unpolled = 0
			}
			limit := uint8(1)
			if is("waryOnlyAfterThreeSeconds") {
				limit = questionTicks
			}
			n.wary = s.wary || n.unpolled >= limit
			n.frozen, n.cutOff, n.outage, n.polled = frozen, cutOff, outage, false
			if s.owes != 0 {
				n.owes = 2
			}
			if s.phase == counting || s.phase == asking && is("countsFromSending") {
				n.waited = min(s.waited+1, questionTicks)
			}
			if s.phase == counting && s.outage && !is("countsThroughAnOutage") {
				n.waited = 0
			}
		})
	}
	tick(true, "tick", false, false, false)
	tick(sh.freezes, "tickAndFreeze", true, false, false)
	tick(sh.cuts, "tickAndCutOff", false, true, false)
	tick(sh.outages, "tickAndLoseTheBucket", false, false, true)
}

func (sh questionShape) original(s question, do questionStep) {
	if s.frozen || s.stopped {
		return
	}
	do(s.spare > 0 && !sh.noQuorum, "commit", false, func(n *question) { n.spare--; n.log++ })
	do(s.log > s.head && s.reachesBucket() && s.phase < claimed, "ship", false, func(n *question) { n.head++; n.changed = true })
	do(s.spare > 0 && !sh.noQuorum, "failover", false, func(n *question) {
		n.spare--
		if n.owes = max(s.owes, 1); is("newLeaderShipsLater") {
			n.owes = 0 // its node saw the question while it was a follower
		}
	})
	do(!s.polled, "poll", true, func(n *question) {
		n.polled = true
		if s.reachesBucket() {
			n.news = false
			if s.news && (s.ours || !is("questionNamesOneShard")) {
				n.owes = max(s.owes, 1)
			}
		}
	})
	caughtUp := s.polled && s.owes == 0 || !s.reachesBucket() || is("waryOnlyReadsTheHead")
	do(s.wary && caughtUp, "readHeadAndAnswerAgain", true, func(n *question) {
		n.wary, n.stopped = false, s.reachesBucket() && s.phase >= claimed
	})
	do(s.owes != 0 && s.reachesBucket(), "respond", true, func(n *question) {
		n.owes = 0
		switch {
		case s.phase >= claimed:
			n.stopped = true
		case is("respondsWithNoEntry"):
			n.changed, n.objected = true, s.copied
		case !sh.noQuorum:
			n.log++
			n.head, n.changed, n.objected = n.log, true, s.copied
		}
	})
}

func (s question) claimer(do questionStep) {
	do(!s.copied, "copyDisks", true, func(n *question) { n.copied, n.copy = true, s.log })
	if s.outage {
		return
	}
	do(s.spare > 0, "anotherShardAsks", false, func(n *question) { n.spare--; n.news, n.ours = true, false })
	do(s.copied && s.phase == resting && s.copy >= s.head, "readHeadAndAsk", true, func(n *question) {
		n.phase, n.changed, n.waited = asking, false, 0
	})
	do(s.phase == asking, "questionLands", true, func(n *question) {
		n.phase, n.news, n.ours = counting, true, true
	})
	do(s.phase == counting && s.waited == questionTicks, "sendClaim", true, func(n *question) { n.phase = claiming })
	do(s.phase == claiming, "claimLands", true, func(n *question) {
		if n.phase = claimed; s.changed {
			n.phase = resting
		}
	})
	do(s.phase == claimed, "claimerServes", true, func(n *question) { n.phase = serving })
}
