package volume

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/agent/ancestors"
	"github.com/tidemark/tidemark/internal/agent/pipeline"
	"github.com/tidemark/tidemark/layer"
)

// maxDepth is the most layers that a repository allows in a chain.
const maxDepth = 60

// A merge replaces the top layers of a volume's base by one layer. Its result is held and sealed,
// but is not a snapshot: the next checkpoint takes it as its parent. No record names its hold, so a
// merge that a restart interrupts is made again.
//
// The caller of any method of stacker in this file must hold the lock Volume.publishing.
type merge struct {
	covers int // how many of the base's first layers it stands for
	cancel context.CancelFunc
	shared *ancestors.Copy[*chain] // set if the host's other forks may use its result too; see merge_ancestors.go

	done   chan struct{} // closed once merged and err are set
	merged *chain        // nil if it failed, or the chain needed no merge
	err    error
}

// A mergeJob is what a merge needs to know of its volume.
type mergeJob struct {
	placement
	extension, base *chain
	urgency         layer.Urgency
}

// startMerge merges the base if it needs that.
func (s *stacker) startMerge(urgency layer.Urgency) {
	if s.isCrowdedByAncestors() {
		s.joinAncestors(urgency)
		return
	}
	s.startOwnMerge(urgency, s.inherited())
}

// startOwnMerge starts a merge that no other volume uses. For inherited, see planMerge.
func (s *stacker) startOwnMerge(urgency layer.Urgency, inherited int) {
	job := mergeJob{placement: s.placement, extension: s.v.Grant.extension, base: s.v.base, urgency: urgency}
	s.runMerge(&merge{covers: s.v.base.depth()}, func(ctx context.Context) (*chain, error) { return s.v.m.merge(ctx, job, inherited) })
}

// runMerge makes m the volume's merge, and does its work in the background.
func (s *stacker) runMerge(m *merge, work func(context.Context) (*chain, error)) {
	ctx, cancel := context.WithCancel(s.v.ctx)
	m.cancel, m.done = cancel, make(chan struct{})
	s.merge = m
	base := s.v.base
	base.Retain()
	started := s.v.m.tasks.start(func() {
		defer close(m.done)
		defer base.Release()
		m.merged, m.err = work(ctx)
		if m.err != nil && ctx.Err() == nil {
			s.v.m.log.Warn("a merge failed, and will be tried again after the next checkpoint", "volume", s.v.name, "error", m.err)
		}
	})
	if !started {
		m.err = ErrClosed
		close(m.done)
	}
}

// merge returns a shorter chain with the same files, or nil if that is not worth making.
func (m *Manager) merge(ctx context.Context, job mergeJob, inherited int) (*chain, error) {
	indexes, err := job.base.indexes(ctx)
	if indexes == nil {
		return nil, err
	}
	from, worthwhile, err := planMerge(ctx, job.base, indexes, job.urgency, inherited)
	if err != nil {
		return nil, err
	}
	if lower, isNeeded := layer.PlanIndexMerge(indexes, m.holds.cache.Indexes()); isNeeded && (!worthwhile || lower < from) {
		from, worthwhile = lower, true
	}
	if !worthwhile {
		return nil, nil
	}
	return m.storeMerge(ctx, job, indexes, parent{chain: job.base, covers: from}, from)
}

// storeMerge makes a sealed chain with the files of merged, which is the job's base or its first layers. The
// new layer lies on the first layers of a parent's chain, and above is the number of those.
func (m *Manager) storeMerge(ctx context.Context, job mergeJob, merged *layer.Chain, p parent, above int) (*chain, error) {
	below, err := p.chain.indexes(ctx)
	if err != nil {
		return nil, err
	}
	cited, err := holdsOf(ctx, job.extension, job.base, p.chain)
	if err != nil {
		return nil, err
	}
	sizes := map[string]int64{}
	for _, image := range merged.Images() {
		sizes[image.Name] = image.Size
	}
	purpose := pipeline.AwaitedMerge
	if job.urgency == layer.Background {
		purpose = pipeline.BackgroundMerge
	}
	result, err := m.store(ctx, newLayer{
		placement: job.placement,
		cited:     cited,
		relative:  p.chain,
		above:     above,
		sizes:     sizes,
		data:      layer.MergeSize(merged, p.covers),
		replaces:  job.base.storedAbove(p.covers) - job.base.storedAbove(merged.Depth()),
		purpose:   purpose,
		build: func(ctx context.Context, b layer.Builder) (*layer.Object, error) {
			b.Parent = below.Prefix(above)
			return b.MergeOnto(ctx, merged, p.covers)
		},
	})
	if err != nil {
		return nil, err
	}
	// Seal it now. That saves the next checkpoint the work, and lets its bytes be read.
	if err := result.seal(ctx); err != nil {
		result.Release()
		return nil, err
	}
	return result, nil
}

// planMerge is layer.PlanMerge, and asks the catalog which layers are shared if that matters. It leaves out the shared
// layers among the first inherited, since each fork would store those again.
func planMerge(ctx context.Context, base *chain, indexes *layer.Chain, urgency layer.Urgency, inherited int) (from int, worthwhile bool, _ error) {
	if !mayNeedMerge(indexes, urgency) {
		return 0, false, nil
	}
	shared, err := base.sharedLayers(ctx)
	if err != nil && urgency != layer.Forced {
		// Do not guess, because a wrong guess could copy a whole template.
		return 0, false, fmt.Errorf("asking which layers are shared: %w", err)
	}
	from, worthwhile = layer.PlanMerge(indexes, shared, urgency)
	return max(from, min(shared, inherited)), worthwhile, nil
}

// mayNeedMerge reports whether it is worth asking which layers are shared. It tries each answer,
// because a large template would hide the waste in a sandbox's own layers if it counted as one of them.
func mayNeedMerge(indexes *layer.Chain, urgency layer.Urgency) bool {
	for shared := range indexes.Depth() {
		if _, worthwhile := layer.PlanMerge(indexes, shared, urgency); worthwhile {
			return true
		}
	}
	return false
}

// storedAbove returns the size of all but the chain's first layers.
func (c *chain) storedAbove(depth int) (size int64) {
	for _, l := range c.record.Layers[depth:] {
		size += l.Spec.Size
	}
	return size
}

// sharedLayers asks how many of the chain's first layers other snapshots use too.
func (c *chain) sharedLayers(ctx context.Context) (int, error) {
	hold, err := c.reader(ctx, nil)
	if err != nil {
		return 0, err
	}
	shared, err := hold.SharedLayers(ctx)
	return min(shared, c.depth()), err
}

// dropMerge cancels the merge, if there is one, and releases its result.
func (s *stacker) dropMerge() {
	m := s.merge
	if m == nil {
		return
	}
	s.merge = nil
	m.cancel()
	<-m.done
	if m.merged != nil {
		m.merged.Release()
	}
	if m.shared != nil {
		m.shared.Leave()
	}
}

// mergeInBackground starts a merge unless one is running, or waits to be used.
func (s *stacker) mergeInBackground() {
	if s.merge == nil || isClosed(s.merge.done) && s.merge.merged == nil {
		s.dropMerge()
		s.startMerge(layer.Background)
	}
}

// chooseParent returns the merged chain if one is ready, and otherwise the base. It
// waits for a merge only if that is brief, the volume is leaving, or the chain has no room.
func (s *stacker) chooseParent(ctx context.Context, urgency layer.Urgency) (parent, error) {
	switch {
	case urgency == layer.Forced:
		s.dropMerge() // any earlier merge has not made enough room, or has not been used
		s.startOwnMerge(layer.Forced, 0)
		return s.mergeOrFail(ctx)
	case s.v.base.depth() >= maxDepth:
		return s.mergeOrFail(ctx)
	case s.isCrowdedByAncestors():
		s.awaitAncestors(ctx, urgency)
	case urgency == layer.Leaving:
		// The checkpoint matters more than the merge, so the merge gets only half of the remaining
		// time.
		ctx, cancel := withHalfTheTime(ctx)
		defer cancel()
		_ = s.awaitMerge(ctx, layer.Leaving) // a failure is logged, and the next host tries again
	}
	if m := s.merge; m != nil && isClosed(m.done) && m.merged != nil {
		return m.parent(), nil
	}
	return parent{chain: s.v.base, covers: s.v.base.depth()}, nil
}

// mergeOrFail is the last resort, for a chain that cannot take another layer.
func (s *stacker) mergeOrFail(ctx context.Context) (parent, error) {
	if err := s.awaitMerge(ctx, layer.Forced); err != nil {
		return parent{}, fmt.Errorf("merging the chain, which is full: %w", err)
	}
	if s.merge.merged == nil {
		return parent{}, errors.New("the chain is full, and no merge can make room")
	}
	return s.merge.parent(), nil
}

func (m *merge) parent() parent {
	return parent{chain: m.merged, covers: m.covers, isShared: m.shared != nil}
}

// awaitMerge waits for the merge that is running. If that yields nothing, it starts
// another and waits for that one. If ctx ends first, the merge goes on, so a caller
// who tries again does not start from the beginning.
func (s *stacker) awaitMerge(ctx context.Context, urgency layer.Urgency) error {
	if s.merge != nil {
		if err := await(ctx, s.merge.done); err != nil || s.merge.merged != nil {
			return err
		}
		s.dropMerge()
	}
	s.startMerge(urgency)
	if err := await(ctx, s.merge.done); err != nil {
		return err
	}
	return s.merge.err
}

func withHalfTheTime(ctx context.Context) (context.Context, context.CancelFunc) {
	deadline, limited := ctx.Deadline()
	if !limited {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, time.Until(deadline)/2)
}
