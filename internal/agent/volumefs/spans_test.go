package volumefs

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestASpanSetMissesExactlyWhatWasNotAdded(t *testing.T) {
	const size = 40
	random := rand.New(rand.NewPCG(1, 2))
	draw := func(longest int64) span {
		start := random.Int64N(size)
		return span{start, min(size, start+random.Int64N(longest))}
	}
	for range 2000 {
		var set spanSet
		var added [size]bool
		for range 8 {
			s := draw(8)
			set.add(s)
			for i := s.start; i < s.end; i++ {
				added[i] = true
			}
			asked := draw(size)
			var want []span
			for i := asked.start; i < asked.end; i++ {
				switch {
				case added[i]:
				case len(want) > 0 && want[len(want)-1].end == i:
					want[len(want)-1].end++
				default:
					want = append(want, span{i, i + 1})
				}
			}
			if got := set.missing(asked); !slices.Equal(got, want) {
				t.Fatalf("of %v, the set %v misses %v, and not %v", asked, set.spans, want, got)
			}
		}
	}
}
