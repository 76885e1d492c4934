package tables

import (
	"sync"
	"sync/atomic"
	"unsafe"
)

const (
	// heapPages is how many pages come from Go's heap, one at a time, before any memory is mapped.
	// So a small shard takes only what it needs.
	heapPages = 256
	// regionPages is the size of a mapping. The kernel provides its memory only as that is used.
	regionPages = 16384
	// hugePage is how many pages the processor can translate as one. A pool begins to use that once it has leastForHugePages.
	hugePage, leastForHugePages = 512, 2048
)

// A pageID is the number of a page in its pool. Indexes have these instead of pointers, so that
// Go's collector need not read them.
type pageID uint32

// A pool provides pages. They all have one size, so any freed page suits any later need.
type pool struct {
	heap    [heapPages]*page // the lowest numbers
	regions atomic.Pointer[[][]page]

	// Several trees take and give back pages at once while the pool is loading.
	loading bool
	mu      sync.Mutex
	mapped  [][]byte
	issued  int
	free    []pageID
	trimmed int // how many of the first of those have been given back to the system

	preparing sync.WaitGroup
	packer    packer
}

func (p *pool) page(id pageID) *page {
	if id < heapPages {
		return p.heap[id]
	}
	id -= heapPages
	return &(*p.regions.Load())[id/regionPages][id%regionPages]
}

func (p *pool) inUse() int { return p.issued - len(p.free) }

// take returns a page with any content.
func (p *pool) take() pageID {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.free) - 1; last >= 0 {
		id := p.free[last]
		p.free = p.free[:last]
		p.trimmed = min(p.trimmed, last)
		return id
	}
	switch {
	case p.issued < heapPages:
		p.heap[p.issued] = new(page)
	case (p.issued-heapPages)%regionPages == 0:
		p.regions.Store(new(append(p.allRegions(), p.newRegion())))
	}
	if p.issued >= leastForHugePages && (p.issued-heapPages)%hugePage == 0 {
		p.prepareHugePage()
	}
	p.issued++
	return pageID(p.issued - 1)
}

func (p *pool) allRegions() [][]page {
	if regions := p.regions.Load(); regions != nil {
		return *regions
	}
	return nil
}

// newRegion falls back on the heap, because a committed batch must be applied whatever it takes.
func (p *pool) newRegion() []page {
	memory, err := mapMemory(regionPages * pageSize)
	if err != nil {
		return make([]page, regionPages)
	}
	if p.loading && len(p.mapped) > 0 { // A load would outrun prepareHugePage.
		preferHuge(memory)
	}
	p.mapped = append(p.mapped, memory)
	return unsafe.Slice((*page)(unsafe.Pointer(unsafe.SliceData(memory))), regionPages)
}

// prepareHugePage gets one for the memory after the next hugePage pages. That halves the wait for a row that is not
// cached. But getting it can take milliseconds, so the writer, who has the shard's lock, leaves it to a goroutine.
func (p *pool) prepareHugePage() {
	if len(p.mapped) < len(p.allRegions()) {
		return
	}
	ahead := (p.issued-heapPages)%regionPages + hugePage
	rest := p.mapped[len(p.mapped)-1][ahead*pageSize:]
	const size = hugePage * pageSize
	toBoundary := int(-uintptr(unsafe.Pointer(unsafe.SliceData(rest))) % size)
	if toBoundary+size <= len(rest) {
		p.preparing.Go(func() { makeHuge(rest[toBoundary:][:size]) })
	}
}

// giveBack frees a page, and those that continue it.
func (p *pool) giveBack(id pageID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.free = append(p.free, id)
	for at := p.page(id); at.continued; at = p.page(at.next) {
		p.free = append(p.free, at.next)
	}
}

// release frees all pages. It forgets them too, so a later use of their numbers panics.
func (p *pool) release() {
	p.preparing.Wait()
	for _, memory := range p.mapped {
		unmapMemory(memory)
	}
	*p = pool{}
}
