package model

import (
	"math/bits"
	"slices"
)

// stop sends a replica to the gate with its own disk, an empty one, or any
// older log. That is more than a real rollback can do.
func (sh shape) stop(s gate, i int, emit step[gate]) {
	if s.restarts == sh.restarts {
		return
	}
	r := &s.replicas[i]
	s.restarts++
	r.restart = s.restarts
	r.runs = 0
	if sh.marks {
		sh.noteOutage(&s)
		sh.stopProcess(s, i, emit)
		r.marked = is("anyLogResumes")
	}
	r.floor = 0
	r.shuns = false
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

// survives is the gate's assumption: some voter's disk has all that is
// committed, and some voter of the old list still knows of a change.
func (sh shape) survives(s *gate) bool {
	changed := s.committed & s.changes
	all := s.replicas[:sh.replicas]
	return slices.ContainsFunc(all, func(r replica) bool {
		return sh.votes(r, changed != 0) && sh.votes(r, r.knows) && s.committed&^r.log == 0
	}) &&
		(is("oldListForgets") || slices.ContainsFunc(all, func(r replica) bool { return sh.votes(r, false) && changed&^r.log == 0 }))
}

// confirmQuorum lets a replica in once an entry written after its stop is committed,
// and then one of a later term.
func (sh shape) confirmQuorum(s gate, i int, emit step[gate]) {
	first := s.replicas[i].barrier & s.counted
	if is("noBarrier") {
		first = 1
	}
	for k, c := range s.campaigns {
		if n := s; first != 0 && s.counted&(1<<(2*k)) != 0 && c.term > s.position(first&-first)/2 {
			sh.admit(&n, i, pass{c.term, 2 * c.term})
			emit("vouch", k, false, n, "")
		}
	}
}

// welcome lets the newcomer in with no change of leader. Only the leader that
// added it does so, only once, and after a commit. A campaign has too few entries
// to spend one on that, so a majority that is still in its term will also do.
func (sh shape) welcome(s gate, i int, emit step[gate]) {
	me := s.replicas[i]
	if !sh.newcomer || !me.odd {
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

// pollVoters lets a replica in by the old list or the new. For one that runs, it
// only lowers a floor whose log is lost.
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
			p.term = max(p.term, sh.startTerm(&n, newList, p.floor))
			sh.admit(&n, i, p)
			emit("muster", 0, true, n, "")
		} else if ok && p.floor < me.floor {
			n.replicas[i].floor = p.floor
			emit("lowerFloor", 0, true, n, "")
		}
	}
}

// askAll asks no more replicas than the rules demand, and fails if one of them
// knows a later list.
func (sh shape) askAll(s *gate, i int, newList bool) (p pass, ok bool) {
	all := s.replicas[:sh.replicas]
	promoting := sh.change > 0 && !is("promotedNotAsked") && slices.ContainsFunc(all, func(r replica) bool { return !r.odd && r.log&s.changes != 0 })
	for j, r := range all {
		voter := sh.votes(r, newList)
		if j != i && !voter && !(r.odd && promoting) || is("noWait") && j == len(all)-1 && j != i {
			continue
		}
		if !newList && (r.knows || r.shuns) && !is("ownListOnly") {
			return p, false
		}
		p.term = max(p.term, r.term+1)
		if voter && (sh.votes(r, r.knows) || is("floorFromALearner")) {
			p.floor = max(p.floor, s.position(r.log))
			all[j].shuns = newList && sh.change < 0 && !is("removedIsHeard")
		}
	}
	return p, !newList || s.committed&s.changes != 0
}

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
		emit("muster", int(number), true, s, "")
	}
}

func (sh shape) admit(s *gate, i int, p pass) {
	r := &s.replicas[i]
	for j := range s.replicas {
		s.replicas[j].told &^= 1 << (r.restart - 1)
	}
	s.polls[r.restart-1] = pass{}
	r.restart = 0
	r.barrier = 0
	r.marked = false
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
