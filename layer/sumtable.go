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
	// loaded keeps the compiler from dropping the loads of warm.
	loaded uint32
}

type sumSlot struct {
	tag  uint32 // part of the hash, which avoids most comparisons of whole sums
	next uint32 // the block's number plus one, or 0 if the slot is free
}

func newSumTable(expected int) *sumTable {
	return &sumTable{
		seed:  maphash.MakeSeed(),
		sums:  make([]Sum, 0, expected),
		slots: make([]sumSlot, 2<<bits.Len(uint(max(expected, 1)-1))),
	}
}

// start returns where the search for a sum begins, and its tag.
func (t *sumTable) start(sum Sum) (place int, tag uint32) {
	hash := maphash.Comparable(t.seed, sum)
	return int(hash & uint64(len(t.slots)-1)), uint32(hash >> 32)
}

// warm brings the slots of some blocks into the processor's cache. No load depends on another, so they overlap.
func (t *sumTable) warm(blocks []pendingBlock) {
	var places [64]int
	for len(blocks) > 0 {
		count := min(len(blocks), len(places))
		for i := range count {
			places[i], _ = t.start(blocks[i].sum)
		}
		for _, place := range places[:count] {
			t.loaded += t.slots[place].next
		}
		blocks = blocks[count:]
	}
}

// search returns the slot that has a sum, or else the free one that it would get.
func (t *sumTable) search(sum Sum) (slot *sumSlot, tag uint32) {
	place, tag := t.start(sum)
	for {
		slot = &t.slots[place]
		if slot.next == 0 || slot.tag == tag && t.sums[slot.next-1] == sum {
			return slot, tag
		}
		place = (place + 1) & (len(t.slots) - 1)
	}
}

func (t *sumTable) find(sum Sum) (number uint32, found bool) {
	slot, _ := t.search(sum)
	return slot.next - 1, slot.next != 0
}

// add gives a sum the next number, which replaces any that it had.
func (t *sumTable) add(sum Sum) {
	t.sums = append(t.sums, sum)
	first := len(t.sums) - 1
	if 2*len(t.sums) > len(t.slots) {
		t.slots = make([]sumSlot, 2*len(t.slots))
		first = 0
	}
	for number := first; number < len(t.sums); number++ {
		slot, tag := t.search(t.sums[number])
		*slot = sumSlot{tag: tag, next: uint32(number) + 1}
	}
}
