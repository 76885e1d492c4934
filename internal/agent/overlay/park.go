package overlay

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
)

// A parked generation is on the disk, and takes neither descriptors nor memory. It is loaded for each View that
// needs it. Generations are parked when a cover hides them (see cover.go), or nobody reads the newest files any more.

type parkedGeneration struct {
	maps      []string // the names of its map files
	cover     uint64   // the generation that has all its changes too, or 0
	sumsBytes int64    // they stay on the tmpfs
}

// parking is locked while generations are parked, loaded or removed, so that they fit the current View.
type parking struct {
	sync.Mutex
	generations map[uint64]parkedGeneration
}

// park notes a generation that no current View will have. It needs the lock of parking.
func (o *Overlay) park(number uint64, maps []string, cover uint64) {
	p := parkedGeneration{maps: maps, cover: cover}
	notes := newGeneration(o.dir, number).witness().Path()
	for _, name := range maps {
		var stat syscall.Stat_t
		if notes != "" && syscall.Stat(filepath.Join(notes, name[:len(name)-len(mapSuffix)]), &stat) == nil {
			p.sumsBytes += stat.Blocks * 512
		}
	}
	o.dir.budget.sumsBytes.Add(p.sumsBytes)
	o.parking.generations[number] = p
}

func (o *Overlay) isParked(number uint64) bool {
	o.parking.Lock()
	defer o.parking.Unlock()
	_, isParked := o.parking.generations[number]
	return isParked
}

func (g *generation) mapFiles() (names []string) {
	for _, d := range g.all() {
		names = append(names, filepath.Base(d.mapFile.Name()))
	}
	return names
}

// prepareToPark syncs the deltas that have no sums. Once their files are closed, the kernel would tell nobody of a failed writeback.
func (g *generation) prepareToPark() error {
	for _, d := range g.all() {
		if d.sums.kept() {
			continue
		}
		if err := cmp.Or(d.syncData(), d.mapFile.Sync()); err != nil {
			return err
		}
	}
	return nil
}

// ParkAll is for an Overlay of which only Views through its present generations are needed. All must be complete. From then
// on its newest files are wrong, and so is what Flush keeps.
func (o *Overlay) ParkAll() error {
	o.lockReshaping()
	defer o.reshaping.Unlock()
	last, err := o.Freeze()
	if err != nil {
		return err
	}
	o.sharing.Lock()
	defer o.sharing.Unlock()
	o.parking.Lock()
	defer o.parking.Unlock()
	v, err := o.newest()
	if err != nil {
		return err
	}
	defer v.Release()
	frozen := v.generations[:v.countThrough(last)]
	for _, g := range frozen {
		if err := g.prepareToPark(); err != nil {
			return err
		}
	}
	for _, g := range frozen {
		o.park(g.number, g.mapFiles(), 0)
	}
	return o.replace(func(v *View) *View { return newView(v.base, slices.Clone(v.generations[v.countThrough(last):])) })
}

// viewUpTo returns the generations that have at most a number, with the parked ones that none of the others covers.
func (o *Overlay) viewUpTo(through uint64) (*View, error) {
	o.parking.Lock()
	defer o.parking.Unlock()
	current, err := o.newest()
	if err != nil {
		return nil, err
	}
	defer current.Release()
	generations := slices.Clip(current.generations[:current.countThrough(through)])
	for number, p := range o.parking.generations {
		isCovered := p.cover != 0 && p.cover <= through
		if number > through || isCovered {
			continue
		}
		g := newGeneration(o.dir, number)
		g.views.Add(1)
		defer g.release()
		if err := g.loadParked(p); err != nil {
			return nil, fmt.Errorf("the files of an earlier capture cannot be read: %w", err)
		}
		generations = append(generations, g)
	}
	if len(generations) > current.countThrough(through) {
		slices.SortFunc(generations, func(a, b *generation) int { return cmp.Compare(a.number, b.number) })
	}
	return newView(current.base, generations), nil
}

func (g *generation) loadParked(p parkedGeneration) error {
	g.frozen.Store(true)
	g.shared.Store(true)
	if len(p.maps) == 0 {
		return nil
	}
	if err := g.load(); err != nil {
		return err
	}
	if len(g.all()) != len(p.maps) {
		return fmt.Errorf("%s has %d of its %d files", g.dir, len(g.all()), len(p.maps))
	}
	return nil
}

// removeParked removes the parked generations that the base includes. It needs the lock of parking.
func (o *Overlay) removeParked(included uint64) {
	for number, p := range o.parking.generations {
		if number > included {
			continue
		}
		delete(o.parking.generations, number)
		o.dir.budget.sumsBytes.Add(-p.sumsBytes)
		g := newGeneration(o.dir, number)
		if g.parent.fault("remove a generation") == nil {
			g.witness().Remove()
			_ = os.RemoveAll(g.dir) // the next Open repeats it
		}
	}
}
