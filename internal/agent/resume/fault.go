package resume

import (
	"github.com/tidemark/tidemark/internal/agent/family"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/layer"
)

const (
	// maxFollowing limits the goroutines that prefetch in response to reads. If the limit is
	// reached, a read triggers no prefetch.
	maxFollowing = 256
	// pushReach is how far on each side of a fault we look for other pages of the same chunk.
	pushReach = 256 << 10
	// A whole region of memory is pushed after this many faults in it, on an idle and on a strained
	// host. Pushing a region costs about as much CPU as busyFaults faults do, so a strained host waits
	// for that many.
	idleFaults = 4
	busyFaults = 16
)

const (
	// regionSize is the unit in which files are fetched ahead.
	regionSize = 2 << 20
	// An area is an aligned group of areaRegions regions. A whole area of a disk is fetched into
	// the cache once busyRegions of its regions have been read.
	areaRegions = 16
	areaSize    = areaRegions * regionSize
	busyRegions = 2
)

// A region identifies one aligned range of regionSize bytes in a file.
type region struct {
	file   string
	number int64
}

func (r region) extent() layer.Extent {
	return layer.Extent{Offset: r.number * regionSize, Length: regionSize}
}

// area returns the area that r lies in.
func (r region) area() layer.Extent {
	return layer.Extent{Offset: r.number / areaRegions * areaSize, Length: areaSize}
}

// Reading is called before a read of the memory file. A guest allocates its pages in runs, so Reading
// starts to fetch the rest of the read's region. It does not wait for the fetch.
func (p *Prefetcher) Reading(image *volume.Image, offset int64) {
	m := p.stateOf(image)
	if m == nil {
		return
	}
	if !m.isUsed.Load() {
		m.use()
	}
	if !isClosed(m.opened) {
		// The first reads can come before the chain is open, and they count like any others.
		p.follow(func() {
			<-m.opened
			p.Reading(image, offset)
		})
		return
	}
	r := region{image.Name(), offset / regionSize}
	if m.chain == nil || !m.claim(r) {
		return
	}
	p.follow(func() {
		if !m.chain.Guess(m.ctx, r.file, r.extent()) {
			m.unclaim(r)
		}
	})
}

// unclaim lets the next read in a region try again. The host may be able to afford the guess by then.
func (m *memory) unclaim(r region) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.fetched, r)
}

// claim reports whether the caller should fetch a region. Such a guess must not compete with a working set that is still loading.
func (m *memory) claim(r region) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.working.Load() > 0 || m.fetched[r] {
		return false
	}
	m.fetched[r] = true
	return true
}

// Faulted is called after a page of the memory file, or of one of its bases, has been read. The rest of the page's chunk was
// decoded with it, so Faulted pushes those pages too, which saves the VM their faults. This is also
// how pages return after the kernel has evicted them. A VM that keeps faulting in one region is
// likely to touch all of it, so then the whole region is pushed. Faulted does not wait for the
// pushes.
func (p *Prefetcher) Faulted(image *volume.Image, base *family.Base, offset int64) {
	m := p.readable(image)
	if m == nil {
		return
	}
	m.faulted.Add(1)
	to := m.followFault(base, offset)
	to.pagesAt(offset).faulted(offset)
	p.follow(func() {
		m.report("pushing around a fault", m.pushAround(to, offset))
		if ahead := m.runAhead(to, offset); ahead.Length > 0 {
			m.report("pushing ahead of a fault", m.push([]layer.Extent{ahead}))
			return
		}
		m.report("pushing the region of a fault", m.pushRegionIfDue(offset))
	})
}

// runAhead returns what a strained host pushes after a fault that continues a run of pages: half as much again, as runs of
// all lengths occur. Such a fault says nothing about the rest of its region. For any other fault the range is empty.
func (m *memory) runAhead(to *target, offset int64) layer.Extent {
	if !m.chain.IsStrained() {
		return layer.Extent{}
	}
	start := max(0, offset-regionSize)
	if gaps := to.missing(layer.Extent{Offset: start, Length: offset - start}); len(gaps) > 0 {
		start = gaps[len(gaps)-1].Offset + gaps[len(gaps)-1].Length
	}
	if offset-start < layer.ChunkSize {
		return layer.Extent{}
	}
	// The rest of the last chunk costs nothing more now, and a fault would decode it again.
	end := offset + (offset-start)/2/pageSize*pageSize
	for piece := range m.file().Pieces(end-pageSize, layer.ChunkSize) {
		end = max(end, (piece.Offset+piece.Length)/pageSize*pageSize)
		break
	}
	return layer.Extent{Offset: offset, Length: end - offset}
}

// pushRegionIfDue counts a fault, and pushes its region once the region has had enough faults.
func (m *memory) pushRegionIfDue(offset int64) error {
	r := region{m.image.Name(), offset / regionSize}
	isDue := m.countFault(r)
	if !isDue {
		return nil
	}
	defer m.forgetFaults(r)
	// Guests mostly allocate upwards, so what follows the fault comes first.
	start := r.extent().Offset
	return m.push([]layer.Extent{{Offset: offset, Length: start + regionSize - offset}, {Offset: start, Length: offset - start}})
}

// beingPushed replaces a region's count of faults while the region is being pushed. forgetFaults
// clears it.
const beingPushed = -1

// countFault counts a fault in a region, and reports whether the caller must now push the region.
func (m *memory) countFault(r region) bool {
	enough := idleFaults
	if m.chain.IsStrained() {
		enough = busyFaults
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	// Faults are not counted while the working set is loading, because the VM is about to get those
	// pages anyway.
	if m.working.Load() > 0 || m.faults[r] == beingPushed {
		return false
	}
	m.faults[r]++
	if m.faults[r] < enough {
		return false
	}
	m.faults[r] = beingPushed
	return true
}

// forgetFaults lets a region be pushed again, in case the kernel evicts it.
func (m *memory) forgetFaults(r region) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.faults, r)
}

func (p *Prefetcher) follow(work func()) {
	select {
	case p.following <- struct{}{}:
	default:
		return
	}
	go func() {
		defer func() { <-p.following }()
		work()
	}()
}

// A neighbourhood identifies the pages that are pushed after a fault. They are the nearby pages of
// the same chunk. If the faulting page was zeros, they are the zero pages in the chunk-sized range
// around it.
type neighbourhood struct {
	chunk *layer.Chunk
	zeros int64 // where that range begins
}

func (m *memory) pushAround(to *target, offset int64) error {
	var n neighbourhood
	for piece := range m.file().Pieces(offset, 1) {
		n.chunk = piece.Chunk
	}
	near := layer.Extent{Offset: max(0, offset-pushReach), Length: 2 * pushReach}
	if n.chunk == nil {
		n.zeros = offset / layer.ChunkSize * layer.ChunkSize
		near = layer.Extent{Offset: n.zeros, Length: layer.ChunkSize}
	}
	// The faults that arrive during a push must not repeat it.
	_, isBusy := m.pushing.LoadOrStore(n, true)
	if isBusy {
		return nil
	}
	defer m.pushing.Delete(n)
	if n.chunk != nil && m.hasAllOf(n.chunk, near) {
		defer m.chain.Spent(n.chunk)
	}
	read := func(p []byte, offset int64) error {
		_, err := m.image.ReadAt(m.ctx, p, offset)
		return err
	}
	return m.pushBatch(to, func(b *batch) error {
		for _, missing := range to.missing(near) {
			for piece := range m.file().Pieces(missing.Offset, missing.Length) {
				if piece.Chunk != n.chunk {
					continue
				}
				err := b.add(piece.Offset, piece.Length, read)
				if err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// hasAllOf reports whether all of a chunk lies in a range of the memory file. That of a working set has pages from all over it.
func (m *memory) hasAllOf(chunk *layer.Chunk, r layer.Extent) bool {
	var found int64
	for piece := range m.file().Pieces(r.Offset, r.Length) {
		if piece.Chunk == chunk {
			found += piece.Length
		}
	}
	return found >= int64(chunk.Size)
}
