package recovery

import (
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

// TakeSerials moves the counter to a block that this epoch has just claimed,
// unless the shard has meanwhile learnt that it may not. firstBlock is the lowest
// block that any history of the shard can claim. The counter begins skip serials into the block.
func TakeSerials(tx *catalog.Tx, block, skip, firstBlock uint64) (taken bool) {
	s := &tx.State.Serials
	lowest, due := tx.State.WantsSerials(false)
	if !due || block < lowest {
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
	*s = schema.Serials{Next: schema.FirstSerial(block) + skip, Claimed: true}
	return true
}
