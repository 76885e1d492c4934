package catalog

import (
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/ids"
)

// A Doomed is the proof that a layer may be deleted: its condemnation is committed
// and has reached the ownership record, and its children are gone. The store deletes
// nothing else, and only Committed makes one (I6, I7, I15).
type Doomed struct {
	entry   schema.QueueEntry
	shard   ids.Shard
	parent  uint64
	objects int
}

func doom(l schema.Layer, q schema.QueueEntry) Doomed {
	d := Doomed{entry: q, shard: l.ID.Shard, parent: l.ParentRow}
	if !l.Orphan {
		d.objects = l.Spec.Objects()
	}
	return d
}

// Layer returns the layer whose object may be deleted.
func (d Doomed) Layer() ids.Layer { return ids.Layer{Shard: d.shard, Serial: d.entry.Serial} }

// Place returns where the layer is in the delete queue.
func (d Doomed) Place() uint64 { return d.entry.Place }

// Objects returns how many objects the layer may have. It returns 0 for a
// orphan, because then only the bucket can tell.
func (d Doomed) Objects() int { return d.objects }

// A Covered is the proof that a commit has reached the record in every bucket.
// Nothing is deleted without one. The zero value covers nothing.
type Covered struct {
	below uint64
}

// NewCovered returns the proof for all places in the queues below this one. Only
// recovery.RecordWritten may call it, as TestOnlyTheRightCodeMakesProofs checks.
func NewCovered(below uint64) Covered { return Covered{below: below} }

// Covers reports whether a place in a queue was taken before that commit.
func (c Covered) Covers(place uint64) bool { return place < c.below }

// Later returns the one that covers more.
func (c Covered) Later(other Covered) Covered { return Covered{max(c.below, other.below)} }

// Committed is a view with no uncommitted decision in it. It may be stale.
// Only it can read the queues of things to destroy, and a Tx cannot become
// one (I6).
type Committed struct {
	*schema.View
}

// NewCommitted returns a view of what the engine has committed.
func NewCommitted(id ids.Shard, shard engine.Shard) Committed {
	return Committed{schema.NewView(id, shard)}
}
