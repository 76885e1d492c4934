package catalog

import (
	"math"
	"testing"
)

// Through makes a proof without the ownership record, so it must never cover more than it was given.
func TestThroughOnlyNarrowsAProof(t *testing.T) {
	places := []uint64{0, 1, 2, 3, 4, math.MaxUint64 - 1}
	for _, below := range places {
		for _, last := range places {
			proof := NewCovered(below)
			for _, place := range places {
				want := proof.Covers(place) && place <= last
				if got := proof.Through(last).Covers(place); got != want {
					t.Errorf("a proof below %d, through %d: Covers(%d) is %v", below, last, place, got)
				}
			}
		}
	}
}
