package overlay

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/tidemark/tidemark/layer"
)

// MaxFileSize bounds a block map at 512 MiB. It is also about the most that ext4 allows.
const MaxFileSize = 8 << 40

// A Writer changes the files in one generation. A change that fails may have been
// made in part, as on any disk, but it touches no byte outside its range.
type Writer struct {
	overlay    *Overlay
	generation uint64
	makeRoom   func(ctx context.Context, refusal error) error // may be nil
}

// WriterOf returns the Writer of a generation, which may be a frozen one that
// nobody reads yet. Later generations keep the blocks that they have changed.
func (o *Overlay) WriterOf(generation uint64) Writer {
	return Writer{overlay: o, generation: generation}
}

// MakingRoom returns a Writer that calls makeRoom, with no lock and no View, when a change fails with ENOSPC.
// It tries the change again unless that returns an error.
func (w Writer) MakingRoom(makeRoom func(ctx context.Context, refusal error) error) Writer {
	w.makeRoom = makeRoom
	return w
}

// WriteAt writes to a file, and makes it longer if need be. It reads from the base
// only for a block that it covers in part, and mostly does without if that takes long; see fragments.go.
func (w Writer) WriteAt(ctx context.Context, name string, p []byte, offset int64) error {
	if err := checkRange(offset, int64(len(p))); err != nil || len(p) == 0 {
		return err
	}
	return w.change(ctx, change{name: name, apply: func(d *delta, below fetched) error {
		return d.write(p, offset, below)
	}})
}

// PunchHole makes a range of a file read as zeros. It does not change the file's size.
func (w Writer) PunchHole(ctx context.Context, name string, offset, length int64) error {
	if offset < 0 || length < 0 {
		return checkRange(offset, length)
	}
	return w.change(ctx, change{name: name, apply: func(d *delta, below fetched) error {
		within := min(length, d.header.Size-offset)
		if within <= 0 {
			return nil
		}
		if err := checkRange(offset, within); err != nil {
			return err
		}
		return d.punch(offset, offset+within, below)
	}})
}

// Truncate sets a file's size.
func (w Writer) Truncate(name string, size int64) error {
	if err := checkRange(0, size); err != nil {
		return err
	}
	return w.resize(change{name: name}, size)
}

// Create makes an empty file, or fails with fs.ErrExist.
func (w Writer) Create(name string) error {
	if err := layer.CheckNewName(name); err != nil {
		return fmt.Errorf("%w: %w", syscall.EINVAL, err)
	}
	return w.resize(change{name: name, creates: true}, 0)
}

// Remove removes a file, or fails with fs.ErrNotExist.
func (w Writer) Remove(name string) error { return w.resize(change{name: name, removes: true}, 0) }

func (w Writer) resize(c change, size int64) error {
	var log *flushLog
	if !c.creates {
		log = w.overlay.log
		log.mu.Lock()
		defer log.mu.Unlock()
		// A removal must not outlast the copy that mv has made before it. For the error, see cut.go.
		if log.exists && (c.removes || !log.isKnown) {
			_ = w.overlay.flush(nil)
		}
		defer func() {
			if log.exists && !log.isKnown {
				_ = w.overlay.flush(nil) // the change may have made room for it
			}
		}()
	}
	c.apply = func(d *delta, _ fetched) error { return d.resize(size, c.removes, log) }
	return w.change(context.Background(), c) // it needs nothing from the base
}

func checkRange(offset, length int64) error {
	switch {
	case offset < 0 || length < 0:
		return fmt.Errorf("%w: a negative offset or length", syscall.EINVAL)
	case length > MaxFileSize-offset:
		return fmt.Errorf("%w: a file can have %d TiB at most", syscall.EFBIG, MaxFileSize>>40)
	}
	return nil
}

// A change is something to do to a file's delta.
type change struct {
	name     string
	creates  bool // the file must not exist; otherwise it must
	removes  bool
	priority priority
	apply    func(d *delta, below fetched) error
}

// change makes a change. If that needs a block from below, it lets go of all locks,
// fetches the block and tries again, so a slow store never delays a freeze.
func (w Writer) change(ctx context.Context, c change) error {
	var below fetched
	var fetchedFor *generation
	for {
		c.priority = w.overlay.dir.budget.priorityOf(ctx, c.name)
		w.overlay.freezing.RLock()
		v, err := w.overlay.View(w.generation)
		if err != nil {
			w.overlay.freezing.RUnlock()
			return err
		}
		if v.top() != fetchedFor {
			below = nil // there has been a freeze, so what is below may have changed
		}
		err = v.try(c, below, w.overlay.inventory)
		w.overlay.freezing.RUnlock()

		missing, mustFetch := errors.AsType[missingBlock](err)
		if mustFetch {
			fetchedFor = v.top()
			below, err = w.overlay.fetchOrGiveUp(ctx, v, c.name, int64(missing), below)
		}
		v.Release()
		triesAgain := mustFetch
		if w.makeRoom != nil && errors.Is(err, syscall.ENOSPC) {
			triesAgain = true
			err = w.makeRoom(ctx, err)
		}
		if !triesAgain || err != nil {
			return err
		}
	}
}

// try makes a change in the View's last generation. It waits only for the local disk.
func (v *View) try(c change, below fetched, list *inventory) error {
	d := v.top().all()[c.name]
	if d == nil {
		size, exists := v.below().Size(c.name)
		if !exists && !c.creates {
			return notFound(c.name)
		}
		err := v.top().parent.budget.checkDelta(c.priority, c.removes)
		if err != nil && !v.top().frozen.Load() {
			return err
		}
		d, err = v.top().deltaFor(c.name, header{Size: size, Inherits: size, Removed: !exists}, list)
		if err != nil {
			return err
		}
	}
	d.changing.Lock()
	defer d.changing.Unlock()
	switch exists := !d.header.Removed; {
	case exists && c.creates:
		return fmt.Errorf("file %s: %w", c.name, fs.ErrExist)
	case !exists && !c.creates:
		return notFound(c.name)
	}
	d.priority = c.priority
	return c.apply(d, below)
}

// below returns the View without its last generation. It is valid as long as v is.
func (v *View) below() *View {
	return &View{base: v.base, generations: v.generations[:len(v.generations)-1]}
}

// fetchBelow adds a block, as it was before the View's last generation, to those fetched.
func (v *View) fetchBelow(ctx context.Context, name string, offset int64, blocks fetched) (fetched, error) {
	block := make([]byte, blockSize)
	if err := v.below().fill(ctx, name, block, offset); err != nil {
		return nil, err
	}
	if blocks == nil {
		blocks = fetched{}
	}
	blocks[offset] = block
	return blocks, nil
}
