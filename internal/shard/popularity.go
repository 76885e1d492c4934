package shard

import (
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// popularity finds the layers whose children are better spread over the shards. It affects only placement, so it may be wrong.
type popularity struct {
	// These have serials, by schema.Slot.
	used    [1 << 13]atomic.Uint64
	popular [1 << 10]atomic.Uint64
	// Only decisions use forks.
	forks [1 << 11]forkCount
}

type forkCount struct {
	snapshot, count uint64
	last            int64 // a schema.Env.Uptime
}

// popularForks is after how many forks a snapshot counts as a template.
const popularForks = 8

// templateUsedFor is for how many milliseconds after its last fork a template counts as in use.
const templateUsedFor = 30_000

// noteFork counts a sandbox that starts from a snapshot of this shard, or a borrowed pin of it, and reports whether there have been many.
func (p *popularity) noteFork(snapshot ids.Snapshot, uptime int64) bool {
	forks := schema.Slot(p.forks[:], snapshot.Serial)
	if forks.snapshot != snapshot.Serial {
		forks.snapshot, forks.count = snapshot.Serial, 0
	}
	forks.count++
	forks.last = uptime
	return forks.count >= popularForks
}

// usedTemplates returns the serials of the templates that are in use.
func (p *popularity) usedTemplates(uptime int64) (snapshots []uint64) {
	for _, forks := range p.forks {
		if forks.count >= popularForks && uptime-forks.last < templateUsedFor {
			snapshots = append(snapshots, forks.snapshot)
		}
	}
	return snapshots
}

// note records that a layer of this shard is being pinned or given a child, and reports whether it is popular. It counts
// references only if the layer was also used lately, since most are used once or twice, and that would cost a cold read each time.
func (p *popularity) note(a arbiter.Arbiter, layer ids.Layer) bool {
	known := schema.Slot(p.popular[:], layer.Serial)
	if known.Load() == layer.Serial {
		return true
	}
	previous := schema.Slot(p.used[:], layer.Serial).Swap(layer.Serial)
	if previous != layer.Serial || !policy.IsInDemand(a.Committed().View, layer) {
		return false
	}
	known.Store(layer.Serial)
	return true
}
