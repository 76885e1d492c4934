package vmm

import (
	"context"
	"errors"
	"io"
	"sync"

	"github.com/tidemark/tidemark/internal/agent/room"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/layer"
)

const (
	// Copying ahead ends with a round that finds at most fewBytes, since copying those in the pause takes less time than a scan.
	fewBytes = 512 << 10
	// It also ends after maxRounds, or once the VM writes nearly as fast as we copy.
	maxRounds = 8
	// spareBytes is what a busy guest may write between the last round and the pause.
	spareBytes = 2 << 20
)

// AheadOptions are those of Tracker.CopyAhead.
type AheadOptions struct {
	WorkDir   string     // as in QEMUOptions
	Allowance *Allowance // as in QEMUOptions
	// Settle must return once all direct I/O that the VMM has begun so far has ended. It is called only if there may be some.
	Settle func() error
}

// A Rest is what a VM writes between the last round of copying ahead and its pause.
type Rest struct {
	tracker *Tracker
	disk    *room.Disk
	pages   *buffer
	changes changes
	// CopiedBytes counts all that the capture has copied so far, also ahead.
	CopiedBytes int64
}

// CopyAhead writes into a volume's memory what its VM has changed, while the VM runs. The caller then pauses the
// VM, takes the Rest, freezes the volume, resumes the VM, adds the Rest to the checkpoint, and closes it.
//
// Nobody else may have changed the volume's memory since the Tracker's first use.
func (t *Tracker) CopyAhead(ctx context.Context, v *volume.Volume, o AheadOptions) (_ *Rest, err error) {
	image := v.Mapped()
	memory := v.File(image.Name())
	if memory == nil {
		return nil, volume.ErrClosed
	}
	if t.differing == nil {
		t.differing, err = readCaptured(ctx, v)
		if err != nil {
			return nil, err
		}
	}
	// The first pages make a new file, which the VMM's flush would have to sync. That is done beside the rest of the copying.
	var syncing sync.WaitGroup
	defer syncing.Wait()
	syncNewFiles := sync.OnceFunc(func() { syncing.Go(func() { _ = v.Sync() }) })
	return t.copyAhead(target{
		add: func(extents []layer.Extent, data io.ReaderAt) error {
			err := memory.Add(ctx, extents, data)
			if len(extents) > 0 {
				syncNewFiles()
			}
			return err
		},
		list:  func(pages pageSet) error { return writeCapturedNow(ctx, v, pages) },
		image: imageReader{ctx, image},
		sync:  func() { _ = v.Sync() }, // the VMM's own flush reports an error
	}, v.Room(), o)
}

func (t *Tracker) copyAhead(to target, disk *room.Disk, o AheadOptions) (*Rest, error) {
	r := &Rest{tracker: t, disk: disk}
	if err := r.copyRounds(to, o); err != nil {
		r.Close()
		return nil, Untracked(err)
	}
	return r, nil
}

func (r *Rest) copyRounds(to target, o AheadOptions) error {
	// The buffer comes first, because the pause must copy all that the VM writes after the last round.
	if err := r.makeRoom(spareBytes, o); err != nil {
		return err
	}
	var lastExamined, lastCopied int64
	for round := range maxRounds {
		examined, copied, err := r.tracker.copyRound(to, o.Settle)
		r.CopiedBytes += copied
		// A VMM flushes its disks while it is paused. Any round may change the list of pages, which that flush would have to sync.
		isLast := examined <= fewBytes
		if err == nil && to.sync != nil && isLast {
			to.sync()
		}
		if err != nil || isLast {
			return err
		}
		isGaining := round == 0 || examined < lastExamined*3/4
		lastExamined, lastCopied = examined, copied
		if !isGaining {
			break
		}
	}
	return r.makeRoom(lastCopied+spareBytes, o)
}

func (r *Rest) makeRoom(bytes int64, o AheadOptions) (err error) {
	r.Close()
	r.pages, err = newBuffer(r.disk, o.WorkDir, r.tracker.files.MemorySize, bytes, o.Allowance)
	return err
}

// Take copies what the volume lacks of a paused VM, and waits for neither the store nor the catalog.
// It protects nothing, which would lengthen the pause, so the next capture copies these few pages again.
func (r *Rest) Take() error { return Untracked(r.take()) }

func (r *Rest) take() error {
	s, err := r.tracker.survey()
	if err != nil {
		return err
	}
	if !s.isExact {
		return errors.New("the VMM keeps remapping the memory of a paused VM")
	}
	r.changes, err = r.tracker.findChanges(s)
	if err != nil {
		return err
	}
	r.tracker.discards.forget(s.discarded)
	var byAddress []layer.Extent
	for _, slab := range r.tracker.slabs {
		for _, extent := range r.changes.private.extentsIn(slab) {
			byAddress = append(byAddress, layer.Extent{Offset: slab.addressOf(extent.Offset), Length: extent.Length})
			r.CopiedBytes += extent.Length
		}
	}
	return r.pages.fill(&mapping{pid: r.tracker.pid}, byAddress)
}

// AddTo gives a checkpoint what Take has found.
func (r *Rest) AddTo(ctx context.Context, checkpoint *volume.Checkpoint) error {
	image := checkpoint.Volume().Mapped()
	return r.addTo(target{
		add: func(extents []layer.Extent, data io.ReaderAt) error {
			return checkpoint.Add(image.Name(), extents, data)
		},
		list:  func(pages pageSet) error { return writeCaptured(checkpoint, image, pages) },
		image: imageReader{ctx, image},
	})
}

func (r *Rest) addTo(to target) error {
	r.pages.unmap()
	return r.tracker.apply(r.changes, func(slab Region) io.ReaderAt { return regionReader{slab, r.pages} }, to)
}

// Close releases the Rest's buffer.
func (r *Rest) Close() {
	if r.pages != nil {
		r.pages.close()
		r.pages = nil
	}
}
