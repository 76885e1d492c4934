package catalog

import (
	"fmt"
	"sort"

	"github.com/tidemark/tidemark/internal/ids"
)

// The record of deletions has no rows of its own. A proposal carries its
// reason into the layer's tombstone, and the table of tombstones lists each
// batch in order. It is for people: no decision reads it.

// A cause is what proposed a layer. The values are stored.
type cause uint8

const (
	released cause = iota // the commonest takes no bytes in a proposal
	snapshotDeleted
	childDeleted
	holderFenced
	linkReleased
	marked
	dropped
)

type reason struct {
	cause  cause
	serial uint64 // of the snapshot, the child or the fenced hold
	holder uint32 // of that hold
}

func (r *reason) fields(c *codec) {
	number(c, &r.cause)
	number(c, &r.serial)
	number(c, &r.holder)
}

func (r reason) text(shard ids.Shard) string {
	switch r.cause {
	case released:
		return "its last hold was released"
	case snapshotDeleted:
		return fmt.Sprintf("snapshot %v was deleted", ids.Snapshot{Shard: shard, Serial: r.serial})
	case childDeleted:
		return fmt.Sprintf("its child %v was deleted", ids.Layer{Shard: shard, Serial: r.serial})
	case holderFenced:
		return fmt.Sprintf("a fence ended hold %v", ids.Hold{Shard: shard, Holder: r.holder, Serial: r.serial})
	case dropped:
		return "it, or what kept it, did not survive a restore or a forced start"
	case linkReleased:
		return "its children on another shard were deleted"
	}
	return "the full mark found no reference to it"
}

// An end is why a layer was condemned, and when the store confirmed it.
type end struct {
	why reason
	at  int64
	// place is that of its entry in the delete queue.
	place uint64
}

func (e *end) fields(c *codec) {
	e.why.fields(c)
	number(c, &e.at)
	number(c, &e.place)
}

// A Deletion is that of a layer, a stray object or a snapshot.
type Deletion struct {
	ID   fmt.Stringer
	At   int64 // Unix milliseconds; 0 until the store has confirmed it
	Size int64
	Why  string
	By   string // of a snapshot: its DeletedBy
}

const whyStray = "the object was in the bucket, and its layer was already gone"

// Deletion explains a layer that is condemned or deleted.
func (l *Layer) Deletion() Deletion {
	d := Deletion{ID: l.ID, Size: l.Spec.Size, Why: "no reason was recorded"}
	if l.end != nil {
		d.At, d.Why = l.end.at, l.end.why.text(l.ID.Shard)
	} else if l.stray {
		d.Why = whyStray
	}
	return d
}

// A Bookmark is a place in the record. The zero value is both its start and its end.
type Bookmark struct {
	Due, Serial uint64
}

// Deletions reads whole batches after a bookmark until it has seen limit
// deletions, and returns those since a time.
func (v *View) Deletions(since int64, after Bookmark, limit int) (found []Deletion, next Bookmark) {
	if after == (Bookmark{}) {
		after.Due = v.dueBefore(since)
	}
	var batches []tombstones
	from := in(tableTombstone).serial(after.Due).serial(after.Serial + 1)
	v.fail(v.rows.Scan(from, in(tableTombstone).end(), func(k, data []byte) bool {
		var t tombstones
		if v.decode(k, data, &t) && t.at >= since {
			batches = append(batches, t)
		}
		if limit -= len(t.layers) + len(t.snapshots); limit <= 0 {
			next = Bookmark{key(k).serialAt(1), key(k).lastSerial()}
		}
		return limit > 0 && v.err == nil
	}))
	for _, t := range batches {
		for _, serial := range t.snapshots {
			id := ids.Snapshot{Shard: v.shard, Serial: serial}
			tombstone, _ := v.Snapshot(id)
			found = append(found, Deletion{ID: id, At: t.at, Why: tombstone.deleter.text(), By: tombstone.DeletedBy})
		}
		for _, serial := range t.layers {
			l, _ := v.row(serial)
			d := l.Deletion()
			if l.stray && d.At != t.at { // the row tells of the layer's first deletion
				d.Size, d.Why = 0, whyStray
			}
			d.At = t.at
			found = append(found, d)
		}
	}
	return found, next
}

// dueBefore returns where to start for the deletions since a time. It has to
// search, because tombstones are keyed by the horizon, which may lag far
// behind the clock.
func (v *View) dueBefore(since int64) uint64 {
	const latest = 1 << 48
	first := v.State().forgottenTo
	n := sort.Search(latest, func(i int) bool {
		t := tombstones{at: since}
		v.scan(in(tableTombstone).serial(first+uint64(i)), in(tableTombstone).end(), 1, func(k key, data []byte) { v.decode(k, data, &t) })
		return t.at >= since
	})
	return first + uint64(max(n-1, 0))
}
