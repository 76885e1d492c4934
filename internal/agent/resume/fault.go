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
	pushReach = 1 << 20
)

// regionSize is the unit in which files are fetched ahead.
const regionSize = 2 << 20

// A region is an aligned part of a file, by its number.
type region struct {
	file   string
	number int64
}

func (r region) extent() layer.Extent {
	return layer.Extent{Offset: r.number * regionSize, Length: regionSize}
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
	isFirst := m.claim(r)
	if !isFirst {
		return
	}
	p.follow(func() {
		m.report("fetching around a read", m.chain.Prefetch(m.ctx, file, []layer.Extent{r.extent()}, cache.Soon))
	})
}

// claim reports whether this is the first call for a region.
func (m *memory) claim(r region) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	isFirst := !m.fetched[r]
	m.fetched[r] = true
	return isFirst
}

// Faulted tells of a page of the memory file that has just been read. The rest of its
// chunk has been decoded with it, and is pushed, which spares the VM those faults.
// This is what brings pages back after the kernel has evicted them. Faulted does not wait.
func (p *Prefetcher) Faulted(image *volume.Image, offset int64) {
	m := p.readable(image)
	if m != nil {
		p.follow(func() { m.report("pushing around a fault", m.pushAround(offset)) })
	}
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
