package bench

import "testing"

// simulate searches a cluster that has one limit for short steps and another
// for long ones. Steps use up time as real ones do.
func simulate(holds func(rate float64, long bool) bool) (capacity, spent float64) {
	findCapacity(1000, func(rate float64, long bool) bool {
		held := holds(rate, long)
		switch {
		case long && held:
			capacity = max(capacity, rate)
			spent = spent + 1.2/longPart
		case long:
			spent += 0.7 / longPart
		default:
			spent += 1.2 / shortPart
		}
		return held
	}, func() float64 { return spent })
	return capacity, spent
}

func TestSearchEndsWithinFivePercent(t *testing.T) {
	for _, limit := range []float64{300, 1000, 2900, 8000, 25_000, 80_000} {
		for _, flattery := range []float64{1, 1.15} {
			got, spent := simulate(func(rate float64, long bool) bool { return rate <= limit || !long && rate <= limit*flattery })
			if got > limit || got*resolution+1 < limit || spent > 1.1 {
				t.Errorf("limit %v, short steps %v times that: found %v in %.2f of the time", limit, flattery, got, spent)
			}
		}
	}
}

func TestOneStallDoesNotHalveTheCapacity(t *testing.T) {
	steps := 0
	got, _ := simulate(func(rate float64, _ bool) bool {
		steps++
		return rate <= 8000 && steps != 2
	})
	if got*resolution < 8000 {
		t.Errorf("found %v", got)
	}
}

func TestSearchGivesUpWhenNothingHolds(t *testing.T) {
	if got, spent := simulate(func(_ float64, long bool) bool { return !long }); got != 0 || spent > overtime+0.2 {
		t.Errorf("found %v in %.2f of the time", got, spent)
	}
}
