package catalog

import (
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// AdmitHolder refuses a holder that was never issued, or is fenced (I9).
func (tx *Tx) AdmitHolder(holder ids.Holder) error {
	if tx.State.Cache.IsAdmitted(holder) {
		return nil
	}
	if !tx.Issued(holder) {
		return schema.UnknownHolder
	}
	if tx.Has(schema.Table(schema.TableFenced).Holder(holder.Number)) {
		return schema.HolderFenced
	}
	if tx.Err() == nil { // or its fence could not be read
		tx.State.Cache.Admit(holder)
	}
	return nil
}

// Issued reports whether this repository issued a holder's ID.
func (tx *Tx) Issued(holder ids.Holder) bool { return holder.SignedBy([]byte(tx.State.Secret)) }

// Fence records a fence on shard 0. It reports whether the fence has yet to
// be driven to every shard on the list.
func (tx *Tx) Fence(id ids.Holder, reason string) (driving bool, err error) {
	if !tx.Issued(id) {
		return false, schema.UnknownHolder
	}
	tx.RecordFence(id, reason)
	return tx.Has(schema.Table(schema.TableDriving).Holder(id.Number)), nil
}

func (tx *Tx) RecordFence(id ids.Holder, reason string) {
	tx.RecallHolder(id)
	if h := tx.HolderRow(id.Number); !h.Fenced {
		h.Fenced = true
		h.FencedFor = reason
		h.FencedAt = tx.Env.Now
		h.FencedBy = tx.Actor
		tx.PutRow(schema.Table(schema.TableHolder).Holder(id.Number), &h)
		tx.PutKey(schema.Table(schema.TableDriving).Holder(id.Number))
		tx.DeleteRow(schema.WatchedKey(id.Number))
		tx.Refuse(id.Number)
		policy.UncountHolder(&tx.Tx, h)
	}
}

// FenceDriven notes that every shard refuses the holder.
func (tx *Tx) FenceDriven(holder uint32) {
	tx.DeleteRow(schema.Table(schema.TableDriving).Holder(holder))
}

// Refuse makes this shard refuse a holder for ever. Its holds go afterwards,
// so none can be granted behind the back of Drain (I9).
func (tx *Tx) Refuse(holder uint32) {
	if k := schema.Table(schema.TableFenced).Holder(holder); holder != schema.LinkHolder && !tx.Has(k) {
		tx.PutKey(k)
		tx.State.Cache.Fenced(holder)
		tx.PutKey(schema.Table(schema.TableDraining).Holder(holder))
	}
}

// Drain releases about limit holds of fenced holders, and reports whether
// there may be more.
func (tx *Tx) Drain(limit int) (more bool) {
	for _, holder := range tx.HoldersIn(schema.TableDraining, 0, limit) {
		holds := tx.Holds(holder, 0, limit)
		for _, h := range holds {
			tx.ReleaseHold(h.ID, schema.Reason{Cause: schema.CauseHolderFenced, Serial: h.ID.Serial, Holder: holder}, tx.Env.Now)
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
