package ownership

// This file models what happens to a shard from outside: faults, and copies of its disks.

// A stepper offers the checker every successor of one state.
type stepper struct {
	*model
	from  *state
	emit  func(label, *state)
	next  state
	label label
}

// step begins a successor of the state. It returns that successor and its history i, for the caller
// to change. The successor is handed to the checker when the next one begins, or by flush.
func (m *stepper) step(text string, i int, k keys, fair bool) (*state, *history) {
	m.flush()
	m.next = *m.from
	m.label = label{text, i, -1, fair}
	if k != 0 {
		m.label.key = k.index()
	}
	return &m.next, &m.next.h[max(i, 0)]
}

func (m *stepper) flush() {
	if m.label.text != "" && (m.maxWrites == 0 || m.next.writes <= m.maxWrites) {
		m.emit(m.label, &m.next)
	}
	m.label.text = ""
}

// start returns the initial state. Histories 0 and 2 are the original's shards A and B, and
// histories 1 and 3 are their copies. In a shape with one shard, history 2 can be a second copy.
func (m *model) start() (s state) {
	for shard := range uint8(2) {
		if shard == shardB && !m.twoShards {
			break
		}
		h := &s.h[2*shard]
		*h = history{status: running, shard: shard, head: s.after(0), owned: !m.founding}
		if m.answers == alwaysWait {
			h.waitsForStore = true
			h.promised = true
			s.complete |= 1 << h.head
		}
		for store := range uint8(3) {
			if !m.founding && (store < m.records() || store == 2 && m.privateBucket) {
				s.record[shard][store] = h.head
			}
		}
	}
	s.h[0].live = m.layers
	s.h[0].ranges = m.layers
	s.objects = m.layers
	s.uploads = m.lateUploads
	s.h[0].warm = m.restarts
	if m.unsealed {
		s.h[0].open = m.layers
		s.h[0].held = m.layers
		s.h[0].live = 0
	}
	if m.founding {
		s.h[1] = history{status: running, cluster: 1, head: s.after(0)}
	}
	s.renumber()
	return s
}

func (whole *model) steps(from *state, emit func(label, *state)) {
	m := &stepper{model: whole, from: from, emit: emit}
	for i := range from.h {
		h := &from.h[i]
		if h.status == off && i != 0 && !(i == 2 && m.twoShards) {
			m.startSteps(i)
		}
		if h.status == off && i == 0 && m.restarts {
			s, _ := m.step("starts again", i, 0, true)
			m.coldStart(s, i)
			if from.h[1].status == unused && m.copied[shardA] != 0 {
				m.copyDisks(0, 1)
			}
		}
		if h.status != running {
			continue
		}
		if h.offline() {
			m.salvageSteps(i)
			continue
		}
		m.hostSteps(i)
		m.answerSteps(i)
		m.collectorSteps(i)
		if h.shard == shardB {
			m.linkSteps(i)
		}
		if !h.foreign {
			m.roundSteps(i, false)
			if h.waitsSince != 0 {
				m.waitSteps(i)
			}
		}
		m.operatorSteps(i)
		if m.acceptance {
			m.acceptanceSteps(i)
		}
		m.faultSteps(i)
	}
	if from.deposed.of != 0 {
		m.roundSteps(int(from.deposed.of-1), true)
	}
	if from.erasures < m.erasures && from.record[shardA][0] != 0 {
		s, _ := m.step("somebody deletes the record", -1, 0, false)
		s.erased = s.record[shardA][0]
		s.record[shardA][0] = 0
		s.erasures++
	}
	for _, w := range from.late {
		if w.to != 0 && m.accepts(from, w) {
			s, _ := m.step("a delayed write of the record lands", -1, 0, false)
			m.land(s, w)
		}
	}
	for k := range (from.uploads &^ from.objects).each {
		s, _ := m.step("an upload lands:", -1, k, false)
		s.objects |= k
	}
	for k := range (from.deletes & from.objects).each {
		s, _ := m.step("a delayed DELETE lands:", -1, k, false)
		s.objects &^= k
	}
	m.flush()
}

func (m *stepper) faultSteps(i int) {
	h := &m.from.h[i]
	if m.failovers {
		s, h := m.step("fails over", i, 0, false)
		if m.deposedRun {
			s.deposed.of = uint8(i + 1)
			s.deposed.round = h.round
			s.deposed.round.late = false // its commit will fail
			s.deposed.head = h.head
			if !m.is(noCommitFirst | verdictOutsideCommit) {
				s.deposed.head = 0 // it can do nothing with what it knows, because its commits fail
			}
		}
		m.beginEpoch(s, h)
	}
	if m.powerCuts || m.oneCut && i == 0 && !m.from.cut {
		s, _ := m.step("loses power, and starts again", i, 0, false)
		s.cut = m.oneCut
		m.stop(s, i)
		m.coldStart(s, i)
	}
	original := i == 0 || i == 2 && m.twoShards
	if original && m.from.h[i+1].status == unused && m.copied[h.shard] != 0 {
		m.copyDisks(i, i+1)
	}
	if m.secondCopy && i == 1 && m.from.h[2].status == unused {
		m.copyDisks(i, 2)
	}
	if i == 0 && m.shardDown {
		s, _ := m.step("goes down", i, 0, false)
		m.stop(s, i)
	}
	if i == 0 && m.restarts && !h.stopping {
		s, h := m.step("is told to stop cleanly", i, 0, false)
		m.abandon(s, h, &h.round)
		h.stopping = true
		h.warm = false
		if h.foreign || m.is(noWriteOnStop) {
			m.stop(s, i)
		}
	}
}

func (m *stepper) copyDisks(from, to int) {
	s, h := m.step("has its disks copied", from, 0, false)
	s.h[to] = *h
	m.stop(s, to)
	s.h[to].cluster = h.cluster + 1
	if m.is(blockOnDisk) {
		s.h[to].next = h.next
	}
	if m.timed {
		s.clock[h.shard] = armed
	}
}

func (m *stepper) stop(s *state, i int) {
	h := &s.h[i]
	h.status = off
	h.round = round{}
	h.cleared = 0
	h.next = 0
	h.stopping = false
	h.warm = false
	h.unanswered = false
	h.waitsSince = 0
	m.forgetProgress(h)
	if int(s.deposed.of) == i+1 {
		s.deposed.of = 0
		s.deposed.head = 0
		s.deposed.round = round{}
	}
}

func (m *stepper) coldStart(s *state, i int) {
	h := &s.h[i]
	h.status = running
	h.unchecked = true
	// In the other shapes no time is assumed, so a wait could end at once.
	if (m.timed || m.answers != 0 || m.check&progress != 0) && !m.is(noWait) {
		m.beginWait(s, h)
	}
	m.beginEpoch(s, h)
}

// These are the ways in which copied disks can come to be used.
const (
	beside   = 1 << iota // as a second cluster
	crossed              // beside the original, and talking to its other shard
	oldDisks             // in the original's place, and nobody notices
	salvaged             // in its place, while the old replicas may still run, cut off
)

func (m *stepper) startSteps(i int) {
	shard := m.from.h[i].shard
	ways := m.copied[shard]
	original := int(2 * shard)
	if i == 2 {
		ways = beside
	}
	if m.copyStartsLast && (m.from.h[0].status == running || !m.from.copyLacksPin) {
		return
	}
	for n, text := range []string{
		"starts beside the original", "starts, and talks to the original's other shard",
		"replaces the original's disks", "is chosen for a salvage",
	} {
		way := uint8(1) << n
		if ways&way == 0 {
			continue
		}
		s, h := m.step(text, i, 0, false)
		block := s.h[original].next
		if way == oldDisks {
			m.stop(s, original)
		}
		if way != beside {
			h.cluster = 0
		}
		if way == salvaged {
			s.h[original].cluster = 3
		}
		m.coldStart(s, i)
		if way == oldDisks && m.is(blockPerProcess) { // PostgreSQL goes back under running nodes
			h.next = block
		}
		if m.is(countedEpochs) && s.epochs == 1 { // both are in epoch 2, and numbers can be reached
			h.head = s.h[0].head
		}
		if way == salvaged {
			h.recovery = fencing
		}
	}
}
