package migrate

import (
	"testing"

	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine/memory"
)

// inNewEpoch commits one decision of a new leader.
func inNewEpoch(t *testing.T, rows *memory.Shard, decide func(*catalog.Tx)) {
	t.Helper()
	order, err := arbiter.Begin(t.Context(), rows, arbiter.Settings{Clock: &clock.System{}})
	if err != nil {
		t.Fatal(err)
	}
	order.Decide(decide, func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	})
	group := order.Cut()
	order.Complete(group, group.Wait())
}

func TestEachRowIsVisitedOnceHoweverOftenTheLeaderChanges(t *testing.T) {
	const counted, dropped, rowsInTable = '9', ':', 6
	increment := step{table: counted, visit: func(tx *catalog.Tx, k schema.Key, value []byte) {
		var visits schema.Pointer
		tx.DecodeRow(k, value, &visits)
		tx.PutRow(k, &schema.Pointer{To: visits.To + 1})
	}}
	for format, wantVisits := range map[int]uint64{8: 1, 9: 1, 10: 1, 11: 0, 12: 0, schema.FormatVersion: 0} {
		for limit := 1; limit <= rowsInTable+1; limit++ {
			rows := memory.New()
			inNewEpoch(t, rows, func(tx *catalog.Tx) {
				tx.State.Version = format
				for i := range uint64(rowsInTable) {
					tx.PutRow(schema.Table(counted).Serial(i), &schema.Pointer{})
					tx.PutKey(schema.Table(dropped).Serial(i))
				}
			})
			waited := false
			waitOnce := step{finish: func(tx *catalog.Tx) bool { return waited && tx.State.Migration.From == format }}
			p := pass{beforeServing: []step{increment}, whileServing: []step{waitOnce, drop(dropped)}}
			for progress := More; progress != Done; waited = waited || progress == Waiting {
				inNewEpoch(t, rows, func(tx *catalog.Tx) {
					progress = p.advance(tx, limit)
					for i := range uint64(rowsInTable) {
						var visits schema.Pointer
						tx.Get(schema.Table(counted).Serial(i), &visits)
						if p.mayServe(*tx.State) && visits.To != wantVisits {
							t.Fatalf("format %d, pages of %d: the shard may serve after %d visits of row %d", format, limit, visits.To, i)
						}
					}
				})
			}
			inNewEpoch(t, rows, func(tx *catalog.Tx) {
				migrated := wantVisits > 0
				left := tx.Count(schema.Table(dropped), rowsInTable)
				if (left == 0) != migrated || waited != migrated || tx.State.Migrating() {
					t.Errorf("format %d, pages of %d: the pass has ended with %d rows left, at %+v", format, limit, left, tx.State.Migration)
				}
			})
		}
	}
}
