package resume

import (
	"github.com/tidemark/tidemark/internal/agent/family"
	"github.com/tidemark/tidemark/layer"
)

// A target says in which file's page cache the VMs of a memory file look for each page. Where they have
// mapped a base that relatives share, it is the base's. One of the relatives then pushes a page for all.
//
// Nothing tells whether a VMM has taken up its plan. So a memory file assumes that, and its faults correct it.
type target struct {
	plan      *family.Plan // or nil
	own, base *pushedPages
}

// aim makes later pushes follow a plan, and reports whether that is a change.
func (m *memory) aim(plan *family.Plan) (isChanged bool) {
	m.Prefetcher.mu.Lock()
	defer m.Prefetcher.mu.Unlock()
	if m.target.Load().plan == plan {
		return false
	}
	next := &target{plan: plan, own: m.target.Load().own}
	if plan != nil {
		next.base = &pushedPages{}
		for _, relative := range m.images {
			if t := relative.target.Load(); t.plan != nil && t.plan.Base == plan.Base {
				next.base = t.base
			}
		}
	}
	m.target.Store(next)
	return true
}

// followFault aims at the file in which a fault has happened. Its base is nil if that is the memory file itself.
func (m *memory) followFault(base *family.Base, offset int64) *target {
	plan := m.target.Load().plan
	switch {
	case base == nil && plan.Has(offset):
		plan = nil
	case base != nil && (plan == nil || plan.Base != base):
		plan = m.o.Families.PlanWith(m.ctx, m.image, base)
	default:
		return m.target.Load()
	}
	// VMs that disagree would otherwise have the set loaded again and again.
	if m.aim(plan) && !m.wasCorrected.Swap(true) {
		m.loadAgain()
	}
	return m.target.Load()
}

// pagesAt returns the record of the file from which a page is mapped.
func (t *target) pagesAt(offset int64) *pushedPages {
	if t.plan.Has(offset) {
		return t.base
	}
	return t.own
}

// update calls change with the state of each page of some ranges, in their order.
func (t *target) update(ranges []layer.Extent, change func(offset int64, state *pageState)) {
	for _, r := range ranges {
		for part := range t.plan.Split(r) {
			t.pagesAt(part.Offset).update(part, change)
		}
	}
}

// missing returns the pages of some ranges that have not been pushed.
func (t *target) missing(ranges ...layer.Extent) (missing []layer.Extent) {
	t.update(ranges, func(offset int64, state *pageState) {
		if *state != present {
			missing = appendPage(missing, offset)
		}
	})
	return missing
}

// claim returns the pages of some ranges that no other push has brought or claimed, in the same order.
// The caller must call release once it has pushed those that it will.
func (t *target) claim(ranges []layer.Extent) (pages []layer.Extent, release func()) {
	t.update(ranges, func(offset int64, state *pageState) {
		if *state == absent {
			*state, pages = claimed, appendPage(pages, offset)
		}
	})
	return pages, func() {
		t.update(pages, func(_ int64, state *pageState) {
			if *state == claimed {
				*state = absent
			}
		})
	}
}

func (t *target) markPresent(r layer.Extent) {
	t.update([]layer.Extent{r}, func(_ int64, state *pageState) { *state = present })
}
