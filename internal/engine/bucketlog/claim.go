package bucketlog

import (
	"slices"

	"github.com/tidemark/tidemark/internal/engine"
)

// A Claim begins a group (G3).
type Claim struct {
	Group uint64
	// End is the head's own, unless a recovery appends empty entries for its new voters (G18).
	End     engine.Position
	Members engine.Members
	// Account becomes Head.Claim.
	Account []byte
}

// With returns the head that a claim puts in this one's place. It keeps the log and the ownership record.
func (h Head) With(claim Claim) Head {
	next := h
	next.Group, next.End, next.Members, next.Claim = claim.Group, claim.End, claim.Members, claim.Account
	next.Writer = "" // No leader may take this head for one that it has made.
	next.Tail = slices.Clone(h.Tail)
	for index := h.End.Index + 1; index <= next.End.Index; index++ {
		next.Tail = append(next.Tail, engine.Entry{At: engine.Position{Term: next.End.Term, Index: index}})
	}
	return next
}
