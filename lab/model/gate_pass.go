package model

import (
	"math/bits"
	"slices"
)

// stop restarts a replica, which then waits at the gate. It comes back with its own disk, an empty
// one, or any older log that any replica has had. That is worse than a real rollback can be.
func (sh shape) stop(s gate, i int, emit step[gate]) {
	if s.restarts == sh.restarts {
		return
	}
	r := &s.replicas[i]
	s.restarts++
	r.restart = s.restarts
	r.runs = 0
	r.kept = 0
	if sh.outages {
		sh.noteOutage(&s)
	}
	r.floor = 0
	r.ignoresRemoved = false
	emit("restart", 0, false, s, "")
	if sh.loses != 0 {
		sh.lose(s, i, emit)
		return
	}

	logs := []entries{0}
	for k, c := range s.campaigns {
		if c.elected {
			logs = append(logs, c.log, c.log|2<<(2*k))
		}
	}
	for _, log := range logs {
		n := s
		old := &n.replicas[i]
		old.log = log
		old.term = s.position(log) / 2
		old.knows = log&s.informed != 0
		if s.position(log) <= s.position(r.log) && (log == r.log || s.written(log)) && sh.survives(&n) {
			emit("forget", 0, false, n, "")
		}
	}
}

// written reports whether a log is known to have existed.
func (s *gate) written(log entries) bool {
	seen := s.committed
	for i := range s.replicas {
		seen |= s.replicas[i].log
	}
	for _, c := range s.campaigns {
		seen |= c.log
	}
	return log&^seen == 0
}

// survives reports whether the gate's assumption holds. Some voter's disk must have every committed
// entry. If the members have changed, some voter of the old list must still have the entry that
// changed them, except in the shapes that rely on the bucket's list instead.
func (sh shape) survives(s *gate) bool {
	changed := s.committed & s.changes
	all := s.replicas[:sh.replicas]
	return slices.ContainsFunc(all, func(r replica) bool {
		return sh.votes(r, changed != 0) && sh.votes(r, r.knows) && s.committed&^r.log == 0
	}) &&
		(sh.moved || slices.ContainsFunc(all, func(r replica) bool { return sh.votes(r, false) && changed&^r.log == 0 }))
}

// confirmQuorum lets a replica through the gate once the others have committed an entry that was
// written after it stopped, and then an entry of a later term.
func (sh shape) confirmQuorum(s gate, i int, emit step[gate]) {
	first := s.replicas[i].barrier & s.counted
	if is("noBarrier") {
		first = 1
	}
	for k, c := range s.campaigns {
		if n := s; first != 0 && s.counted&(1<<(2*k)) != 0 && c.term > s.position(first&-first)/2 {
			sh.admit(&n, i, pass{c.term, 2 * c.term})
			emit("confirmQuorum", k, false, n, "")
		}
	}
}

// welcome lets the newcomer through the gate with no change of leader. Only the leader that added
// it may do that, only once, and only after a commit. A campaign has too few entries to spend one
// on that commit, so the model also accepts a majority that is still in the leader's term.
func (sh shape) welcome(s gate, i int, emit step[gate]) {
	me := s.replicas[i]
	if !sh.newcomer || !me.changing {
		return
	}
	if is("emptyMeansNew") {
		if me.log == 0 {
			sh.admit(&s, i, pass{})
			emit("enter", 0, false, s, "")
		}
		return
	}
	for _, leader := range s.replicas[:sh.replicas] {
		k := bits.TrailingZeros8(leader.runs)
		if leader.runs == 0 || !s.campaigns[k].elected || k != 0 && !is("anyLeaderWelcomes") || s.welcomed&leader.runs != 0 && !is("welcomeTwice") {
			continue
		}
		commits := me.barrier&s.counted&(2<<(2*k)) != 0 ||
			sh.majority(&s, leader.knows, func(r replica) bool { return r.restart == 0 && r.term == leader.term })
		if commits || is("welcomeWithoutCommit") {
			n := s
			violation := ""
			n.welcomed |= leader.runs
			if s.followed&leader.runs != 0 {
				violation = remembered
			}
			sh.admit(&n, i, pass{leader.term, 2 * leader.term})
			emit("welcome", k, false, n, violation)
		}
	}
}

// pollVoters lets a replica through the gate by a poll of all voters, of the old list or of the new
// one. For a replica that is already running, a poll only lowers a floor that no log reaches any
// more.
func (sh shape) pollVoters(s gate, i int, emit step[gate]) {
	me := s.replicas[i]
	if me.restart == 0 && (me.floor == 0 || is("floorNeverFalls") || sh.loses != 0 && !is("floorFallsInPlace")) {
		return
	}
	if sh.oneByOne && me.restart != 0 {
		sh.askOne(s, i, emit)
		return
	}
	for _, newList := range []bool{false, true} {
		n := s
		p, ok := sh.askAll(&n, i, newList)
		if ok && me.restart != 0 {
			if sh.logsLost(&n, newList, p.floor) {
				continue
			}
			p.term = max(p.term, sh.startTerm(&n, newList))
			sh.admit(&n, i, p)
			emit("pollVoters", 0, true, n, "")
		} else if ok && p.floor < me.floor {
			n.replicas[i].floor = p.floor
			emit("lowerFloor", 0, true, n, "")
		}
	}
}

// askAll polls the voters in one step. It asks no more replicas than the rules require, and it
// fails if one of them knows a later list of members.
func (sh shape) askAll(s *gate, i int, newList bool) (p pass, ok bool) {
	all := s.replicas[:sh.replicas]
	promoting := sh.change > 0 && !is("promotedNotAsked") && slices.ContainsFunc(all, func(r replica) bool { return !r.changing && r.log&s.changes != 0 })
	promoting = promoting || sh.heldByBucket(s)
	for j, r := range all {
		voter := sh.votes(r, newList)
		if j != i && !voter && !(r.changing && promoting) || is("noWait") && j == len(all)-1 && j != i {
			continue
		}
		if !newList && (r.knows || r.ignoresRemoved) && !is("ownListOnly") {
			return p, false
		}
		p.term = max(p.term, r.term+1)
		if voter && (sh.votes(r, r.knows) || is("floorFromALearner")) {
			p.floor = max(p.floor, s.position(r.log))
			all[j].ignoresRemoved = newList && sh.change < 0 && !is("removedIsHeard")
		}
	}
	return p, !newList || s.committed&s.changes != 0
}

// heldByBucket reports whether a poll of the old list is a cold start, and the bucket names the
// joining replica. A leader names it before it writes the promotion. A later leader takes the name
// out as soon as it has committed an entry without that promotion.
func (sh shape) heldByBucket(s *gate) bool {
	running := func(r replica) bool { return r.restart == 0 && s.position(r.log) >= r.floor }
	if !sh.moved || sh.change < 0 || is("noStoredList") || sh.majority(s, false, running) {
		return false
	}
	if s.changes&s.committed != 0 {
		return true
	}
	if s.changes == 0 {
		return false
	}
	proposed := s.campaigns[(bits.Len8(s.changes)-1)/2].term
	return s.position(s.counted)/2 <= proposed
}

// askOne polls the voters one at a time, so that anything can happen between their answers.
func (sh shape) askOne(s gate, i int, emit step[gate]) {
	number := s.replicas[i].restart - 1
	all := true
	for j, r := range s.replicas[:sh.replicas] {
		if n := s; r.told&(1<<number) == 0 {
			p := &n.polls[number]
			p.term = max(p.term, r.term+1)
			p.floor = max(p.floor, s.position(r.log))
			n.replicas[j].told = r.told | 1<<number
			all = false
			emit("tell", int(number), true, n, "")
		}
	}
	if all {
		sh.admit(&s, i, s.polls[number])
		emit("pollVoters", int(number), true, s, "")
	}
}

// admit lets a replica through the gate with a pass.
func (sh shape) admit(s *gate, i int, p pass) {
	r := &s.replicas[i]
	for j := range s.replicas {
		s.replicas[j].told &^= 1 << (r.restart - 1)
	}
	s.polls[r.restart-1] = pass{}
	r.restart = 0
	r.barrier = 0
	if sh.loses != 0 && (r.log == 0 || r.refill != 0) && !is("partLogCounts") {
		r.refill = p.floor
	}
	if !is("noFloor") {
		r.floor = p.floor
	}
	if !is("noTerm") {
		r.term = max(r.term, p.term)
	}
}
