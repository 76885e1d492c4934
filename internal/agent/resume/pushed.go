package resume

import (
	"sync"

	"github.com/tidemark/tidemark/layer"
)

const regionPages = regionSize / pageSize

// pushedPages remembers which pages of a memory file the kernel has been given, so that
// they are not decoded and pushed again. The kernel evicts pages without telling the
// agent, so this is only a guess. A wrong guess costs one fault, which corrects it.
type pushedPages struct {
	mu      sync.Mutex
	regions map[int64]*[regionPages]bool
}

// has reports whether a page is marked as pushed. The caller holds p.mu.
func (p *pushedPages) has(offset int64) bool {
	pages := p.regions[offset/regionSize]
	return pages != nil && pages[offset%regionSize/pageSize]
}

// add marks a range of whole pages as pushed.
func (p *pushedPages) add(offset, length int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.regions == nil {
		p.regions = map[int64]*[regionPages]bool{}
	}
	for at := offset; at < offset+length; at += pageSize {
		if p.regions[at/regionSize] == nil {
			p.regions[at/regionSize] = new([regionPages]bool)
		}
		p.regions[at/regionSize][at%regionSize/pageSize] = true
	}
}

// faulted marks a page that the kernel has just read. If the page was marked already, the kernel must
// have evicted it, and probably its neighbours too, so the marks of its region are cleared first.
func (p *pushedPages) faulted(offset int64) {
	p.mu.Lock()
	if p.has(offset) {
		delete(p.regions, offset/regionSize)
	}
	p.mu.Unlock()
	p.add(offset, pageSize)
}

func (p *pushedPages) forgetAll() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.regions = nil
}

// missing returns the parts of some ranges of whole pages that have not been pushed, in the same order.
func (p *pushedPages) missing(ranges ...layer.Extent) []layer.Extent {
	p.mu.Lock()
	defer p.mu.Unlock()
	var missing []layer.Extent
	for _, r := range ranges {
		for at := r.Offset; at < r.Offset+r.Length; at += pageSize {
			if !p.has(at) {
				missing = appendPage(missing, at)
			}
		}
	}
	return missing
}
