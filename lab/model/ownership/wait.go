package ownership

// This file models the wait after a cold start or a takeover, and the search for lost commits. Each
// step of them is a commit, so a new leader goes on where the last one stopped.

// waitLength is the length of the wait, in steps. One step is enough, unless leaders move during
// the wait.
func (m *model) waitLength() uint8 {
	if m.restless {
		return 2
	}
	return 1
}

func (m *model) searchesWithout(r searchRules) bool { return m.searchWithout&r != 0 }

// beginWait starts the wait. It forgets all earlier progress, because that may belong to the
// history whose disks were copied.
func (m *model) beginWait(s *state, h *history) {
	h.waitsSince = h.head
	if !m.is(startKeepsTime) {
		h.wait.time = 0
	}
	if !m.is(startKeepsConfirmation) {
		h.wait.confirmed = false
	}
	if !m.is(startKeepsAnswers) {
		h.wait.answered = false
	}
	// In shapes that assume nothing about time, the time may as well have passed already. That
	// saves states.
	if !m.restless && (!m.timed || h == &s.h[2*h.shard]) {
		h.wait.time = m.waitLength()
		// A lone shard judges its record again before it writes, and nobody asks it.
		h.wait.confirmed = h.wait.confirmed || !m.twoShards
	}
}

// endWait forgets what no longer matters, to save states.
func (m *model) endWait(h *history) {
	h.waitsSince = 0
	h.wait.searching = false
	h.wait.unlisted = 0
	m.forgetProgress(h)
}

// forgetProgress forgets the wait's progress early, which saves states. The next wait would forget
// it anyway.
func (m *model) forgetProgress(h *history) {
	if !m.is(startKeepsTime | startKeepsConfirmation | startKeepsAnswers) {
		h.wait = wait{searching: h.wait.searching, unlisted: h.wait.unlisted}
	}
}

// forgetWait is for a change of leader. It loses the progress that a variant keeps only in the
// leader's memory.
func (m *model) forgetWait(h *history) {
	if m.is(timePerEpoch) {
		h.wait.time = 0
	}
	if m.is(confirmationPerEpoch) {
		h.wait.confirmed = false
	}
	if m.is(answersPerEpoch) {
		h.wait.answered = false
	}
}

func (m *stepper) moveIfRestless(s *state, h *history) {
	if m.restless {
		m.label.text += ", and its leader moves"
		m.beginEpoch(s, h)
	}
}

func (m *stepper) waitSteps(i int) {
	h := &m.from.h[i]
	if h.wait.time < m.waitLength() && m.originalHadTime(h) {
		s, h := m.step("counts the time that it has waited", i, 0, true)
		h.wait.time++
		m.moveIfRestless(s, h)
	}
	if h.wait.unlisted != 0 && m.serves(h) {
		m.listBlock(i)
	}
	if h.wait.searching && h.wait.unlisted == 0 && m.serves(h) {
		m.searchLinks(i)
	}
	if !h.wait.confirmed || h.wait.searching || h.wait.unlisted != 0 {
		return
	}
	if m.twoShards && !h.wait.answered && !m.is(shardsDecideAlone) {
		m.askPeer(i)
		return
	}
	_, h = m.step("has waited long enough", i, 0, true)
	m.endWait(h)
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

func (m *model) serves(h *history) bool { return h.owned && !h.unchecked && !h.foreign }

// searchLinks ends the search. Shard B first repeats its link's pin, and need not be confirmed for that.
func (m *stepper) searchLinks(i int) {
	j := m.from.peer(&m.from.h[i])
	if m.twoShards && (j < 0 || !m.serves(&m.from.h[j])) {
		return
	}
	s, h := m.step("ends its search", i, 0, true)
	h.wait.searching = false
	if m.twoShards && h.shard == shardA && s.h[j].live&L != 0 && !m.searchesWithout(noRepeatedPins) {
		m.label.text += ", once the other shard has repeated its link's pin"
		m.judgeRepeatedPin(s, h, &s.h[j])
	}
	m.moveIfRestless(s, h)
}

// askPeer asks the other shard whether it has found its own record after the wait.
func (m *stepper) askPeer(i int) {
	j := m.from.peer(&m.from.h[i])
	if j < 0 {
		if m.is(silenceIsAnAnswer) {
			_, h := m.step("gets no answer from the other shard", i, 0, true)
			h.wait.answered = true
		}
		return
	}
	peer := &m.from.h[j]
	if peer.foreign || peer.waitsSince != 0 && !peer.wait.confirmed && !m.is(answersWithoutReading) {
		return
	}
	s, h := m.step("hears that the other shard is confirmed", i, 0, true)
	h.wait.answered = true
	m.moveIfRestless(s, h)
}

// judgeRepeatedPin decides whether a broken link shows that this shard lost commits, or only that
// the link's shard did. A link becomes live only once its parent is sealed. So a parent that is
// open, or was never issued, proves a loss on this shard.
func (m *stepper) judgeRepeatedPin(s *state, a, b *history) {
	m.repeatPin(s, a, b)
	lostParent := a.open&P != 0 || a.ranges&P == 0
	if b.missing&L != 0 && (lostParent || m.searchesWithout(anyBrokenLink)) && !m.searchesWithout(brokenLinkIgnored) {
		m.noteLostCommits(s, a)
	}
}

func (m *stepper) beginSearch(h *history) {
	h.wait.searching = true
	if h.wait.unlisted == 0 && !m.searchesWithout(noListing) {
		h.wait.unlisted = h.unissued
	}
	if m.searchesWithout(anyLaterObject) {
		h.wait.unlisted = (X | Y | Z) &^ h.ranges
	}
	h.unissued = 0 // it claims another block
}

func (m *stepper) listBlock(i int) {
	s, h := m.step("lists the rest of its block", i, 0, true)
	if s.objects&h.wait.unlisted != 0 {
		m.noteLostCommits(s, h)
	}
	h.wait.unlisted = 0
}

func (m *stepper) noteLostCommits(s *state, h *history) {
	if h.recovery == normal {
		h.recovery = paused
	}
	if h == &s.h[0] {
		s.bad = falselyLost
	}
}
