package fusedev

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestNoOwnerTakesAllSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newShares(8)
		var got []int
		for owner := range uint64(5) {
			got = append(got, 0)
			for s.take(owner, time.Second) {
				got[owner]++
			}
		}
		if !slices.Equal(got, []int{4, 2, 1, 1, 0}) {
			t.Fatalf("the owners got %v", got)
		}

		// A free slot goes to the owner that has the fewest, even if another has waited longer.
		served := make(chan uint64, 2)
		for _, owner := range []uint64{0, 4} {
			go func() {
				s.take(owner, forever)
				served <- owner
			}()
			synctest.Wait()
		}
		s.give(0)
		if first := <-served; first != 4 {
			t.Errorf("owner %d came first", first)
		}
		for range 3 {
			s.give(0)
		}
		<-served
	})
}
