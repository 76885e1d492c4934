package ownership

// This file models a salvage (B15), and what the operator does after it.

// offline reports whether a salvage is at work on a history.
func (h *history) offline() bool { return h.recovery == fencing || h.recovery == scanning }

func (m *stepper) salvageSteps(i int) {
	h := &m.from.h[i]
	fencesNow := h.recovery == fencing
	if m.is(scansBeforeFence) {
		fencesNow = !fencesNow
	}
	if fencesNow {
		m.fence(i)
		return
	}
	m.scan(i, 0)
	for k := range (h.live & m.from.objects).each {
		if m.false404 {
			m.scan(i, k)
		}
	}
}

func (m *stepper) operatorSteps(i int) {
	h := &m.from.h[i]
	if m.from.erased != 0 {
		s, h := m.step("is stopped for a salvage, since its record is gone", i, 0, false)
		m.stop(s, i)
		m.coldStart(s, i)
		h.recovery = fencing
	}
	if h.recovery == paused && h.waitsSince == 0 && m.mayResume(h) {
		s, h := m.decide("is told by the operator to resume deletion", i, 0, false)
		h.recovery = normal
		s.resumed = m.check&(untilResume|toldKept|parentKept) != 0
	}
	for k := range (h.missing & m.from.objects).each {
		_, h := m.decide("sees again", i, k, true)
		h.unmark(k)
	}
}

// unmark clears a mark. If it is set again, it is a new finding with a later serial.
func (h *history) unmark(k keys) {
	h.missing &^= k
	h.gone &^= k
	h.shown &^= k
	h.underMark = 0
}

// mayResume reports whether deletion may be resumed. It may not while a link is marked anywhere in
// the cluster. Such a link may have no hold, and then only the pause protects its parent.
func (m *stepper) mayResume(h *history) bool {
	j := m.from.peer(h)
	return j < 0 || m.from.h[j].missing&L == 0 || m.is(resumeBeforeAcceptance)
}

// fence replaces the records, and waits until the store refuses every DELETE that an earlier record has allowed.
func (m *stepper) fence(i int) {
	s, h := m.step("is salvaged, which replaces the records", i, 0, false)
	h.head = s.after(h.head)
	for b := range m.records() {
		s.record[h.shard][b] = h.head
	}
	s.erased = 0
	m.markOvertaken(s)
	h.foreign = false
	h.recovery++
	if m.is(noWaitForDeletes) {
		return
	}
	layers := ofShard[h.shard] &^ L
	s.deletes &^= layers
	for j := range s.h {
		s.h[j].cleared &^= layers
	}
}

// scan compares a history with the bucket, and makes the link repeat its pin.
func (m *stepper) scan(i int, false404 keys) {
	j := m.from.peer(&m.from.h[i])
	if m.twoShards && j < 0 {
		return
	}
	text := "checks the bucket"
	if false404 != 0 {
		text = "checks the bucket, and gets a false 404 for"
	}
	if j >= 0 && m.from.h[i].shard == shardB && m.from.h[j].offline() {
		return // shard A goes first
	}
	s, h := m.decide(text, i, false404, false)
	h.gone = h.live & ^s.objects &^ L
	h.missing = h.gone | false404
	h.shown &= h.missing | h.unaccounted
	h.recovery++
	if m.is(dropOn404) {
		h.dropped = h.held & h.missing
		h.held &^= h.missing
	}
	switch {
	case j < 0:
	case h.shard == shardA:
		m.repeatPin(s, h, &s.h[j])
	default:
		m.repeatPin(s, &s.h[j], h)
	}
}

// repeatPin makes the link of history b pin its parent on history a again. A parent that is marked
// as missing still gets the hold, although the answer says that it is missing.
func (m *stepper) repeatPin(s *state, a, b *history) {
	b.open &^= L
	if b.live&L == 0 {
		return
	}
	b.linkGrant = 0
	if !m.usable(a, P) {
		b.missing |= L
		b.underMark = a.open & s.objects & P
	}
	if a.live&^a.gone&P == 0 {
		return
	}
	a.head = s.after(a.head)
	b.linkGrant = a.head
	if a.missing&P == 0 || !m.is(missingRefusesLink) {
		a.held |= L
		a.ranges |= L
		a.linkGrant = a.head
	}
}

// acceptanceSteps offers to find unaccounted objects, to show the findings to the operator, and to
// accept their loss.
func (m *stepper) acceptanceSteps(i int) {
	h := &m.from.h[i]
	if h.foreign {
		return
	}
	for k := range (m.from.objects & ofShard[h.shard] &^ h.ranges &^ h.condemned &^ h.unaccounted).each {
		_, h := m.decide("cannot account for", i, k, true)
		h.unaccounted |= k
	}
	findings := h.missing | h.unaccounted
	if findings != h.shown {
		_, h := m.step("shows its findings to the operator", i, 0, false)
		h.shown = findings
	}
	if h.shown != 0 {
		m.accept(i)
	}
}

func (m *stepper) accept(i int) {
	s, h := m.decide("is told by the operator to accept the loss", i, 0, false)
	accepted := h.shown
	if m.is(acceptsUnshown) {
		accepted = h.missing | h.unaccounted
	}
	var lost keys
	for k := range (h.open | h.live).each {
		if k.chain()&h.missing&accepted != 0 {
			lost |= k
		}
	}
	if m.check&intactKept != 0 && lost&h.held != 0 && lost.chain()&^L&^s.objects == 0 {
		s.bad = droppedIntact
	}
	s.conceded |= h.unaccounted & h.shown
	h.condemned |= h.unaccounted&accepted | lost
	h.unaccounted &^= accepted
	h.open &^= lost
	h.live &^= lost
	h.held &^= lost
	if lost&P != 0 {
		h.held &^= L
		s.conceded |= P
	}
	h.unmark(lost)
	h.shown = 0
}
