package ownership

// This file models the wait after a cold start or a takeover. Each step of it is a commit, so a new
// leader goes on where the last one stopped.

// waitLength is the length of the wait, in steps. One step is enough, unless leaders move during
// the wait.
func (m *model) waitLength() uint8 {
	if m.restless {
		return 2
	}
	return 1
}

// beginWait starts the wait. It forgets all earlier progress, because that may belong to the
// history whose disks were copied.
func (m *model) beginWait(s *state, h *history) {
	h.waitsSince = h.head
	m.forgetProgress(h)
	// In shapes that assume nothing about time, the time may as well have passed already. That
	// saves states.
	if !m.restless && (!m.timed || h == &s.h[2*h.shard]) {
		h.waited = m.waitLength()
	}
}

// endWait forgets what no longer matters, to save states.
func (m *model) endWait(h *history) {
	h.waitsSince = 0
	m.forgetProgress(h)
}

func (m *model) forgetProgress(h *history) {
	if !m.is(startKeepsTime) {
		h.waited = 0
	}
}

func (m *stepper) waitSteps(i int) {
	h := &m.from.h[i]
	if h.waited == m.waitLength() || !m.originalHadTime(h) {
		return
	}
	s, h := m.step("counts the time that it has waited", i, 0, true)
	h.waited++
	if m.restless {
		m.label.text += ", and its leader moves"
		m.beginEpoch(s, h)
	}
}

// originalHadTime reports whether the assumption of the timed shapes has been met: an original that
// is running writes its record during the copy's wait.
func (m *stepper) originalHadTime(h *history) bool {
	original := &m.from.h[2*h.shard]
	if !m.timed || h == original || original.status != running || original.foreign {
		return true
	}
	silent := m.is(noTimer) && original.condemned == 0
	return silent || m.from.clock[h.shard] == originalWrote
}
