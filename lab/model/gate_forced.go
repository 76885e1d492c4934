package model

import "cmp"

// The model "force" checks the start gate around forced starts. Three nodes are turned off and on,
// and come back with their own disks, empty ones, or those from before the last forced start. An
// operator may force a start whenever the shard would offer that, even with no need.
//
// Once a start has been forced, only its history may commit, and it may lose nothing until the next.
//
// The model "gate" checks Raft's steps. So here an election and a commit are one step, and so are
// the rebuild of a replica and its promotion, except in the shapes with learners. There a replica
// waits for its vote, and a voter may be removed. Either may be left with the best log.
type forcedGate struct {
	nodes  [3]forceNode
	before [3]forceDisk // the disks as they were just before the last forced start

	forces    uint8 // how many starts were forced; the bucket's claims count them too
	committed uint8 // the last index that the latest history has committed
	written   bool  // the latest history has had its one write
	stopsLeft uint8

	forceShape
}

// A forceShape sets the bounds of the model.
type forceShape struct {
	stops, maxForces uint8 // how often a node is turned off, and how often a start is forced
	removals         uint8 // how many more voters may be removed
	learners         bool
}

var forceShapes = map[string]forceShape{
	"force":             {stops: 3, maxForces: 2},
	"forceLearner":      {stops: 1, maxForces: 1, removals: 1, learners: true},
	"largeForce":        {stops: 4, maxForces: 2},
	"largeForceLearner": {stops: 2, maxForces: 1, removals: 1, learners: true},
}

const (
	givenUpCommits = "a history that was given up commits again"
	lostAfterForce = "a write is lost with no forced start"
	passedOver     = "a forced start gives up a write that a log in reach has"
)

type forceNode struct {
	forceDisk
	off, running bool
	floor        logEnd
}

type forceDisk struct {
	id     uint8      // of its replica, or 0
	heard  memberList // the latest that the node has heard of
	log    logEnd
	list   memberList // the latest in its log
	refill logEnd     // the floor that it must reach, having begun with an empty log
}

// A logEnd is a position in a log, with the count of forced starts in place of the term.
type logEnd struct{ forced, index uint8 }

func (a logEnd) before(b logEnd) bool {
	return a.forced < b.forced || a.forced == b.forced && a.index < b.index
}

type memberList struct {
	version logEnd
	ids     [3]uint8 // of the replica on each node, or 0
	learner [3]bool
	history uint8 // which forced start it really comes from; only the checks know that
}

func (l memberList) supersedes(old memberList) bool {
	if is("rankByIndex") {
		return old.version.index < l.version.index
	}
	return old.version.before(l.version)
}

func (l memberList) votes(node int) bool { return l.ids[node] != 0 && !l.learner[node] }

func (l memberList) majority(counts func(node int) bool) bool {
	margin := 0
	for i := range l.ids {
		if l.votes(i) && counts(i) {
			margin++
		} else if l.votes(i) {
			margin--
		}
	}
	return margin > 0
}

func newForcedGate(shape forceShape) forcedGate {
	s := forcedGate{committed: 1, stopsLeft: shape.stops, forceShape: shape}
	founders := memberList{version: logEnd{index: 1}, ids: [3]uint8{1, 1, 1}}
	for i := range s.nodes {
		s.nodes[i] = forceNode{forceDisk: forceDisk{id: 1, heard: founders, log: founders.version, list: founders}, running: true}
	}
	return s
}

func forceNext(s forcedGate, emit step[forcedGate]) {
	for i, node := range s.nodes {
		if node.off {
			s.boot(i, emit)
			continue
		}
		if n := s; s.stopsLeft > 0 {
			n.stopsLeft--
			n.nodes[i] = forceNode{forceDisk: node.forceDisk, off: true}
			emit("turnOff", i, false, n, "")
		}
		if n := s; s.latestList().supersedes(node.heard) {
			n.hear(i, s.latestList())
			emit("hear", i, true, n, "")
		}
		if node.running {
			s.lead(i, emit)
		} else {
			s.poll(i, emit)
		}
		s.forceStart(i, emit)
	}
}

func (s forcedGate) boot(i int, emit step[forcedGate]) {
	s.nodes[i].off = false
	emit("boot", i, true, s, "")
	s.nodes[i].forceDisk = forceDisk{}
	emit("bootEmpty", i, false, s, "")
	if s.forces > 0 {
		s.nodes[i].forceDisk = s.before[i]
		emit("bootFromBeforeTheForce", i, false, s, "")
	}
}

// latestList returns the latest list that any node which is on has heard of.
func (s *forcedGate) latestList() (latest memberList) {
	for _, node := range s.nodes {
		if !node.off && node.heard.supersedes(latest) {
			latest = node.heard
		}
	}
	return latest
}

// hear tells a node of a later list. It gives its replica up if the list has another, or if a
// forced start has dropped it. A replica that a leader has removed only stops.
func (s *forcedGate) hear(i int, l memberList) {
	if node := s.nodes[i]; l.ids[i] == 0 && node.log.index > 0 && node.log.forced == l.version.forced {
		s.nodes[i] = forceNode{forceDisk: node.forceDisk}
	} else if node.id != l.ids[i] {
		s.nodes[i] = forceNode{forceDisk: forceDisk{id: l.ids[i]}}
	}
	s.nodes[i].heard = l
}

// A forcePoll is what the voters of the latest list say.
type forcePoll struct {
	best   logEnd
	passes bool // every voter has answered, and their logs are enough
}

func (s *forcedGate) pollOf(l memberList) forcePoll {
	p := forcePoll{passes: true}
	for i, node := range s.nodes {
		if !l.votes(i) {
			continue
		}
		p.passes = p.passes && !node.off && node.heard == l
		if !node.off && node.id == l.ids[i] && !node.list.learner[i] && p.best.before(node.log) {
			p.best = node.log
		}
	}
	for i, node := range s.nodes {
		knowsBetter := !node.off && node.id != 0 && node.id == l.ids[i] && p.best.before(node.log)
		p.passes = p.passes && !knowsBetter
	}
	usable := func(i int) bool {
		node := s.nodes[i]
		if node.log.before(node.refill) {
			return !p.best.before(node.refill)
		}
		return node.log.index > 0 && (node.log.forced >= p.best.forced || is("earlierEraIsUsable"))
	}
	hasTheList := p.best.index >= l.version.index && p.best.forced >= l.version.forced
	p.passes = p.passes && hasTheList && l.majority(usable)
	return p
}

// survivor returns the first node that has the best log in reach, or -1. A tie goes to a voter. A
// node that has heard of a forced start has set aside what that gave up.
func (s *forcedGate) survivor(l memberList) int {
	survivor := -1
	var best logEnd
	for i, node := range s.nodes {
		member := node.id == l.ids[i]
		counts := member || node.log.forced == l.version.forced && l.ids[i] == 0
		if is("onlyVotersSurvive") {
			counts = member && l.votes(i)
		} else if is("onlyMembersSurvive") {
			counts = member
		}
		winsTie := survivor >= 0 && best == node.log && member && l.votes(i) && !l.votes(survivor)
		if !node.off && counts && (best.before(node.log) || winsTie) {
			best = node.log
			survivor = i
		}
	}
	return survivor
}

// poll lets a replica through the gate. The gate assumes that a node which returns can reach one
// that has heard of the last forced start.
func (s forcedGate) poll(i int, emit step[forcedGate]) {
	l := s.latestList()
	informed := is("returnsUnseen")
	for _, node := range s.nodes {
		informed = informed || !node.off && node.heard.history == s.forces
	}
	if p := s.pollOf(l); l.ids[i] != 0 && informed && p.passes {
		s.admit(i, p.best)
		emit("pollVoters", i, true, s, "")
	}
}

func (s *forcedGate) admit(i int, floor logEnd) {
	node := &s.nodes[i]
	node.running = true
	if node.log.before(floor) {
		node.floor = floor
	}
	if node.log.index == 0 {
		node.refill = floor
	}
}

// lead offers the commits of a replica with each majority that would elect it.
func (s forcedGate) lead(i int, emit step[forcedGate]) {
	leader := s.nodes[i]
	for quorum := range 8 {
		in := func(j int) bool { return quorum&(1<<j) != 0 }
		elected := in(i) && leader.list.votes(i) && leader.list.majority(in)
		for j, node := range s.nodes {
			votes := node.running && node.id == leader.list.ids[j] && node.heard.ids[i] == leader.id &&
				!leader.log.before(node.log) && !leader.log.before(node.floor)
			elected = elected && (votes || !in(j))
		}
		if !elected {
			continue
		}
		violation := ""
		if leader.list.history != s.forces {
			violation = givenUpCommits
		} else if leader.log.index < s.committed {
			violation = lostAfterForce
		}
		caughtUp := s.commit(in, leader.log, leader.list)
		emit("commit", i, true, caughtUp, violation)

		next := logEnd{leader.log.forced, leader.log.index + 1}
		if !s.written {
			n := s.commit(in, next, leader.list)
			n.written = true
			emit("write", i, false, n, "")
		}
		for j, node := range s.nodes {
			s.changeVote(in, i, j, emit)
			switch {
			case node.off || node.running || node.heard != leader.list:
			case leader.list.ids[j] == 0:
				n := s.addVoter(in, j, next, leader.list)
				emit("addVoter", j, true, n, "")
			default:
				n := caughtUp
				n.admit(j, leader.log)
				emit("confirmQuorum", j, true, n, "")
			}
		}
	}
}

// changeVote offers a leader's promotion of a learner, or its removal of a voter.
func (s forcedGate) changeVote(in func(int) bool, leader, j int, emit step[forcedGate]) {
	l := s.nodes[leader].list
	l.version = s.nodes[leader].log
	l.version.index++
	switch {
	case l.learner[j]:
		l.learner[j] = false
		emit("promote", j, false, s.commit(in, l.version, l), "")
	case l.votes(j) && j != leader && s.removals > 0:
		l.ids[j] = 0
		s.removals--
		n := s.commit(in, l.version, l)
		n.nodes[j].running = n.nodes[j].running && !in(j)
		emit("remove", j, false, n, "")
	}
}

// commit gives a log to some replicas.
func (s forcedGate) commit(in func(int) bool, log logEnd, l memberList) forcedGate {
	s.committed = log.index
	for j, node := range s.nodes {
		if !in(j) {
			continue
		}
		s.nodes[j] = forceNode{forceDisk: forceDisk{id: cmp.Or(l.ids[j], node.id), heard: node.heard, log: log, list: l}, running: true}
		if l.supersedes(node.heard) {
			s.nodes[j].heard = l
		}
	}
	return s
}

// addVoter rebuilds a replica on a node, under an ID that none has had.
func (s forcedGate) addVoter(in func(int) bool, j int, log logEnd, l memberList) forcedGate {
	l.version = log
	l.ids[j] = log.forced<<4 + log.index
	l.learner[j] = s.learners
	if is("keepsItsID") {
		l.ids[j] = 1
	}
	return s.commit(func(k int) bool { return in(k) || k == j }, log, l)
}

// forceStart makes the best log that can be reached the shard's history, with its replica as the only voter.
func (s forcedGate) forceStart(i int, emit step[forcedGate]) {
	l := s.latestList()
	p := s.pollOf(l)
	node := s.nodes[i]
	if s.forces == s.maxForces || p.passes || s.survivor(l) != i || node.heard != l {
		return
	}
	majorityRuns := l.majority(func(j int) bool { return s.nodes[j].running })
	if s.learners && majorityRuns && !is("forcesBesideAMajority") {
		return
	}
	violation := ""
	for j, other := range s.nodes {
		s.before[j] = other.forceDisk
		if !other.off && other.heard == l && node.log.before(other.log) {
			violation = passedOver
		}
	}
	s.forces++
	number := s.forces
	if is("noClaim") {
		number = l.version.forced + 1
	}
	alone := memberList{version: logEnd{number, node.log.index + 1}, history: s.forces}
	alone.ids[i] = node.id
	s.nodes[i] = forceNode{forceDisk: forceDisk{id: node.id, heard: alone, log: alone.version, list: alone}}
	s.committed = alone.version.index
	s.written = false
	emit("force", i, false, s, violation)
}
