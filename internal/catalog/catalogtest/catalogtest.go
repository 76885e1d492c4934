// Package catalogtest stands in for package ownership, in tests that have no bucket.
package catalogtest

import (
	"math"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
)

// Own lets a shard grant and issue IDs in this epoch, as if it had written its
// ownership record and claimed the next blocks. All its commits count as shipped at once.
func Own(tx *catalog.Tx) {
	Cover(tx)
	tx.State.Shipping.Below = math.MaxUint64
	block, _ := tx.State.WantsSerials(false)
	recovery.ReserveSerials(tx, recovery.Writer{Epoch: "test"}, block)
	recovery.TakeSerials(tx, block, 0, 1)
	holders, _ := tx.State.WantsHolders()
	recovery.TakeHolders(tx, holders, 0)
}

// Cover returns the proof that a write of the ownership record would give now.
func Cover(tx *catalog.Tx) catalog.Covered {
	write, _ := recovery.JudgeRecords(tx, recovery.Reading{Writer: recovery.Writer{Epoch: "test"}}) // with no bucket, nothing can be wrong
	return recovery.RecordWritten(tx, write)
}

// Recount adds to a Covered the proof of a whole recount.
func Recount(view catalog.Committed, covered catalog.Covered) catalog.Proofs {
	var r catalog.Recount
	r.Admit(view, 0, math.MaxInt)
	r.Read(view, math.MaxInt)
	return catalog.Proofs{Covered: covered, Recounted: r.Proof()}
}
