package migrate

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine/memory"
)

func TestUndeliveredFencesAreLoggedBeforeTheShardServes(t *testing.T) {
	rows := memory.New()
	inNewEpoch(t, rows, func(tx *catalog.Tx) {
		tx.State.Version = 10
		tx.PutKey(schema.Table(schema.TableDriving).Holder(7))
		tx.PutKey(schema.Table(schema.TableDriving).Holder(9))
	})
	for mayServe := false; !mayServe; {
		inNewEpoch(t, rows, func(tx *catalog.Tx) {
			steps.advance(tx, 1)
			mayServe = MayServe(*tx.State)
		})
	}
	inNewEpoch(t, rows, func(tx *catalog.Tx) {
		want := []schema.LoggedFence{{Position: 1, Holder: 7}, {Position: 2, Holder: 9}}
		if got := tx.LoggedFences(0, tx.LastFence(), 10); !slices.Equal(got, want) || tx.FencePosition(9) != 2 {
			t.Errorf("the log has %v", got)
		}
	})
}
