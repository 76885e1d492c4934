package rows

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/engine"
)

// readAround makes every kind of read, and describes what it has found.
func (h *history) readAround(rows engine.QuickReader, keys []string, limit int) (seen []string) {
	for i, key := range keys {
		seen = append(seen, fmt.Sprint(rows.Get([]byte(key))), fmt.Sprint(rows.Count([]byte(key[:2]), limit)))
		seen = append(seen, fmt.Sprint(rows.Follow([]byte(key), func([]byte) []byte { return nil })))
		left := limit
		must(h.T, rows.Scan([]byte(key), []byte(keys[(i+1)%len(keys)]), func(key, value []byte) bool {
			seen = append(seen, fmt.Sprintf("%s=%s", key, value))
			left--
			return left > 0
		}))
	}
	return seen
}

func TestAHotReaderIsRightUnlessItHasMissed(t *testing.T) {
	t.Parallel()
	h := newHistory(t, 1)
	r := openRows(t, t.TempDir())
	hot := r.Hot(func() error { return nil })
	change := func() {
		h.commit(r, 5)
		if h.random.IntN(4) == 0 {
			must(t, r.Checkpoint(Plan{FreeMemory: true, Pace: fullSpeed}))
		}
	}
	misses := 0
	for range 200 {
		keys := []string{h.key(), h.key(), h.key()}
		limit := 1 + h.random.IntN(60)
		got := h.readAround(hot, keys, limit)
		for miss := hot.Missed(); miss != nil; miss = hot.Missed() {
			misses++
			must(t, miss.Fetch())
			change()
			hot.Use(miss)
			got = h.readAround(hot, keys, limit)
		}
		if want := h.readAround(r, keys, limit); !slices.Equal(got, want) {
			t.Fatalf("around %v it has read\n%v, want\n%v", keys, got, want)
		}
		change()
	}
	if misses == 0 {
		t.Error("no row was cold")
	}
}

func TestAHotReaderNeedsFewFetchesAndNoDisk(t *testing.T) {
	t.Parallel()
	r := openRows(t, t.TempDir())
	const count = 1024
	var batch engine.Batch
	for i := range count {
		batch.Add(engine.Put, fmt.Appendf(nil, "b%04d", i), []byte("ended"))
		batch.Add(engine.Put, fmt.Appendf(nil, "d%04d", i), []byte("ended"))
	}
	_, err := r.Apply(engine.Position{Term: 1, Index: 1}, engine.AppendCommit(nil, engine.Guard{}, &batch))
	must(t, errors.Join(err, r.Checkpoint(Plan{FreeMemory: true, Pace: fullSpeed})))
	hot := r.Hot(func() error { return nil })
	diskIsGone := &r.current.Load().closing
	for range 4 { // The scan takes two fetches, and the rows that it leads to take another.
		diskIsGone.Store(true)
		found := 0
		must(t, hot.Scan([]byte("b"), []byte("c"), func(key, _ []byte) bool {
			if _, present, _ := hot.Get(append([]byte("d"), key[1:]...)); present {
				found++
			}
			return true
		}))
		diskIsGone.Store(false)
		miss := hot.Missed()
		if miss == nil {
			if found != count {
				t.Errorf("it has found %d rows of %d", found, count)
			}
			return
		}
		must(t, miss.Fetch())
		hot.Use(miss)
	}
	t.Error("it still misses")
}
