package inspect

import (
	"fmt"
	"sort"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// The record of deletions has no rows of its own. A proposal carries its
// reason into the layer's tombstone, and the table of tombstones lists each
// batch in order. It is for people: no decision reads it.

func reasonText(r schema.Reason, shard ids.Shard) string {
	switch r.Cause {
	case schema.CauseReleased:
		return "its last hold was released"
	case schema.CauseSnapshotDeleted:
		return fmt.Sprintf("snapshot %v was deleted", ids.Snapshot{Shard: shard, Serial: r.Serial})
	case schema.CauseChildDeleted:
		return fmt.Sprintf("its child %v was deleted", ids.Layer{Shard: shard, Serial: r.Serial})
	case schema.CauseHolderFenced:
		return fmt.Sprintf("a fence ended hold %v", ids.Hold{Shard: shard, Holder: r.Holder, Serial: r.Serial})
	case schema.CauseDropped:
		return "it, or what kept it, was given up as lost"
	case schema.CauseLinkReleased:
		return "its children on another shard were deleted"
	}
	return "the full mark found no reference to it"
}

// A Deletion is that of a layer, an orphan object or a snapshot.
type Deletion struct {
	ID   fmt.Stringer
	At   int64 // Unix milliseconds; 0 until the store has confirmed it
	Size int64
	Why  string
	By   string // of a snapshot: its DeletedBy
}

const whyOrphan = "the object was in the bucket, and its layer was already gone"

// DeletionOf explains a layer that is condemned or deleted.
func DeletionOf(l *schema.Layer) Deletion {
	d := Deletion{ID: l.ID, Size: l.Spec.Size, Why: "no reason was recorded"}
	if l.End != nil {
		d.At = l.End.At
		d.Why = reasonText(l.End.Why, l.ID.Shard)
	} else if l.Orphan {
		d.Why = whyOrphan
	}
	return d
}

// A Bookmark is a place in the record. The zero value is both its start and its end.
type Bookmark struct {
	Due, Serial uint64
}

// Deletions reads whole batches after a bookmark until it has seen limit
// deletions, and returns those since a time.
func Deletions(v *schema.View, since int64, after Bookmark, limit int) (found []Deletion, next Bookmark) {
	if after == (Bookmark{}) {
		after.Due = dueBefore(v, since)
	}
	var batches []schema.Tombstones
	from := schema.Table(schema.TableTombstone).Serial(after.Due).Serial(after.Serial + 1)
	v.Fail(v.Reader.Scan(from, schema.Table(schema.TableTombstone).End(), func(k, data []byte) bool {
		var t schema.Tombstones
		decoded := v.DecodeRow(k, data, &t)
		if decoded && t.At >= since {
			batches = append(batches, t)
		}
		limit -= len(t.Layers) + len(t.Snapshots)
		if limit <= 0 {
			next = Bookmark{schema.Key(k).SerialAt(1), schema.Key(k).LastSerial()}
		}
		return limit > 0 && v.Err() == nil
	}))
	for _, t := range batches {
		for _, serial := range t.Snapshots {
			id := ids.Snapshot{Shard: v.Shard, Serial: serial}
			if d := t.Undoable; d != nil {
				found = append(found, Deletion{ID: id, At: t.At, Why: deleterText(d.Deleter), By: d.By})
				continue
			}
			tombstone, gone := v.Snapshot(id)
			if gone == nil { // an earlier version has revived it
				continue
			}
			found = append(found, Deletion{ID: id, At: t.At, Why: deleterText(tombstone.Deleter), By: tombstone.DeletedBy})
		}
		for _, serial := range t.Layers {
			l, _ := v.LayerOrLink(serial)
			d := DeletionOf(&l)
			if l.Orphan && d.At != t.At { // The row describes the layer's first deletion, not this one.
				d.Size = 0
				d.Why = whyOrphan
			}
			d.At = t.At
			found = append(found, d)
		}
	}
	return found, next
}

// dueBefore returns where to start for the deletions since a time. It has to
// search, because tombstones are keyed by the horizon, which may lag far
// behind the clock.
func dueBefore(v *schema.View, since int64) uint64 {
	const latest = 1 << 48
	first := v.State().ForgottenTo
	n := sort.Search(latest, func(i int) bool {
		t := schema.Tombstones{At: since}
		from := schema.Table(schema.TableTombstone).Serial(first + uint64(i))
		v.Scan(from, schema.Table(schema.TableTombstone).End(), 1, func(k schema.Key, data []byte) { v.DecodeRow(k, data, &t) })
		return t.At >= since
	})
	return first + uint64(max(n-1, 0))
}

func deleterText(d schema.Deleter) string {
	switch d {
	case schema.ByExpiry:
		return "retention deleted it, because it had expired"
	case schema.ByRule:
		return "retention deleted it, under the rule of its namespace"
	case schema.ByLoss:
		return "it was given up, because a layer of it was lost"
	}
	return "a user deleted it"
}
