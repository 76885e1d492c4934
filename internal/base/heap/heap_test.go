package heap

import "testing"

func TestTheHeapKeepsToItsBudgetUnlessThatWouldMeanCollectingAllTheTime(t *testing.T) {
	const mib, budget = 1 << 20, 1000 << 20
	for _, c := range []struct{ live, growth uint64 }{{0, 64}, {100, 400}, {400, 600}, {900, 450}, {3000, 1500}} {
		if got := allowedGrowth(c.live*mib, budget); got != c.growth*mib {
			t.Errorf("a live heap of %d MiB may grow by %d, and not %d", c.live, got/mib, c.growth)
		}
	}
}
