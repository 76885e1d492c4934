package resume

import (
	"sync"

	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/layer"
)

// disks is the state of a volume's writable files.
type disks struct {
	*job

	mu    sync.Mutex
	reads map[region]int
}

// ReadingDisk is called before a read of a volume's writable file. A guest allocates its blocks in runs,
// so the first read in a region starts to fetch the rest of it. ReadingDisk does not wait for that.
func (p *Prefetcher) ReadingDisk(v *volume.Volume, file string, offset int64) {
	p.mu.Lock()
	d := p.disks[v]
	p.mu.Unlock()
	if d == nil {
		return
	}
	r := region{file, offset / regionSize}
	reads, regionsRead := d.countRead(r)
	if reads != 1 && reads != idleFaults {
		return
	}
	p.follow(func() {
		chain := v.Chain()
		if chain == nil || chain.Layers().Image(file) == nil {
			return
		}
		if regionsRead == busyRegions {
			go d.fill(chain, file, []layer.Extent{r.area()})
		}
		if reads == 1 {
			chain.Guess(d.ctx, file, r.extent())
		} else if !chain.IsStrained() {
			// The region is not pushed into the page cache, because a push could overwrite what the guest has just written.
			d.report("decoding around a read", chain.Keep(d.ctx, file, r.extent().Offset, regionSize))
		}
	})
}

// countRead returns how many reads a region has had. At its first, it also returns how many regions of its area have had one.
func (d *disks) countRead(r region) (reads, regionsRead int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.reads[r]++
	if d.reads[r] > 1 {
		return d.reads[r], 0
	}
	for i := range int64(areaRegions) {
		if d.reads[region{r.file, r.area().Offset/regionSize + i}] > 0 {
			regionsRead++
		}
	}
	return 1, regionsRead
}
