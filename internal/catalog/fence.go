package catalog

import (
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A host that dies cannot release its holds, and silence does not prove that it is dead.
// So holds never expire. Instead, whoever knows that a host has stopped fences its holder.
// Shard 0 records the fence in a log, which it sends to every shard. Each shard first refuses the
// holder for ever, and only then releases its holds (I9).

// AdmitHolder refuses a holder that was never issued, or is fenced (I9). One that is closed has to wait.
func (tx *Tx) AdmitHolder(holder ids.Holder) error {
	if tx.State.Cache.IsAdmitted(holder) {
		return nil
	}
	tag, issued := holder.Verify([]byte(tx.State.Secret))
	if !issued {
		return schema.UnknownHolder
	}
	if tx.Has(schema.Table(schema.TableFenced).Holder(holder.Number)) {
		return schema.HolderFenced
	}
	if tx.ClosingRound(holder.Number).Closes() {
		return schema.ErrHolderClosed
	}
	// After a failed read every row looks absent, so the answer must not be cached.
	if tx.Err() == nil {
		tx.State.Cache.Admit(holder, tag)
	}
	return nil
}

// Fence records a fence on shard 0. It returns its position in the log, or 0 if every shard has it already.
func (tx *Tx) Fence(id ids.Holder, reason string) (position uint64, err error) {
	if !tx.KnowsAs([]byte(tx.State.Secret), id) {
		return 0, schema.UnknownHolder
	}
	tx.RecordFence(id, reason)
	return tx.FencePosition(id.Number), nil
}

// RecordFence records the fence of a holder that is known to have been issued.
func (tx *Tx) RecordFence(id ids.Holder, reason string) {
	tx.StandsInOutage = true // It is then delivered as soon as the bucket is back, even if its caller has gone.
	tx.RecallHolder(id)
	if h := tx.HolderRow(id.Number); !h.Fenced {
		h.Fenced = true
		h.FencedFor = reason
		h.FencedAt = tx.Env.Now
		h.FencedBy = tx.Actor
		tx.PutRow(schema.Table(schema.TableHolder).Holder(id.Number), &h)
		tx.LogFence(id.Number)
		tx.Unwatch(id.Number)
		tx.DeleteTickets(id.Number)
		tx.ForgetRefusedFence(id.Number)
		tx.Refuse(id.Number)
		policy.UncountHolder(&tx.Tx, h)
	}
}

// Refuse makes this shard refuse a holder for ever. It comes before Drain, so the holder cannot
// be granted a new hold that Drain would miss (I9).
func (tx *Tx) Refuse(holder uint32) {
	if k := schema.Table(schema.TableFenced).Holder(holder); holder != schema.LinkHolder && !tx.Has(k) {
		tx.PutKey(k)
		tx.State.Cache.Fenced(holder)
		tx.ForgetRound(holder)
		if tx.Count(schema.Table(schema.TableHold).Holder(holder), 1) > 0 { // On most shards a host holds nothing.
			tx.PutKey(schema.Table(schema.TableDraining).Holder(holder))
		}
	}
}

// Drain releases about limit holds of fenced holders, and reports whether
// there may be more.
func (tx *Tx) Drain(limit int) (more bool) {
	for _, holder := range tx.HoldersIn(schema.TableDraining, 0, limit) {
		holds := tx.Holds(holder, 0, limit)
		for _, h := range holds {
			tx.ReleaseHold(h.ID, schema.Reason{Cause: schema.CauseHolderFenced, Serial: h.ID.Serial, Holder: holder}, tx.Env.Now)
			if tx.Spent() {
				return true
			}
		}
		if len(holds) < limit {
			tx.DeleteRow(schema.Table(schema.TableDraining).Holder(holder))
		}
		limit -= 1 + len(holds)
		if limit <= 0 {
			return true
		}
	}
	return false
}
