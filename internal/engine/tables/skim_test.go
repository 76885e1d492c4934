package tables

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/engine"
)

func TestSkimmingShowsWhatScanningDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	someKey := func(table byte) []byte { return fmt.Append([]byte{table}, random.IntN(1<<random.IntN(24))) }
	var batch engine.Batch
	for i := range 9000 {
		value := fmt.Append(make([]byte, random.IntN(60)), i)
		if i%400 == 0 {
			value = make([]byte, 2*pageSize)
		}
		batch.Add(engine.Put, someKey("abc"[i%3]), value)
	}
	rows := New()
	defer rows.Close()
	if err := rows.Apply(&batch); err != nil {
		t.Fatal(err)
	}
	for i := range 60 {
		from, to, limit := someKey('b'), someKey('b'), 1+random.IntN(4000)
		if i%3 == 0 {
			from, to = []byte("b"), []byte("c")
		}
		read := func(scan func(from, to []byte, visit func(key, value []byte) bool) error) (seen []string) {
			err := scan(from, to, func(key, value []byte) bool {
				seen = append(seen, string(key)+"="+string(value))
				return len(seen) < limit
			})
			if err != nil {
				t.Fatal(err)
			}
			return seen
		}
		if got, want := read(rows.Skim), read(rows.Scan); !slices.Equal(got, want) {
			t.Fatalf("from %q to %q, skimming shows %d rows, and scanning %d others", from, to, len(got), len(want))
		}
	}
}

func TestFollowingManyKeysShowsWhatGettingEachDoes(t *testing.T) {
	g := newGenerator(1)
	rows := New()
	defer rows.Close()
	m := new(model)
	for range 60 {
		mustApply(t, rows, m, g.batch(m, 400, 20))
		wanted := 0
		next := func() []byte {
			key := g.someKey(m, 80)
			if _, present := m.Get(string(key)); present {
				wanted++
			}
			return key
		}
		keys := make([][]byte, g.IntN(3*mostLanes))
		for i := range keys {
			keys[i] = next()
		}
		rows.Prefetch(keys)
		err := rows.FollowAll(keys, func(i int, value []byte) []byte {
			if want, present := m.Get(string(keys[i])); !present || want != string(value) {
				t.Fatalf("%.40q reads as %.40q; want %.40q, %v", keys[i], value, want, present)
			}
			wanted--
			return next()
		})
		if err != nil || wanted != 0 {
			t.Fatalf("%d rows were left out: %v", wanted, err)
		}
	}
}
