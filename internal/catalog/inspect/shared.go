package inspect

import "github.com/tidemark/tidemark/internal/catalog/schema"

const (
	// ownHeads is how many of a chain's last layers may be heads without counting
	// as shared. They are a sandbox's newest checkpoint, and the one that it is about to delete.
	ownHeads = 2
	// maxBranchReads bounds the search of a chain's side branches.
	maxBranchReads = 512
)

// SharedLayers says how many of a chain's first layers other snapshots use too.
// It is only a hint for merging, so it runs outside any decision. When in doubt
// it answers high, as it does for layers on other shards.
//
// Holds do not count, and so neither does a branch that a merge has left behind.
func SharedLayers(v *schema.View, chain []schema.Entry) int {
	reads := maxBranchReads
	var next uint64 // the layer above, which is the chain's own child
	for depth := len(chain); depth > 0; depth-- {
		id := chain[depth-1].ID
		if id.Shard != v.Shard {
			return depth
		}
		countHeads := depth <= len(chain)-ownHeads
		if leadsToSnapshot(v, id.Serial, next, countHeads, &reads) {
			return depth
		}
		next = id.Serial
	}
	return 0
}

// leadsToSnapshot reports whether a layer, or a descendant by way of any child but
// one, is a published head. It also says so once it has used up its reads.
func leadsToSnapshot(v *schema.View, layer, exceptChild uint64, countHeads bool, reads *int) bool {
	heads := schema.Table(schema.TableReference).Serial(layer).Tag(schema.ByHead)
	if countHeads && v.Count(heads, 1) > 0 {
		return true
	}
	prefix := schema.Table(schema.TableReference).Serial(layer).Tag(schema.ByChild)
	children := v.Keys(prefix, prefix.End(), *reads+1)
	*reads -= len(children)
	for _, k := range children {
		if *reads < 0 {
			return true
		}
		child := k.LastSerial()
		if child != exceptChild && leadsToSnapshot(v, child, 0, true, reads) {
			return true
		}
	}
	return false
}
