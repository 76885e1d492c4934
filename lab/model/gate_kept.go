package model

import "math/bits"

// These shapes of the gate add replicas that stop while their processes go on, as on a full disk. A
// leader may then vouch that a cold start has lost nothing, and deletion is not paused.

const falseVouch = "a majority vouches although a commit is lost"

// fill stops a replica, which keeps its log and what its process remembers.
func (sh shape) fill(s gate, i int, emit step[gate]) {
	r := &s.replicas[i]
	if !sh.vouches || s.restarts == sh.restarts {
		return
	}
	if is("keptFromAdmission") && r.floor != 0 {
		r.kept = 0
	}
	s.restarts++
	r.restart = s.restarts
	r.runs = 0
	r.floor = 0
	r.ignoresRemoved = false
	emit("fill", 0, false, s, "")
}

// beginKeeping notes the count of cold starts at which a process first finds a voter's log at its floor.
func (sh shape) beginKeeping(r *replica) {
	atFloor := r.floor == 0 || is("keptFromAdmission")
	if sh.vouches && r.kept == 0 && r.restart == 0 && atFloor && sh.votes(*r, r.knows) {
		r.kept = r.term>>coldStartShift + 1
	}
}

// checkVouch checks what a leader could conclude from the voters' reports, once it has committed.
func (sh shape) checkVouch(s *gate, leader replica) (violation string) {
	k := bits.TrailingZeros8(leader.runs)
	if !sh.vouches || leader.runs == 0 || s.counted&(1<<(2*k)) == 0 {
		return ""
	}
	for lost := range 2 * int(s.stood) {
		other := s.campaigns[lost/2]
		if s.counted&^leader.log&(1<<lost) == 0 || other.term > leader.term {
			continue
		}
		// The leader's rows know of the cold starts up to the point where the two histories part.
		from := s.position((other.log|1<<(lost/2*2))&leader.log) / 2 >> coldStartShift
		vouches := func(r replica) bool {
			answered := r.restart == 0 && r.floor == 0 && r.term>>coldStartShift == leader.term>>coldStartShift
			return answered && r.kept != 0 && r.kept-1 <= from
		}
		if vouches(leader) && (sh.majority(s, leader.knows, vouches) || is("leaderAloneVouches")) {
			return falseVouch
		}
	}
	return ""
}
