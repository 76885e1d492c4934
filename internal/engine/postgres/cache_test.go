package postgres

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/engine"
)

// Whatever the cache claims to know must be true, through fills, writes and evictions.
func TestCacheNeverLies(t *testing.T) {
	for _, budget := range []int{500, 8000, 1 << 20} {
		random := rand.New(rand.NewPCG(uint64(budget), 1))
		key := func() string { return fmt.Sprintf("k%03d", random.IntN(150)) + []string{"", "\x00"}[random.IntN(2)] }
		truth := map[string]string{}
		between := func(from, to string) (rows []row) {
			for _, k := range slices.Sorted(maps.Keys(truth)) {
				if from <= k && k < to {
					rows = append(rows, row{k, truth[k]})
				}
			}
			return rows
		}
		c := newCache(budget)
		misses := 0
		scans := 0
		for step := range 5000 {
			from := key()
			_ = key()
			switch n := random.IntN(100); {
			case n < 15:
				p := page{from: from, to: beyond, limit: 1 + random.IntN(4), rows: between(from, beyond)}
				p.rows = p.rows[:min(p.limit, len(p.rows))]
				c.fill(p.from, p.end(), p.rows)
			case n < 30:
				c.apply([]write{{engine.Delete, from, ""}})
				delete(truth, from)
			default:
				truth[from] = fmt.Sprint(step)
				c.apply([]write{{engine.Put, from, truth[from]}})
			}
			from, to := key(), key()
			want, exists := truth[from]
			if value, found, known := c.get(from); known && (value != want || found != exists) {
				t.Fatalf("budget %d, step %d: %q is %q, %v; want %q, %v", budget, step, from, value, found, want, exists)
			} else if known && !found {
				misses++
			}
			if rows := c.scan(from, to); rows != nil && from < to {
				scans++
				if !slices.Equal(slices.Collect(rows), between(from, to)) {
					t.Fatalf("budget %d, step %d: [%q, %q) has %q, want %q", budget, step, from, to, slices.Collect(rows), between(from, to))
				}
			}
			if c.size > budget || c.size < (c.rows.Len()+c.spans.Len())*entryCost {
				t.Fatalf("budget %d, step %d: %d rows and %d spans count as %d bytes", budget, step, c.rows.Len(), c.spans.Len(), c.size)
			}
		}
		if misses == 0 || scans == 0 {
			t.Errorf("budget %d: it answered %d misses and %d scans", budget, misses, scans)
		}
	}
}
