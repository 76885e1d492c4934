package tables

import "unsafe"

const (
	// heapPages is how many pages come from Go's heap, one at a time, before any memory is mapped.
	// So a small shard takes only what it needs.
	heapPages = 256
	// regionPages is the size of a mapping. The kernel provides its memory only as that is used.
	regionPages = 16384
)

// A pageID is the number of a page in its pool. Indexes have these instead of pointers, so that
// Go's collector need not read them.
type pageID uint32

type region [regionPages]page

// A pool provides pages. They all have one size, so any freed page suits any later need.
type pool struct {
	mayMap  bool
	heap    []*page // the lowest numbers
	regions []*region
	mapped  [][]byte
	issued  int
	free    []pageID
	trimmed int // how many of the first of those have been given back to the system

	packer packer
}

func (p *pool) page(id pageID) *page {
	if int(id) < len(p.heap) {
		return p.heap[id]
	}
	id -= heapPages
	return &p.regions[id/regionPages][id%regionPages]
}

func (p *pool) inUse() int { return p.issued - len(p.free) }

// take returns a page with any content.
func (p *pool) take() pageID {
	if last := len(p.free) - 1; last >= 0 {
		id := p.free[last]
		p.free = p.free[:last]
		p.trimmed = min(p.trimmed, last)
		return id
	}
	switch {
	case p.issued < heapPages || !p.mayMap:
		p.heap = append(p.heap, new(page))
	case (p.issued-heapPages)%regionPages == 0:
		p.regions = append(p.regions, p.newRegion())
	}
	p.issued++
	return pageID(p.issued - 1)
}

// newRegion falls back on the heap, because a committed batch must be applied whatever it takes.
func (p *pool) newRegion() *region {
	memory, err := mapMemory(regionPages * pageSize)
	if err != nil {
		return new(region)
	}
	p.mapped = append(p.mapped, memory)
	return (*region)(unsafe.Pointer(unsafe.SliceData(memory)))
}

// giveBack frees a page, and those that continue it.
func (p *pool) giveBack(id pageID) {
	p.free = append(p.free, id)
	for at := p.page(id); at.continued; at = p.page(at.next) {
		p.free = append(p.free, at.next)
	}
}

// release frees all pages. It forgets them too, so a later use of their numbers panics.
func (p *pool) release() {
	for _, memory := range p.mapped {
		unmapMemory(memory)
	}
	*p = pool{}
}
