package registry

import (
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A holder whose last command has ended is fenced once it holds nothing, to give its room in the quota back. Nobody has said
// that its holds may end (I9), so that fence is a two-phase commit. Each shard first closes itself to the holder, and only
// then says whether the holder is empty there. The model "closing" checks this.

// EnterRound applies a round on one shard. It reports whether the holder has no hold there, and can get none in this round.
func EnterRound(tx *catalog.Tx, holder uint32, round schema.ClosingRound) (staysEmpty bool) {
	if isFenced(tx, holder) {
		return false
	}
	tx.EnterRound(holder, round)
	isClosed := round.Closes() && tx.ClosingRound(holder) == round
	mayRegainHolds := tx.State.InDoubt() || tx.State.MayLackHolds()
	return isClosed && !mayRegainHolds && len(tx.Holds(holder, 0, 1)) == 0
}

// BeginRetiring moves shard 0 on to a round that closes, if the holder may be retired.
func BeginRetiring(tx *catalog.Tx, holder uint32) {
	if round := tx.ClosingRound(holder); !round.Closes() && mayRetire(tx, holder) {
		tx.EnterRound(holder, round+1)
	}
}

// EndRetiring ends a round that closes. It fences the holder if so many shards stay empty as there are, and otherwise opens it again.
func EndRetiring(tx *catalog.Tx, holder ids.Holder, round schema.ClosingRound, emptyShards int) {
	if tx.ClosingRound(holder.Number) != round {
		return
	}
	if emptyShards == tx.State.Shards && mayRetire(tx, holder.Number) {
		if _, err := tx.Fence(holder, "its only command has ended, and its holds were released"); err == nil {
			return
		}
	}
	tx.EnterRound(holder.Number, round+1)
}

// mayRetire spares a holder with a ticket or with heartbeats, since whoever was given its hold has taken it over.
func mayRetire(tx *catalog.Tx, holder uint32) bool {
	_, isWatched := tx.Watched(holder)
	hasTicket := tx.Count(schema.TicketsKey().Holder(holder), 1) > 0
	return !isWatched && !hasTicket && !isFenced(tx, holder)
}

func isFenced(tx *catalog.Tx, holder uint32) bool {
	return tx.Has(schema.Table(schema.TableFenced).Holder(holder))
}
