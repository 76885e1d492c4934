package family

import (
	"cmp"
	"context"
	"iter"
	"os"
	"slices"
	"sort"

	"github.com/tidemark/tidemark/layer"
	"github.com/tidemark/tidemark/volume/cache"
)

const (
	// MaxRuns bounds a Plan. Each run costs a system call when the VM starts, and two areas of its address space.
	MaxRuns = 1024
	// leastGain is how many bytes a base must save for each image.
	leastGain = 1 << 20
	// mostUsers is up to how many users an image takes a base. Four forks share their one file already, and each VM's start would pay for the runs.
	mostUsers = 4
)

var pageSize = int64(os.Getpagesize())

// A Plan says where an image has the bytes of one of its bases. It never changes. A nil Plan shares nothing.
type Plan struct {
	Base *Base
	// Runs are of whole pages, and in order. None has the first page, so a process that maps them still maps the image.
	Runs []layer.Extent
}

// Split divides a range where the runs begin and end, and says of each part whether it is in one.
func (p *Plan) Split(r layer.Extent) iter.Seq2[layer.Extent, bool] {
	return func(yield func(layer.Extent, bool) bool) {
		var runs []layer.Extent
		if p != nil {
			runs = p.Runs[sort.Search(len(p.Runs), func(i int) bool { return endOf(p.Runs[i]) > r.Offset }):]
		}
		for at := r.Offset; at < endOf(r); {
			end, isShared := endOf(r), len(runs) > 0 && runs[0].Offset <= at
			if isShared {
				end, runs = min(end, endOf(runs[0])), runs[1:]
			} else if len(runs) > 0 {
				end = min(end, runs[0].Offset)
			}
			if !yield(layer.Extent{Offset: at, Length: end - at}, isShared) {
				return
			}
			at = end
		}
	}
}

// Has reports whether a byte is in a run.
func (p *Plan) Has(offset int64) bool {
	for _, isShared := range p.Split(layer.Extent{Offset: offset, Length: 1}) {
		return isShared
	}
	return false
}

func endOf(e layer.Extent) int64 { return e.Offset + e.Length }

// Choose returns the Plan by which an image's VMs share most with the host's other images, or nil if there is none.
// Once it has found one, it keeps to that. It waits for the image's chain only if the image has relatives.
func (f *Families) Choose(ctx context.Context, image Image) *Plan {
	m, counts := f.countMembers(image)
	if len(counts) == 0 {
		return nil
	}
	chain, err := image.OpenChain(ctx)
	if err != nil {
		return nil // the VM's reads report it
	}
	m.mu.Lock()
	chosen := m.chosen
	m.mu.Unlock()
	if chosen != nil || image.Users() > mostUsers {
		return chosen
	}
	plan := m.plan(chain, m.bestBase(chain, counts))
	m.mu.Lock()
	defer m.mu.Unlock()
	m.chosen = cmp.Or(m.chosen, plan)
	return m.chosen
}

// HasRelatives reports whether another image begins with the same layer.
func (f *Families) HasRelatives(image Image) bool {
	_, counts := f.countMembers(image)
	return len(counts) > 0
}

// countMembers returns how many images have each base of an image, as far as there are several.
func (f *Families) countMembers(image Image) (m *member, counts []int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	m = f.members[image]
	for _, base := range m.allBases() {
		if len(base.members) > 1 {
			counts = append(counts, len(base.members))
		}
	}
	return m, counts
}

// bestBase weighs the bytes that a base gives against how many images can bear its cost. So in a tree of
// sandboxes it chooses the template that all have, and not the parent that two have.
func (m *member) bestBase(chain *cache.Chain, counts []int) (best *Base) {
	file := chain.Layers().Image(m.image.Name())
	if file == nil {
		return nil
	}
	given := make([]int64, len(m.bases))
	for piece := range file.Pieces(0, file.Size) {
		if piece.Chunk != nil {
			given[piece.Layer] += piece.Length
		}
	}
	var inherited int64
	bestGain := int64(leastGain)
	for i, count := range counts {
		inherited += given[i]
		if gain := inherited - inherited/int64(count); gain >= bestGain {
			best, bestGain = m.bases[i], gain
		}
	}
	return best
}

// PlanWith returns the Plan of an image and one of its bases, or nil. Every server finds the same one.
func (f *Families) PlanWith(ctx context.Context, image Image, base *Base) *Plan {
	m := f.memberOf(image)
	chain, err := image.OpenChain(ctx)
	if err != nil || !slices.Contains(m.allBases(), base) {
		return nil
	}
	return m.plan(chain, base)
}

func (m *member) plan(chain *cache.Chain, base *Base) *Plan {
	if base == nil {
		return nil
	}
	ancestor := m.prefix(chain, base).Layers().Image(base.file)
	file := chain.Layers().Image(base.file)
	if ancestor == nil || file == nil || ancestor.Size != base.Size {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	plan, isKnown := m.plans[base]
	if !isKnown {
		overlaid, err := m.image.Overlaid()
		if err != nil {
			return nil // the VM's reads report it
		}
		if runs := longestRuns(without(inherited(file, base.depth), overlaid)); len(runs) > 0 {
			plan = &Plan{Base: base, Runs: runs}
		}
		m.plans[base] = plan
	}
	return plan
}

// inherited returns the ranges of a file, after its first page, that only the chain's first layers have set.
func inherited(file *layer.Image, layers int) (runs []layer.Extent) {
	for piece := range file.Pieces(pageSize, file.Size) {
		last := len(runs) - 1
		switch {
		case piece.Layer >= layers:
		case last >= 0 && endOf(runs[last]) == piece.Offset:
			runs[last].Length += piece.Length
		default:
			runs = append(runs, layer.Extent{Offset: piece.Offset, Length: piece.Length})
		}
	}
	return runs
}

// without takes some ranges out of others. Both are in order.
func without(runs, holes []layer.Extent) (left []layer.Extent) {
	taken := &Plan{Runs: holes}
	for _, run := range runs {
		for part, isTaken := range taken.Split(run) {
			if !isTaken {
				left = append(left, part)
			}
		}
	}
	return left
}

// longestRuns narrows some ranges to whole pages, and returns up to MaxRuns of them, in order.
func longestRuns(ranges []layer.Extent) (runs []layer.Extent) {
	for _, r := range ranges {
		start, end := (r.Offset+pageSize-1)/pageSize*pageSize, endOf(r)/pageSize*pageSize
		if start < end {
			runs = append(runs, layer.Extent{Offset: start, Length: end - start})
		}
	}
	slices.SortStableFunc(runs, func(a, b layer.Extent) int { return cmp.Compare(b.Length, a.Length) })
	runs = slices.Clone(runs[:min(len(runs), MaxRuns)])
	slices.SortFunc(runs, func(a, b layer.Extent) int { return cmp.Compare(a.Offset, b.Offset) })
	return runs
}
