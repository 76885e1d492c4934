package volume

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/ancestors"
	"github.com/tidemark/tidemark/layer"
)

// A chain that is crowded mostly with the layers on which its volume was opened is so for each fork of that snapshot.
// The volume then takes the copy of those layers that the host's forks share, and merges nothing itself.
// The caller of any method of stacker in this file must hold the lock Volume.publishing.

const (
	// A checkpoint waits up to briefWait for a copy that lacks at most briefMerge bytes. Forks that save only
	// once would otherwise never use one, since each generation needs the last one's layer added.
	briefMerge = 8 << 20
	briefWait  = time.Second
	// overdueDepth is the depth from which a volume that leaves waits for the copy. A sandbox that
	// never stays on a host for long gets no other.
	overdueDepth = 48
)

func (s *stacker) inherited() int { return min(s.v.record.Inherited, s.v.base.depth()) }

func (s *stacker) isCrowdedByAncestors() bool {
	return s.v.base.depth() >= layer.CrowdedDepth && 2*s.inherited() > s.v.base.depth()
}

func (s *stacker) mergeScope() ancestors.Scope {
	return ancestors.Scope{Namespace: s.placement.namespace, GrantedNamespace: s.v.record.Terms.GetNamespace()}
}

// prepareAncestors starts on the copy that a sandbox's new writer will need. Other volumes may never
// save, and name their namespace only when they do. The volume must be unknown to others, and so needs no lock.
func (s *stacker) prepareAncestors() {
	if s.v.record.Sandbox == nil || !s.isCrowdedByAncestors() {
		return
	}
	if to, err := s.v.publisher.destinationOf(s.v.ctx, PublishOptions{}); err == nil {
		s.placeLayers(to.placement())
		s.mergeInBackground()
	}
}

// awaitAncestors starts on the copy, and waits for it if that is brief or overdue. After a failure the checkpoint does without.
func (s *stacker) awaitAncestors(ctx context.Context, urgency layer.Urgency) {
	covered := s.v.m.ancestors.Covered(s.mergeScope(), s.v.base.record.Layers[:s.inherited()])
	lacking := s.v.base.storedAbove(covered) - s.v.base.storedAbove(s.inherited())
	ctx, cancel := withHalfTheTime(ctx)
	defer cancel()
	switch {
	case urgency == layer.Leaving && s.v.base.depth() >= overdueDepth:
		_ = s.awaitMerge(ctx, urgency)
	case lacking <= briefMerge:
		ctx, cancel := context.WithTimeout(ctx, cmp.Or(s.v.m.options.briefWait, briefWait))
		defer cancel()
		_ = s.awaitMerge(ctx, layer.Leaving)
	default:
		s.mergeInBackground()
	}
}

// joinAncestors starts a merge whose result is the shared copy.
func (s *stacker) joinAncestors(urgency layer.Urgency) {
	job := mergeJob{placement: s.placement, extension: s.v.Grant.extension, base: s.v.base, urgency: urgency}
	scope := s.mergeScope()
	m := &merge{covers: s.inherited()}
	m.shared = s.v.m.ancestors.Join(ancestors.Request[*chain]{
		Scope: scope, Original: s.v.base, Layers: s.v.base.record.Layers[:m.covers],
		Merge: func(ctx context.Context, depth int, onto *ancestors.Copy[*chain]) (*chain, error) {
			return s.v.m.copyAncestors(ctx, job, depth, onto)
		},
		Recall: func(ctx context.Context, trace ancestors.Trace) (*chain, error) {
			return s.v.m.recallCopy(ctx, job, scope, trace)
		},
	})
	s.runMerge(m, func(ctx context.Context) (*chain, error) {
		if err := m.shared.Await(ctx); err != nil {
			return nil, err
		}
		m.shared.Chain.Retain()
		return m.shared.Chain, nil
	})
}

// copyAncestors is ancestors.Request.Merge.
func (m *Manager) copyAncestors(ctx context.Context, job mergeJob, depth int, onto *ancestors.Copy[*chain]) (*chain, error) {
	indexes, err := job.base.indexes(ctx)
	if err != nil {
		return nil, err
	}
	copied := indexes.Prefix(depth)
	if onto == nil {
		from := layer.PlanSharedMerge(copied)
		return m.storeMerge(ctx, job, copied, parent{chain: job.base, covers: from}, from)
	}
	merged, err := m.storeMerge(ctx, job, copied, parent{chain: onto.Chain, covers: onto.Covers}, onto.Chain.depth())
	if isOutOfReach(err) {
		onto.Forget()
	}
	return merged, err
}

// Trace implements ancestors.Chain.
func (c *chain) Trace() ancestors.Trace { return ancestors.Trace{Head: c.head(), Key: c.record.Key} }

// recallCopy is ancestors.Request.Recall. Where hosts need grants, it works only while one of the host's volumes lies on the copy.
func (m *Manager) recallCopy(ctx context.Context, job mergeJob, scope ancestors.Scope, trace ancestors.Trace) (*chain, error) {
	cited, err := holdsOf(ctx, job.extension, job.base, m.baseOn(trace.Head, scope.GrantedNamespace))
	if err != nil {
		return nil, err
	}
	recalled, err := m.holds.holdChain(ctx, (*chain).open, func(host *client.Host) (*client.Hold, error) {
		return host.Citing(cited...).PinLayerWithKey(ctx, trace.Head, trace.Key)
	})
	if err == nil && recalled.atRisk() {
		recalled.Release()
		return nil, client.ErrMissing
	}
	return recalled, err
}

// baseOn returns the base of a volume that has a layer and a grant for a namespace, or nil. It is only for citing, and may be released at any time.
func (m *Manager) baseOn(layer, namespace string) *chain {
	for _, v := range m.Volumes() {
		v.mu.Lock()
		base, terms := v.base, v.record.Terms
		v.mu.Unlock()
		if base == nil || terms.GetNamespace() != namespace {
			continue
		}
		if slices.ContainsFunc(base.record.Layers, func(l *api.Layer) bool { return l.Id == layer }) {
			return base
		}
	}
	return nil
}

// commonDepth returns how many first layers two chains have in common.
func commonDepth(a, b []*api.Layer) int {
	depth := 0
	for depth < min(len(a), len(b)) && a[depth].Id == b[depth].Id {
		depth++
	}
	return depth
}
