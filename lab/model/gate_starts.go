package model

import "slices"

// These shapes of the gate drop its assumption that some disk keeps each committed write. A second
// history can then begin, and its terms must show that before it commits anything. They must always
// count a new cold start. If disks were only emptied, and none was replaced by an older one, no
// second history may begin at all. The shard waits for an operator instead, who is not modelled.

// losses is a set of ways in which a disk can lose writes.
type losses uint8

const (
	emptyDisks losses = 1 << iota
	oldDisks
)

const (
	noColdStart = "a second history commits with no new cold start"
	lostUnasked = "empty disks lose a write with no operator"
	falseAlarm  = "a cold start is counted for one restart"
	// A copy of the disks may take over the bucket while a majority is stopped, and only a cold start
	// makes a shard check for that. The model has no such copy, so it checks the count directly.
	warmOutage = "a majority was stopped, and a later leader counts no new cold start"
)

// In the model, a term has three bits that count elections, and the rest count cold starts.
const coldStartShift = 3

// lose gives a stopped replica an empty disk, or its own from any earlier time.
func (sh shape) lose(s gate, i int, emit step[gate]) {
	log := s.replicas[i].log
	// Campaigns are numbered in order of time, so a log's older states are its low bits.
	for kept := range 8 {
		n := s
		old := &n.replicas[i]
		old.log = log & (1<<kept - 1)
		if old.log == log || old.log != 0 && sh.loses&oldDisks == 0 {
			continue
		}
		old.term = s.position(old.log) / 2
		old.knows = old.log&s.informed != 0
		old.refill = 0
		name := "rollBack"
		if old.log == 0 {
			name = "wipe"
			n.wiped++
		} else {
			n.rolledBack = true
		}
		// With no log at all, nothing starts.
		if slices.ContainsFunc(n.replicas[:sh.replicas], func(r replica) bool { return r.log != 0 }) {
			emit(name, 0, false, n, "")
		}
	}
}

// refillPartly gives an empty replica only the first entry, as happens when its catch-up is
// interrupted.
func (sh shape) refillPartly(s gate, i int, emit step[gate]) {
	if sh.loses != 0 && s.replicas[i].log == 0 {
		s.replicas[i].log = 1
		emit("refillPartly", 0, false, s, "")
	}
}

// logsLost reports whether a poll by this list must give no pass, because too few logs are usable.
func (sh shape) logsLost(s *gate, newList bool, best uint8) bool {
	if sh.loses == 0 || is("startsWithoutLogs") {
		return false
	}
	usable := func(r replica) bool { return r.log != 0 && r.refill == 0 || r.refill != 0 && r.refill <= best }
	if is("halfIsEnough") {
		return sh.majority(s, newList, func(r replica) bool { return !usable(r) })
	}
	return !sh.majority(s, newList, usable)
}

// startTerm returns the lowest term that a poll by this list may give.
func (sh shape) startTerm(s *gate, newList bool) uint8 {
	running := func(r replica) bool {
		return r.restart == 0 && (s.position(r.log) >= r.floor || is("runsBelowFloor"))
	}
	if sh.loses == 0 || sh.majority(s, newList, running) || is("noColdStart") {
		return 0
	}
	var last uint8
	for _, r := range s.replicas[:sh.replicas] {
		last = max(last, s.position(r.log)/2)
	}
	return (last>>coldStartShift + 1) << coldStartShift
}

// checkStarts checks the term of an entry that its leader is about to count as committed.
func (s *gate) checkStarts(leader replica, e int) (violation string) {
	if leader.term>>coldStartShift > 0 && s.restarts < 2 {
		return falseAlarm
	}
	if uint8(e/2) >= s.coldFrom && leader.term>>coldStartShift < s.coldStarts {
		return warmOutage
	}
	for other := range 2 * int(s.stood) {
		history := s.campaigns[other/2].log | 1<<(other/2*2)
		if s.counted&^leader.log&(1<<other) == 0 || history&(1<<e) != 0 {
			continue
		}
		// The two histories have the same rows up to this term, so their rows know of no later cold
		// start.
		fork := s.position(history&leader.log) / 2
		if leader.term>>coldStartShift <= fork>>coldStartShift {
			return noColdStart
		}
		if !s.rolledBack {
			return lostUnasked
		}
	}
	return ""
}

// noteOutage records, if no majority is running, that later campaigns must count a cold start. A
// replica for which the quorum has been confirmed counts as running, because its pass may be on its
// way.
func (sh shape) noteOutage(s *gate) {
	if sh.majority(s, false, func(r replica) bool { return r.restart == 0 || s.confirmedFor(r) }) {
		return
	}
	// Only the first outage is checked, since a loss may take the count back.
	s.coldFrom = s.stood
	s.coldStarts = 1
}

// confirmedFor reports whether the other replicas have made both of the commits that a quorum
// confirmation needs.
func (s *gate) confirmedFor(r replica) bool {
	first := r.barrier & s.counted
	return first != 0 && s.position(s.counted)/2 > s.position(first&-first)/2
}
