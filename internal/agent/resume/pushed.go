package resume

import (
	"sync"

	"github.com/tidemark/tidemark/layer"
)

const regionPages = regionSize / pageSize

// A pageState says how far a page is on its way into the page cache.
type pageState uint8

const (
	absent pageState = iota
	// claimed means that a push has planned to bring the page. Other pushes then leave it out, unless a fault is near.
	claimed
	present
)

// pushedPages remembers which pages of a memory file the kernel has been given, so that
// they are not decoded and pushed again. The kernel evicts pages without telling the
// agent, so this is only a guess. A wrong guess costs one fault, which corrects it.
type pushedPages struct {
	mu      sync.Mutex
	regions map[int64]*[regionPages]pageState
}

// at returns the state of a page. The caller holds p.mu.
func (p *pushedPages) at(offset int64) *pageState {
	return &p.regionOf(offset)[offset%regionSize/pageSize]
}

func (p *pushedPages) regionOf(offset int64) *[regionPages]pageState {
	if p.regions == nil {
		p.regions = map[int64]*[regionPages]pageState{}
	}
	if p.regions[offset/regionSize] == nil {
		p.regions[offset/regionSize] = new([regionPages]pageState)
	}
	return p.regions[offset/regionSize]
}

// update calls change with the state of each page of a range.
func (p *pushedPages) update(r layer.Extent, change func(offset int64, state *pageState)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for offset := r.Offset; offset < r.Offset+r.Length; {
		states, regionEnd := p.regionOf(offset), (offset/regionSize+1)*regionSize
		for ; offset < min(r.Offset+r.Length, regionEnd); offset += pageSize {
			change(offset, &states[offset%regionSize/pageSize])
		}
	}
}

// faulted marks a page that the kernel has just read. If the page was present already, the kernel must
// have evicted it, and probably its neighbours too, so the marks of its region are cleared first.
func (p *pushedPages) faulted(offset int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if *p.at(offset) == present {
		delete(p.regions, offset/regionSize)
	}
	*p.at(offset) = present
}

func (p *pushedPages) forgetAll() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.regions = nil
}
