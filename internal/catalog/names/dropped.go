package names

import (
	"math"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// Strip removes the names of a snapshot that its shard has dropped, and makes sure that it gets no other (I11). It runs on shard 0.
// If the decision is Spent afterwards, some may be left.
func Strip(tx *catalog.Tx, dropped ids.Snapshot) (removed []schema.Name, _ error) {
	if err := requireNoUnnaming(&tx.View, dropped); err != nil { // That may yet put names back.
		return nil, err
	}
	removed = List(&tx.View, dropped, "", "", math.MaxInt)
	for _, n := range removed {
		if _, moving := unshippedMove(tx, n.Name); moving {
			return nil, ErrMoving
		}
	}
	requireUnmarked(tx, removed...)
	for i, n := range removed {
		if i > 0 && tx.Spent() {
			return removed[:i], nil
		}
		keepPrevious(tx, n.Name, dropped)
		Remove(tx, n)
		tx.State.Drop.Names++
	}
	tx.DeleteRow(schema.IntentKey(dropped))
	return removed, nil
}
