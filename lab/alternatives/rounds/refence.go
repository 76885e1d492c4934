//go:build alternatives

package rounds

import "slices"

// The model "refence" has three shards, a crashed holder whose requests are still on their way, and
// that holder's fence. Any shard may be forced to start. The rows are always written in the same
// order, so a forced start only says how many of them are lost, and needs no copy of a disk.
type refence struct {
	rounds
	forcesLeft        uint8
	fenced, hold, had [3]bool // had: a hold that a force can bring back
	task              [3]bool
	known, driving    bool    // on shard 0: it lists the holder; it is still delivering the fence
	sent              bool    // RefuseHolder has been sent, and stays deliverable
	refuses           [3]bool // the replies to that call
	turn              uint8   // the coordinator's place in twoRounds
	// kept says that, ever since the fence was recorded, some shard has had it. standing says that
	// it has also been acknowledged or has survived a forced start, and so must be obeyed.
	kept, standing bool
}

const fencedGrant = "grant to a fenced holder"

func newRefence() refence { return refence{rounds: rounds{shards: 3}, forcesLeft: 3, known: true} }

func refenceNext(s refence, emit step[refence]) {
	n := s
	do := func(name string, i int, fair bool) {
		emit(name, i, fair, n, "")
		n = s
	}
	for i := range 3 {
		if !s.fenced[i] && s.grants(i) {
			v := ""
			if s.standing && s.promised(i) {
				v = fencedGrant
			}
			if i == 2 { // holds on one shard are enough
				n.hold[i] = true
				n.had[i] = true
			}
			emit("grant", i, false, n, v)
			n = s
		}
		if s.fenced[i] {
			n.hold[i] = false
			do("drain", i, true)
		}
		for lost := range 4 {
			if s.forcesLeft > 0 {
				n.force(i, lost)
				do([]string{"force", "forceLosingTheDrive", "forceLosingTheFence", "forceLosingAll"}[lost], i, false)
			}
		}
		n.passSteps(i, do)
	}
	n.fenceSteps(do)
	n.coordinate(do)
}

// force takes a shard back in time. If lost is 1, it forgets that it had released the hold and
// delivered the fence. If lost is 2, it forgets the fence too. If lost is 3, it also forgets the
// holder and its hold.
func (s *refence) force(i, lost int) {
	s.forcesLeft--
	s.fenced[i] = s.fenced[i] && lost < 2
	s.task[i] = false
	s.hold[i] = lost == 0 && s.hold[i] || lost%3 != 0 && s.had[i]
	if i == 0 {
		s.driving = s.fenced[0] && (s.driving || lost == 1)
		s.known = s.known && lost < 3
		s.refuses = [3]bool{}
	}
	s.kept = s.kept && s.fenced != [3]bool{}
	s.standing = s.kept
	s.recovering[i] = true
	s.lastForced = uint8(i)
	s.noteChange(i)
}

func (s *refence) fenceSteps(do taker) {
	switch {
	case !s.fenced[0]: // only a holder that is listed is sure to be fenced
		fair := s.known
		s.fenced[0] = true
		s.known = true
		s.driving = true
		s.kept = true
		do("recordFence", 0, fair)
	case !s.driving:
		s.standing = true
		s.kept = true
		do("fenceReply", 0, false)
	case s.refuses[1] && s.refuses[2]:
		s.driving = false
		s.refuses = [3]bool{}
		do("driven", 0, true)
	default:
		s.sent = true
		do("drive", 0, true)
	}
	for i := 1; i < 3 && s.sent; i++ {
		fair := s.driving
		s.fenced[i] = true
		s.refuses[i] = s.driving
		do("refuse", i, fair)
	}
}

// A turn is one step of a pass. A shard tells another shard about its fences. If from and to are
// the same, the shard reports its stamp.
type turn struct{ from, to int }

// twoRounds lists every step of two rounds. Here a pass changes other shards, so the order of the
// passes matters.
func twoRounds() []turn {
	zero := []turn{{0, 1}, {0, 2}, {0, 0}}
	others := []turn{{1, 0}, {1, 1}, {2, 0}, {2, 2}}
	if is("shard0First") {
		return slices.Concat(zero, others, zero, others)
	}
	return slices.Concat(others, zero, others, zero)
}

// noteChange records that a shard's stamp has changed. Between the shard's two reports, that makes
// the rounds start again. After them, it only makes the shard ignore the message to finish.
func (s *refence) noteChange(i int) {
	s.finish[i] = false
	if s.heard[i] == passing {
		s.turn = 0
		s.heard = [3]uint8{}
	} else if s.heard[i] == passed {
		s.heard[i] = changedSince
	}
}

func (s *refence) coordinate(do taker) {
	fair := !s.recovered()
	turns := twoRounds()
	t := turns[s.turn]
	s.turn++
	if t.from != t.to {
		s.tell(t)
	} else {
		s.heard[t.from]++
		if t.from == 2 {
			s.task[2] = true
			s.known = s.known || s.hold[2] && is("holdersOnlyInAPass")
		}
	}
	if int(s.turn) == len(turns) {
		s.sendFinishes()
		s.turn = 0
	}
	do("passStep", t.from, fair)
	s.turn = 0
	s.heard = [3]uint8{}
	do("startAgain", 0, true)
}

func (s *refence) passSteps(i int, do taker) {
	if i > 0 { // in some other coordinator's round
		s.tell(turn{0, i})
		do("tell", i, false)
		s.tell(turn{i, 0})
		do("tellShard0", i, false)
	}
	if s.task[i] && s.hold[i] && !is("holdersOnlyInAPass") {
		s.known = true
		do("resyncTellsHolder", i, true)
	}
	if s.finish[i] {
		s.deliverFinish(i)
		do("finish", i, true)
	}
}

func (s *refence) tell(t turn) {
	if !s.fenced[t.from] || s.fenced[t.to] || t.from == 0 && is("shard0TellsNobody") || t.to == 0 && is("nobodyTellsShard0") {
		return
	}
	s.fenced[t.to] = true
	if t.to == 0 {
		s.known = true
		s.driving = !is("toldNotDriven")
	}
}

func refenceClean(s refence) bool { return s.recovered() && s.hold == [3]bool{} }
