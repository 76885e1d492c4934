package resume

import (
	"github.com/tidemark/tidemark/layer"
	"github.com/tidemark/tidemark/volume"
	"github.com/tidemark/tidemark/volume/cache"
)

const (
	// maxFollowing bounds the goroutines that follow up reads. A read that finds no room is not followed up.
	maxFollowing = 256
	// pushReach is how far from a fault the pages of its chunk are looked for.
	pushReach = 256 << 10
	// A region of memory is pushed whole after so many faults in it. Pushing it costs about as
	// much of the processor as the larger number of faults do, so a busy host waits for those.
	idleFaults = 4
	busyFaults = 16
)

const (
	// regionSize is the unit in which files are fetched ahead.
	regionSize = 2 << 20
	// An area is so many aligned regions. That of a disk is filled once busyRegions of them have been read.
	areaRegions = 16
	busyRegions = 2
)

// A region is an aligned part of a file, by its number.
type region struct {
	file   string
	number int64
}

func (r region) extent() layer.Extent {
	return layer.Extent{Offset: r.number * regionSize, Length: regionSize}
}

// area returns the regions of the area that r lies in.
func (r region) area() []region {
	regions := make([]region, areaRegions)
	for i := range regions {
		regions[i] = region{r.file, r.number/areaRegions*areaRegions + int64(i)}
	}
	return regions
}

// Reading tells of a read that is about to begin, of the memory file or of another
// file of a volume that maps it. A guest allocates both pages and blocks in runs, so the
// rest of the read's region is fetched too. Reading does not wait for that.
func (p *Prefetcher) Reading(image *volume.Image, file string, offset int64) {
	m := p.readable(image)
	r := region{file, offset / regionSize}
	if m == nil || m.chain.Layers().Image(file) == nil {
		return
	}
	// A VM that has overtaken its working set must not put guesses in front of that.
	if file == image.Name() && m.isLoading() {
		return
	}
	isFirst, regionsRead := m.claim(r)
	if !isFirst {
		return
	}
	p.follow(func() {
		m.report("fetching around a read", m.chain.Prefetch(m.ctx, file, []layer.Extent{r.extent()}, cache.Soon))
	})
	if file != image.Name() && regionsRead == busyRegions {
		go m.fill(file, r.area())
	}
}

// claim reports whether this is the first call for a region, and if so, for how many regions of its area there have been calls.
func (m *memory) claim(r region) (isFirst bool, inArea int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.fetched[r] {
		return false, 0
	}
	m.fetched[r] = true
	for _, neighbour := range r.area() {
		if m.fetched[neighbour] {
			inArea++
		}
	}
	return true, inArea
}

// Faulted tells of a page of the memory file that has just been read. The rest of its
// chunk has been decoded with it, and is pushed, which spares the VM those faults.
// This is what brings pages back after the kernel has evicted them. A VM that keeps faulting
// in one region is likely to go through all of it, and gets that pushed. Faulted does not wait.
func (p *Prefetcher) Faulted(image *volume.Image, offset int64) {
	m := p.readable(image)
	if m == nil {
		return
	}
	p.follow(func() {
		m.report("pushing around a fault", m.pushAround(offset))
		m.report("pushing the region of a fault", m.pushRegionIfDue(offset))
	})
}

// pushRegionIfDue counts a fault, and pushes its region if that has had enough of them.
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

// beingPushed stands for the count of a region's faults until forgetFaults.
const beingPushed = -1

// countFault reports whether the caller must push the region.
func (m *memory) countFault(r region) bool {
	enough := idleFaults
	if m.cores.isBusy() {
		enough = busyFaults
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	// A VM that has overtaken its working set is about to get those pages anyway.
	if m.loading || m.faults[r] == beingPushed {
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

// A neighbourhood is the pages that are pushed after a fault: those of one chunk
// that lie near the fault, or if the page was zeros, the zeros in a range of a chunk's size.
type neighbourhood struct {
	chunk *layer.Chunk
	zeros int64 // where that range begins
}

func (m *memory) pushAround(offset int64) error {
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
	read := func(p []byte, offset int64) error {
		_, err := m.image.ReadAt(m.ctx, p, offset)
		return err
	}
	return m.pushBatch(func(b *batch) error {
		for piece := range m.file().Pieces(near.Offset, near.Length) {
			isTheFault := piece.Offset == offset && piece.Length == pageSize
			if piece.Chunk != n.chunk || isTheFault {
				continue
			}
			err := b.add(piece.Offset, piece.Length, read)
			if err != nil {
				return err
			}
		}
		return nil
	})
}
