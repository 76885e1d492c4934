package inspect

import (
	"slices"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

const (
	// ownHeads is how many of a chain's last layers may be heads without counting
	// as shared. They are a sandbox's newest checkpoint, and the one that it is about to delete.
	ownHeads = 2
	// maxBranchReads bounds the search of a chain's side branches.
	maxBranchReads = 512
)

// SharedLayers says how many of a chain's first layers other snapshots use too, and will go on using.
// It is only a hint for merging, so it runs outside any decision. When in doubt
// it answers high, as it does for layers on other shards.
//
// Holds do not count, and so neither does a branch that a merge has left behind, once its snapshots have gone.
//
// A sandbox's own last checkpoints do not count if the one before them has been deleted, because they will go in their turn.
// Until then they do count, since a merge frees nothing for a sandbox that keeps them all. So under keep-last N, a merge
// waits until the layers that the last one replaced have gone. See journal/merge-policy.md.
func SharedLayers(v *schema.View, chain []schema.Entry) int {
	reads := maxBranchReads
	var next uint64 // the layer above, which is the chain's own child
	var own series
	var kept int     // the depth of the highest of its own checkpoints that counts
	deletes := false // one of its checkpoints has been deleted
	for depth := len(chain); depth > 0; depth-- {
		id := chain[depth-1].ID
		isOwn := func(child uint64) bool { return child == next || own.hasReplaced(v, child, &reads) }
		if id.Shard != v.Shard || leadsToSnapshot(v, id.Serial, isOwn, false, &reads) {
			return max(kept, depth)
		}
		next = id.Serial
		snapshot, isHead := firstSnapshot(v, id)
		switch layer, _ := v.LayerOrLink(id.Serial); {
		case !isHead && layer.Published != 0:
			deletes = true
			kept = 0
		case !isHead:
		case depth > len(chain)-ownHeads:
			own.goesBackTo(snapshot)
		case deletes || !own.goesBackTo(snapshot):
			return max(kept, depth)
		default:
			kept = max(kept, depth)
		}
	}
	return kept
}

// A series follows one sandbox's checkpoints from the newest to the oldest.
type series struct{ last *schema.Snapshot }

// goesBackTo takes the snapshot before the last, and reports whether it seems to be of the same sandbox.
func (s *series) goesBackTo(earlier schema.Snapshot) bool {
	later := s.last
	s.last = &earlier
	switch {
	case later == nil:
		return false
	case later.Checkpoint.Sandbox != 0 || earlier.Checkpoint.Sandbox != 0:
		return later.Checkpoint.Sandbox == earlier.Checkpoint.Sandbox
	case later.Origin.Writer != 0 && later.Origin.Writer == earlier.Origin.Writer:
		return true
	}
	return later.Namespace == earlier.Namespace && slices.Equal(later.Labels, earlier.Labels)
}

// hasReplaced reports whether a side branch is only an earlier checkpoint of the series, whose one layer a later
// checkpoint has replaced. A guest that keeps rewriting the same blocks always has some, and they must not stop its merges.
func (s *series) hasReplaced(v *schema.View, layer uint64, reads *int) bool {
	if s.last == nil {
		return false
	}
	earlier, isHead := firstSnapshot(v, ids.Layer{Shard: v.Shard, Serial: layer})
	sameSandbox := earlier.Checkpoint.Sandbox != 0 && earlier.Checkpoint.Sandbox == s.last.Checkpoint.Sandbox
	sameWriter := earlier.Origin.Writer != 0 && earlier.Origin.Writer == s.last.Origin.Writer
	isOwn := isHead && (sameSandbox || sameWriter)
	return isOwn && !leadsToSnapshot(v, layer, noChild, false, reads)
}

func noChild(uint64) bool { return false }

func firstSnapshot(v *schema.View, head ids.Layer) (_ schema.Snapshot, found bool) {
	first := v.Referrers(head.Serial, schema.ByHead, 0, 1)
	if len(first) == 0 {
		return schema.Snapshot{}, false
	}
	snapshot, gone := v.Snapshot(ids.Snapshot{Shard: v.Shard, Serial: first[0]})
	return snapshot, gone == nil
}

// leadsToSnapshot reports whether a layer, or a descendant by way of any child but
// some, is a published head. It also says so once it has used up its reads.
func leadsToSnapshot(v *schema.View, layer uint64, except func(child uint64) bool, countHeads bool, reads *int) bool {
	if countHeads && v.CountReferences(layer, schema.ByHead, 1) > 0 {
		return true
	}
	children := v.Referrers(layer, schema.ByChild, 0, *reads+1)
	*reads -= len(children)
	for _, child := range children {
		if *reads < 0 {
			return true
		}
		if !except(child) && leadsToSnapshot(v, child, noChild, true, reads) {
			return true
		}
	}
	return false
}
