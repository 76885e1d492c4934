package names

import (
	"errors"
	"slices"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A name is read on the way to a resume, so that read must not wait for the bucket. Nor may it
// show a move that can still be lost. So a move takes effect for readers only once it is shipped,
// and until then they get the name's previous value (W4).

// ErrMoving leaves a Request undecided until the name's last move is shipped.
var ErrMoving = errors.New("the name's last change has yet to reach the bucket")

// Resolve returns what a name points to, leaving out a move that is not shipped. It returns zero if there is no such name.
func Resolve(tx *catalog.Tx, name string) ids.Snapshot {
	// If this answer waits for its own commit, the move is shipped by then, and may have been acknowledged already.
	if previous, moving := unshippedMove(tx, name); moving && !tx.State.Ownership.AllAnswersWait() {
		return previous.Snapshot
	}
	n, _ := Get(&tx.View, name)
	return n.Snapshot
}

func unshippedMove(tx *catalog.Tx, name string) (previous schema.Previous, moving bool) {
	if tx.State.Shipped(tx.State.Shipping.Name) {
		return previous, false
	}
	tx.Get(schema.PreviousKey(name), &previous)
	return previous, !tx.State.Shipped(previous.Stamp)
}

// keepPrevious records what a name was before this decision moves it.
func keepPrevious(tx *catalog.Tx, name string, was ids.Snapshot) {
	tx.State.Shipping.Name = tx.Stamp()
	tx.PutRow(schema.PreviousKey(name), &schema.Previous{Snapshot: was, Stamp: tx.State.Shipping.Name})
}

// HasPrevious reports whether ForgetPrevious could have work.
func HasPrevious(v *schema.View) bool { return v.Count(schema.Table(schema.TablePrevious), 1) > 0 }

// ForgetPrevious looks at up to limit previous values, and drops those whose moves are shipped. It returns how many it dropped.
func ForgetPrevious(tx *catalog.Tx, limit int) int {
	var shipped []schema.Key
	table := schema.Table(schema.TablePrevious)
	tx.Scan(table, table.End(), limit, func(k schema.Key, data []byte) {
		var previous schema.Previous
		decoded := tx.DecodeRow(k, data, &previous)
		if decoded && tx.State.Shipped(previous.Stamp) {
			shipped = append(shipped, slices.Clone(k))
		}
	})
	for _, k := range shipped {
		tx.DeleteRow(k)
	}
	return len(shipped)
}
