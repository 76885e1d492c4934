package model

// The model "ship" lets a head be written at any time, or never, so its safety does not depend on when that is.
// The model "idle" adds the time (P2, P3). It has a leader that always reaches its log's bucket, a further bucket,
// one piece of garbage, and a copy of the cluster that starts cold at any moment. Each tick is a period.

const (
	idleLazy      = 4 // periods for which a decision may stay unshipped
	idleSignature = 3 // periods after which the store refuses a DELETE's signature
	idleWait      = 3 // periods for which a copy watches the head
)

type idleGarbage uint8

const (
	garbageLive idleGarbage = iota
	garbageCondemned
	garbageCovered
	garbageDeleted
)

type idleShard struct {
	decision, hold uint8 // one more than the age of the oldest that is unshipped, or 0
	asked          bool  // somebody wants a round
	garbage        idleGarbage
	inFurther      bool  // the further bucket's record covers the condemnation
	recordAge      uint8 // of the last record that every bucket has, from which DELETEs are dated
	question       bool  // it has changed since the leader last read it
	pollsFail      bool
	copyStarted    bool
	copyWaits      uint8 // one more than the periods for which it has seen the same head, or 0
}

func (s *idleShard) writeHead() { s.decision, s.hold, s.copyWaits = 0, 0, 0 }

func (s *idleShard) round() {
	s.writeHead()
	s.asked, s.recordAge = false, 0
	if s.garbage == garbageCondemned {
		s.garbage, s.inFurther = garbageCovered, true
	}
}

// tick lets a period pass, in which the leader polls the question and takes one turn.
func (s *idleShard) tick() {
	if s.asked {
		s.round()
	}
	if s.pollsFail {
		s.asked = !is("silentAfterFailedPoll")
	} else if s.question {
		s.question, s.asked = false, true
	}
	holdIsDue := s.hold > 0 && !is("holdsAreLazy")
	decisionIsDue := max(s.decision, s.hold) >= idleLazy && !is("shipsOnlyForCallers")
	if holdIsDue || decisionIsDue {
		s.writeHead()
		if is("anyHeadCovers") && s.garbage == garbageCondemned {
			s.garbage = garbageCovered
		}
	}
	for _, age := range []*uint8{&s.decision, &s.hold, &s.copyWaits} {
		if *age > 0 {
			*age++
		}
	}
	s.recordAge = min(s.recordAge+1, idleSignature)
}

func (s *idleShard) violation() string {
	switch {
	case s.copyWaits > idleWait:
		return "a copy deposes its original"
	case s.hold > 1, s.decision > idleLazy:
		return "shipped too late"
	case s.garbage == garbageDeleted && !s.inFurther:
		return "deleted without a record in its bucket"
	}
	return ""
}

func idleClean(s idleShard) bool {
	return s.decision+s.hold == 0 && (s.garbage == garbageLive || s.garbage == garbageDeleted)
}

func idleNext(s idleShard, offer step[idleShard]) {
	do := func(enabled bool, name string, fair bool, change func(n *idleShard)) {
		if enabled {
			n := s
			change(&n)
			offer(name, 0, fair, n, n.violation())
		}
	}
	do(true, "tick", true, (*idleShard).tick)
	do(true, "decide", false, func(n *idleShard) { n.decision = max(n.decision, 1) })
	do(true, "grantToOthers", false, func(n *idleShard) { n.hold = max(n.hold, 1) })
	do(true, "answerACaller", false, (*idleShard).writeHead)
	do(true, "pollsFailOrMend", false, func(n *idleShard) { n.pollsFail = !n.pollsFail })
	do(s.garbage == garbageLive, "condemn", false, func(n *idleShard) { n.garbage, n.decision = garbageCondemned, max(n.decision, 1) })
	retrying := s.garbage == garbageCovered && !is("retryAsksForNoRecord")
	do(s.garbage == garbageCondemned || retrying, "collectorAsks", true, func(n *idleShard) { n.asked = true })
	do(s.garbage == garbageCovered && s.recordAge < idleSignature, "delete", true, func(n *idleShard) { n.garbage = garbageDeleted })
	do(!s.copyStarted, "copyStarts", false, func(n *idleShard) {
		n.copyStarted, n.copyWaits, n.question = true, 1, !is("copyOnlyWatches")
	})
}
