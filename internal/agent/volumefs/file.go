package volumefs

import (
	"cmp"
	"context"
	"errors"
	"io"
	iofs "io/fs"
	"os"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/family"
	"github.com/tidemark/tidemark/internal/agent/fusedev"
	"github.com/tidemark/tidemark/internal/agent/overlay"
	"github.com/tidemark/tidemark/internal/agent/volume"
)

// openFlags returns the flags for opening a file. They let the kernel cache the file's pages, as it
// would a local file's, unless the caller asks for O_DIRECT. Each write still reaches the volume
// before it returns, so a checkpoint includes it. Files that can change without the kernel's
// knowledge are never cached. journal/disks-through-fuse.md has the measurements.
func (fs *FS) openFlags(f *file) uint32 {
	if !fs.isCached(f) {
		return fuse.FOPEN_DIRECT_IO | fuse.FOPEN_NOFLUSH
	}
	return fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_NOFLUSH
}

func (fs *FS) isCached(f *file) bool { return !f.isDiff && f.name != fs.o.StateFile }

// stale is the status for a file that was removed, or whose volume was closed.
const stale = fuse.Status(unix.ESTALE)

// ownHandle is the handle of a file that the server has opened itself, to have it written back or compared.
const ownHandle = 1

func (fs *FS) Open(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	switch node := fs.node(in.NodeId).(type) {
	case *file:
		out.OpenFlags = fs.openFlags(node)
		pid := processOf(in.Pid)
		if node.isComparedBy(pid) {
			// With the flags of a file that is not cached, opening or mapping it would drop its pages.
			out.OpenFlags, out.Fh = fuse.FOPEN_KEEP_CACHE|fuse.FOPEN_NOFLUSH, ownHandle
			return fuse.OK
		}
		if pid == os.Getpid() {
			out.Fh = ownHandle
			return fuse.OK
		}
		status := fs.admit(node, pid, in.Flags)
		if !status.Ok() {
			return status
		}
		fs.o.Observer.Opened(node.directory.volume, pid)
		out.Fh = fs.holesBit(in.Flags)
		return fs.opened(node, &in.InHeader, in.Flags, out)
	case *image:
		status := fs.openImage(node, in, out)
		out.Fh |= fs.holesBit(in.Flags)
		if status.Ok() {
			fs.offerBase(node, in.Pid)
		}
		return status
	case *family.Base:
		return fs.openBase(node, in, out)
	case *port:
		return node.open(in, out)
	}
	return stale
}

// droppingPages must be called for a request that makes the kernel drop some of the file's pages
// without writing them back. Call it after the change, so that no freeze can come between the count
// and the change, and miss both.
func (f *file) droppingPages() {
	if f.mappable.Load() {
		f.directory.writebacks.Add(1)
	}
}

func (fs *FS) Release(_ <-chan struct{}, in *fuse.ReleaseIn) {
	switch node := fs.node(in.NodeId).(type) {
	case *file:
		fs.removeWriter(node, in.Fh&^hidesHoles)
	case *image:
		fs.closeImage(node, in.Fh&^hidesHoles)
	case *family.Base:
		if i := fs.imageWithHandle(in.Fh); i != nil {
			fs.closeImage(i, in.Fh)
		}
	}
}

func (fs *FS) Read(_ <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	ctx := newReaderContext(in)
	defer ctx.finish()
	buffer = buffer[:in.Size]
	switch node := fs.node(in.NodeId).(type) {
	case *file:
		fs.noteRead(node)
		fs.o.Observer.ReadingDisk(node.directory.volume, node.name, int64(in.Offset))
		n, err := fs.readAt(ctx, node, buffer, int64(in.Offset))
		switch {
		case err == nil, err == io.EOF:
			return fuse.ReadResultData(buffer[:n]), fuse.OK
		case ctx.wouldWait(err):
			return nil, fusedev.WouldWait
		}
		return nil, fs.fileStatus(node, err)
	case *image:
		return fs.readMemory(ctx, in, node, nil, buffer)
	case *family.Base:
		if i := fs.imageWithHandle(in.Fh); i != nil {
			return fs.readMemory(ctx, in, i, node, buffer)
		}
	}
	return nil, stale
}

// readAt reads from a file. A checkpoint may take the state out of the generation that it has frozen, once
// it has copied that file under Exclusively. So the copy must wait for the reads that still use that generation.
func (fs *FS) readAt(ctx *callerContext, f *file, buffer []byte, offset int64) (int, error) {
	if f.name == fs.o.StateFile {
		if !f.share(ctx) {
			return 0, errLocked
		}
		defer f.access.RUnlock()
	}
	return f.content.ReadAt(ctx, buffer, offset)
}

// share takes f.access for reading. It fails if that would make an impatient caller wait.
func (f *file) share(ctx *callerContext) bool {
	if ctx.impatient {
		return f.access.TryRLock()
	}
	f.access.RLock()
	return true
}

// writable returns the file that a request wants to change.
func (fs *FS) writable(header *fuse.InHeader, change string) (*file, fuse.Status) {
	switch node := fs.node(header.NodeId).(type) {
	case *file:
		node.touch()
		return node, fuse.OK
	case *image:
		return nil, fs.refuse(node, header, change)
	}
	return nil, stale
}

func (fs *FS) Write(_ <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	if p, isPort := fs.node(in.NodeId).(*port); isPort {
		return p.write(in, data)
	}
	f, status := fs.writable(&in.InHeader, "write")
	// The file may be of a broken volume, and come back. If this descriptor can read too, its note
	// leads to AcceptLoss, which needs the cached pages.
	if status == stale && fs.foundBroken && in.Flags&unix.O_ACCMODE == unix.O_WRONLY {
		fs.undoInPageCache(in.NodeId, int64(in.Offset), int64(len(data)))
	}
	if !status.Ok() {
		return 0, status
	}
	if f.isDiff && int64(in.Offset)+int64(len(data)) > f.content.Size() {
		return 0, fuse.Status(unix.EFBIG)
	}
	ctx := newCallerContext(&in.InHeader)
	defer ctx.finish()
	isWriteback := in.WriteFlags&fuse.WRITE_CACHE != 0 // these are pages of a shared mapping
	if isWriteback {
		// The kernel does not try again, so a refusal would lose the pages, and every later checkpoint.
		ctx.Context = overlay.WithReserve(ctx.Context)
	} else if in.Flags&unix.O_DIRECT != 0 {
		fs.noteDirectWrite(f)
	}
	f.changes.Add(1)
	n, err := fs.writeAt(ctx, f, data, int64(in.Offset))
	if ctx.wouldWait(err) {
		// A write that waits for a block from the store would then need room for that block.
		waitsForBlock := err != errLocked && !errors.Is(err, volume.ErrMakingRoom)
		needsRoom := waitsForBlock && !isWriteback
		if !needsRoom || !fusedev.FoundDiskFull(&in.InHeader) {
			return 0, fusedev.WouldWait
		}
		err = unix.ENOSPC
	}
	if err == nil && fs.mustSync(f, in) {
		err = f.content.Sync()
	}
	if errors.Is(err, unix.ENOSPC) && !isWriteback {
		f.directory.volume.Refusals.NoteWriter(processOf(in.Pid))
	}
	status = fs.fileStatus(f, err)
	if isWriteback {
		if !status.Ok() {
			fs.recordLoss(f, unix.Errno(status))
		}
		f.directory.writebacks.Add(1)
	} else if !status.Ok() {
		fs.undoInPageCache(f.id, int64(in.Offset), int64(len(data)))
	}
	return uint32(n), status
}

// errLocked ends an impatient request for a file that is locked, as by a removal that waits for other writes.
var errLocked = errors.New("the file is locked")

// writeAt writes to a file, unless it has been removed.
func (fs *FS) writeAt(ctx *callerContext, f *file, data []byte, offset int64) (int, error) {
	if !f.share(ctx) {
		return 0, errLocked
	}
	defer f.access.RUnlock()
	if fs.node(f.id) != f {
		return 0, iofs.ErrNotExist
	}
	f.noteChange(offset, offset+int64(len(data)))
	if !f.isDiff {
		return f.content.WriteAt(ctx, data, offset)
	}
	err := fs.noteDiffWrite(f.directory, ctx.thread)
	if err != nil {
		return 0, err
	}
	n, err := f.content.WriteAt(ctx, data, offset)
	if n > 0 {
		f.directory.noteDiffRange(span{offset, offset + int64(n)})
	}
	// A capture may have begun while the write was waiting for the store.
	return n, cmp.Or(err, fs.noteDiffWrite(f.directory, ctx.thread))
}

// Exclusively calls use while no process can change or remove a file, or read it if it is the state.
// It does nothing if there is no such file.
func (fs *FS) Exclusively(v *volume.Volume, name string, use func(*volume.File) error) error {
	d := fs.directoryOf(v)
	if d == nil {
		return volume.ErrClosed
	}
	f := fs.fileNode(d, name)
	if f == nil {
		return nil
	}
	f.access.Lock()
	defer f.access.Unlock()
	if fs.node(f.id) != f {
		return nil
	}
	return use(f.content)
}

// undoInPageCache makes readers see what the volume has after a change that has failed, and so may
// have been made in part. The kernel has already put all of a write into its cache, and drops the
// pages under a hole only if all of it was punched. The wait is bounded, because a write
// may keep its last page locked until it has an answer. Such a page is never read.
func (fs *FS) undoInPageCache(node uint64, offset, length int64) {
	select {
	case <-fs.o.Pusher.Invalidate(node, offset, length):
	case <-time.After(time.Second):
	}
}

// SetAttr changes only sizes. It ignores owners, modes and times without an error,
// because scripts that set up a jail change them as a matter of course.
func (fs *FS) SetAttr(cancel <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	_, isPort := fs.node(in.NodeId).(*port)
	if size, resizes := in.GetSize(); resizes && !isPort {
		f, status := fs.writable(&in.InHeader, "truncate")
		if status.Ok() {
			status = fs.truncate(f, int64(size), in.Pid)
		}
		if !status.Ok() {
			return status
		}
	}
	return fs.GetAttr(cancel, &fuse.GetAttrIn{InHeader: in.InHeader}, out)
}

// truncate resizes a file, unless it is a memory diff. A Firecracker that empties a diff and then
// restores its size is starting a sparse file in which a hole means "unchanged". An unwritten page
// of the diff already means that, so both steps succeed and do nothing. Nobody else may empty it, since
// the holes that cp leaves may mean zeros. Any other size belongs to a different VM, and is refused.
func (fs *FS) truncate(f *file, size int64, thread uint32) fuse.Status {
	f.access.RLock()
	defer f.access.RUnlock()
	if size < f.content.Size() {
		defer f.droppingPages()
	}
	switch {
	case size == f.content.Size():
		return fuse.OK
	case !f.isDiff:
		before := f.content.Size()
		err := f.content.Truncate(size)
		if after := f.content.Size(); after < before {
			f.noteChange(after, before)
		}
		return fs.fileStatus(f, err)
	case size == 0 && f.directory.isSavedBy(thread):
		return fuse.OK
	case size == 0:
		fs.o.Log.Warn("refused to empty a memory diff; write to it in place, as with `dd conv=notrunc`", "volume", f.directory.volume.Name())
		return fuse.EINVAL
	}
	if writers := f.directory.diffWriters.Load(); writers != nil {
		writers.wantedSize.Store(size)
	}
	fs.o.Log.Warn("refused to resize a memory diff", "volume", f.directory.volume.Name(), "size", f.content.Size(), "wanted", size)
	return fuse.EINVAL
}

// Fallocate punches holes and extends files. It does not reserve space, so a later write can still
// find the disk full.
func (fs *FS) Fallocate(_ <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	f, status := fs.writable(&in.InHeader, "fallocate")
	if !status.Ok() {
		return status
	}
	// In a diff, a hole could mean either "zeros" or "unchanged".
	if f.isDiff || in.Mode&^(zeroing|unix.FALLOC_FL_KEEP_SIZE) != 0 {
		return fuse.Status(unix.EOPNOTSUPP)
	}
	ctx := newCallerContext(&in.InHeader)
	defer ctx.finish()
	err := f.fallocate(ctx, in)
	if err != nil && in.Mode&zeroing != 0 {
		fs.undoInPageCache(f.id, int64(in.Offset), int64(in.Length))
	}
	return fs.fileStatus(f, err)
}

// zeroing has the modes of fallocate that make a range read as zeros.
const zeroing = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_ZERO_RANGE

func (f *file) fallocate(ctx context.Context, in *fuse.FallocateIn) error {
	f.access.RLock()
	defer f.access.RUnlock()
	f.changes.Add(1)
	var err error
	if in.Mode&zeroing != 0 {
		f.noteChange(int64(in.Offset), int64(in.Offset+in.Length))
		err = f.content.PunchHole(ctx, int64(in.Offset), int64(in.Length))
	}
	end := int64(in.Offset + in.Length)
	if err == nil && in.Mode&unix.FALLOC_FL_KEEP_SIZE == 0 && end > f.content.Size() {
		err = f.content.Truncate(end)
	}
	return err
}

// Fsync syncs a file to the local disk. It never uploads, because a VMM syncs its disks while its
// VM is paused.
func (fs *FS) Fsync(_ <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	switch node := fs.node(in.NodeId).(type) {
	case *file:
		if in.Fh == ownHandle {
			return fuse.OK
		}
		if node.isDiff {
			node.directory.recordDiffSync()
		}
		return fs.fileStatus(node, node.content.Sync())
	case *image, *family.Base, *port:
		return fuse.OK
	}
	return stale
}

func (fs *FS) fileStatus(f *file, err error) fuse.Status {
	return fs.statusOf(f.directory, f.name, err)
}

// statusOf turns a volume's error into an error number. It logs the errors that the number alone
// would not explain.
func (fs *FS) statusOf(d *directory, name string, err error) fuse.Status {
	switch {
	case err == nil:
		return fuse.OK
	case errors.Is(err, volume.ErrClosed), errors.Is(err, iofs.ErrNotExist):
		return stale
	case errors.Is(err, context.Canceled):
		return fuse.EINTR
	}
	d.failures.Add(1)
	fs.warnings.Do(func() {
		fs.o.Log.Warn("a request failed", "volume", d.volume.Name(), "file", name, "error", err)
	})
	for _, number := range []unix.Errno{unix.ENOSPC, unix.EDQUOT, unix.EFBIG, unix.EINVAL} {
		if errors.Is(err, number) {
			return fuse.Status(number)
		}
	}
	return fuse.EIO
}
