package catalog

import (
	"slices"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/ids"
)

// Each of these types is a proof: to have a value of it shows that certain checks were made.
// Their fields are private where Go allows it, and boundary_test.go checks the rest.

// A Doomed is the proof that a layer may be deleted: its condemnation is committed, covered and recounted,
// and its children are gone. Only a Committed makes one, and store.Layers.Delete accepts nothing
// else (I6, I7, I15).
type Doomed struct {
	entry    schema.QueueEntry
	shard    ids.Shard
	parent   uint64
	objects  int
	isSpread bool
}

func doom(l schema.Layer, q schema.QueueEntry) Doomed {
	d := Doomed{entry: q, shard: l.ID.Shard, parent: l.ParentRow}
	if !l.Orphan {
		d.objects = l.Spec.Objects()
		d.isSpread = l.Spec.IsSpread()
	}
	return d
}

// Layer returns the layer whose object may be deleted.
func (d Doomed) Layer() ids.Layer { return ids.Layer{Shard: d.shard, Serial: d.entry.Serial} }

// Place returns where the layer is in the delete queue.
func (d Doomed) Place() uint64 { return d.entry.Place }

// Objects returns how many objects the layer may have. It returns 0 for an orphan object, because
// then only the bucket can tell.
func (d Doomed) Objects() int { return d.objects }

// PartNumber is as in schema.Spec.
func (d Doomed) PartNumber(n int) int { return ids.PartNumber(n, d.isSpread) }

// A Covered is the proof that this catalog owned the buckets after a certain commit. Nothing is
// deleted without one, and the zero value covers nothing (I15).
//
// Each shard keeps an ownership record in every bucket, which names one of its commits. A catalog
// replaces the record only if it contains that commit, and only by a conditional write. So if a
// catalog has been copied, at most one of the two can go on covering what it condemns. Package
// recovery has the details.
type Covered struct {
	below uint64
}

// NewCovered returns the proof for all places in the queues below this one. Only
// recovery.RecordWritten may call it, as TestOnlyTheRightCodeMakesProofs checks.
func NewCovered(below uint64) Covered { return Covered{below: below} }

// Covers reports whether a queue's entry was made before that commit. Places come from a counter
// that only rises, so a lower place is an earlier one.
func (c Covered) Covers(place uint64) bool { return place < c.below }

// Later returns the one that covers more.
func (c Covered) Later(other Covered) Covered { return Covered{max(c.below, other.below)} }

// A Recounted is the proof that no row rests on the layers and links that were condemned before a certain
// commit, whatever their references say (I5). Only a Recount makes one, and the zero value clears nothing.
type Recounted struct {
	below uint64
	kept  []uint64 // the exceptions, which only a bug can cause
}

// Reaches reports whether a queue's entry has been recounted.
func (r Recounted) Reaches(place uint64) bool { return place < r.below }

// Below returns the proof for only those entries whose places are below one.
func (r Recounted) Below(place uint64) Recounted {
	r.below = min(r.below, place)
	return r
}

// Keeps reports whether something was found to rest on a layer or link.
func (r Recounted) Keeps(serial uint64) bool { return slices.Contains(r.kept, serial) }

// Proofs are the two that every deletion needs.
type Proofs struct {
	Covered
	Recounted
}

func (p Proofs) allow(place uint64) bool { return p.Covers(place) && p.Reaches(place) }

// Committed is a view of the rows that the engine has committed, which may be out of date. The
// rules read the queues of things to destroy only through it, and a Tx cannot become one. So no
// decision that could still be undone leads to a DELETE (I6).
type Committed struct {
	*schema.View
}

// NewCommitted returns a view of what the engine has committed.
func NewCommitted(id ids.Shard, shard engine.Shard) Committed {
	return Committed{schema.NewView(id, shard)}
}
