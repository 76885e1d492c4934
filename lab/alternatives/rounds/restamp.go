//go:build alternatives

package rounds

// The model "restamp" has one snapshot on shard 1, two names for it on shard 0, and forced starts
// of either shard. In its recovery, shard 0 prepares each named snapshot again (I11, I12).

// nameRows has the rows of both shards. A forced start takes the rows of only one shard back in
// time.
type nameRows struct {
	names [2]bool // on shard 0
	open  uint8   // the valid intent, or 0

	snapshot uint8 // on shard 1: absent, sealed or deleted
	prepare  uint8
}

// These are the steps of shard 0's pass.
const (
	toVoid = iota
	toScan
	toScanOn // only in the variant scanByName
	toPrepare
	toUnname
	toEnd
)

type restamp struct {
	rounds
	forces forces[nameRows]
	nameRows
	published, hollow bool  // hollow: its chain is not whole
	namings           uint8 // how many more may take an intent
	// A message that prepares or clears any intent that was ever issued may arrive at any time.
	// issued is the highest such intent. cleared and agreed are the intents of the answers that are
	// on their way.
	issued, cleared, agreed uint8
	at, fresh               uint8 // shard 0's pass, and its intent
	stalled                 bool  // an earlier pass has yet to remove the names
	kept                    [2]bool
}

const (
	dangling = "dangling name"
	nameLost = "a kept name lost its snapshot"
)

func newRestamp(forced ...uint8) restamp {
	return restamp{rounds: rounds{shards: 2}, forces: plan[nameRows](forced...), namings: 2}
}

func (s *restamp) named() bool { return s.names != [2]bool{} }

func (s *restamp) violation() string {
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

func restampNext(s restamp, emit step[restamp]) {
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

func (s *restamp) force(hollow bool) int {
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

func (s *restamp) userSteps(do taker) {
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
			do("prepare", int(t), false)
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

func (s *restamp) passSteps(do taker) {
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

func (s *restamp) stepOfShard0() {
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

func (s *restamp) unname() {
	if !is("namesStay") {
		s.names = [2]bool{}
	}
}

// freshIntent returns a new intent. To keep the model finite it reuses the last one, which is
// equivalent as long as that has not been cleared.
func (s *restamp) freshIntent() uint8 {
	if is("lowestTicket") {
		return 1
	}
	if s.cleared == s.issued {
		s.issued++
	}
	return s.issued
}

func restampClean(s restamp) bool { return s.recovered() && s.snapshot != sealed }

// restamps has the initial states of this model. The digits in a name say which shards are forced
// to start, in order.
var restamps = map[string]restamp{
	"restamp0":  newRestamp(0),
	"restamp1":  newRestamp(1),
	"restamp01": newRestamp(0, 1),
	"restamp10": newRestamp(1, 0),
	"restamp00": newRestamp(0, 0),
	"restamp11": newRestamp(1, 1),
}
