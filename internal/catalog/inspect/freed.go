package inspect

import (
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// An Ending collects the references that a deletion would end on one shard.
type Ending struct {
	// Kept has, for each reference, the serial of the layer or link that it keeps.
	Kept                 []uint64
	Snapshots, Sandboxes int64
	Cut                  bool // there are more
}

// AddSnapshot adds a snapshot, which may be in the trash, unless it is gone or is of another namespace.
func (e *Ending) AddSnapshot(v *schema.View, namespace string, serial uint64) {
	s, gone := v.Snapshot(ids.Snapshot{Shard: v.Shard, Serial: serial})
	if gone != nil && !v.Has(schema.TrashKey(serial)) {
		return
	}
	if s.Namespace == namespace {
		e.Kept = append(e.Kept, s.Head.Serial)
		e.Snapshots++
	}
}

// AddNamespace adds up to limit of a namespace's snapshots and sandboxes, with those in the trash.
func (e *Ending) AddNamespace(v *schema.View, namespace string, limit int) {
	seen := map[uint64]bool{} // One that moves to the trash meanwhile is listed twice.
	listed := func(prefixes ...schema.Key) (serials []uint64) {
		for _, prefix := range prefixes {
			v.Scan(prefix, prefix.End(), limit-len(seen), func(k schema.Key, _ []byte) {
				if serial := k.LastSerial(); !seen[serial] {
					seen[serial] = true
					serials = append(serials, serial)
				}
			})
		}
		return serials
	}
	for _, serial := range listed(schema.Table(schema.TableNamespace).Text(namespace), schema.TrashOf(namespace)) {
		e.AddSnapshot(v, namespace, serial)
	}
	for _, serial := range listed(schema.SandboxesKey(namespace, false), schema.SandboxesKey(namespace, true)) {
		e.Sandboxes++
		if box, _ := v.Sandbox(serial); box.Base.Row != 0 {
			e.Kept = append(e.Kept, box.Base.Row)
		}
	}
	e.Cut = len(seen) == limit
}

// Freed is what the collector would take from one shard.
type Freed struct {
	Bytes, Layers int64
	Unlinked      []ids.Layer // the parents of the links that would go
}

// Free counts each layer's references down, as the collector would end them, and goes up from those that have none left.
func (e *Ending) Free(v *schema.View) (freed Freed) {
	remaining := map[uint64]int{}
	for _, serial := range e.Kept {
		for serial != 0 {
			left, counted := remaining[serial]
			if !counted {
				left = countKeepers(v, serial, len(e.Kept)+1) // No layer can lose more than one for each of Kept.
			}
			remaining[serial] = left - 1
			if left != 1 {
				break
			}
			l, found := v.LayerOrLink(serial)
			if l.IsLink {
				freed.Unlinked = append(freed.Unlinked, l.Parent)
			} else if found {
				freed.Bytes += l.Spec.Size
				freed.Layers++
			}
			serial = l.ParentRow
		}
	}
	return freed
}

func countKeepers(v *schema.View, serial uint64, limit int) int {
	count := v.Count(schema.Table(schema.TableReference).Serial(serial), limit)
	return count + v.CountReferences(serial, schema.ByHold, limit-count)
}
