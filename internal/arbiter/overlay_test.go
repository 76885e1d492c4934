package arbiter

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/memory"
)

// TestOverlayIsAMap compares the overlay with a plain map, while decisions
// are kept or rolled back and several groups land and are forgotten late.
func TestOverlayIsAMap(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		rows := memory.New()
		epoch, _ := rows.Begin(t.Context())
		o := &overlay{committed: rows}
		want := map[string]string{}
		key := func() string { return fmt.Sprint(string(rune('k'+random.IntN(1+int(seed%3)))), random.IntN(10)) }
		var open []string
		var cuts [][]string
		var batches []*engine.Batch
		var landed, forgotten int
		for step := range 200 {
			switch choice := random.IntN(8); {
			case choice < 5:
				next := maps.Clone(want)
				for range 1 + random.IntN(3) {
					if k := key(); random.IntN(2) == 0 {
						o.Delete([]byte(k))
						delete(next, k)
					} else {
						next[k] = fmt.Sprint(step)
						o.Put([]byte(k), []byte(next[k]))
					}
				}
				if choice == 0 {
					o.rollBack()
				} else {
					open = o.keep(open)
					want = next
				}
			case choice == 5:
				cuts = append(cuts, open)
				batches = append(batches, &engine.Batch{})
				o.cut(open, batches[len(batches)-1])
				open = nil
			case choice == 6 && landed < len(batches):
				if err := rows.Commit(engine.Guard{Epoch: epoch, Seq: uint64(landed)}, batches[landed])(); err != nil {
					t.Fatal(err)
				}
				landed++
			case forgotten < landed:
				o.forget(cuts[forgotten], uint64(forgotten))
				forgotten++
			}
			compare(t, o, want, key(), key(), 1+random.IntN(10))
		}
	}
}

func compare(t *testing.T, o *overlay, want map[string]string, from, to string, limit int) {
	t.Helper()
	if value, found, _ := o.Get([]byte(from)); found != (want[from] != "") || string(value) != want[from] {
		t.Fatalf("%s is %q, want %q", from, value, want[from])
	}
	var got, wanted []string
	_ = o.Scan([]byte(from), []byte(to), func(k, v []byte) bool {
		got = append(got, string(k)+"="+string(v))
		return len(got) < limit
	})
	for _, k := range slices.Sorted(maps.Keys(want)) {
		if from <= k && k < to && len(wanted) < limit {
			wanted = append(wanted, k+"="+want[k])
		}
	}
	if !slices.Equal(got, wanted) {
		t.Fatalf("[%s, %s) has %v, want %v", from, to, got, wanted)
	}
}
