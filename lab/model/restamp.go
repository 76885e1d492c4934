package model

// One snapshot, two names for it on shard 0, and forced starts of either shard.

// nameRows has the rows of both shards. A force takes back those of one.
type nameRows struct {
	names [2]bool // on shard 0
	open  uint8   // the valid intent, or 0

	snapshot uint8 // on shard 1: absent, sealed or deleted
	prepare  uint8
}

// The steps of shard 0's pass.
const (
	toVoid = iota
	toScan
	toScanOn // only if it goes by name
	toPrepare
	toUnname
	toEnd
)

type prepareAgain struct {
	rounds
	forces forces[nameRows]
	nameRows
	published, hollow bool  // hollow: its chain is not whole
	namings           uint8 // how many more may take an intent
	// Any intent that was issued may be prepared or cleared, at any time. These
	// are the highest, and the answers that are on their way.
	issued, cleared, agreed uint8
	at, fresh               uint8 // shard 0's pass, and its intent
	stalled                 bool  // an earlier pass has yet to remove the names
	kept                    [2]bool
}

const (
	dangling = "dangling name"
	nameLost = "a kept name lost its snapshot"
)

func newPrepareAgain(forced ...uint8) prepareAgain {
	return prepareAgain{rounds: rounds{shards: 2}, forces: plan[nameRows](forced...), namings: 2}
}

func (s *prepareAgain) named() bool { return s.names != [2]bool{} }

func (s *prepareAgain) violation() string {
	for i, kept := range s.kept {
		if kept && (!s.names[i] || s.snapshot != sealed) {
			return nameLost
		}
	}
	if s.recovered() && s.named() && s.snapshot != sealed {
		return dangling
	}
	return ""
}

func prepareAgainNext(s prepareAgain, emit step[prepareAgain]) {
	n := s
	do := func(name string, i int, fair bool) {
		emit(name, i, fair, n, n.violation())
		n = s
	}
	for k, f := range s.forces {
		if s.forces.toCopy(k) {
			disk := nameRows{names: s.names, open: s.open}
			if f.shard == 1 {
				disk = nameRows{snapshot: s.snapshot, prepare: s.prepare}
			}
			n.forces.copy(k, disk)
			do("copyDisk", int(f.shard), false)
		}
	}
	if s.forces[0].copied {
		do("force", n.force(false), false)
		do("forceWithoutBytes", n.force(true), false)
	}
	n.userSteps(do)
	n.passSteps(do)
}

func (s *prepareAgain) force(hollow bool) int {
	i, disk := s.forces.take()
	if i == 0 {
		s.names = disk.names
		s.open = disk.open
		s.agreed = 0
		s.at = toVoid
		s.fresh = 0
		s.stalled = false
	} else {
		s.snapshot = disk.snapshot
		s.prepare = disk.prepare
		s.hollow = s.hollow || hollow
	}
	for k := range s.kept {
		s.kept[k] = s.kept[k] && s.names[k] && s.snapshot == sealed && !s.hollow
	}
	s.forced(i)
	return i
}

func (s *prepareAgain) userSteps(do taker) {
	if !s.published && s.grants(1) {
		s.published = true
		s.snapshot = sealed
		s.hollow = false
		do("publish", 1, false)
	}
	for i, set := range s.names {
		if set {
			s.names[i] = false
			s.kept[i] = false
			do("removeName", i, true)
		} else if s.named() || s.open != 0 && s.agreed == s.open {
			if !s.named() {
				s.open = 0
				s.agreed = 0
			}
			s.names[i] = true
			s.kept[i] = s.recovered()
			do("setName", i, false)
		}
	}
	if s.published && !s.named() && s.open == 0 && s.namings > 0 {
		s.namings--
		s.issued++
		s.open = s.issued
		do("issue", int(s.open), false)
	}
	for t := uint8(1); t <= s.issued; t++ {
		if s.snapshot == sealed {
			s.prepare = max(s.prepare, t)
			if t == s.open {
				s.agreed = t
			}
			do("stamp", int(t), false)
		}
		if !s.named() {
			s.cleared = max(s.cleared, t)
			if s.open <= t {
				s.open = 0
			}
			do("clear", int(t), true)
		}
	}
	if s.snapshot == sealed && s.prepare <= s.cleared && (!s.recovering[1] || is("deletesUnsettled")) {
		s.snapshot = deleted
		do("delete", 1, true)
	}
}

func (s *prepareAgain) passSteps(do taker) {
	s.stepOfShard0()
	do("passStep", 0, true)
	s.stalled = s.stalled || s.at == toUnname && is("passesOverlap")
	s.at = toVoid
	s.fresh = 0
	do("passAgain", 0, false)
	if s.stalled {
		s.stalled = false
		s.unname()
		do("applyStalled", 0, true)
	}

	s.begin(1)
	if s.recovering[1] && s.hollow && s.snapshot == sealed {
		s.snapshot = deleted
		if !is("dropIsNoChange") {
			s.change(1)
		}
	}
	s.end(1)
	do("pass", 1, true)
	for i := range 2 {
		if s.finish[i] {
			s.deliverFinish(i)
			do("finish", i, true)
		}
	}
}

func (s *prepareAgain) stepOfShard0() {
	switch s.at {
	case toVoid:
		s.begin(0)
		s.at = toScan
		if !is("ticketsStayOpen") {
			s.open = 0
		}
	case toScan, toScanOn:
		found := s.named()
		if is("scanByName") {
			found = s.names[s.at-toScan]
		}
		switch {
		case found && !is("noRestamp"):
			s.at = toPrepare
			s.fresh = s.freshIntent()
		case s.at == toScan && is("scanByName"):
			s.at = toScanOn
		default:
			s.at = toEnd
		}
	case toPrepare:
		s.at = toUnname
		if s.snapshot == sealed {
			s.at = toEnd
			s.prepare = max(s.prepare, s.fresh)
		}
		s.fresh = 0
	case toUnname:
		s.at = toEnd
		s.unname()
	case toEnd:
		s.at = toVoid
		s.end(0)
	}
}

func (s *prepareAgain) unname() {
	if !is("namesStay") {
		s.names = [2]bool{}
	}
}

// freshIntent keeps the model finite: the last intent is as good as new until it has been cleared.
func (s *prepareAgain) freshIntent() uint8 {
	if is("lowestTicket") {
		return 1
	}
	if s.cleared == s.issued {
		s.issued++
	}
	return s.issued
}

func prepareAgainClean(s prepareAgain) bool { return s.recovered() && s.snapshot != sealed }

// The digits say which shards are forced, in order.
var restamps = map[string]prepareAgain{
	"restamp0":  newPrepareAgain(0),
	"restamp1":  newPrepareAgain(1),
	"restamp01": newPrepareAgain(0, 1),
	"restamp10": newPrepareAgain(1, 0),
	"restamp00": newPrepareAgain(0, 0),
	"restamp11": newPrepareAgain(1, 1),
}
