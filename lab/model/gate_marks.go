package model

// In these shapes of the gate, a process may also stop while its machine keeps running. Its restart
// mark then shows that its log is current, so it may resume without a poll or a quorum
// confirmation. Any other stop stands for a reboot, or for a log that does not agree with the mark.

// warmOutage is a violation because a copy of the disks may take over the bucket while a majority
// is stopped, and only a cold start makes a shard check for that. The model has no such copy, so it
// checks the count of cold starts directly.
const warmOutage = "a majority was stopped, and a later leader counts no new cold start"

// stopProcess stops a replica that keeps its log, and the list of members that it has heard of. A
// replica that has not reached its floor cannot use its restart mark.
func (sh shape) stopProcess(s gate, i int, emit step[gate]) {
	r := &s.replicas[i]
	if s.position(r.log) < r.floor && !is("resumesBelowFloor") {
		return
	}
	r.floor = 0
	r.marked = true
	emit("stopProcess", 0, false, s, "")
}

// noteOutage records, if no majority is running, that later campaigns must count a cold start. A
// replica for which the quorum has been confirmed counts as running, because its pass may be on its
// way.
func (sh shape) noteOutage(s *gate) {
	if sh.loses == 0 || sh.majority(s, false, func(r replica) bool { return r.restart == 0 || s.confirmedFor(r) }) {
		return
	}
	// Only the first outage is checked, since a loss may take the count back.
	s.coldFrom = s.stood
	s.coldStarts = 1
}

// resume lets a replica with a restart mark through the gate, if a majority of the old or the new
// list of members has forgotten nothing.
func (sh shape) resume(s gate, i int, emit step[gate]) {
	if !s.replicas[i].marked {
		return
	}
	running := func(r replica) bool { return r.restart == 0 && s.position(r.log) >= r.floor }
	intact := func(r replica) bool { return r.marked || running(r) }
	for _, newList := range []bool{false, true} {
		if newList && s.committed&s.changes == 0 || !sh.majority(&s, newList, intact) {
			continue
		}
		var highest, lastLog uint8
		for _, r := range s.replicas[:sh.replicas] {
			// The others may be out of reach.
			if intact(r) {
				highest = max(highest, r.term)
				lastLog = max(lastLog, s.position(r.log)/2)
			}
		}
		var p pass
		if sh.loses != 0 && !is("resumesInItsOwnTerm") {
			p.term = highest >> coldStartShift << coldStartShift
		}
		if sh.loses != 0 && !sh.majority(&s, newList, running) && !is("resumingIsWarm") {
			p.term = max(p.term, (lastLog>>coldStartShift+1)<<coldStartShift)
		}
		n := s
		sh.admit(&n, i, p)
		emit("resume", 0, true, n, "")
	}
}

// confirmedFor reports whether the other replicas have made both of the commits that a quorum
// confirmation needs.
func (s *gate) confirmedFor(r replica) bool {
	first := r.barrier & s.counted
	return first != 0 && s.position(s.counted)/2 > s.position(first&-first)/2
}
