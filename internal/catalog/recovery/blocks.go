package recovery

import (
	"math"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// TakeHolders moves on to a block of holder numbers that has just been claimed in the bucket.
func TakeHolders(tx *catalog.Tx, block uint32) {
	if lowest, due := tx.State.WantsHolders(); due && block >= lowest {
		tx.State.LastHolder = uint32(min(uint64(block)*schema.HolderBlock, math.MaxUint32))
	}
}

// TakeSerials moves the counter to a block that this epoch has just claimed,
// unless the shard has meanwhile learnt that it may not. firstBlock is the lowest
// block that any history of the shard can claim.
func TakeSerials(tx *catalog.Tx, block, firstBlock uint64) (taken bool) {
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
	*s = schema.Serials{Next: schema.FirstSerial(block), Claimed: true}
	return true
}
