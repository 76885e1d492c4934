// Package catalogtest stands in for package ownership, in tests that have no bucket.
package catalogtest

import "github.com/tidemark/tidemark/internal/catalog"

// Own lets a shard grant and issue IDs in this epoch, as if it had written its
// ownership record and claimed the next blocks.
func Own(tx *catalog.Tx) {
	Cover(tx)
	block, _ := tx.State.WantsSerials(false)
	tx.TakeSerials(block, 1)
	holders, _ := tx.State.WantsHolders()
	tx.TakeHolders(holders)
}

// Cover returns the proof that a write of the ownership record would give now.
func Cover(tx *catalog.Tx) catalog.Covered {
	write, _ := tx.JudgeRecords(catalog.Reading{Epoch: "test"}) // with no bucket, nothing can be wrong
	return tx.RecordWritten(write)
}
