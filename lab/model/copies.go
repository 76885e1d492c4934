package model

// In the model "copies", shard 0 copies a name to two other shards, and moves it, while somebody reads the copies (I11).
// Every message that has been sent may arrive at any later time, and again.
type copies struct {
	value   uint8 // it rises with each move
	marked  uint8 // the version of the copies that may exist, or 0
	offers  uint8
	offered [mostOffers + 1]uint8 // the value of each version

	withdrawing, confirmed [mostOffers + 1]bool
	keepers                [2]struct{ version, floor uint8 }

	// The reader has found this version on one keeper, while the name had this value.
	read, readFrom, valueAtRead uint8
}

const mostOffers = 3

func copiesNext(s copies, emit step[copies]) {
	offer := func(name string, i int, enabled bool, change func(n *copies)) {
		if enabled {
			n := s
			change(&n)
			emit(name, i, true, n, "")
		}
	}
	offer("offer", 0, s.offers < mostOffers, func(n *copies) {
		n.offers++
		n.marked = n.offers
		n.offered[n.offers] = s.value
	})
	offer("beginWithdrawal", 0, s.marked != 0, func(n *copies) { n.withdrawing[s.marked] = true })
	offer("move", 0, s.value < 2 && (s.marked == 0 || is("movesWhileCopied")), func(n *copies) { n.value++ })
	for v := uint8(1); v <= s.offers; v++ {
		isLatest := v == s.marked || is("anyWithdrawalWillDo")
		offer("noteWithdrawn", int(v), s.confirmed[v] && isLatest, func(n *copies) { n.marked = 0 })
		for i, k := range s.keepers {
			aboveFloor := v > k.floor || is("noFloorForCopies")
			offer("store", i, v > k.version && aboveFloor, func(n *copies) { n.keepers[i].version = v })
			offer("withdraw", i, s.withdrawing[v], func(n *copies) {
				if k.version <= v {
					n.keepers[i].version = 0
				}
				n.keepers[i].floor = max(k.floor, v)
				n.confirmed[v] = true
			})
		}
	}
	for i, k := range s.keepers {
		offer("readFirst", i, k.version != 0, func(n *copies) { n.read, n.readFrom, n.valueAtRead = k.version, uint8(i), s.value })
	}
	second := s.keepers[1-s.readFrom].version
	agree := second == s.read || is("oneCopyWillDo") || is("anyVersionsWillDo") && second != 0
	if s.read != 0 && agree && s.offered[s.read] < s.valueAtRead {
		emit("readSecond", 0, false, s, "stale name")
	}
}

func copiesClean(s copies) bool { return s.value == 2 }
