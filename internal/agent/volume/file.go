package volume

import (
	"context"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/agent/overlay"
)

// A File is a file of a Volume, by its name. Once that is removed, its methods
// fail with fs.ErrNotExist. A full disk makes a change fail with syscall.ENOSPC.
type File struct {
	v    *Volume
	name string
}

// File returns the file of that name, or nil. A volume that is found to be damaged keeps the names
// and sizes of its files, so that their readers get its error. A broken one has none; see Broken.
func (v *Volume) File(name string) *File {
	if v.broken != nil {
		return nil
	}
	if _, exists := v.overlay.Size(name); !exists {
		return nil
	}
	return &File{v, name}
}

// Files returns all files, Tidemark's own too, sorted by name.
func (v *Volume) Files() []*File {
	if v.broken != nil {
		return nil
	}
	var files []*File
	for _, name := range slices.Sorted(maps.Keys(v.overlay.Sizes())) {
		files = append(files, &File{v, name})
	}
	return files
}

// HasChanges reports whether the volume may have a change that is in no checkpoint yet. Holes,
// truncations and removals count too.
func (v *Volume) HasChanges() bool {
	return v.broken != nil || v.hasChangesThrough(overlay.Newest)
}

func (v *Volume) hasChangesThrough(generation uint64) bool {
	view, err := v.overlay.View(generation)
	if err != nil {
		return true
	}
	defer view.Release()
	v.mu.Lock()
	defer v.mu.Unlock()
	return view.HasChanges() || v.record.Offloaded > 0 || v.record.hasUnsavedRollback()
}

// IsAsOpened reports whether the volume has a mapped memory file, and is unchanged since it was
// opened. Only then do its other files still match that memory, which never changes.
func (v *Volume) IsAsOpened() bool {
	return v.image != nil && v.sinceOpened(func(changes *overlay.View) bool { return !changes.HasChanges() })
}

// sinceOpened reports whether the volume has had no checkpoint since it was opened, and its own changes pass a test.
func (v *Volume) sinceOpened(test func(changes *overlay.View) bool) bool {
	view, err := v.view()
	if err != nil {
		return false
	}
	defer view.Release()
	// The order matters, because a checkpoint changes the record first, and then drops the overlay's changes.
	v.mu.Lock()
	opened, saved := v.record.Opened, v.record.Base.Generation
	v.mu.Unlock()
	return saved <= opened && test(view.After(opened))
}

// CreateFile makes an empty file, or fails with fs.ErrExist.
func (v *Volume) CreateFile(name string) (*File, error) {
	if v.broken != nil {
		return nil, v.broken
	}
	if err := v.afterChange(v.overlay.Create(name)); err != nil {
		return nil, err
	}
	return &File{v, name}, nil
}

// RemoveFile removes a file, or fails with fs.ErrNotExist.
func (v *Volume) RemoveFile(name string) error {
	if v.broken != nil {
		return v.broken
	}
	return v.afterChange(v.overlay.Remove(name))
}

// Name returns the file's name.
func (f *File) Name() string { return f.name }

// Size returns the file's size, or 0 if the file or its volume is gone.
func (f *File) Size() int64 {
	size, _ := f.v.overlay.Size(f.name)
	return size
}

// IsUnwritten reports whether the volume has had no checkpoint since it was opened, and no bytes were written to the file.
func (f *File) IsUnwritten() bool {
	isUnwritten := f.v.sinceOpened(func(changes *overlay.View) bool { return changes.RoomOf(f.name) == 0 })
	isOffloaded := f.v.offloadedBytes() > 0 && f.v.OmittedFile() == f.name
	return isUnwritten && !isOffloaded
}

// ReadAt is as in io.ReaderAt. It waits through faults of the store until ctx ends.
func (f *File) ReadAt(ctx context.Context, p []byte, offset int64) (int, error) {
	view, err := f.v.view()
	if err != nil {
		return 0, err
	}
	defer view.Release()
	return view.ReadAt(ctx, f.name, p, offset)
}

// WriteAt is as in io.WriterAt. The bytes have reached a local file when it returns.
// If it covers part of a block that is not cached, it waits up to a second for the store, unless the file has many such writes.
func (f *File) WriteAt(ctx context.Context, p []byte, offset int64) (int, error) {
	if err := f.v.afterChange(f.v.writerOf(nil, f.name).WriteAt(ctx, f.name, p, offset)); err != nil {
		return 0, err
	}
	return len(p), nil
}

// Truncate sets the file's size. What it cuts off reads as zeros if the file grows again.
func (f *File) Truncate(size int64) error { return f.v.afterChange(f.v.overlay.Truncate(f.name, size)) }

// PunchHole makes a range read as zeros. It does not change the file's size.
func (f *File) PunchHole(ctx context.Context, offset, length int64) error {
	return f.v.afterChange(f.v.overlay.PunchHole(ctx, f.name, offset, length))
}

// Sync is Volume.Sync. For the memory file it flushes nothing, since a VM does not outlive its machine.
func (f *File) Sync() error {
	if f.v.isMemory(f.name) {
		return f.v.checkWrites()
	}
	return f.v.Sync()
}

// Sync makes the changes to all files but the memory file outlast a crash of the machine; see reboot.go. It uploads nothing.
func (v *Volume) Sync() error {
	if v.broken != nil {
		return v.broken
	}
	if err := v.checkWrites(); err != nil {
		return v.Refusals.noteIf(err)
	}
	v.Receipts.sync()
	return v.Refusals.noteIf(v.overlay.Flush())
}

// checkWrites reports whether the local disk has lost any write, or a reboot could hide their loss.
func (v *Volume) checkWrites() error {
	if err := v.overlay.Check(); err != nil {
		return err
	}
	return v.recordUnsaved()
}

// afterChange is given the outcome of a change, and returns it.
func (v *Volume) afterChange(err error) error {
	if err == nil {
		_ = v.recordUnsaved() // the change has been made; Sync tries this again, and reports its error
	}
	return v.Refusals.noteIf(err)
}

// recordUnsaved makes durable that there are unsaved changes, so that their loss is reported after a
// reboot. That takes one flush for each checkpoint.
func (v *Volume) recordUnsaved() error {
	changed := v.overlay.LastChanged()
	if changed <= v.synced.Load() {
		return nil
	}
	v.syncing.Lock()
	defer v.syncing.Unlock()
	if changed <= v.synced.Load() {
		return nil
	}
	if err := v.m.disk.syncVolume(v.id); err != nil {
		return err
	}
	v.synced.Store(changed)
	return nil
}
