package model

// In the model "expiry", one open takes a sandbox's place on its own shard, and gets its hold from the template's.
// Its copies arrive late and often, its token expires, and the sandbox's shard loses what the bucket lacks.
type expiry struct {
	rows, shipped expiryRows

	held, known bool // the template's shard has the hold; it has the token's record
	expired     bool // the token is behind both horizons

	granted, refused bool // these answers of the template's shard have been sent
	heard, closed    bool // the caller has learnt its generation; it has sent its close
}

type expiryRows struct{ record, awaitsHold, writer bool }

func expiryNext(s expiry, emit step[expiry]) {
	offer := func(name string, fair bool, n expiry) {
		emit(name, 0, fair, n, violationIf(n.heard && !n.closed && !n.rows.writer, "place lost"))
	}
	if n := s; !s.rows.record && !s.expired {
		n.rows = expiryRows{record: true, awaitsHold: true, writer: true}
		offer("open", false, n)
	}
	if n := s; s.shipped.record && !s.known && !s.expired {
		n.held, n.known, n.granted = true, true, true
		offer("pinBase", false, n)
	}
	if n := s; s.granted {
		n.rows.awaitsHold = false
		offer("show", false, n)
	}
	isShown := !s.rows.awaitsHold && (!s.shipped.awaitsHold || is("answersUnshipped"))
	if n := s; s.granted && s.rows.record && isShown {
		n.heard = true
		offer("answer", false, n)
	}
	if n := s; s.heard { // A writer may go on with other holds.
		n.held = false
		offer("release", true, n)
	}
	if n := s; s.heard {
		n.closed, n.rows.writer = true, false
		offer("close", true, n)
	}
	s.expire(offer)
	n := s
	n.shipped = s.rows
	offer("ship", true, n)
	n = s
	n.rows = s.shipped
	offer("coldStart", false, n)
}

func (s expiry) expire(offer func(string, bool, expiry)) {
	n := s
	n.expired, n.known = true, s.held
	offer("expire", true, n)
	if n := s; s.rows.record && s.expired && !s.known {
		n.refused = true
		offer("refuse", true, n)
	}
	if n := s; s.refused && s.rows.record {
		if s.rows.awaitsHold && !is("expiryFreesNone") || is("expiryFreesAll") {
			n.rows.writer = false
		}
		offer("repeat", false, n)
		n.rows.record, n.rows.awaitsHold = false, false
		offer("dropForward", true, n)
	}
}

// While the hold lives, its token does not expire, so a repeat or a fence can still free the place.
func expiryClean(s expiry) bool { return !s.rows.writer && !s.shipped.writer || s.held && !s.heard }
