package layer

import (
	"hash/maphash"
	"math/bits"
)

// A sumTable finds the number of a block by its sum. Only one worker at a time can number blocks,
// and with a Go map that worker had a cache miss for every block. This table lets it prefetch the
// slots of many blocks at once.
type sumTable struct {
	seed maphash.Seed // keeps a guest from choosing blocks that crowd one part of the table
	sums []Sum        // by number
	// slots is a hash table with linear probing. It is at most half full, and its length is a power of two.
	slots []sumSlot
}

// A sumSlot is 0 if it is free. Its low numberBits have a block's number plus one. The others have a part of
// the hash, which avoids most comparisons of whole sums.
type sumSlot uint32

const numberBits = 22 // enough for maxRemembered

func (s sumSlot) tag() uint32    { return uint32(s) >> numberBits }
func (s sumSlot) number() uint32 { return uint32(s)&(1<<numberBits-1) - 1 }

func slotsFor(sums int) int { return 2 << bits.Len(uint(max(sums, 1)-1)) }

func newSumTable(expected int) *sumTable {
	return &sumTable{
		seed:  maphash.MakeSeed(),
		sums:  make([]Sum, 0, expected),
		slots: make([]sumSlot, slotsFor(expected)),
	}
}

// start returns where the search for a sum begins, and its tag.
func (t *sumTable) start(sum Sum) (place int, tag uint32) {
	hash := maphash.Comparable(t.seed, sum)
	return int(hash & uint64(len(t.slots)-1)), uint32(hash >> (32 + numberBits))
}

// warm brings the slots of some blocks into the processor's cache. No load depends on another, so they overlap.
// Its result only keeps the compiler from dropping them.
//
//go:noinline
func (t *sumTable) warm(blocks []pendingBlock) (loaded sumSlot) {
	var places [64]int
	for len(blocks) > 0 {
		count := min(len(blocks), len(places))
		for i := range count {
			places[i], _ = t.start(blocks[i].sum)
		}
		for _, place := range places[:count] {
			loaded += t.slots[place]
		}
		blocks = blocks[count:]
	}
	return loaded
}

// search returns the slot that has a sum, or else the free one that it would get.
func (t *sumTable) search(sum Sum) (slot *sumSlot, tag uint32) {
	place, tag := t.start(sum)
	for {
		slot = &t.slots[place]
		if *slot == 0 || slot.tag() == tag && t.sums[slot.number()] == sum {
			return slot, tag
		}
		place = (place + 1) & (len(t.slots) - 1)
	}
}

func (t *sumTable) find(sum Sum) (number uint32, found bool) {
	slot, _ := t.search(sum)
	return slot.number(), *slot != 0
}

// add gives a sum the next number, which replaces any that it had.
func (t *sumTable) add(sum Sum) {
	t.sums = append(t.sums, sum)
	first := len(t.sums) - 1
	if 2*len(t.sums) > len(t.slots) {
		t.slots = make([]sumSlot, 2*len(t.slots))
		first = 0
	}
	t.fillSlots(first)
}

// fillSlots enters the sums from a number on.
func (t *sumTable) fillSlots(first int) {
	for number := first; number < len(t.sums); number++ {
		slot, tag := t.search(t.sums[number])
		*slot = sumSlot(tag<<numberBits | uint32(number+1))
	}
}
