package model

// The model "intent" checks a publish whose layer is checked while the log is written (T1 to T3 in docs/internals/log.md).
//
// A publish first commits an intent, which is shipped while the node looks for the layer. Its outcome is then answered
// before it is shipped, because a recovery would finish the intent. Two publishes compete for a sandbox's next sequence.

const (
	lostPublish      = "an acknowledged publish is lost"
	refusalUndone    = "a refused publish takes effect"
	unsentLayerSaved = "a publish is acknowledged whose layer was never uploaded"
)

type verdict uint8

const (
	noVerdict verdict = iota
	saved
	refusedForGood
)

// intentRows are what the log has.
type intentRows struct {
	deleted bool // the sandbox, which can be undeleted
	intent  [2]bool
	// outdated says that the sandbox has changed since that intent.
	outdated [2]bool
	token    [2]verdict
	// unchecked says that a recovery has sealed the layer, and that no node has found it since.
	unchecked [2]bool
}

func (r *intentRows) admits() bool { return !r.deleted && r.token[0] != saved && r.token[1] != saved }

// An intentCall is what the leader remembers of one publish.
type intentCall struct{ intentShipped, found, mayBeEarly bool }

type intent struct {
	rows, shipped intentRows
	calls         [2]intentCall
	uploaded      [2]bool
	told          [2]verdict
}

func intentNext(s intent, emit step[intent]) {
	offer := func(name string, i int, allowed bool, change func(*intent)) {
		if next := s; allowed {
			change(&next)
			emit(name, i, true, next, next.broken())
		}
	}
	offer("ship", 0, true, func(n *intent) {
		n.shipped = n.rows
		for i, exists := range n.rows.intent {
			n.calls[i].intentShipped = n.calls[i].intentShipped || exists
		}
	})
	offer("deleteOrUndelete", 0, true, func(n *intent) {
		n.rows.deleted = !n.rows.deleted
		n.rows.outdated = n.rows.intent
	})
	offer("failover", 0, true, func(n *intent) { n.calls = [2]intentCall{} })
	offer("loseDisks", 0, true, func(n *intent) { n.recover(true) })
	offer("loseDisksAndMeet404s", 0, is("recoveryBelieves404"), func(n *intent) { n.recover(false) })
	for i := range 2 {
		isOpen := s.rows.token[i] == noVerdict
		offer("upload", i, true, func(n *intent) { n.uploaded[i] = true })
		offer("intend", i, isOpen && s.rows.admits(), func(n *intent) {
			n.endIntent(i)
			if !is("twoIntentsForASandbox") {
				n.endIntent(1 - i)
			}
			n.rows.intent[i], n.calls[i] = true, intentCall{}
		})
		offer("dropIntent", i, s.rows.intent[i], func(n *intent) { n.endIntent(i) })
		offer("look", i, s.uploaded[i], func(n *intent) { n.calls[i].found, n.rows.unchecked[i] = true, false })
		offer("decide", i, isOpen, func(n *intent) { n.decide(i) })
		offer("answer", i, s.mayAnswer(i), func(n *intent) { n.told[i] = n.rows.token[i] })
	}
}

func (s *intent) endIntent(i int) { s.rows.intent[i], s.rows.outdated[i] = false, false }

func (s *intent) decide(i int) {
	s.rows.token[i] = refusedForGood
	if s.calls[i].found && s.rows.admits() {
		s.rows.token[i] = saved
	}
	recoveryAgrees := s.rows.token[i] == saved || is("earlyRefusal")
	isCurrent := !s.rows.outdated[i] || is("outdatedIntentCounts")
	s.calls[i].mayBeEarly = s.rows.intent[i] && isCurrent && recoveryAgrees
	s.endIntent(i)
}

func (s *intent) mayAnswer(i int) bool {
	switch call := s.calls[i]; {
	case s.rows.token[i] == noVerdict, s.rows.unchecked[i] && !is("retryTrustsARecovery"):
		return false
	case call.mayBeEarly && (call.intentShipped || is("answersBeforeTheIntent")):
		return true
	}
	return s.shipped.token[i] == s.rows.token[i]
}

// recover finishes every intent that still fits, whatever the store says: its publish may have been acknowledged (I13).
func (s *intent) recover(finishes bool) {
	s.rows, s.calls = s.shipped, [2]intentCall{}
	for i, exists := range s.rows.intent {
		if exists && finishes && s.rows.admits() {
			s.rows.token[i], s.rows.unchecked[i] = saved, true
		}
		s.endIntent(i)
	}
}

func (s *intent) broken() string {
	for i, told := range s.told {
		switch {
		case told == saved && !s.uploaded[i]:
			return unsentLayerSaved
		case told == saved && s.rows.token[i] != saved:
			return lostPublish
		case told == refusedForGood && s.rows.token[i] == saved:
			return refusalUndone
		}
	}
	return ""
}
