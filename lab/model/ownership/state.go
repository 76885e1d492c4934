package ownership

import "math/bits"

// keys is a set of layers. On shard A, P is a root, C is its child and G is the
// child of C. X, Y and Z are new children of P: X and Y are the first block of
// serials, and Z is the second. On shard B, L is a link to P, and D is its child.
type keys uint8

const (
	P keys = 1 << iota
	C
	G
	X
	Y
	Z
	L
	D
)

const (
	keyNames = "PCGXYZLD"
	shardA   = 0
	shardB   = 1
)

var (
	ofShard  = [2]keys{P | C | G | X | Y | Z, L | D}
	ofBucket = [2]keys{C | X | Z | D, P | G | Y} // when there are two
	children = [8]keys{0: C | X | Y | Z, 1: G, 6: D}
)

func (k keys) index() int { return bits.TrailingZeros8(uint8(k)) }

// each yields the members of a set.
func (k keys) each(yield func(keys) bool) {
	for ; k != 0; k &= k - 1 {
		if !yield(k & -k) {
			return
		}
	}
}

// chain adds the ancestors on the same shard.
func (k keys) chain() keys {
	for i := 7; i >= 0; i-- {
		if k&children[i] != 0 {
			k |= 1 << i
		}
	}
	return k
}

// A point is a commit, as an ownership record names it: by its epoch's random value and its number.
// It is also the whole content of the record, and therefore its ETag. Zero means that there is no
// record.
type point uint8

// A round is one attempt to read, judge and write a shard's records.
type round struct {
	late    bool     // the first read began after the time of the wait was over
	reads   uint8    // how many buckets have answered
	read    [2]point // what each bucket answered
	names   point    // what is being written; zero before the judgement
	written uint8    // the buckets that have accepted it, as bits
	covers  keys     // what was condemned at that point
	answers bool     // the lasting pin was waiting for its answer at that point
}

const (
	unused = iota
	off
	running
)

// These are the phases of a salvage. No node runs during the first two. A doubt is modelled as the last.
const (
	normal   = iota
	fencing  // it has not yet replaced the record
	scanning // it has not yet checked the bucket and the links
	paused   // it grants, and waits for the operator to resume deletion
)

// A history is one sequence of commits of one shard, with its present leader. The model assumes
// that Raft is correct, so a commit is one step.
type history struct {
	status, shard, cluster uint8

	// These fields are the catalog, which is copied with the disks.
	head                  point
	open, live, condemned keys
	held                  keys // by a hold or a snapshot; on shard A, L is the link's hold on P
	ranges                keys // the IDs that it believes it has issued
	missing               keys // the layers and links that are marked, because an object seemed to be missing
	unaccounted           keys // objects that it has found, and never issued
	shown                 keys // the findings that come before the serial which the operator was shown
	foreign, owned        bool
	unchecked             bool  // it has not found its history in the record since a cold start
	waitsSince            point // its last commit before that start, while the wait lasts
	waited                uint8 // how much of that wait has passed, in steps; see waitLength
	lasting               keys  // the pin that is never released
	promised              bool  // a record that is complete or final may be in the bucket
	recovery              uint8

	// These fields are in the memory of its processes, and are lost when they stop.
	round         round
	cleared       keys // what the record allows it to delete
	next          keys // the next serial of its block
	stopping      bool
	unanswered    bool // the lasting pin waits for a record
	waitsForStore bool // its setting

	// These are ghost variables, which only the properties read.
	issued, dropped, gone keys
	underMark             keys  // what lay under its link when that was marked
	warm                  bool  // it has written since it started
	linkGrant             point // the commit on shard A that the link rests on
}

// A write is a conditional PUT that its sender has given up on. It can land at
// any time, and any number of times.
type write struct {
	shard, store uint8
	ifMatch, to  point
	overtaken    bool // ghost: the record has had another value since
}

type state struct {
	before   [16]uint16 // for each point, the points at or before it
	final    uint16     // the points that are marked as a clean stop
	complete uint16     // the points that are marked as complete
	h        [4]history
	deposed  struct {
		of    uint8 // its history, plus one
		head  point
		round round
	}
	record           [2][3]point // by shard and store; store 2 is a private copy of bucket 0
	late             [2]write
	objects          keys
	uploads, deletes keys // sent, and able to land for ever
	blocks           uint8

	// These are ghost variables, which only the properties read.
	points         uint8
	clock          [2]uint8
	used           keys // IDs that any history has issued
	writes, epochs uint8
	resumed        bool
	copyLacksPin   bool
	cut            bool  // the one power cut has happened
	pinned, told   bool  // the lasting pin has been granted, and its client has been told
	conceded       keys  // unaccounted objects that the operator saw and gave up
	erased         point // what the record of shard A said before somebody deleted it
	erasures       uint8
	bad            uint8
}

func (s *state) contains(head, p point) bool { return p != 0 && s.before[head]>>p&1 != 0 }

// after makes a new point that follows p in the same history.
func (s *state) after(p point) point {
	s.points++
	s.before[s.points] = s.before[p] | 1<<s.points
	return point(s.points)
}

// renumber forgets the points that nothing refers to, and numbers the others in a fixed order. That
// keeps the model finite without any bound on the number of commits or epochs.
func (s *state) renumber() {
	var now [16]point
	var n point
	visit := func(p *point) {
		if *p != 0 {
			if now[*p] == 0 {
				n++
				now[*p] = n
			}
			*p = now[*p]
		}
	}
	visitRound := func(r *round) {
		visit(&r.read[0])
		visit(&r.read[1])
		visit(&r.names)
	}
	for i := range s.h {
		if h := &s.h[i]; h.status != unused {
			visit(&h.head)
			visit(&h.linkGrant)
			visit(&h.waitsSince)
			visitRound(&h.round)
		}
	}
	visit(&s.erased)
	visit(&s.deposed.head)
	visitRound(&s.deposed.round)
	for i := range 2 {
		visit(&s.late[i].ifMatch)
		visit(&s.late[i].to)
		for j := range 3 {
			visit(&s.record[i][j])
		}
	}
	var before [16]uint16
	var final, complete uint16
	for p := 1; p <= int(s.points); p++ {
		final |= s.final >> p & 1 << now[p] &^ 1
		complete |= s.complete >> p & 1 << now[p] &^ 1
		for rest := s.before[p]; rest != 0 && now[p] != 0; rest &= rest - 1 {
			before[now[p]] |= 1 << now[bits.TrailingZeros16(rest)] &^ 1
		}
	}
	s.before = before
	s.final = final
	s.complete = complete
	s.points = uint8(n)
}
