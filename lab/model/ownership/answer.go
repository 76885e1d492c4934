package ownership

// This file models what keeps old disks from deleting under a pin that a client was told of. Either
// the answer waits for a record that names its commit, or a cold start begins a doubt. One pin is
// enough to show that, and it is never released. Package early has the rest of the doubt.

func (m *stepper) answerSteps(i int) {
	h := &m.from.h[i]
	if m.answers == switching {
		_, h := m.step("has its setting changed", i, 0, false)
		h.waitsForStore = !h.waitsForStore
	}
	if m.check&toldKept == 0 || m.from.pinned || !m.grants(h) || !m.usable(h, P) {
		return
	}
	s, h := m.decide("grants a lasting pin of", i, P, false)
	s.pinned = true
	h.lasting = P
	h.held |= P
	waits := h.waitsForStore && !m.is(answersAtOnce) || !h.waitsForStore && h.promised && !m.is(answersUnderComplete)
	h.unanswered = waits
	s.told = !waits
}

// prepareAnswer notes what a record that has just been prepared promises, and whom it serves.
func (m *stepper) prepareAnswer(s *state, h *history, r *round) {
	if m.answers == 0 {
		return
	}
	if h.waitsForStore {
		s.complete |= 1 << r.names
	}
	h.promised = h.promised || h.waitsForStore || h.stopping
	r.answers = h.unanswered
}

// answer follows a write that every bucket has accepted.
func (m *stepper) answer(s *state, h *history, r *round) {
	if m.answers == 0 {
		return
	}
	if m.answers == alwaysWait && s.told && h.lasting == 0 {
		s.bad = forgotAnswer
	}
	h.promised = (s.complete|s.final)>>r.names&1 != 0
	s.told = s.told || r.answers
	h.unanswered = h.unanswered && !r.answers
}

// judgeStart pauses a history that has started cold under a record of its own, unless that record
// promises that nothing was answered after it.
func (m *stepper) judgeStart(s *state, h *history, record point) {
	promised := (s.complete|s.final)>>record&1 != 0
	if m.is(doubtBySetting) {
		promised = h.waitsForStore || s.final>>record&1 != 0
	}
	if m.answers == 0 || promised || m.is(noDoubt) {
		return
	}
	h.recovery = paused
}
