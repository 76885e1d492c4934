package model

// The model "anchor" has one name, its anchor, and two shards that are added later, each of which
// takes the name's new sandboxes. Two creations may be repeated for ever, also between the shards.
// Sandboxes go to the trash, come back and are purged, and the anchor drops its pointer.

const (
	anchorShards = 3 // the anchor is the first
	anchorTokens = 2 // a token's time is its number
)

type anchorShard struct {
	horizon       uint8
	decided, sent [anchorTokens]bool
	live, trashed bool
}

type anchor struct {
	shards   [anchorShards]anchorShard
	newest   uint8 // the shard to which today's hash leads
	pointer  uint8 // 0 if there is none
	latest   uint8 // of the tokens that the pointer has sent on
	executed [anchorTokens]bool
	// This is an answer that the name is vacant, which may be used at any later time.
	vacantOn, vacantAt uint8
}

func anchorClean(s anchor) bool { return s.pointer == 0 }

func (s *anchor) violation() string {
	for i, shard := range s.shards {
		if shard.live && uint8(i) != s.pointer {
			return "sandbox not found by its name"
		}
	}
	return ""
}

func anchorNext(s anchor, offer step[anchor]) {
	do := func(enabled bool, name string, i int, fair bool, change func(n *anchor) string) {
		if !enabled {
			return
		}
		n := s
		violation := change(&n)
		if violation == "" {
			violation = n.violation()
		}
		offer(name, i, fair, n, violation)
	}
	do(s.newest < anchorShards-1, "addShard", 0, false, func(n *anchor) string { n.newest++; return "" })
	for t := range uint8(anchorTokens) {
		do(true, "place", int(t), false, func(n *anchor) string { return n.place(t) })
	}
	for i, shard := range s.shards {
		for t := range uint8(anchorTokens) {
			do(shard.sent[t], "createForwarded", int(t), false, func(n *anchor) string { return n.create(uint8(i), t) })
		}
		set := func(live, trashed bool) func(*anchor) string {
			return func(n *anchor) string { n.shards[i].live, n.shards[i].trashed = live, trashed; return "" }
		}
		do(shard.live, "delete", i, true, set(false, true))
		do(shard.trashed && !shard.live, "undelete", i, false, set(true, false))
		do(shard.trashed, "purge", i, true, set(shard.live, false))
		do(shard.horizon < anchorTokens, "advanceHorizon", i, true, func(n *anchor) string {
			n.shards[i].decided[shard.horizon] = false
			n.shards[i].horizon++
			return ""
		})
	}
	do(s.pointer != 0 && s.shards[s.pointer].isVacant(), "findVacant", int(s.pointer), true, func(n *anchor) string {
		n.vacantOn, n.vacantAt = s.pointer, s.shards[s.pointer].horizon
		return ""
	})
	expiredThere := s.latest < s.vacantAt || is("ignoresTheirHorizon")
	expiredHere := s.latest < s.shards[0].horizon || is("ignoresOwnHorizon")
	do(s.vacantOn == s.pointer && expiredThere && expiredHere, "dropPointer", 0, true, func(n *anchor) string {
		n.pointer, n.latest = 0, 0
		return ""
	})
}

func (s anchorShard) isVacant() bool { return !s.live && (!s.trashed || is("trashIsVacant")) }

func (s *anchor) place(t uint8) string {
	own := s.shards[0]
	if own.decided[t] && !is("ignoresOwnRecord") {
		return ""
	}
	if t < own.horizon && !is("forwardsOldToken") {
		return "" // It can get only the answer that it already has.
	}
	if s.pointer == 0 {
		if s.newest == 0 || !own.isVacant() {
			return s.create(0, t)
		}
		s.pointer, s.latest = s.newest, t
	}
	if !is("keepsFirstToken") {
		s.latest = max(s.latest, t)
	}
	s.shards[s.pointer].sent[t] = true
	return ""
}

func (s *anchor) create(on, t uint8) string {
	shard := &s.shards[on]
	if shard.decided[t] || t < shard.horizon {
		return ""
	}
	shard.decided[t] = true
	if shard.live {
		return ""
	}
	if s.executed[t] {
		return "executed twice"
	}
	s.executed[t], shard.live = true, true
	return ""
}
