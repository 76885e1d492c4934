package ownership

// This file models what a shard's arbiter and collector do.

func (m *model) grants(h *history) bool {
	switch {
	case h.status != running, h.stopping && !m.is(grantsWhileStopping), h.offline():
		return false
	case h.foreign && !m.is(foreignStillGrants):
		return false
	case !h.owned:
		return m.is(founderGrants)
	}
	return !h.unchecked && h.waitsSince == 0 || m.is(grantAtOnce) || h.foreign
}

// usable says whether a layer may get a new reference.
func (m *model) usable(h *history, k keys) bool {
	if m.is(onlyMissingRefuses) {
		return h.live&^h.missing&k != 0
	}
	return h.live&k != 0 && h.missing&k.chain() == 0
}

func (m *model) collects(h *history) bool {
	return h.recovery == normal && (!h.foreign || m.is(foreignStillDeletes))
}

// peer returns the running history of the other shard in the same cluster, or -1.
func (s *state) peer(h *history) int {
	for j := range s.h {
		if o := &s.h[j]; o.status == running && o.shard != h.shard && o.cluster == h.cluster {
			return j
		}
	}
	return -1
}

// decide begins a step that is a commit of history i.
func (m *stepper) decide(text string, i int, k keys, fair bool) (*state, *history) {
	s, h := m.step(text, i, k, fair)
	m.commit(s, h)
	return s, h
}

func (m *stepper) hostSteps(i int) {
	h := &m.from.h[i]
	for k := range (h.held &^ L &^ h.lasting).each {
		if m.grants(h) {
			_, h := m.decide("releases", i, k, true)
			h.held &^= k
		}
	}
	if !m.grants(h) {
		return
	}
	for k := range (h.live &^ h.held &^ L).each {
		if m.usable(h, k) {
			s, h := m.decide("grants a pin of", i, k, false)
			h.held |= k
			s.copyLacksPin = s.copyLacksPin || m.copyStartsLast && i == 0 && s.h[1].status == off
			m.granted(s, h, k)
		}
	}
	for k := range (h.open & m.from.objects &^ L).each {
		_, h := m.decide("seals and publishes", i, k, false)
		h.open &^= k
		h.live |= k
	}
	if !m.newLayers || h.shard != shardA || m.layers != 0 && !m.usable(h, P) {
		return
	}
	if used := m.from.used &^ D; used&(used-1) != 0 {
		return // two new layers are enough
	}
	if h.next == 0 && m.from.blocks < 2 {
		s, h := m.step("claims a block of serials", i, 0, false)
		h.next = [2]keys{X, Z}[s.blocks]
		s.blocks++
	} else if k := h.next; k != 0 {
		s, h := m.decide("adds the layer", i, k, false)
		if s.used&k != 0 && m.check&uniqueIDs != 0 {
			s.bad = issuedTwice
		}
		h.open |= k
		h.held |= k
		h.issued |= k
		h.ranges |= k
		s.used |= k
		s.uploads |= k
		h.next = 0
		if k == X {
			h.next = Y
		}
		if k == Y || k == X && m.is(wholeBlockIsOurs) {
			h.ranges |= X | Y
		}
	}
}

func (m *stepper) collectorSteps(i int) {
	h := &m.from.h[i]
	if !m.collects(h) || h.waitsSince != 0 && !m.is(condemnsWhileWaiting) {
		return
	}
	rows := h.open | h.live | h.condemned
	usableRows := h.open | h.live // a condemned child does not keep its parent from being condemned
	for k := range (h.open | h.live).each {
		holds := h.held & k
		if k == P {
			holds |= h.held & L
		}
		if holds == 0 && usableRows&children[k.index()] == 0 {
			_, h := m.decide("condemns", i, k, true)
			h.open &^= k
			h.live &^= k
			h.condemned |= k
		}
	}
	orphans := m.from.objects & ofShard[h.shard] &^ rows
	if !m.is(anyOrphan) {
		orphans &= h.ranges
	}
	for k := range orphans.each {
		if !m.is(noOrphanSweep) {
			_, h := m.decide("condemns the orphan object", i, k, true)
			h.condemned |= k
		}
	}
	for k := range (h.condemned & h.cleared &^ L).each {
		if rows&children[k.index()] != 0 && !m.is(oneBatch) {
			continue
		}
		real := !m.twoBuckets || k&ofBucket[0] == 0 || m.store(h, 0) == 0
		if real && m.from.deletes&k == 0 && !m.coarse {
			s, _ := m.step("sends a DELETE, with no reply, of", i, k, false)
			m.send(s, k)
		}
		s, h := m.decide("deletes and confirms", i, k, true)
		if real {
			m.send(s, k)
			s.objects &^= k
		}
		h.forget(k)
	}
}

func (h *history) forget(k keys) {
	h.condemned &^= k
	h.cleared &^= k
	h.round.covers &^= k
}

func (m *stepper) send(s *state, k keys) {
	below := children[k.index()]
	if k == P {
		below |= D
	}
	if m.check&leavesFirst != 0 && s.objects&below&^s.deletes != 0 {
		s.bad = parentFirst
	}
	s.deletes |= k
}

// linkSteps offers the steps of a history of shard B that involve shard A.
func (m *stepper) linkSteps(i int) {
	h := &m.from.h[i]
	if h.ranges&L == 0 && m.grants(h) {
		_, h := m.decide("commits a pending link", i, 0, false)
		h.open |= L
		h.ranges |= L
	}
	j := m.from.peer(h)
	if j < 0 {
		return
	}
	a := &m.from.h[j]
	if h.open&L != 0 && m.grants(h) && m.grants(a) && m.usable(a, P) {
		if a.ranges&L == 0 { // a link's token is executed once
			s, a := m.step("grants the link's hold on", j, P, false)
			a.head = s.after(a.head)
			a.held |= L
			a.ranges |= L
			a.linkGrant = a.head
		} else if a.held&L != 0 && m.from.used&D == 0 {
			s, h := m.decide("makes the link live, and publishes", i, D, false)
			h.open &^= L
			h.live |= L | D
			h.held |= D
			h.ranges |= D
			h.linkGrant = a.linkGrant
			s.used |= D
			s.objects |= D
		}
	}
	if h.missing&h.live&L != 0 && !a.offline() && m.usable(a, P) {
		s, h := m.decide("repeats the link's pin, and clears its mark", i, 0, true)
		m.repeatPin(s, &s.h[j], h)
		h.unmark(L)
	}
	if !m.collects(h) || h.condemned&L == 0 {
		return
	}
	covered := h.cleared&L != 0 || m.is(releaseUnrecorded)
	childless := (h.open|h.live|h.condemned)&D == 0 || m.is(releaseBeforeChildren)
	if covered && childless {
		s, h := m.decide("has shard A release the link's hold", i, 0, true)
		h.forget(L)
		m.releaseLink(s, &s.h[j], h)
	}
}

// releaseLink ends the hold that history a has for the link of history b.
func (m *stepper) releaseLink(s *state, a, b *history) {
	b.linkGrant = 0
	a.linkGrant = 0
	a.held &^= L
	a.ranges |= L
	m.commit(s, a)
}
