package shard

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/api"
)

func TestOnlyLiveHoldsCountTowardsTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const most = 100
		limit := newHoldLimit(most)
		live := map[uint32]int{}
		counts := 0
		count := func(holder uint32) (int, error) {
			counts++
			time.Sleep(time.Millisecond)
			return live[holder], nil
		}

		for range 10 * most {
			time.Sleep(time.Millisecond)
			if err := limit.admit("honest", 1, 1, count); err != nil {
				t.Fatalf("a caller that releases its holds got %v", err)
			}
			limit.tallyOf("honest").decided(1)
		}
		if counts > 10 {
			t.Errorf("its holds were counted %d times", counts)
		}

		counts = 0
		granted := 0
		for i := range 10 * most {
			holder := uint32(2 + i%4)
			err := limit.admit("thief", holder, 1, count)
			if err == nil {
				live[holder]++
				granted++
				limit.tallyOf("thief").decided(1)
			} else if api.ReasonOf(err) != api.Overloaded {
				t.Fatal(err)
			}
		}
		if granted != most || counts != 4 {
			t.Errorf("a caller that keeps its holds got %d, and its four holders were counted %d times", granted, counts)
		}

		live[2]--
		time.Sleep(time.Second)
		if err := limit.admit("thief", 3, 1, count); err != nil {
			t.Errorf("after a release, it got %v", err)
		}
	})
}

// Otherwise the caller would end up over its limit, and releasing one hold would make no room.
func TestACountDoesNotMissTheRequestsThatAreUnderWay(t *testing.T) {
	const most = 10
	limit := newHoldLimit(most)
	noneYet := func(uint32) (int, error) { return 0, nil }
	for range most {
		if err := limit.admit("thief", 1, 1, noneYet); err != nil {
			t.Fatal(err)
		}
	}
	if err := limit.admit("thief", 1, 1, noneYet); api.ReasonOf(err) != api.Overloaded {
		t.Errorf("with %d requests under way, one more got %v", most, err)
	}
}

// AllowNoHolds puts every host at its limit.
func (s *Shard) AllowNoHolds() {
	s.Admission = NewAdmission()
	s.Admission.holds = newHoldLimit(0)
}
