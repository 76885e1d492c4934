// Package overlay makes read-only files writable, by keeping the changes to them in a local
// directory. It knows nothing of the catalog or the store.
//
// Changes go to the newest of a stack of generations. Freeze starts a new one, so that the older
// ones can be read without changing meanwhile, and Rebase drops those that a new base includes.
//
// A change has reached the kernel before its call returns, so it outlives the process. Only Flush
// syncs, and after a reboot only OpenFlushed may open a directory. Within a boot, every read is checked
// against checksums that are not on the disk; see package witness.
package overlay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/agent/witness"
)

var (
	// ErrClosed is returned by every call after Close.
	ErrClosed = errors.New("the volume is closed")
	// ErrDamaged means that the local disk has lost some of the changes.
	ErrDamaged = errors.New("the volume's local files are damaged; close it with --discard, and open its last snapshot")
)

// A Base is the files below an Overlay. They never change.
type Base interface {
	// Sizes returns the size of each file, in a map that the caller must not change.
	Sizes() map[string]int64
	// ReadAt fills p from a range that lies within a file.
	ReadAt(ctx context.Context, name string, p []byte, offset int64) error
	// Retain and Release count the Views that may read from the Base.
	Retain()
	Release()
}

// A Fault is called before each change to the disk, and prevents it by returning
// an error. Tests use one to fill the disk, or to die, at every step.
type Fault func(step string) error

// An Overlay is safe for concurrent use. Its own methods for changing files go
// to its newest generation.
type Overlay struct {
	Writer

	dir       *directory
	inventory *inventory
	log       *flushLog

	// freezing is read-locked during each change, so that the change falls wholly on one side of a
	// freeze. Nobody waits for the base while holding it.
	freezing sync.RWMutex

	// sharing is read-locked by each Shared, and locked while a frozen generation is dropped or changed. It guards included.
	sharing  sync.RWMutex
	included uint64 // as in Options

	// reshaping is held while generations are folded, covered or parked. It comes before sharing, and that before parking.
	reshaping  sync.Mutex
	parking    parking
	coverEvery int
	reserved   atomic.Uint64 // the number that has been left out for a cover, or 0

	fetchPatience time.Duration
	gaveUp        atomic.Pointer[time.Time] // when a write last gave up waiting for the base

	mu      sync.RWMutex
	current *View // nil once closed
}

// Options say how far the Overlay had got when the directory was last used. Both numbers are 0 for
// a new one.
type Options struct {
	// Included is the last generation that the base includes.
	Included uint64
	// Frozen is the last generation that the caller may yet pass to Rebase. A generation with no
	// changes leaves no trace in the directory, and its number must not be used again.
	Frozen uint64
	// Captured has the later generations of which the caller may yet ask for a View, even if they have no changes.
	Captured []uint64
	// Inherited is the last generation that LinkInto may have made. Those stay as they are, and their numbers are not used again.
	Inherited uint64
	// Volatile names a file of which Flush keeps only the size, such as a VM's memory.
	// Its blocks count as captured; see room.Share.
	Volatile string
	// Witness has the checksums against which the directory is checked.
	Witness witness.Dir
	// MapBytes bounds the memory of the block maps. A change that needs more fails with ENOSPC.
	MapBytes int64
	// CoverEvery is how many generations with changes Cover parks at a time.
	CoverEvery int
	// FetchPatience is how long a write waits for the rest of a block.
	FetchPatience time.Duration
	// Pool, if set, is shared with other Overlays. The more they take, the less this one may.
	Pool  *Pool
	Fault Fault
}

// Open loads the changes in a directory, which Init has prepared. They stay frozen, below a new
// generation.
func Open(path string, base Base, options Options) (*Overlay, error) {
	return openWith(path, base, options, func(dir *directory, list *inventory) ([]*generation, uint64, error) {
		if err := list.check(options); err != nil {
			return nil, 0, err
		}
		generations, err := loadGenerations(dir, options.Included, list)
		return generations, list.lastFolded(), err
	})
}

// A loader returns a directory's generations, oldest first, and a number up to which no new one may be.
type loader func(*directory, *inventory) ([]*generation, uint64, error)

func openWith(path string, base Base, options Options, load loader) (*Overlay, error) {
	dir := &directory{path: path, witness: options.Witness, fault: options.Fault, budget: newBudget(path, options)}
	for _, place := range dir.placesOfMark() {
		if err := checkDamageMark(place); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
		}
	}
	list := &inventory{dir: dir, files: fileNames{}}
	generations, used, err := load(dir, list)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	o := &Overlay{dir: dir, inventory: list, log: newFlushLog(dir, options.Volatile), included: options.Included}
	o.coverEvery, o.parking.generations = cmp.Or(options.CoverEvery, DefaultCoverEvery), map[uint64]parkedGeneration{}
	for _, g := range generations {
		o.parkCovered(g)
	}
	for _, number := range options.Captured {
		i, found := slices.BinarySearchFunc(generations, number, func(g *generation, n uint64) int { return cmp.Compare(g.number, n) })
		if !found && !o.isParked(number) {
			generations = slices.Insert(generations, i, newGeneration(dir, number))
		}
	}
	last := max(options.Included, options.Frozen, options.Inherited, used)
	if len(generations) > 0 {
		last = max(last, generations[len(generations)-1].number)
	}
	for _, g := range generations {
		list.note(g)
		g.frozen.Store(true)
		if g.number <= options.Inherited {
			g.shared.Store(true)
		}
	}
	dir.budget.mapBytes.admitLoaded()
	dir.budget.deltas.admitLoaded()
	o.fetchPatience = cmp.Or(options.FetchPatience, DefaultFetchPatience)
	o.Writer = o.WriterOf(Newest)
	o.current = newView(base, append(generations, newGeneration(dir, last+1)))
	// The kernel tells a new descriptor of a failure of which it has told nobody yet.
	if err := o.Check(); err != nil {
		o.Close()
		return nil, err
	}
	return o, nil
}

// Newest stands for whichever generation is the newest.
const Newest = math.MaxUint64

// View returns the files as they are up to and including a generation. The caller must release it.
func (o *Overlay) View(through uint64) (*View, error) {
	v, err := o.view(through)
	if err != nil {
		return nil, err
	}
	if err := o.dir.damage(); err != nil {
		v.Release()
		return nil, err
	}
	return v, nil
}

// Size returns a file's size, and whether it exists. It answers for a damaged Overlay too, because
// a file that seemed empty would give its readers an end of file in place of the error.
func (o *Overlay) Size(name string) (size int64, exists bool) {
	v, err := o.view(Newest)
	if err != nil {
		return 0, false
	}
	defer v.Release()
	return v.Size(name)
}

// Sizes is Size for all files.
func (o *Overlay) Sizes() map[string]int64 {
	v, err := o.view(Newest)
	if err != nil {
		return nil
	}
	defer v.Release()
	return v.Sizes()
}

func (o *Overlay) view(through uint64) (*View, error) {
	if through == Newest {
		return o.newest()
	}
	v, err := o.viewUpTo(through)
	if err != nil {
		return nil, err
	}
	if len(v.generations) == 0 || v.top().number != through {
		v.Release()
		return nil, fmt.Errorf("the overlay has no generation %d", through)
	}
	return v, nil
}

func (o *Overlay) newest() (*View, error) {
	o.mu.RLock()
	defer o.mu.RUnlock()
	if o.current == nil {
		return nil, ErrClosed
	}
	o.current.users.Add(1)
	return o.current, nil
}

// countThrough returns how many of the View's generations have at most this number.
func (v *View) countThrough(number uint64) int {
	return sort.Search(len(v.generations), func(i int) bool { return v.generations[i].number > number })
}

// replace replaces the current View with one that next derives from it.
func (o *Overlay) replace(next func(*View) *View) error {
	o.mu.Lock()
	old := o.current
	if old != nil {
		o.current = next(old)
	}
	o.mu.Unlock()
	if old == nil {
		return ErrClosed
	}
	old.Release()
	return nil
}

// Freeze ends the newest generation, in all files at once, and returns its number. It waits for the
// changes that are in progress, and does no I/O itself.
func (o *Overlay) Freeze() (number uint64, err error) {
	o.freezing.Lock()
	defer o.freezing.Unlock()
	err = o.replace(func(v *View) *View {
		number = v.top().number
		v.top().frozen.Store(true)
		return newView(v.base, append(slices.Clip(v.generations), newGeneration(o.dir, o.nextNumber(v))))
	})
	return number, err
}

// Rebase moves to a base that includes a frozen generation and all before it, and
// removes those. The caller must have recorded that for the next Open.
func (o *Overlay) Rebase(base Base, included uint64) error {
	var dropped []*generation
	o.sharing.Lock()
	o.parking.Lock()
	o.included = included
	err := o.replace(func(v *View) *View {
		n := v.countThrough(included)
		dropped = v.generations[:n]
		for _, g := range dropped {
			g.views.Add(1)
		}
		return newView(base, slices.Clone(v.generations[n:]))
	})
	o.inventory.forgetThrough(included)
	o.removeParked(included)
	o.parking.Unlock()
	o.sharing.Unlock()
	for _, g := range dropped {
		_ = g.remove() // this is quick while its files are open, and the next Open repeats it
	}
	o.awaitReaders(dropped)
	for _, g := range dropped {
		g.release()
	}
	return err
}

// awaitReaders waits a little for the other users of some generations, if the budget is short. They
// count against it until the last has gone, and a checkpoint is expected to make room.
func (o *Overlay) awaitReaders(dropped []*generation) {
	const longest, poll = 5 * time.Second, 5 * time.Millisecond
	isRead := func(g *generation) bool { return g.views.Load() > 1 }
	for began := time.Now(); o.dir.budget.isShort() && slices.ContainsFunc(dropped, isRead) && time.Since(began) < longest; {
		time.Sleep(poll)
	}
}

// Check returns ErrDamaged, as all later calls will, if the kernel has failed to
// write some change to the disk. A read could otherwise return older bytes.
func (o *Overlay) Check() error {
	v, err := o.View(Newest)
	if err != nil {
		return err
	}
	defer v.Release()
	for _, g := range v.generations {
		for _, d := range g.all() {
			if err := d.checkWriteback(d.data, d.mapFile); err != nil {
				return err
			}
		}
	}
	return nil
}

// MarkDamaged is for a caller who knows that a change has been lost. All reads and changes fail with
// ErrDamaged from then on, and so does the next Open.
func (o *Overlay) MarkDamaged(why error) { _ = o.dir.markDamaged(why) }

// LastChanged returns the number of the newest generation that has changes, or 0.
func (o *Overlay) LastChanged() uint64 {
	v, err := o.view(Newest)
	if err != nil {
		return 0
	}
	defer v.Release()
	for _, g := range slices.Backward(v.generations) {
		if len(g.all()) > 0 {
			return g.number
		}
	}
	return 0
}

// WrittenIn returns the size of the blocks that one generation has written.
func (o *Overlay) WrittenIn(generation uint64) int64 {
	v, err := o.view(generation)
	if err != nil {
		return 0
	}
	defer v.Release()
	return v.top().written.Load()
}

// IsShort reports whether the Overlay has used more than half of its memory for maps, or of its descriptors.
func (o *Overlay) IsShort() bool { return o.dir.budget.isShort() }

// Close leaves the directory as it is. No change is under way once it returns.
func (o *Overlay) Close() {
	o.freezing.Lock()
	defer o.freezing.Unlock()
	_ = o.replace(func(*View) *View { return nil }) // it may be closed already
}

// CloseIf is Close, unless check returns an error for the files as they are. No change comes between the two.
func (o *Overlay) CloseIf(check func(*View) error) error {
	o.freezing.Lock()
	defer o.freezing.Unlock()
	v, err := o.View(Newest)
	if errors.Is(err, ErrClosed) {
		return nil
	}
	if err != nil {
		return err
	}
	defer v.Release()
	if err := check(v); err != nil {
		return err
	}
	return o.replace(func(*View) *View { return nil })
}

// HasChanges reports whether a directory may have a generation after the given one, or has lost a change.
func HasChanges(dir string, included uint64) bool {
	numbers, err := listGenerations(dir)
	return err != nil || checkDamageMark(dir) != nil || len(numbers) > 0 && slices.Max(numbers) > included
}
