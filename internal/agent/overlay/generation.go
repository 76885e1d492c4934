package overlay

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/agent/witness"
)

// A generation is the changes between two freezes. It has a directory, named by
// its number, from its first change on.
type generation struct {
	number  uint64
	dir     string
	parent  *directory
	views   atomic.Int64 // its files stay open while a View has it
	frozen  atomic.Bool  // the budget refuses no change to it
	shared  atomic.Bool  // another directory may have its files, so it must not change; see share.go
	written atomic.Int64 // the size of its Written blocks

	covered fileNames // set if it is a cover; see cover.go

	creating sync.Mutex
	nextFile int
	deltas   atomic.Pointer[map[string]*delta] // replaced, never changed
}

func generationDir(parent string, number uint64) string {
	return filepath.Join(parent, strconv.FormatUint(number, 10))
}

func newGeneration(parent *directory, number uint64) *generation {
	g := &generation{number: number, dir: generationDir(parent.path, number), parent: parent}
	g.deltas.Store(&map[string]*delta{})
	return g
}

func (g *generation) all() map[string]*delta { return *g.deltas.Load() }

func (g *generation) witness() witness.Dir {
	return g.parent.witness.Sub(strconv.FormatUint(g.number, 10))
}

// deltaFor returns a file's delta, and makes one with this header if it has none. A cover's draft has no list.
func (g *generation) deltaFor(name string, h header, list *inventory) (*delta, error) {
	g.creating.Lock()
	defer g.creating.Unlock()
	if d := g.all()[name]; d != nil {
		return d, nil
	}
	if err := g.parent.fault("make a generation"); err != nil {
		return nil, err
	}
	stem := strconv.Itoa(g.nextFile)
	enlist := func() error { return nil }
	if list != nil {
		enlist = func() error { return list.add(g.number, stem+mapSuffix) }
		if err := list.restore(); err != nil {
			return nil, err
		}
	}
	if err := os.Mkdir(g.dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	d, err := createDelta(g, stem, name, h, enlist)
	if err != nil {
		return nil, err
	}
	g.nextFile++
	g.parent.budget.count(d, 1)
	deltas := maps.Clone(g.all())
	deltas[name] = d
	g.deltas.Store(&deltas)
	return d, nil
}

// load opens the deltas that an earlier process made.
func (g *generation) load() error {
	entries, err := os.ReadDir(g.dir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if entry.Name() == coveredFile {
			g.readCovered()
		}
		stem, isMap := strings.CutSuffix(entry.Name(), mapSuffix)
		if !isMap {
			continue
		}
		number, err := strconv.Atoi(stem)
		if err != nil {
			return fmt.Errorf("%s has a file that is not Tidemark's: %w", g.dir, err)
		}
		g.nextFile = max(g.nextFile, number+1)
		if err := g.loadDelta(stem); err != nil {
			return err
		}
	}
	return nil
}

// loadDelta skips a delta whose map file has no header, because its creation was cut short.
func (g *generation) loadDelta(stem string) error {
	path := filepath.Join(g.dir, stem)
	info, err := os.Stat(path + mapSuffix)
	if err != nil {
		return err
	}
	sums, err := openSums(g.witness(), stem, &g.parent.budget.sumsBytes)
	if err != nil {
		return err
	}
	if info.Size() <= unfinishedMapSize {
		defer sums.close()
		if err := sums.checkMap(0); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		return nil
	}
	d, err := loadDelta(path, sums, g.parent)
	if err != nil {
		return err
	}
	d.generation = g
	d.noteLinks()
	g.parent.budget.count(d, 1)
	g.all()[d.name] = d // nobody reads the map yet
	return nil
}

// listGenerations returns the numbers of the generations in a directory, in order.
func listGenerations(dir string) ([]uint64, error) {
	entries, err := os.ReadDir(dir)
	var numbers []uint64
	for _, entry := range entries {
		number, err := strconv.ParseUint(entry.Name(), 10, 64)
		if err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// loadGenerations returns the generations in a directory that come after a
// number and were neither folded nor covered, oldest first. It removes those that are never read.
func loadGenerations(dir *directory, after uint64, list *inventory) ([]*generation, error) {
	numbers, err := listGenerations(dir.path)
	if err != nil {
		return nil, err
	}
	_ = os.RemoveAll(filepath.Join(dir.path, coverDir)) // it only takes space
	var generations []*generation
	covered := fileNames{}
	for _, number := range slices.Backward(numbers) {
		g := newGeneration(dir, number)
		if number <= after || list.wasFolded(number) {
			_ = g.remove() // it is never read, so it only takes space
			continue
		}
		if _, isCovered := covered[number]; isCovered {
			continue
		}
		generations = append(generations, g)
		if err := g.load(); err != nil {
			for _, loaded := range generations {
				loaded.uncount()
				loaded.close()
			}
			return nil, err
		}
		maps.Copy(covered, g.covered)
	}
	slices.Reverse(generations)
	return generations, nil
}

// remove deletes the files of a generation that is no longer needed. Readers that have them open
// can continue. The map files go first, so what is left can always be loaded.
func (g *generation) remove() error {
	g.witness().Remove()
	for _, d := range g.all() {
		if err := g.parent.fault("remove a delta"); err != nil {
			return err
		}
		if err := os.Remove(d.mapFile.Name()); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := g.parent.fault("remove a generation"); err != nil {
		return err
	}
	return os.RemoveAll(g.dir)
}

func (g *generation) close() {
	for _, d := range g.all() {
		d.close()
	}
}

func (g *generation) release() {
	views := g.views.Add(-1)
	if views != 0 {
		return
	}
	g.uncount()
	go g.close() // freeing the pages of a removed file takes a while
}

func (g *generation) uncount() {
	for _, d := range g.all() {
		g.parent.budget.count(d, -1)
	}
}
