package model

import (
	"cmp"
	"math/bits"
	"slices"
)

// The model "gate" checks the start gate, which docs/internals/replication.md explains. It is a
// simplified Raft whose replicas restart and may forget what they had written.
//
// A campaign is one candidacy, together with the time as leader that it may win. A leader writes
// one entry when it is elected, and may write one more. A follower copies the leader's whole log in
// one step. Votes and acknowledgements stay counted whatever happens to their sender.
//
// Replicas are interchangeable, so the state keeps them sorted. That is why a trace names only
// campaigns, and never replicas.
type gate struct {
	replicas  [5]replica
	campaigns [4]campaign
	polls     [4]pass // the polls of all voters that are under way, by the number of the restart
	stood     uint8
	restarts  uint8

	counted   entries // entries that their own leader has counted as being on a majority
	committed entries // the counted entries, and all entries before them
	changes   entries // entries that change the list of members
	informed  entries // entries written by a leader that knew the new list

	welcomed uint8 // these campaigns have let the newcomer in
	followed uint8 // the newcomer has acknowledged an entry to these, before or after a restart

	wiped      uint8 // how many disks were emptied; see gate_starts.go
	rolledBack bool  // whether a disk was replaced by an older one

	// A majority was last stopped before campaign coldFrom. That campaign and all later ones must
	// count at least coldStarts cold starts; see gate_starts.go.
	coldFrom, coldStarts uint8
}

const (
	twoLeaders = "two leaders in one term"
	lostWrite  = "a leader lacks a committed write"
	remembered = "a leader remembers what a running replica has forgotten"
)

// entries is a set of log entries. Campaign k writes bits 2k and 2k+1.
type entries = uint8

type replica struct {
	changing       bool  // it is the one that joins or leaves
	term, floor    uint8 // the floor is a value of gate.position
	log            entries
	refill         uint8 // the floor that it must reach, having begun with an empty log
	knows          bool  // its log says that the new list is committed
	ignoresRemoved bool  // it has heard so, and ignores the replica that has left

	kept uint8 // one more than the count of cold starts since which it has kept its log; see gate_kept.go

	restart uint8   // while the replica is at the gate, the number of its restart plus one
	barrier entries // entries that were written to confirm the quorum since it stopped
	runs    uint8   // the campaign in which it is candidate or leader, as a bit
	voted   uint8   // the campaigns for which it has voted, as bits
	acked   entries
	told    uint8 // the polls that it has answered, as bits
}

type campaign struct {
	term    uint8
	elected bool
	log     entries // its log at the moment of its election
}

// A pass is what lets a replica through the gate: the term that it must take, and its floor.
type pass struct{ term, floor uint8 }

// A shape sets the bounds of one model of the gate, and says which faults it has.
type shape struct {
	replicas            int
	campaigns, restarts uint8
	// writers is how many of the first campaigns may write a second entry.
	writers int
	// change is +1 if the changing replica may be promoted to a voter, and -1 if it may be removed.
	change int
	// newcomer makes the changing replica begin at the gate, as one that the first leader has just
	// added.
	newcomer bool
	// leap is how many terms a candidate may advance at once, which stands for elections that
	// failed.
	leap uint8
	// oneByOne lets anything happen between the answers to a poll.
	oneByOne bool
	// loses lets the disks lose committed writes, in these ways (gate_starts.go).
	loses losses
	// outages checks that a stop of a majority is followed by a cold start (gate_starts.go).
	outages bool
	// vouches lets processes outlive their replicas, and vouch for their logs (gate_kept.go).
	vouches bool
	// moved lets every voter of the old list forget the change, so that only the bucket knows of it.
	moved bool
}

var shapes = map[string]shape{
	"gate3":           {replicas: 3, campaigns: 3, restarts: 2, writers: 1, leap: 2},
	"gate3busy":       {replicas: 3, campaigns: 3, restarts: 1, writers: 3, leap: 2},
	"gate5":           {replicas: 5, campaigns: 3, restarts: 1, writers: 1, leap: 2},
	"gate1to2":        {replicas: 2, campaigns: 3, restarts: 2, writers: 3, leap: 1, change: +1},
	"gate3to4":        {replicas: 4, campaigns: 2, restarts: 2, writers: 1, leap: 1, change: +1},
	"gate4to3":        {replicas: 4, campaigns: 3, restarts: 1, writers: 1, leap: 2, change: -1},
	"moved1to2":       {replicas: 2, campaigns: 3, restarts: 3, writers: 3, leap: 1, change: +1, moved: true},
	"moved2to3":       {replicas: 3, campaigns: 2, restarts: 3, writers: 2, leap: 1, change: +1, moved: true},
	"largeMoved3to2":  {replicas: 3, campaigns: 2, restarts: 3, writers: 2, leap: 1, change: -1, moved: true},
	"largeMoved3to4":  {replicas: 4, campaigns: 2, restarts: 3, writers: 1, leap: 1, change: +1, moved: true},
	"gateNew3":        {replicas: 3, campaigns: 3, restarts: 2, writers: 1, leap: 2, change: +1, newcomer: true},
	"gateNew4":        {replicas: 4, campaigns: 2, restarts: 2, writers: 2, leap: 1, change: +1, newcomer: true},
	"starts3":         {replicas: 3, campaigns: 3, restarts: 3, writers: 1, leap: 1, loses: emptyDisks},
	"starts3old":      {replicas: 3, campaigns: 3, restarts: 2, writers: 1, leap: 1, loses: emptyDisks | oldDisks},
	"largeStarts4to3": {replicas: 4, campaigns: 3, restarts: 2, writers: 1, leap: 1, change: -1, loses: emptyDisks},
	"largeStarts3to4": {replicas: 4, campaigns: 2, restarts: 2, writers: 2, leap: 1, change: +1, loses: emptyDisks | oldDisks},
	"starts5":         {replicas: 5, campaigns: 2, restarts: 3, writers: 1, leap: 1, loses: emptyDisks},
	"outages3":        {replicas: 3, campaigns: 2, restarts: 3, writers: 1, leap: 1, loses: emptyDisks | oldDisks, outages: true},
	"kept3":           {replicas: 3, campaigns: 2, restarts: 4, writers: 1, leap: 1, loses: emptyDisks | oldDisks, vouches: true},
	"largeKept2to3":   {replicas: 3, campaigns: 2, restarts: 3, writers: 2, leap: 1, change: +1, loses: emptyDisks | oldDisks, vouches: true},
	"largeKept3":      {replicas: 3, campaigns: 3, restarts: 3, writers: 1, leap: 1, loses: emptyDisks | oldDisks, vouches: true},
	"largeKept3to4":   {replicas: 4, campaigns: 2, restarts: 3, writers: 1, leap: 1, change: +1, loses: oldDisks, vouches: true},
	"largeKept4to3":   {replicas: 4, campaigns: 3, restarts: 2, writers: 1, leap: 1, change: -1, loses: oldDisks, vouches: true},
	"largeKept5":      {replicas: 5, campaigns: 2, restarts: 3, writers: 1, leap: 1, loses: oldDisks, vouches: true},
	"largeOutages3":   {replicas: 3, campaigns: 3, restarts: 3, writers: 1, leap: 1, loses: emptyDisks | oldDisks, outages: true},
	"largeNew4":       {replicas: 4, campaigns: 3, restarts: 2, writers: 2, leap: 1, change: +1, newcomer: true},
	"large3":          {replicas: 3, campaigns: 3, restarts: 3, writers: 3, leap: 1},
	"large3slow":      {replicas: 3, campaigns: 3, restarts: 2, writers: 1, leap: 1, oneByOne: true},
	"large5":          {replicas: 5, campaigns: 3, restarts: 2, writers: 1, leap: 2},
	"large5terms":     {replicas: 5, campaigns: 4, restarts: 1, writers: 1, leap: 1},
	"large3to4":       {replicas: 4, campaigns: 3, restarts: 2, writers: 1, leap: 1, change: +1},
	"large3to4terms":  {replicas: 4, campaigns: 3, restarts: 1, writers: 1, leap: 2, change: +1},
	"large4to3":       {replicas: 4, campaigns: 3, restarts: 2, writers: 1, leap: 1, change: -1},
	"large4to5":       {replicas: 5, campaigns: 3, restarts: 1, writers: 1, leap: 2, change: +1},
}

// start returns the initial state, in which there is a leader whose first entry is on every disk.
func (sh shape) start() gate {
	s := gate{stood: 1, counted: 1, committed: 1, campaigns: [4]campaign{{term: 1, elected: true, log: 1}}}
	for i := range sh.replicas {
		s.replicas[i] = replica{term: 1, log: 1}
	}
	s.replicas[0].runs = 1
	s.replicas[sh.replicas-1].changing = sh.change != 0
	if sh.newcomer {
		s.replicas[sh.replicas-1] = replica{changing: true, restart: 1}
		s.restarts = 1
	}
	return sh.normalize(s)
}

func (sh shape) next(s gate, emit step[gate]) {
	normalized := func(name string, i int, fair bool, n gate, violation string) {
		emit(name, i, fair, sh.normalize(n), violation)
	}
	for i, r := range s.replicas[:sh.replicas] {
		if i > 0 && r == s.replicas[i-1] {
			continue
		}
		if r.restart == 0 {
			sh.raft(s, i, normalized)
			sh.stop(s, i, normalized)
			sh.fill(s, i, normalized)
			if violation := sh.checkVouch(&s, r); violation != "" {
				emit("vouch", 0, false, s, violation)
			}
			sh.refillPartly(s, i, normalized)
		} else {
			sh.confirmQuorum(s, i, normalized)
			sh.welcome(s, i, normalized)
		}
		sh.pollVoters(s, i, normalized)
	}
}

// position returns a number by which logs compare as they do in a Raft election.
func (s *gate) position(log entries) (at uint8) {
	for ; log != 0; log &= log - 1 {
		e := uint8(bits.TrailingZeros8(log))
		at = max(at, 2*s.campaigns[e/2].term+e%2)
	}
	return at
}

func (sh shape) votes(r replica, newList bool) bool { return !r.changing || newList == (sh.change > 0) }

func (sh shape) majority(s *gate, newList bool, counts func(replica) bool) bool {
	margin := 0
	for _, r := range s.replicas[:sh.replicas] {
		if sh.votes(r, newList) {
			margin--
			if counts(r) {
				margin += 2
			}
		}
	}
	return margin > 0
}

func (sh shape) mayStand(s *gate, c replica) bool {
	return c.restart == 0 && sh.votes(c, c.knows) && (s.position(c.log) >= c.floor || is("standsBelowFloor"))
}

func (sh shape) wouldVote(s *gate, r, c replica) bool {
	return r.restart == 0 && s.position(c.log) >= max(s.position(r.log), r.floor) && !(r.ignoresRemoved && c.changing)
}

// termsToStandIn returns the terms in which a replica may become a candidate. In shapes that lose
// writes, a poll can raise a term by more than failed elections would. There a candidate may also
// jump above any running replica's term.
func (sh shape) termsToStandIn(s *gate, c replica) (terms []uint8) {
	if s.stood == sh.campaigns || !sh.mayStand(s, c) {
		return nil
	}
	for leap := range sh.leap {
		terms = append(terms, c.term+leap+1)
	}
	for _, r := range s.replicas[:sh.replicas] {
		if sh.loses != 0 && r.restart == 0 && r.term>>coldStartShift > c.term>>coldStartShift {
			terms = append(terms, r.term+1)
		}
	}
	return terms
}

// raft offers the steps of a replica that runs.
func (sh shape) raft(s gate, i int, emit step[gate]) {
	r := s.replicas[i]
	for _, term := range sh.termsToStandIn(&s, r) {
		n := s
		k := int(s.stood)
		me := &n.replicas[i]
		me.term = term
		me.runs = 1 << k
		me.voted = r.voted | 1<<k
		n.campaigns[k].term = me.term
		n.stood = s.stood + 1
		violation := sh.count(&n, i)
		emit("stand", k, false, n, violation)
	}
	for j, c := range s.replicas[:sh.replicas] {
		if c.runs == 0 {
			continue
		}
		n := s
		k := bits.TrailingZeros8(c.runs)
		me := &n.replicas[i]
		name := "vote"
		switch elected := s.campaigns[k].elected; {
		case i == j:
			sh.write(s, i, emit)
			continue
		case elected && r.term <= c.term && !(r.ignoresRemoved && c.changing && !is("removedMayLead")):
			me.log = c.log
			me.acked = r.acked | c.log&(3<<(2*k))
			me.knows = r.knows || c.knows
			name = "follow"
			if sh.newcomer && r.changing && (k == 0 || is("anyLeaderWelcomes")) {
				n.followed |= c.runs
			}
		case !elected && r.term < c.term && sh.wouldVote(&s, r, c):
			me.voted |= c.runs
		default:
			continue
		}
		me.term = c.term
		me.runs = 0
		violation := sh.count(&n, j)
		emit(name, k, false, n, violation)
	}
}

// write offers a leader's second entry, which is either a user's write or the change of members.
func (sh shape) write(s gate, i int, emit step[gate]) {
	leader := s.replicas[i]
	k := bits.TrailingZeros8(leader.runs)
	e := entries(2) << (2 * k)
	if !s.campaigns[k].elected || leader.log&e != 0 || k >= sh.writers {
		return
	}
	s.append(i, e)
	for j, r := range s.replicas[:sh.replicas] {
		if r.restart != 0 && r.barrier&s.counted == 0 {
			s.replicas[j].barrier |= e
		}
	}
	n := s
	violation := sh.count(&n, i)
	emit("write", k, false, n, violation)
	n = s
	if sh.change != 0 && leader.log&s.changes == 0 && !leader.changing {
		n.changes |= e
		violation = sh.count(&n, i)
		emit("changeMembers", k, false, n, violation)
	}
}

func (s *gate) append(i int, e entries) {
	r := &s.replicas[i]
	r.log = r.log | e
	r.acked = r.acked | e
	if r.knows {
		s.informed |= e
	}
}

// count lets a candidate or leader count its votes and acknowledgements. It returns the safety
// property of Raft that is then violated, or "".
func (sh shape) count(s *gate, i int) (violation string) {
	c := &s.replicas[i]
	k := bits.TrailingZeros8(c.runs)
	if !s.campaigns[k].elected && sh.majority(s, c.knows, func(r replica) bool { return r.voted&c.runs != 0 }) {
		if slices.ContainsFunc(s.campaigns[:], func(other campaign) bool { return other.elected && other.term == c.term }) && s.wiped == 0 && !s.rolledBack {
			return twoLeaders
		}
		s.append(i, 1<<(2*k))
		s.campaigns[k].elected = true
		s.campaigns[k].log = c.log
	}
	for e := 2 * k; e < 2*k+2; e++ {
		if c.log&^s.counted&(1<<e) != 0 && sh.majority(s, c.knows, func(r replica) bool { return r.acked&(1<<e) != 0 }) {
			if sh.loses != 0 && !sh.vouches && violation == "" {
				violation = s.checkStarts(*c, e)
			}
			s.counted |= 1 << e
			s.committed |= c.log&^(3<<(2*k)) | 1<<e
			c.knows = c.log&s.committed&s.changes != 0
		}
	}
	if sh.loses != 0 {
		return violation
	}
	for e := range 2 * s.stood {
		for _, later := range s.campaigns {
			if s.counted&^later.log&(1<<e) != 0 && later.elected && later.term > s.campaigns[e/2].term {
				return lostWrite
			}
		}
	}
	return ""
}

// clean reports whether some replica could be elected. After writes are lost, an election can need
// one more pass through the gate than the shape allows, so shapes that lose writes do not check
// this.
func (sh shape) clean(s gate) bool {
	return sh.loses != 0 || slices.ContainsFunc(s.replicas[:sh.replicas], func(c replica) bool {
		return sh.mayStand(&s, c) && sh.majority(&s, c.knows, func(r replica) bool { return sh.wouldVote(&s, r, c) })
	})
}

// normalize forgets what can no longer matter and sorts the replicas, so that equivalent states
// compare as equal.
func (sh shape) normalize(s gate) gate {
	var electing uint8
	var pending, kept entries
	for _, r := range s.replicas[:sh.replicas] {
		kept |= r.log
		if k := bits.TrailingZeros8(r.runs); r.runs != 0 && s.campaigns[k].elected {
			pending |= 3 << (2 * k) &^ s.counted
		} else {
			electing |= r.runs
		}
	}
	for k, c := range s.campaigns {
		// A leader whose entry is on no disk can be forgotten. This assumes that no message and no
		// disk from its time comes back.
		if c.elected && kept&(1<<(2*k)) == 0 && !is("erasedLeaderReturns") && sh.loses == 0 || !c.elected && electing&(1<<k) == 0 {
			s.campaigns[k] = campaign{}
		}
	}
	for i := range sh.replicas {
		r := &s.replicas[i]
		r.voted = r.voted & electing
		r.acked = r.acked & pending
		if s.position(r.log) >= r.floor {
			r.floor = 0
		}
		if s.position(r.log) >= r.refill {
			r.refill = 0
		}
		sh.beginKeeping(r)
	}
	slices.SortFunc(s.replicas[:sh.replicas], func(a, b replica) int {
		return cmp.Or(cmp.Compare(a.rank(), b.rank()), cmp.Compare(a.refill, b.refill), cmp.Compare(a.kept, b.kept))
	})
	return s
}

func (r replica) rank() (rank uint64) {
	rank = uint64(r.term)<<56 | uint64(r.floor)<<48 | uint64(r.log)<<40 | uint64(r.barrier)<<32 | uint64(r.acked)<<24 |
		uint64(r.runs)<<20 | uint64(r.voted)<<16 | uint64(r.told)<<12 | uint64(r.restart)<<8
	for i, flag := range [...]bool{r.changing, r.knows, r.ignoresRemoved} {
		if flag {
			rank |= 1 << i
		}
	}
	return rank
}
