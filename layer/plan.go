package layer

// Urgency says why a merge is being considered.
type Urgency int

const (
	// Background is for a merge that nobody waits for.
	Background Urgency = iota
	// Leaving is for the last checkpoint on a host, which waits for the merge. It has the same
	// rules as Background, because a sandbox that keeps moving gets no other merges.
	Leaving
	// Forced is for a chain that must become shorter now. At least its upper half is merged.
	Forced
)

// A mergePolicy trades uploads against dead bytes and depth. journal/merge-policy.md compares some.
type mergePolicy struct {
	// maxWaste is how many times the visible bytes a sandbox's own layers may store.
	maxWaste float64
	// ownDepth is how many layers of its own a sandbox may have.
	ownDepth int
	// dwarfs says when a layer is too large to join a merge that is only for depth:
	// when it has more than this many times the visible bytes of all the layers above it.
	dwarfs float64
}

var defaultPolicy = mergePolicy{maxWaste: 1.5, ownDepth: 16, dwarfs: 0.5}

const (
	// CrowdedDepth is the depth at which shared layers are merged too. It leaves
	// a background merge time to finish before the chain is full.
	CrowdedDepth = 40
	// fewestMerged is the fewest layers that a merge combines, which keeps merges from following
	// each other too closely. A sandbox's previous checkpoint still uses the layers that its last
	// merge replaced, and needs time to be deleted.
	fewestMerged = 3
	// SmallWaste is the number of dead bytes below which a layer is not worth replacing by itself.
	SmallWaste = 256 << 10
)

// PlanMerge says whether to merge the layers [from:] of a chain. shared is the number of layers at
// the start of the chain that other snapshots use too. Merging those would free nothing, so they
// are left alone unless the chain is too deep. It makes no request.
func PlanMerge(chain *Chain, shared int, urgency Urgency) (from int, ok bool) {
	if chain.Depth() < 2 {
		return 0, false
	}
	from, ok = defaultPolicy.plan(chain.Usage(), min(max(shared, 0), chain.Depth()))
	if urgency != Forced {
		return from, ok
	}
	if !ok {
		from = chain.Depth()
	}
	return min(from, chain.Depth()/2, chain.Depth()-2), true
}

func (p mergePolicy) plan(usage []Usage, shared int) (from int, ok bool) {
	from, ok = p.mostWasteful(usage, shared)
	switch {
	case ok:
		return from, true
	case len(usage)-shared > p.ownDepth:
		return p.topTier(usage, shared, fewestMerged), true
	case len(usage) >= CrowdedDepth:
		return p.crowdedTier(usage), true
	}
	return 0, false
}

// PlanSharedMerge returns the first layer of a merge that shortens a chain of which all layers are shared.
func PlanSharedMerge(chain *Chain) (from int) { return defaultPolicy.crowdedTier(chain.Usage()) }

func (p mergePolicy) crowdedTier(usage []Usage) (from int) { return p.topTier(usage, 1, p.ownDepth/2) }

// mostWasteful returns the top layers whose merge frees the most for each byte
// that it uploads, if the sandbox's own layers store too much.
func (p mergePolicy) mostWasteful(usage []Usage, shared int) (from int, ok bool) {
	var stored, visible, worst float64
	for i := len(usage) - 1; i >= shared; i-- {
		stored += float64(usage[i].Stored)
		visible += float64(usage[i].Visible)
		if len(usage)-i >= fewestMerged && stored/visible >= worst {
			worst = stored / visible
			from = i
		}
	}
	// A sandbox whose checkpoints take each other's place may never get a third layer.
	if dead := stored - visible; len(usage)-shared == 2 && dead > max(visible, SmallWaste) {
		return shared, true
	}
	return from, worst > 0 && stored > p.maxWaste*visible
}

// topTier returns where a merge for depth should start. It takes at least fewest layers from the
// top, and goes on down until it meets a layer that is large compared with those above it (see
// dwarfs). So a byte is uploaded again only into a layer that is several times as large as its last
// one.
func (p mergePolicy) topTier(usage []Usage, lowest, fewest int) (from int) {
	var above float64
	for from = len(usage); from > lowest; from-- {
		next := float64(usage[from-1].Visible)
		if len(usage)-from >= fewest && next > p.dwarfs*above {
			break
		}
		above += next
	}
	return from
}
