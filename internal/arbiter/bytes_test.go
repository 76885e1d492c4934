package arbiter

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/memory"
)

// weighed is a gated shard that notes its largest commit.
type weighed struct {
	gated
	largest int
}

func (w *weighed) Commit(guard engine.Guard, batch *engine.Batch) func() error {
	w.largest = max(w.largest, len(batch.Bytes()))
	return w.gated.Commit(guard, batch)
}

func TestAGroupIsLimitedInBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count, rowBytes = 230, 40 << 10
		rows := &weighed{gated: gated{Shard: memory.New(), outcomes: make(chan error)}}
		loop := loopOn(t.Context(), t, rows)
		large := schema.Snapshot{Namespace: string(make([]byte, rowBytes))}
		var grants []int
		answers := make(chan error, count)
		for i := range count {
			priority := Grant
			if i%50 == 49 {
				priority = Background
			}
			go func() {
				answers <- loop.Do(t.Context(), priority, func(tx *catalog.Tx) {
					tx.PutRow(fmt.Appendf(nil, "s%03d", i), &large)
					if priority == Grant {
						grants = append(grants, i)
					}
				})
			}()
			synctest.Wait()
		}
		close(rows.outcomes)
		for range count {
			if err := <-answers; err != nil {
				t.Fatal(err)
			}
		}
		const safeForALeader = 1 << 20 // Commits of 9 MiB have cost the lead, whatever maxBytes may come to allow.
		if rows.largest < maxBytes || rows.largest > min(maxBytes+2*rowBytes, safeForALeader) {
			t.Errorf("the largest commit had %d bytes", rows.largest)
		}
		if !slices.IsSorted(grants) {
			t.Errorf("the grants were decided in the order %v", grants)
		}
	})
}
