package inspect

import (
	"slices"

	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// Garbage is what a dry run has found so far. It grows with the garbage, not
// with the catalog. A hold that is put in it counts as released.
type Garbage map[uint64]bool

// Trace adds a leaf to the garbage, with every ancestor that only garbage
// keeps, and returns the layers that it added.
func Trace(v *schema.View, leaf uint64, garbage Garbage) []schema.Layer {
	return slices.DeleteFunc(TraceWithLinks(v, leaf, garbage), func(l schema.Layer) bool { return l.IsLink })
}

// TraceWithLinks is Trace, but also returns the link with which the chain leaves the shard, if that is garbage too.
func TraceWithLinks(v *schema.View, leaf uint64, garbage Garbage) []schema.Layer {
	var added []schema.Layer
	for serial := leaf; serial != 0 && !garbage[serial] && onlyKeptBy(v, serial, garbage); {
		l, found := v.LayerOrLink(serial)
		if !found {
			break
		}
		garbage[serial] = true
		added = append(added, l)
		serial = l.ParentRow
	}
	return added
}

func onlyKeptBy(v *schema.View, serial uint64, garbage Garbage) bool {
	for _, kind := range append(schema.StoredKinds[:], schema.ByHold) {
		canBeGarbage := kind == schema.ByChild || kind == schema.ByHold
		for by := range v.AllReferrers(serial, kind) {
			if !canBeGarbage || !garbage[by] {
				return false
			}
		}
	}
	return true
}

// A Backlog is the work that waits for the collector.
type Backlog struct {
	Proposed, Condemned int
	OldestCondemned     int64 // Unix milliseconds; 0 if there is none
	Oldest              int64 // likewise, of all three queues
}

// ReadBacklog counts each queue, up to a limit. A parent inherits its age from its
// child, so the oldest entry need not be the first.
func ReadBacklog(v *schema.View, limit int) (b Backlog) {
	for _, table := range []byte{schema.TableProposed, schema.TableCondemned, schema.TableDyingLink} {
		for _, q := range v.Queue(table, schema.From(0), limit) {
			b.Oldest = earlier(b.Oldest, q.Since)
			if table == schema.TableProposed {
				b.Proposed++
				continue
			}
			b.Condemned++
			if table == schema.TableCondemned {
				b.OldestCondemned = earlier(b.OldestCondemned, q.Since)
			}
		}
	}
	return b
}

// earlier returns the earlier of two times, of which the first may be 0 for none.
func earlier(a, b int64) int64 {
	if a == 0 {
		return b
	}
	return min(a, b)
}
