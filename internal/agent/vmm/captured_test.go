package vmm

import (
	"bytes"
	"testing"
)

// The list of captured pages comes with a snapshot, whose maker can list every other page of a huge memory.
func TestRevertedPagesTakeABoundedNumberOfExtents(t *testing.T) {
	const size = 64 << 30
	dirty := newPageSet(size)
	dirty.add(0, 3*pageSize)
	few := newPageSet(size)
	few.add(pageSize, 4*pageSize)
	if got := revertedPages(few, dirty, size); got.bytes() != 2*pageSize {
		t.Errorf("%d bytes count as reverted, and two pages are", got.bytes())
	}

	hostile := pageSet(bytes.Repeat([]byte{0x55}, len(dirty)))
	got := revertedPages(hostile, dirty, size)
	if extents := len(got.extents()); extents > maxRevertedRuns {
		t.Errorf("they take %d extents", extents)
	}
	if hostile.without(dirty).without(got).bytes() != 0 || got.without(dirty).bytes() != got.bytes() {
		t.Error("a reverted page is left out, or a dirty one is included")
	}
}
