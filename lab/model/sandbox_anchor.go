package model

import "slices"

// The model "anchor" has one name, its anchor, and two shards that are added later, each of which
// takes the name's new sandboxes. Two creations may be repeated for ever, also between the shards.
// Sandboxes go to the trash, come back and are purged, and the anchor drops its pointer.
// In the variants "opens", the first creation also opens its sandbox, and its hold may outlive both.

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
	// These are about the first creation, if it opens. It has a hold on one shard, and the anchor has forwarded it to another, or to 0.
	held    [anchorShards]bool
	forward uint8
}

func anchorClean(s anchor) bool { return s.pointer == 0 && s.forward == 0 }

func opens(t uint8) bool {
	return t == 0 && (is("opens") || is("opensWithNoForward") || is("opensAndDropsForwardAlone"))
}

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
		do(s.held[i], "release", i, true, func(n *anchor) string {
			n.held[i] = false
			n.shards[i].decided[0] = shard.horizon == 0
			return ""
		})
		do(shard.horizon < anchorTokens, "advanceHorizon", i, true, func(n *anchor) string {
			n.shards[i].decided[shard.horizon] = opens(shard.horizon) && s.held[i]
			n.shards[i].horizon++
			return ""
		})
	}
	do(s.pointer != 0 && s.shards[s.pointer].isVacant(), "findVacant", int(s.pointer), true, func(n *anchor) string {
		n.vacantOn, n.vacantAt = s.pointer, s.shards[s.pointer].horizon
		return ""
	})
	there := s.shards[s.forward]
	forwardExpired := there.horizon > 0 && !there.decided[0] || is("opensAndDropsForwardAlone")
	do(s.forward != 0 && s.shards[0].horizon > 0 && forwardExpired, "dropForward", 0, true, func(n *anchor) string { n.forward = 0; return "" })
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
	if opens(t) && s.forward != 0 {
		return ""
	}
	if t < own.horizon && !is("forwardsOldToken") {
		if opens(t) && slices.Contains(s.held[1:], true) && (s.pointer == 0 || !s.held[s.pointer]) {
			return "a repeat cannot find its hold"
		}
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
	if opens(t) && !is("opensWithNoForward") {
		s.forward = s.pointer
	}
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
	s.held[on] = s.held[on] || opens(t)
	return ""
}
