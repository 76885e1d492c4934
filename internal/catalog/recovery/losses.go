package recovery

import (
	"slices"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// Absence proves nothing (I13). When the catalog and the bucket disagree, the shard
// only notes it, and nothing is dropped or deleted until an operator accepts the loss.
//
// An object that has no row is *unaccounted for*, unless this history issued or skipped its ID.
// A sealed layer whose object cannot be found is *missing*, and so is a link's parent
// that its own shard cannot serve.

// NoteObject handles an object that the store has, and that had no row or only a tombstone. If
// this history accounts for its ID, its layer was deleted or was a lost early grant, so it is
// condemned as an orphan object. Any other object is unaccounted for.
func NoteObject(tx *catalog.Tx, id ids.Layer, size int64) (unaccounted bool) {
	l, found := tx.LayerOrLink(id.Serial)
	switch {
	case found && l.State != schema.Deleted:
		return false
	case found || tx.AccountsFor(tx.State, id.Serial):
		if tx.State.WhyPaused() == "" && !tx.State.Spares(id.Serial) {
			adoptOrphan(tx, l)
		}
		return false
	case !Unaccounted(&tx.View, id):
		tx.PutRow(schema.UnaccountedKey(id.Serial), &schema.Finding{FoundAt: tx.NewSerial(), Size: size})
		tx.State.Losses.Unaccounted++
		tx.State.Losses.UnaccountedBytes += size
	}
	return true
}

// adoptOrphan writes a condemned row for an orphan object, so that it is deleted like any layer.
// The row does not count as the child of any parent.
func adoptOrphan(tx *catalog.Tx, l schema.Layer) {
	l.Orphan = true
	tx.CondemnRow(l, tx.Env.Now)
}

// Unaccounted reports whether an object is already known to be unaccounted for.
func Unaccounted(v *schema.View, id ids.Layer) bool { return v.Has(schema.UnaccountedKey(id.Serial)) }

// ReportMissing records that a layer's object is not there. It
// reports whether the layer is still sealed, so that the object should be.
func ReportMissing(tx *catalog.Tx, id ids.Layer) bool { return report(tx, id, schema.Finding{}) }

// ReportLost is ReportMissing for an object whose bytes are wrong or cannot be read.
func ReportLost(tx *catalog.Tx, id ids.Layer) bool {
	return report(tx, id, schema.Finding{Damaged: true})
}

func report(tx *catalog.Tx, id ids.Layer, f schema.Finding) bool {
	l, err := tx.SealedLayer(id)
	if err != nil {
		return false
	}
	f.Size = l.Spec.Size
	f.Alarm = true
	// A layer that is missing with no alarm raises none again. Of two alarms, that of damage says more.
	if known, found := FindingOf(&tx.View, id); found {
		saysMore := known.Alarm && f.Damaged && !known.Damaged
		if !saysMore {
			return true
		}
		tx.UnmarkMissing(id)
	}
	f.FoundAt = tx.NewSerial()
	tx.PutRow(schema.MissingKey(id), &f)
	tx.State.Losses.Alarms++
	tx.NoteStop(0)
	tx.State.Losses.LastAlarm = id
	return true
}

// ReportIntact records that a layer's bytes have been read, and are right.
func ReportIntact(tx *catalog.Tx, id ids.Layer) {
	tx.UnmarkMissing(id)
}

// Damaged reports whether a layer is missing because its bytes could not be read.
func Damaged(v *schema.View, id ids.Layer) bool {
	f, _ := FindingOf(v, id)
	return f.Damaged
}

// FindingOf returns the finding that a layer is missing, if there is one.
func FindingOf(v *schema.View, id ids.Layer) (f schema.Finding, found bool) {
	found = v.Get(schema.MissingKey(id), &f)
	return f, found
}

// MissingLayers lists the missing layers that come after one, other shards' too.
func MissingLayers(v *schema.View, after ids.Layer, limit int) (missing []ids.Layer) {
	for _, k := range v.Keys(schema.MissingKey(after).Tag(0), schema.Table(schema.TableMissing).End(), limit) {
		missing = append(missing, ids.Layer{Shard: k.ShardAt(1), Serial: k.LastSerial()})
	}
	return missing
}

// RecordForeignLoss records that another shard has reported one of its layers as missing.
func RecordForeignLoss(tx *catalog.Tx, id ids.Layer) { tx.PutKey(schema.ForeignLossKey(id)) }

// ForgetForeignLoss undoes RecordForeignLoss.
func ForgetForeignLoss(tx *catalog.Tx, id ids.Layer) { tx.DeleteRow(schema.ForeignLossKey(id)) }

// ForeignLosses lists, in order, the layers that other shards have reported as missing.
func ForeignLosses(v *schema.View, after ids.Layer, limit int) (lost []ids.Layer) {
	for _, k := range v.Keys(schema.ForeignLossKey(after).Tag(0), schema.Table(schema.TableForeignLoss).End(), limit) {
		lost = append(lost, ids.Layer{Shard: k.ShardAt(1), Serial: k.LastSerial()})
	}
	return lost
}

// dismissAlarms lets deletion go on in spite of the alarms. Their layers stay missing, until they
// are seen again or given up. Nothing else changes: what could be listed and read still can.
func dismissAlarms(tx *catalog.Tx) {
	const page = 1024
	for after := (ids.Layer{}); tx.State.Losses.Alarms > 0; {
		missing := MissingLayers(&tx.View, after, page)
		if len(missing) == 0 {
			return
		}
		for _, id := range missing {
			var f schema.Finding
			found := tx.Get(schema.MissingKey(id), &f)
			if found && f.Alarm {
				f.Alarm, f.Dismissed = false, true
				tx.PutRow(schema.MissingKey(id), &f)
				tx.State.Losses.Alarms--
				tx.State.Losses.Missing++
			}
		}
		after = missing[len(missing)-1]
	}
}

// FoundBefore returns the serial with which an operator can accept the findings so far.
// It is 0 while another history may be using the same serials.
func FoundBefore(s *schema.State) uint64 {
	if s.Serving() != nil {
		return 0
	}
	return s.NextSerial()
}

// Showed reports whether a FoundBefore is certainly this history's, which its block proves (I14).
// Another history's could cover findings that the operator has never seen.
func Showed(s *schema.State, foundBefore uint64) bool {
	return schema.BlockOf(foundBefore) == s.Serials.Block()
}

// AcceptLoss carries out an operator's acceptance of the findings that were made before a serial.
// It looks at about limit of them, from a key on. A missing layer is dropped with everything that
// depends on it, and an object that is unaccounted for is condemned. It returns the key to go on
// from, or nil at the end.
//
// A link is given up only if its parent's shard has just said that the parent is gone. Otherwise that shard decides (see DropLink).
func AcceptLoss(tx *catalog.Tx, before uint64, parentsGone []ids.Layer, from []byte, limit int) (next []byte) {
	if len(from) == 0 {
		from = schema.Table(schema.TableMissing)
	}
	table := from[0]
	if table != schema.TableMissing && table != schema.TableUnaccounted {
		return nil
	}
	keys := tx.Keys(from, schema.Table(table).End(), limit)
	for _, k := range keys {
		var f schema.Finding
		found := tx.Get(k, &f)
		if !found || f.FoundAt >= before {
			continue
		}
		if table == schema.TableMissing {
			acceptMissing(tx, ids.Layer{Shard: k.ShardAt(1), Serial: k.LastSerial()}, parentsGone)
			continue
		}
		tx.DeleteRow(k)
		tx.State.Losses.Unaccounted--
		tx.State.Losses.UnaccountedBytes -= f.Size
		if l, found := tx.LayerOrLink(k.LastSerial()); !found {
			adoptOrphan(tx, l)
		}
	}
	switch {
	case len(keys) == limit:
		return keys[limit-1].Tag(0)
	case table == schema.TableMissing:
		return schema.Table(schema.TableUnaccounted)
	}
	return nil
}

// MissingAfter says whether AcceptLoss would go on among the missing layers, and after which.
func MissingAfter(from []byte) (after ids.Layer, missing bool) {
	if len(from) == 0 {
		return ids.Layer{}, true
	}
	return ids.Layer{Shard: schema.Key(from).ShardAt(1), Serial: schema.Key(from).SerialAt(1 + 2)}, from[0] == schema.TableMissing
}

func acceptMissing(tx *catalog.Tx, id ids.Layer, parentsGone []ids.Layer) {
	if l, err := tx.UsableLayer(id); err == nil {
		giveUp(tx, l)
	} else if link, linked := tx.LinkTo(id); !linked {
		tx.UnmarkMissing(id)
	} else if slices.Contains(parentsGone, id) {
		giveUp(tx, link)
	}
}
