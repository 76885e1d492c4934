package model

// The model "horizon" follows one shard's token horizon through downtime and wrong clocks (I8).
// Every time is stored as its distance from the true present, so there are few states although time
// never ends.
const (
	window = 2
	maxLag = 7 // the model's bound: time stops before the horizon falls further behind
	wild   = 3 // how far a wrong clock is from the true time
)

// A tick is what the arbiter saw in one unit of monotonic time. Each token is stored as how far
// ahead of the true time it was when it was accepted.
type tick struct {
	any            bool
	oldest, newest int8
	prompt         bool // one of them was brand new, from a right clock
	tried          bool // a client with a right clock sent one, accepted or not
}

// A token is the one request that the model follows from its creation to its expiry.
type token struct {
	born, right        bool
	age                int8 // the true time minus its timestamp
	recorded, executed bool
}

type horizon struct {
	lag   int8 // the true time minus the horizon
	skew  int8 // the arbiter's wall clock minus the true time
	down  bool
	ran   int8             // the arbiter's monotonic time, up to a window
	ticks [window + 1]tick // the newest first
	token token
}

// clientSkews lists how far ahead of the true time a new token can be. A token that is behind may
// come from a correct clock and have been delayed.
func clientSkews() []int8 {
	if variant == "" || is("noCatchUp") || is("trustWallClock") || is("unaged") || is("unagedWithinTwoWindows") {
		return []int8{0, -1}
	}
	return []int8{0, -1, -wild, wild}
}

// accept records a new token, and reports true, unless the token has expired or is ahead of the
// arbiter's clock.
func (s *horizon) accept(skew int8) bool {
	t := &s.ticks[0]
	t.tried = t.tried || skew == 0 && is("rightClientsOnlyTry")
	if -skew > s.lag || skew > s.skew {
		return false
	}
	if !t.any {
		t.any = true
		t.oldest = skew
		t.newest = skew
	}
	t.oldest = min(t.oldest, skew)
	t.prompt = t.prompt || skew == 0
	t.newest = max(t.newest, skew)
	if !is("newestToken") {
		t.newest = 0
	}
	return true
}

// pass lets one unit of time go by. It reports false at the model's bound.
func (s *horizon) pass() bool {
	if s.token.born {
		s.token.age = min(s.token.age+1, maxLag+1)
	}
	switch {
	case s.down:
		s.lag++
		return s.lag <= maxLag
	case is("followsWallClockBack"):
		s.lag = max(window-s.skew, s.lag)
	case window-s.skew > s.lag: // the horizon never passes the wall clock minus the window
		s.lag++
	}
	s.ran = min(s.ran+1, window)
	copy(s.ticks[1:], s.ticks[:window])
	s.ticks[0] = tick{}
	return s.lag <= maxLag
}

// witness returns the earliest present time that the tokens of the last window indicate, as a
// distance from the true time. Each token is aged by the monotonic time since it was accepted, so
// its distance stays the same. The variants that do not age tokens fall behind.
func (s *horizon) witness() (skew int8, ok bool) {
	for ago, t := range s.ticks {
		says := t.oldest
		if is("unaged") || is("unagedWithinTwoWindows") {
			says -= int8(ago)
		}
		switch {
		case !t.any:
		case is("newestToken") && (!ok || t.newest > skew):
			skew = t.newest
			ok = true
		case !is("newestToken") && (!ok || says < skew):
			skew = says
			ok = true
		}
	}
	return skew, ok
}

// assumed reports whether the assumption of the catch-up holds: during a full window, the arbiter's
// clock and the tokens that it accepts are not all ahead of the true time.
func (s *horizon) assumed() bool {
	for _, t := range s.ticks {
		if t.any && t.oldest <= 0 || t.tried {
			return true
		}
	}
	return s.skew <= 0 || s.ran < window || is("allClientsWild")
}

// catchUp moves the horizon forward, to make up for time in which no arbiter ran.
func (s *horizon) catchUp() {
	skew, ok := s.witness()
	switch {
	case is("trustWallClock"):
		s.lag = min(s.lag, window-s.skew)
	case is("noCatchUp") || !ok || !s.assumed() || s.ran < window && !is("partOfAWindow"):
	case is("trustTokens"):
		s.lag = min(s.lag, window-skew)
	default:
		s.lag = min(s.lag, window-min(s.skew, skew))
	}
}

func horizonNext(s horizon, emit step[horizon]) {
	// A tick is fair only if there was traffic during it. That makes the liveness check require a
	// busy shard to catch up too.
	later := s
	withinBound := later.pass()
	if withinBound {
		emit("tick", 0, !s.down && s.ticks[0].prompt, later, "")
	}
	for _, skew := range []int8{0, -wild, wild} {
		n := s
		n.skew = skew
		emit("setWallClock", int(skew), skew == 0, n, "")
	}
	if n := s; s.down {
		n.down = false
		emit("start", 0, true, n, "")
		return
	}
	n := s
	n.down = true
	n.ran = 0
	n.ticks = [window + 1]tick{}
	emit("stop", 0, false, n, "")

	n = s
	n.catchUp()
	emit("catchUp", 0, true, n, "")

	for _, skew := range clientSkews() {
		n = s
		n.accept(skew)
		emit("otherToken", int(skew), skew == 0, n, "")
		n = s
		if !s.token.born {
			n.token = token{born: true, right: skew == 0, age: -skew}
			emit("makeToken", int(skew), false, n, "")
		}
	}
	if s.token.born {
		s.followToken(emit)
	}
}

func (s horizon) followToken(emit step[horizon]) {
	n := s
	t := s.token
	v := ""
	below := t.age > s.lag
	switch {
	case t.recorded:
		if below {
			n.token.recorded = false
			emit("dropRecord", 0, true, n, "")
		}
		return
	case below && t.right && t.age < window:
		v = "a young token expired"
	default:
		accepted := n.accept(-t.age)
		if !accepted {
			break
		}
		if t.executed {
			v = "executed twice"
		}
		n.token.recorded = true
		n.token.executed = true
	}
	emit("request", 0, false, n, v)
}

func horizonClean(s horizon) bool {
	if is("unagedWithinTwoWindows") {
		return s.lag <= 2*window
	}
	return s.lag <= window
}
