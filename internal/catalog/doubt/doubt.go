// Package doubt has the rules for the time in which a shard may lack early grants. The shard spares its
// older layers meanwhile, and shard 0 calls the roll of the holders that have tickets. Each answers once it has
// had its grants restored (catalog/receipt.go). See docs/internals/log.md.
package doubt

import (
	"cmp"
	"slices"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// Begin begins a doubt, or adds to one that is unfinished. It must come before the first record of
// a group is prepared, so that whatever is shipped of that group has the doubt too (G9).
func Begin(tx *catalog.Tx) {
	s := tx.State
	d := &s.Doubt
	// What was shipped cannot have been lost, and an earlier doubt has dealt with the earlier groups.
	d.From = cmp.Or(d.From, max(s.Shipping.Below, d.Group, 1))
	d.Began = max(d.Began, tx.LatestTime(), tx.Env.StoreTime+tx.Env.StoreLag-schema.StoreTick)
	d.Unvoided = cmp.Or(d.Unvoided, d.From)
	d.NeedsOperator = d.NeedsOperator || s.OthersMayHoldEarly()
	if d.NeedsOperator {
		tx.NoteStop(0)
	}
}

// Vouch takes an operator's word that no caller without a ticket still needs a hold that was lost (B12).
func Vouch(tx *catalog.Tx) { tx.State.Doubt.NeedsOperator = false }

// End ends the doubt, given that every ticket has answered for a group, unless it still needs an operator.
func End(tx *catalog.Tx, group uint64) {
	if d := &tx.State.Doubt; d.Group == group && !d.NeedsOperator {
		d.From = 0
		tx.State.Undergo(schema.DoubtEnded)
	}
}

// NeedsTidying reports whether Tidy has work.
func NeedsTidying(v *schema.View, s *schema.State) bool {
	if s.InDoubt() {
		return false
	}
	return v.Count(schema.Table(schema.TableSpared), 1)+v.Count(schema.Table(schema.TableBarred), 1) > 0
}

// Tidy proposes again up to limit of the layers that a doubt has spared, and drops as many of its bars.
func Tidy(tx *catalog.Tx, limit int) {
	if tx.State.InDoubt() {
		return
	}
	var spared []schema.QueueEntry
	tx.Scan(schema.Table(schema.TableSpared), schema.Table(schema.TableSpared).End(), limit, func(k schema.Key, data []byte) {
		var entry schema.QueueEntry
		tx.DecodeRow(k, data, &entry)
		spared = append(spared, entry)
	})
	for _, entry := range spared {
		tx.DeleteRow(schema.Table(schema.TableSpared).Serial(entry.Serial))
		tx.ProposeRow(entry.Serial, entry.Why, entry.Since)
	}
	for _, k := range tx.Keys(schema.Table(schema.TableBarred), schema.Table(schema.TableBarred).End(), limit) {
		tx.DeleteRow(k)
	}
}

// UnvoidedGaps returns the next gaps in which the shard may have lost links. Their holds may be all that
// keeps the parents of lost layers, so it returns none until the doubt has ended (L4).
func UnvoidedGaps(tx *catalog.Tx, limit int) []schema.Gap {
	d := &tx.State.Doubt
	if tx.State.InDoubt() || d.Unvoided == 0 {
		return nil
	}
	gaps := slices.DeleteFunc(tx.Gaps(d.Unvoided, limit), func(gap schema.Gap) bool { return gap.To > d.Group })
	if len(gaps) == 0 {
		d.Unvoided = 0
	}
	return gaps
}

// NoteVoided records that every shard has been told of the gaps up to this one.
func NoteVoided(tx *catalog.Tx, last schema.Gap) {
	if d := &tx.State.Doubt; d.Unvoided != 0 {
		d.Unvoided = max(d.Unvoided, last.To)
	}
}

// Void refuses for ever the links that another shard may have had in some gaps, and has ReleaseVoid look for their holds.
func Void(tx *catalog.Tx, of ids.Shard, gaps []schema.Gap) {
	for _, gap := range gaps {
		if k := schema.Table(schema.TableVoid).Shard(of).Serial(gap.To); !tx.Has(k) {
			tx.PutRow(k, &schema.Pointer{To: gap.From})
			tx.State.Doubt.VoidFrom = 1
		}
	}
}

// ReleaseVoid looks at the next holds of links, up to limit, and releases those whose links are void.
func ReleaseVoid(tx *catalog.Tx, limit int) {
	d := &tx.State.Doubt
	if d.VoidFrom == 0 {
		return
	}
	holds := tx.Holds(schema.LinkHolder, d.VoidFrom-1, limit)
	for _, h := range holds {
		d.VoidFrom = h.ID.Serial + 1
		if tx.IsVoid(h.Token) {
			tx.ReleaseLink(h.ID, 0)
		}
	}
	if len(holds) < limit {
		d.VoidFrom = 0
	}
}
