package ownership

import "cmp"

// This file models the ownership record. A leader reads it, decides in a commit whether it belongs
// to its own history, and then writes it.

// These are the values of the ghost clock, which says how far the original has got since the copy
// was made. Only the timed shapes use it. They assume that a copy's wait lasts until the original
// has written its record.
const (
	armed = iota + 1
	originalReads
	originalWrote
)

func (m *stepper) tick(s *state, h *history, from, to uint8) {
	if s.clock[h.shard] == from && h.cluster == 0 {
		s.clock[h.shard] = to
	}
}

// commit is an ordinary decision. It gets a point of its own only in the variant where a record can
// name it.
func (m *stepper) commit(s *state, h *history) {
	if m.is(noCommitFirst) {
		h.head = s.after(h.head)
	}
}

func (m *stepper) beginEpoch(s *state, h *history) {
	m.abandon(s, h, &h.round)
	// What a write covers is known only to the epoch that made it.
	h.cleared = 0
	// If the shard was about to stop and has not, the new epoch grants at once.
	if h.stopping && m.check&afterFinalToo != 0 {
		h.warm = true
	}
	h.stopping = false
	h.unanswered = false
	if m.is(timePerEpoch) {
		h.waited = 0
	}
	if !m.is(blockPerProcess | blockOnDisk) {
		h.next = 0
	}
	switch {
	case m.is(forgetsEpochs):
		h.head = s.after(0)
	case m.is(noCommitFirst | noNumber):
		h.head = s.after(h.head)
	}
	if m.is(countedEpochs) && h == &s.h[0] && s.h[1].status == off {
		s.epochs = min(s.epochs+1, 2)
	}
}

func (m *stepper) abandon(s *state, h *history, r *round) {
	s.told = s.told || r.answers && m.is(answersOnFailure)
	*r = (round{})
	if r == &h.round {
		m.tick(s, h, originalReads, armed)
	}
}

// store says which store a history reaches under a bucket's name.
func (m *model) store(h *history, bucket uint8) uint8 {
	if m.privateBucket && h.cluster == 1 && bucket == 0 {
		return 2
	}
	return bucket
}

func (m *model) records() uint8 {
	if m.twoBuckets && !m.is(firstBucketOnly) {
		return 2
	}
	return 1
}

// roundSteps offers the next steps in the round of history i's leader, or in that of its deposed
// leader.
func (m *stepper) roundSteps(i int, deposed bool) {
	h := &m.from.h[i]
	r := &h.round
	if deposed {
		r = &m.from.deposed.round
	}
	step := func(text string, bucket uint8, fair bool) (*state, *history, *round) {
		s, h := m.step(text, i, 0, fair && !deposed)
		if m.twoBuckets && bucket < 2 {
			m.label.key = bucketLabel + int(bucket)
		}
		if deposed {
			m.label.history = deposedLabel + i
			return s, h, &s.deposed.round
		}
		return s, h, &h.round
	}
	switch {
	case r.reads < m.records():
		if m.is(noTimer) && h.condemned&^h.cleared == 0 && !h.unchecked && h.waitsSince == 0 {
			return
		}
		s, h, r := step("reads the record", r.reads, true)
		if r.reads == 0 && !deposed {
			m.tick(s, h, armed, originalReads)
			r.late = h.waitsSince != 0 && h.waited == m.waitLength()
		}
		r.read[r.reads] = s.record[h.shard][m.store(h, r.reads)]
		r.reads++
		if m.coarse && r.reads == m.records() {
			m.label.text = "reads the record, and judges it in a commit"
			m.judge(s, h, r, false)
		}
		if m.false404 {
			_, _, r = step("gets a false 404 for the record", 2, false)
			r.reads++
		}
	case r.names == 0:
		s, h, r := step("judges what it read", 2, true)
		m.judge(s, h, r, deposed)
		if m.is(unacknowledged) && !deposed {
			s, h, r := step("names a commit that a failover then loses", 2, false)
			s.deposed.of = uint8(i + 1)
			s.deposed.round = *r
			s.deposed.round.names = s.after(h.head)
			m.beginEpoch(s, h)
		}
	default:
		for b := range m.records() {
			if r.written>>b&1 != 0 {
				continue
			}
			w := write{shard: h.shard, store: m.store(h, b), ifMatch: r.read[b], to: r.names}
			if m.accepts(m.from, w) {
				s, h, r := step("writes the record", b, true)
				m.land(s, w)
				m.wrote(s, h, r, b)
				if !m.coarse {
					s, h, r = step("writes the record, and the reply is lost", b, false)
					m.land(s, w)
					m.abandon(s, h, r)
				}
			} else {
				s, h, r := step("is refused with 412", b, true)
				if m.is(refusalIsForeign) && !deposed {
					m.declareForeign(s, h)
				}
				m.abandon(s, h, r)
			}
			for slot := range m.lateWrites {
				s, h, r := step("gives up on a write, which is still on its way", b, false)
				s.late[slot] = w
				m.markOvertaken(s)
				m.abandon(s, h, r)
			}
		}
	}
}

func (m *model) accepts(s *state, w write) bool {
	return s.record[w.shard][w.store] == w.ifMatch || m.is(unconditional)
}

// lastValue is a record's value, or the one that it had when it was deleted.
func (s *state) lastValue(shard, store uint8) point {
	return cmp.Or(s.record[shard][store], s.erased)
}

// land applies a write that the store accepts.
func (m *model) land(s *state, w write) {
	old := s.lastValue(w.shard, w.store)
	forward := old == 0 || s.contains(w.to, old)
	if !forward && m.check&onlyForward != 0 {
		s.bad = wentBack
	}
	if w.overtaken && m.check&noABA != 0 {
		s.bad = cameAgain
	}
	s.record[w.shard][w.store] = w.to
	s.erased = 0
	m.markOvertaken(s)
}

// markOvertaken marks the delayed writes that could now land only if the record returned to an old
// value, which is the ABA problem. A shape that does not look for that forgets them, to save
// states.
func (m *model) markOvertaken(s *state) {
	for i := range s.late {
		if w := &s.late[i]; w.to != 0 && !m.accepts(s, *w) {
			w.overtaken = true
			if m.forgetOvertaken {
				*w = write{}
			}
		}
	}
}

func (m *model) declareForeign(s *state, h *history) {
	h.foreign = true
	if m.inRecord(s, h) == m.records() && h.cluster == 0 {
		s.bad = falselyForeign
	}
}

// judge decides whether the records that were read belong to this history. That is one commit,
// which also makes the point that the leader will write.
func (m *stepper) judge(s *state, h *history, r *round, deposed bool) {
	head := h.head
	if deposed {
		head = s.deposed.head
	}
	own := true
	absent := false
	mustWait := false
	for _, p := range r.read[:m.records()] {
		marked := s.final>>p&1 != 0
		newer := s.contains(head, p) && !s.contains(h.waitsSince, p)
		mustWait = mustWait || h.waitsSince != 0 && !marked && !newer && !r.late
		if !deposed && s.contains(h.waitsSince, p) {
			m.judgeStart(s, h, p)
		}
		switch {
		case p == 0:
			absent = true
			own = own && !(h.owned && m.is(absentIsForeign))
		case m.is(noCheck):
		default:
			own = own && s.contains(head, p)
		}
	}
	if deposed && !(own && m.is(noCommitFirst)) { // its commit fails
		if !own && m.is(verdictOutsideCommit) {
			m.declareForeign(s, h)
		}
		s.deposed.of = 0
		s.deposed.head = 0
		*r = round{}
		return
	}
	if !deposed {
		if !own {
			m.declareForeign(s, h)
		} else if !absent {
			h.unchecked = false
			h.owned = true
			if !mustWait && m.is(markEndsWait) {
				m.endWait(h)
			}
		}
	}
	mayCreate := !h.owned || m.is(recreatesRecord)
	r.late = false
	if !own || absent && !mayCreate || mustWait {
		m.abandon(s, h, r)
		if h.stopping && !absent { // a clean stop does not sit out the wait
			m.stop(s, 0)
		}
		return
	}
	if !m.is(noCommitFirst | noNumber) {
		h.head = s.after(h.head)
		head = h.head
	}
	if h.stopping && !m.is(noStopMark) {
		s.final |= 1 << head
	}
	r.names = head
	if !deposed {
		m.prepareAnswer(s, h, r)
		r.covers = h.condemned
	}
	if m.is(readThenDelete) {
		h.cleared |= r.covers
	}
}

// wrote handles the reply to a write that succeeded.
func (m *stepper) wrote(s *state, h *history, r *round, bucket uint8) {
	if m.is(ownBucketOnly) {
		h.cleared |= r.covers & ofBucket[bucket]
	}
	r.written |= 1 << bucket
	if r.written != 1<<m.records()-1 {
		return
	}
	h.cleared |= r.covers
	if r == &h.round {
		h.owned = true
		h.unchecked = false
		m.endWait(h)
		m.answer(s, h, r)
		h.warm = m.restarts
		m.tick(s, h, originalReads, originalWrote)
	}
	if m.maxWrites > 0 {
		s.writes++
	}
	*r = (round{})
	if h.stopping && r == &h.round {
		m.stop(s, 0)
	}
}
