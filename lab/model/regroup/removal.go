package regroup

import "math/bits"

// These additions to the model "regroup" check when others' holds need not wait for a removed voter (G2).
//
// Four voters that restart one by one have too many states. So the only fault is one crash of all nodes, or of
// all but one, after which some disks may be bad. The removed voter never leads, but may take any other step.

type removalShape struct {
	removes bool // the shape has that crash, and a committed list stays known even if every disk forgets it
	writes  bool // the first group makes one write, and the search ends at a later group's first leader
}

// noteCommits records what must outlast the disks.
func (sh regroupShape) noteCommits(s *regroup, rows log) {
	if change := rows.end().lastChange; sh.removes && change > max(1, s.announced.length()) {
		s.announced = rows.prefix(change)
	}
	s.written = s.written || sh.writes && rows.end().pinned
}

// regrouped returns the log of the leader at which the search ends, or 0.
func (sh regroupShape) regrouped(s *regroup) log {
	for i := range sh.nodes {
		if r := &s.nodes[i]; sh.writes && r.leads && r.group > 0 {
			return r.log
		}
	}
	return 0
}

// crash happens once the removal is committed. A trace shows the node that runs on.
func (sh regroupShape) crash(s regroup, offer step[regroup]) {
	if s.announced == 0 || s.crashed || sh.mistaken {
		return
	}
	s.crashed = true
	for spared := range sh.nodes + 1 {
		sh.crashFrom(s, 0, spared, sh.badDisks, offer)
	}
}

// crashFrom stops the nodes from i on, with each choice of up to bad disks.
func (sh regroupShape) crashFrom(s regroup, i, spared int, bad uint8, offer step[regroup]) {
	if i == sh.nodes {
		offer("crash", spared, false, s, "")
		return
	}
	if i == spared {
		sh.crashFrom(s, i+1, spared, bad, offer)
		return
	}
	on := func(disk replica, left uint8) {
		n := s
		n.stop(i, disk)
		sh.crashFrom(n, i+1, spared, left, offer)
	}
	r := s.nodes[i]
	on(r, bad)
	if bad == 0 {
		return
	}
	on(replica{refilling: true}, bad-1)
	for l := r.log; l != 0 && !sh.onlyEmpty; l = l.end().before {
		on(replica{log: l, rows: r.rows.shared(l), term: l.end().term}, bad-1)
	}
}

// claimsFreely reports whether any nodes may make the first claim now, even if it is not needed.
func (sh regroupShape) claimsFreely(s *regroup) bool {
	if !sh.removes || s.group > 0 {
		return false
	}
	if sh.mistaken {
		return s.announced != 0
	}
	return s.crashed || sh.nodes == 3
}

// hearOfRemoval lets the removed voter learn that it may no longer stand.
func (sh regroupShape) hearOfRemoval(s regroup, i int, offer step[regroup]) {
	r := &s.nodes[i]
	if s.announced == 0 || !sh.dead.has(i) || !r.running {
		return
	}
	if r.log.contains(s.announced) && s.announced.contains(r.rows) {
		r.rows = s.announced
		offer("hearOfRemoval", i, false, s, "")
	}
}

// strandsACommit reports whether the removed one of three voters may have the last copy of a commit.
func (sh regroupShape) strandsACommit(s *regroup, listed set) bool {
	remaining := s.announced.end().voters
	if !s.head.lacksChangeOf(s.announced) || bits.OnesCount8(uint8(remaining)) != 2 {
		return false
	}
	doubtful := sh.stranded(s, listed)
	for i := range sh.nodes {
		if listed.has(i) && s.nodes[i].running && !is("trustsARunningRemovedVoter") {
			doubtful |= one(i)
		}
	}
	return doubtful&^remaining != 0 && !is("ignoresTheRemovedOfThree")
}

// write can follow a removal at once. The earlier list then commits both, perhaps with the removed voter's help.
func (sh regroupShape) write(s regroup, i int, offer step[regroup]) {
	r := s.nodes[i]
	if !sh.writes || s.crashed || r.log.end().pinned {
		return
	}
	if sh.followers(&s, i).majorityOf(r.voters()) {
		sh.propose(&s, i, r.log.add(r.term, pinEntry))
		offer("write", i, false, s, "")
	}
}

// excused returns the head's voter whose consent others' holds do not need, if there is one.
func (sh regroupShape) excused(s *regroup, listed set) set {
	if !s.head.lacksChangeOf(s.announced) || is("waitsForTheRemovedVoter") {
		return 0
	}
	remaining := s.announced.end().voters
	if bits.OnesCount8(uint8(remaining)) < 3 && !is("excusesOneOfThree") {
		return 0
	}
	for i := range sh.nodes {
		r := &s.nodes[i]
		if listed.has(i) && r.counts(i) && r.log.position() >= s.announced.position() {
			if is("excusesAnyVoter") {
				return s.head.end().voters
			}
			return s.head.end().voters &^ remaining
		}
	}
	return 0
}
