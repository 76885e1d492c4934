package model

const intents = 4

// In the model "name", two requests give names to one snapshot on another shard, while that
// snapshot is being deleted (I11). The arrays prepared, toClear and cleared are indexed by intent.
// They are messages that have been sent, and so can be delivered at any later time.
type name struct {
	issued, open uint8   // on shard 0: the last intent, and the valid one or 0
	named        [2]bool // each request's name
	decided      [2]bool
	prepare      uint8 // on the snapshot's shard: the intent that the snapshot is prepared with
	deleted      bool

	prepared, toClear, cleared [intents + 1]bool
}

func nameNext(s name, emit step[name]) {
	take := func(what string, i int, n name) {
		v := ""
		if n.deleted && n.named != [2]bool{} {
			v = "dangling name"
		}
		emit(what, i, true, n, v)
	}
	hasName := s.named != [2]bool{}
	for i := range s.named {
		n := s
		switch {
		case s.decided[i]:
			n.named[i] = false
			take("removeName", i, n)
		case hasName, s.prepared[s.open], is("anyTicketWillDo") && s.prepare != 0:
			n.named[i] = true
			n.decided[i] = true
			if !hasName {
				n.open = 0
			}
			take("setName", i, n)
		case s.open == 0 && s.issued < intents:
			n.issued++
			n.open = n.issued
			take("issue", i, n)
		}
	}
	for t := uint8(0); t <= s.issued; t++ {
		if n := s; t > 0 && !s.deleted {
			n.prepare = max(s.prepare, t)
			n.prepared[t] = true
			if is("stampGoesBack") {
				n.prepare = t
			}
			take("prepare", int(t), n)
		}
		if n := s; s.toClear[t] && !hasName {
			n.cleared[t] = true
			if s.open <= t && !is("ticketNotVoided") {
				n.open = 0
			}
			take("clear", int(t), n)
		}
		if n := s; t == 0 || s.cleared[t] {
			if s.prepare <= t || is("deleteWithoutAsking") || is("anyClearingWillDo") && t > 0 {
				n.deleted = true
			} else {
				n.toClear[s.prepare] = true
			}
			take("delete", int(t), n)
		}
	}
}

func nameClean(s name) bool { return s.deleted }
