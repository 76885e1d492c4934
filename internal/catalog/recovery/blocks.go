package recovery

import (
	"cmp"
	"math"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// TakeHolders moves on to a block of holder numbers that has just been claimed in the bucket.
// It leaves out the block's first numbers, as many as skip says.
func TakeHolders(tx *catalog.Tx, block, skip uint32) {
	if lowest, due := tx.State.WantsHolders(); due && block >= lowest {
		tx.State.LastHolder = uint32(min(uint64(block)*schema.HolderBlock+uint64(skip), math.MaxUint32))
	}
}

// SkipSerials leaves out the serials that the last leader may have issued and never committed.
// It must be committed before its epoch decides anything else (G21).
func SkipSerials(tx *catalog.Tx) {
	s := &tx.State.Serials
	if !s.Inherited && !s.Exhausted() { // Otherwise the shard grants nothing more from this block.
		tx.SkipTo(s.Next + schema.MostUncommitted)
	}
}

// ReserveSerials reserves a block that this epoch has just claimed, unless the shard has meanwhile learnt that it
// may not. It returns the record that must be shipped before TakeSerials, whose number is 0 if it may not (L5).
func ReserveSerials(tx *catalog.Tx, w Writer, block uint64) RecordWrite {
	lowest, due := tx.State.WantsSerials(false)
	if !due || block < lowest {
		return RecordWrite{}
	}
	s := &tx.State.Serials
	s.LowestBlock = block + 1
	s.Floor = cmp.Or(s.Floor, schema.FirstSerial(block)) // It must be shipped before any grant above it can be lost.
	return prepareRecord(tx, w)
}

// TakeSerials moves the counter to a block whose reservation is shipped,
// unless the shard has meanwhile learnt that it may not. firstBlock is the lowest
// block that any history of the shard can claim. The counter begins skip serials into the block.
func TakeSerials(tx *catalog.Tx, block, skip, firstBlock uint64) (taken bool) {
	s := &tx.State.Serials
	lowest, due := tx.State.WantsSerials(false)
	if !due || lowest != block+1 {
		return false
	}
	if s.IssuedTo != 0 {
		tx.PutRow(schema.IssuedKey(s.Block()), &schema.Pointer{To: s.IssuedTo})
	}
	// Another history may have issued the rest of the holder numbers in hand, unless
	// this is the first claim that any has made.
	if s.Inherited && block > firstBlock {
		tx.State.LastHolder |= schema.HolderBlock - 1
	}
	tx.SkipTo(schema.FirstSerial(block) + skip)
	if s.Inherited || tx.State.Doubt.Group == 0 {
		tx.State.Doubt.Group = s.Next
	}
	*s = schema.Serials{Next: s.Next, Floor: s.Floor, Claimed: true}
	return true
}
