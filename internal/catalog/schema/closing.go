package schema

import "errors"

// tableClosing leads from a holder to the latest ClosingRound that this shard has heard of.
const tableClosing = '('

// ErrHolderClosed is no refusal, so it leaves a token undecided.
var ErrHolderClosed = errors.New("the holder's only command has ended, and the shards are being asked whether it holds anything; retry")

// A ClosingRound counts shard 0's steps in retiring a holder. An odd round closes a shard to the holder, and the next opens it again.
type ClosingRound uint64

// Closes reports whether the holder gets no new holds in this round.
func (r ClosingRound) Closes() bool { return r%2 == 1 }

func closingKey(holder uint32) Key { return Table(tableClosing).Holder(holder) }

// ClosingRound returns a holder's round, which is 0 for most.
func (v *View) ClosingRound(holder uint32) ClosingRound {
	var row Pointer
	v.Get(closingKey(holder), &row)
	return ClosingRound(row.To)
}

// EnterRound moves a holder on to a round. A late request cannot move it back.
func (tx *Tx) EnterRound(holder uint32, round ClosingRound) {
	if round > tx.ClosingRound(holder) {
		tx.PutRow(closingKey(holder), &Pointer{To: uint64(round)})
		tx.State.Cache.Fenced(holder)
	}
}

// ForgetRound is part of a holder's fence.
func (tx *Tx) ForgetRound(holder uint32) {
	if tx.Has(closingKey(holder)) {
		tx.DeleteRow(closingKey(holder))
	}
}
