package overlay

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/tidemark/tidemark/internal/agent/witness"
)

// A fork's directory gets hard links to the files of its parent's frozen generations, and is then an Overlay like any other.
// A generation that has been shared never changes again. Each directory drops its own links.
// See journal/forks-on-the-host.md.

// ErrIncluded refuses to share a generation that the base includes already.
var ErrIncluded = errors.New("the generation is in a layer already")

var errShared = errors.New("a fork shares the volume's unsaved changes; take a checkpoint first")

// Shared is some frozen generations, and their base. The Overlay drops and changes none of its files until Release.
type Shared struct {
	overlay *Overlay
	view    *View
}

// Share returns the generations up to a number. All must be complete, and nothing later may have been folded into them.
func (o *Overlay) Share(through uint64) (*Shared, error) {
	o.sharing.RLock()
	var view *View
	err := o.dir.damage()
	if err == nil && through <= o.included {
		err = ErrIncluded
	}
	if err == nil {
		view, err = o.viewUpTo(through)
	}
	if err != nil {
		o.sharing.RUnlock()
		return nil, err
	}
	for _, g := range view.generations {
		g.shared.Store(true)
	}
	return &Shared{overlay: o, view: view}, nil
}

// Release lets the Overlay go on.
func (s *Shared) Release() {
	s.view.Release()
	s.overlay.sharing.RUnlock()
}

// Base returns what lies below the generations. It is valid until Release.
func (s *Shared) Base() Base { return s.view.base }

// Changes reports whether the generations have changed a file.
func (s *Shared) Changes(name string) bool {
	return slices.ContainsFunc(s.view.generations, func(g *generation) bool { return g.all()[name] != nil })
}

// Fits reports whether so many more Overlays can open the generations, and still have room for changes of their own.
func (s *Shared) Fits(overlays int) bool {
	var deltas, mapBytes int64
	for _, g := range s.view.generations {
		for _, d := range g.all() {
			deltas++
			mapBytes += d.blocks.cost()
		}
	}
	b := s.overlay.dir.budget
	return b.deltas.fits(deltas, overlays) && b.mapBytes.fits(mapBytes, overlays)
}

// fits leaves each of the new Overlays at least as much again.
func (q *quota) fits(each int64, overlays int) bool {
	left := q.poolSize - q.pooled.Load() - each*int64(overlays)
	return each <= q.most/2 && each <= left/4 && left >= q.poolSize/4
}

// LinkInto is Init for a directory that starts with the generations. If only names a file, the others are left out.
func (s *Shared) LinkInto(dir string, notes witness.Dir, only string) error {
	target := &directory{path: dir, witness: notes, fault: s.overlay.dir.fault}
	files := fileNames{}
	for _, g := range s.view.generations {
		copied := newGeneration(target, g.number)
		for name, d := range g.all() {
			if only != "" && name != only {
				continue
			}
			if err := d.linkInto(copied); err != nil {
				return err
			}
			files[g.number] = append(files[g.number], filepath.Base(d.mapFile.Name()))
		}
		if g.covered != nil && len(files[g.number]) > 0 {
			_ = copied.writeCovered(fileNames{}) // Otherwise the next cover has its changes again.
		}
	}
	list := inventory{dir: target}
	return list.write(files)
}

func (d *delta) linkInto(g *generation) error {
	if err := g.parent.fault("link a delta"); err != nil {
		return err
	}
	if err := os.Mkdir(g.dir, 0o700); err != nil && !os.IsExist(err) {
		return err
	}
	stem := strings.TrimSuffix(filepath.Base(d.mapFile.Name()), mapSuffix)
	if notes := g.witness().Path(); notes != "" && d.sums.kept() {
		_ = os.Mkdir(notes, 0o700)                                  // it may exist, and otherwise the link fails too
		_ = os.Link(d.sums.file.Name(), filepath.Join(notes, stem)) // without it, the delta is unchecked
	}
	if err := os.Link(d.data.Name(), filepath.Join(g.dir, stem+dataSuffix)); err != nil {
		return err
	}
	return os.Link(d.mapFile.Name(), filepath.Join(g.dir, stem+mapSuffix))
}

// noteLinks marks a delta that is being loaded, if another directory has it too. A process that has just started has
// no reader of a directory that is gone, so the count is exact.
func (d *delta) noteLinks() {
	var stat syscall.Stat_t
	if err := syscall.Fstat(int(d.data.Fd()), &stat); err != nil || stat.Nlink > 1 {
		d.isLinked = true
		d.generation.shared.Store(true)
	}
}

// CheckUnshared returns an error if RebaseFile could not change a file's generations up to a number.
func (o *Overlay) CheckUnshared(name string, through uint64) error {
	o.lockReshaping()
	defer o.reshaping.Unlock()
	v, err := o.View(through)
	if err != nil {
		return err
	}
	defer v.Release()
	for _, g := range v.generations {
		if g.shared.Load() && g.all()[name] != nil {
			return errShared
		}
	}
	return nil
}

// After returns the View without its generations up to a number. It shows only where later ones have changes, and is valid as long as v is.
func (v *View) After(number uint64) *View {
	return &View{base: v.base, generations: v.generations[v.countThrough(number):]}
}

// Generation returns the number of the newest generation.
func (o *Overlay) Generation() (uint64, error) {
	v, err := o.view(Newest)
	if err != nil {
		return 0, err
	}
	defer v.Release()
	return v.top().number, nil
}
