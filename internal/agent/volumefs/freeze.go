package volumefs

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/fusedev"
	"github.com/tidemark/tidemark/internal/agent/volume"
)

const (
	// freezeTries is how often Freeze looks for an instant at which no mapped page is dirty.
	freezeTries = 8
	// noteRetryInterval is the time between tries at recording the loss of a page.
	noteRetryInterval = 250 * time.Millisecond
)

// Freeze begins a checkpoint of a volume's files as processes see them. Unlike Volume.Freeze, it
// includes what they have stored through shared mappings, which only the kernel's page cache has.
//
// Nothing can stop those stores. So Freeze has the dirty pages written back, freezes the volume,
// and has them written back again. If the second pass finds none, none was dirty at the freeze.
func (fs *FS) Freeze(ctx context.Context, v *volume.Volume) (*volume.Checkpoint, error) {
	d := fs.directoryOf(v)
	if d == nil {
		return nil, volume.ErrClosed
	}
	err := fs.writeBack(ctx, d)
	if err != nil {
		return nil, err
	}
	for range freezeTries {
		before := d.writebacks.Load()
		checkpoint, err := v.Freeze()
		if err != nil {
			return nil, err
		}
		err = fs.writeBack(ctx, d) // this is also the first pass of the next try
		if err == nil && d.writebacks.Load() == before {
			return checkpoint, nil
		}
		checkpoint.Discard()
		if err != nil {
			return nil, err
		}
	}
	return nil, api.Errorf(api.Unavailable,
		"a process keeps changing volume %s through a shared mapping, or keeps truncating or removing files that it could have mapped, "+
			"so the files cannot be taken at one instant; pause the writer, and try again", v.Name())
}

// writeBack returns once the volume has all that was stored in its mappings before the call.
func (fs *FS) writeBack(ctx context.Context, d *directory) error {
	// The cache may have the only copy of lost stores, and syncFile may drop it.
	if err := fs.Loss(d.volume); err != nil {
		return err
	}
	for _, f := range d.allFiles() {
		if !f.mappable.Load() {
			continue
		}
		err := fs.awaitSync(ctx, f)
		if err != nil {
			return fmt.Errorf("writing back the mapped pages of %s: %w", fs.pathOf(f), err)
		}
	}
	return fs.Loss(d.volume)
}

// CollectStores gives a volume what has been stored in its mappings. It returns an error if the volume may lack some of that.
func (fs *FS) CollectStores(ctx context.Context, v *volume.Volume) error {
	d := fs.directoryOf(v)
	if d != nil && slices.ContainsFunc(d.allFiles(), (*file).mayBeMapped) {
		return fs.writeBack(ctx, d)
	}
	return fs.Loss(v)
}

// awaitSync is syncFile, but gives up when ctx ends. The kernel syncs a file only after any write
// to it has returned, and that write may be waiting for the store.
func (fs *FS) awaitSync(ctx context.Context, f *file) error {
	select {
	case f.directory.syncing <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	done := make(chan error, 1)
	go func() {
		done <- fs.syncFile(f)
		<-f.directory.syncing
	}()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (fs *FS) syncFile(f *file) error {
	err := fusedev.Sync(fs.pathOf(f), fs.o.Device, f.id)
	if errors.Is(err, fusedev.ErrUnreachable) {
		// The mount may be left only in another namespace. Dropping the file's cached pages writes
		// the dirty ones back too, and needs no path.
		<-fs.o.Pusher.Invalidate(f.id, 0, 0)
		return nil
	}
	// The server's own fsync fails only if a page could not be written back. We may not have seen
	// that, since an old kernel fails the requests of a server that is killed. Its success proves
	// nothing, because another process may have been told of the error; see serving.go.
	cause, isFromFsync := err.(unix.Errno)
	if isFromFsync && cause != unix.ENOTCONN {
		fs.recordLoss(f, cause)
		return nil
	}
	return err
}

func (fs *FS) pathOf(f *file) string {
	path := filepath.Join(fs.o.Mount, f.directory.volume.Name(), f.name)
	if f.isDiff {
		return path + DiffSuffix
	}
	return path
}

// recordLoss notes that a page of a shared mapping did not reach a file. The kernel does not try
// again, and tells the process only if that calls msync. recordLoss returns once the next server
// would know of the loss too, or the file is gone.
func (fs *FS) recordLoss(f *file, cause unix.Errno) {
	for fs.node(f.id) == f {
		err := fs.o.Notes.addDurably(lossKey(f), cause.Error())
		if err == nil {
			return
		}
		fs.warnings.Do(func() {
			fs.o.Log.Error("cannot record yet that a mapped page was lost", "file", fs.pathOf(f), "error", err)
		})
		time.Sleep(noteRetryInterval)
	}
}

// Loss returns an error if a file of a volume lacks something that was stored in a mapping of it,
// or may do so. No checkpoint can be taken until that file is removed, or in the second case until AcceptLoss.
func (fs *FS) Loss(v *volume.Volume) error {
	d := fs.directoryOf(v)
	if d == nil {
		return nil
	}
	for _, f := range d.allFiles() {
		if cause := fs.o.Notes.get(lossKey(f)); cause != "" {
			return fmt.Errorf("%s has lost what was stored through a shared mapping (%s), so its volume cannot be checkpointed; "+
				"remove that file, after copying it if you can still use it, or close the volume with --discard and open its last snapshot", fs.pathOf(f), cause)
		}
		if f.wasAbandoned() {
			return fmt.Errorf("the agent's mount ended, or its server died on a kernel before 6.9 or could not read the volume, "+
				"while %s may have been open for reading and writing, "+
				"so it may lack what was stored through a shared mapping; "+
				"to save the files as they are, take a checkpoint with --accept-loss (a disk that no process has mapped has lost nothing), "+
				"or close the volume with --discard and open its last snapshot", fs.pathOf(f))
		}
	}
	return nil
}

// A Watch follows what happens to a volume's files while a VMM saves its VM.
type Watch struct {
	fs        *FS
	directory *directory
	failures  int64
	diffSync  *diffSync
	writers   *diffWriters

	hasZeroedMappedBytes bool
}

// Watch begins to watch a volume. The Watch needs no ending, and is of no use once the next has begun.
func (fs *FS) Watch(v *volume.Volume) (*Watch, error) {
	d := fs.directoryOf(v)
	if d == nil {
		return nil, volume.ErrClosed
	}
	w := &Watch{fs: fs, directory: d, failures: d.failures.Load(), diffSync: d.diffSync.Load(), writers: &diffWriters{}}
	d.diffWriters.Store(w.writers)
	return w, nil
}

// WriteBack has the dirty pages of mappings written now, so that Overwritten does not take them for
// later stores.
func (w *Watch) WriteBack(ctx context.Context) error { return w.fs.writeBack(ctx, w.directory) }

// Freeze is FS.Freeze, but fails if any request has failed since the Watch began. A VMM flushes
// its disks when it saves its VM, and does not report whether that worked.
func (w *Watch) Freeze(ctx context.Context) (*volume.Checkpoint, error) {
	v := w.directory.volume
	checkpoint, err := w.fs.Freeze(ctx, v)
	if err != nil {
		return nil, err
	}
	if w.directory.failures.Load() != w.failures {
		checkpoint.Discard()
		return nil, fmt.Errorf("a request to volume %s failed while its VM was being saved, so its disks may lack writes that the guest has seen succeed; "+
			"the agent's log has the cause, such as a full disk; remove it, and try again", v.Name())
	}
	return checkpoint, nil
}

// A diffSync records the state of a volume's files when its memory diff was synced.
type diffSync struct{ files map[*file]fileState }

type fileState struct{ size, changes int64 }

func (f *file) state() fileState {
	return fileState{size: f.content.Size(), changes: f.changes.Load()}
}

func (d *directory) recordDiffSync() {
	synced := &diffSync{files: map[*file]fileState{}}
	for _, f := range d.allFiles() {
		synced.files[f] = f.state()
	}
	d.diffSync.Store(synced)
}

// DiffSynced reports whether a process has synced the memory diff since the Watch began.
func (w *Watch) DiffSynced() bool { return w.directory.diffSync.Load() != w.diffSync }

// Overwritten returns the name of a file that has been changed in place since the memory diff was
// last synced, or "". It leaves out files that have grown, because a VMM's log does that and its
// drives do not. Call it only if DiffSynced is true.
func (w *Watch) Overwritten() string {
	for f, then := range w.directory.diffSync.Load().files {
		now := f.state()
		if now.changes != then.changes && now.size <= then.size {
			return f.name
		}
	}
	return ""
}
