package model

const (
	closingShards = 3
	closingRounds = 5
)

// In the model "closing", shard 0 fences a holder that holds nothing, while somebody still pins under it.
// Each request and each answer may be late, repeated or lost. No hold that was granted may end by that fence (I9).
type closing struct {
	round  [closingShards]uint8 // an odd one closes the shard to the holder; shard 0's has been sent, like all before it
	held   [closingShards]bool
	empty  [closingShards][closingRounds + 1]bool // the answers that were given, by round
	pins   uint8
	fenced bool
}

func closingNext(s closing, emit step[closing]) {
	if s.fenced {
		return
	}
	take := func(what string, shard int, allowed bool, violation string, change func(n *closing)) {
		if n := s; allowed {
			change(&n)
			emit(what, shard, true, n, violation)
		}
	}
	allEmpty, someHeld := true, false
	for i := range closingShards {
		isOpen := s.round[i]%2 == 0 || is("onlyLists")
		take("pin", i, isOpen && s.pins < 2, "", func(n *closing) { n.held[i], n.pins = true, s.pins+1 })
		take("release", i, s.held[i], "", func(n *closing) { n.held[i] = false })
		for round := range s.round[0] + 1 {
			isCurrent := round >= s.round[i] || i > 0 && is("lateRoundCounts")
			take("deliver", i, isCurrent, "", func(n *closing) {
				n.round[i] = round
				if round%2 == 1 && !s.held[i] {
					n.empty[i][round] = true
				}
			})
		}
		allEmpty = allEmpty && s.empty[i][s.round[0]]
		someHeld = someHeld || s.held[i]
	}
	take("nextRound", 0, s.round[0] < closingRounds, "", func(n *closing) { n.round[0]++ })
	take("fence", 0, allEmpty, violationIf(someHeld, "hold lost"), func(n *closing) { n.fenced = true })
}
