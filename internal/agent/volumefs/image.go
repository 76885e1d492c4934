package volumefs

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/family"
	"github.com/tidemark/tidemark/internal/agent/fusedev"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/base/clock"
)

// readRetryInterval is the time between tries at a read of memory that has failed.
const readRetryInterval = 250 * time.Millisecond

// An image is the node of a mapped memory file. All the volumes that share the file use one node,
// so their VMs share its pages. The node lasts while a volume or an open file uses it, and holds
// one reference to its content (see Retain) for that long.
type image struct {
	id      uint64
	content *volume.Image
	paths   []string // one in each volume that has it; guarded by FS.mu
	blocks  blockCount
}

func (i *image) removePath(path string) {
	i.paths = slices.DeleteFunc(i.paths, func(p string) bool { return p == path })
}

// retainImage returns the node of an image, which it makes if need be. The caller holds fs.mu.
func (fs *FS) retainImage(content *volume.Image) *image {
	id := nodeID(content.ID(), "")
	node, exists := fs.node(id).(*image)
	if !exists {
		content.Retain()
		node = &image{id: id, content: content}
		fs.nodes.Store(id, node)
		fs.o.Families.Add(content)
	}
	return node
}

// releaseIfUnused releases an image's chain if nothing can read it any more. The caller holds
// fs.mu.
func (fs *FS) releaseIfUnused(i *image) {
	if len(i.paths) > 0 || fs.o.Handles.Uses(i.content.ID()) {
		return
	}
	if fs.nodes.CompareAndDelete(i.id, i) {
		fs.o.Observer.Release(i.content)
		fs.o.Families.Remove(i.content)
		i.content.Release()
	}
}

// openImage gives nobody a writable descriptor. With one, a process could change the memory of
// every fork: the kernel changes the shared page cache first and asks the file system afterwards,
// both for write and for a shared mapping.
func (fs *FS) openImage(i *image, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if in.Flags&unix.O_ACCMODE != unix.O_RDONLY {
		return fs.refuse(i, &in.InHeader, "open for writing")
	}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if fs.node(i.id) != i {
		return stale
	}
	out.Fh = fusedev.RequestID(&in.InHeader)
	out.OpenFlags = fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_NOFLUSH
	err := fs.o.Handles.add(i.content.ID(), out.Fh)
	if err != nil {
		fs.o.Log.Error("cannot record that a memory file is open", "error", err)
	}
	return fuse.ToStatus(err)
}

// closeImage is called once a descriptor has been closed and its mappings are gone.
func (fs *FS) closeImage(i *image, handle uint64) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	err := fs.o.Handles.remove(i.content.ID(), handle)
	if err != nil {
		fs.o.Log.Error("cannot record that a memory file was closed", "error", err)
	}
	fs.releaseIfUnused(i)
}

func (fs *FS) refuse(i *image, header *fuse.InHeader, change string) fuse.Status {
	fs.warnings.Do(func() {
		name := i.content.Name()
		fs.o.Log.Warn("refused to change a mapped memory file; write to "+name+DiffSuffix+`, open the volume with --memory "", `+
			"or if this is QEMU, start it with `tidemark volume qemu`",
			"file", name, "request", change, "pid", header.Pid)
	})
	return fuse.EROFS
}

// readMemory reads an image, or one of its bases if that is not nil, and lists the request while it has no answer.
func (fs *FS) readMemory(ctx *callerContext, in *fuse.ReadIn, i *image, base *family.Base, buffer []byte) (fuse.ReadResult, fuse.Status) {
	fs.reads.begin(in.Unique, in.NodeId, in.Pid)
	result, status := fs.readImage(ctx, i, base, buffer, int64(in.Offset))
	if status != fusedev.WouldWait {
		fs.reads.end(in.Unique)
	}
	return result, status
}

// readImage returns all the bytes that were asked for, however long that takes. A failure would
// kill the VM, and after a short read the kernel would assume that the file had shrunk, and discard
// the guest's own writes beyond that point. Only on a fenced host, which can never fetch the bytes, does it fail.
func (fs *FS) readImage(ctx *callerContext, i *image, base *family.Base, buffer []byte, offset int64) (fuse.ReadResult, fuse.Status) {
	length := min(int64(len(buffer)), max(i.content.Size()-offset, 0))
	buffer = buffer[:length]
	fs.o.Observer.Reading(i.content, offset)
	for {
		var err error
		if base == nil {
			_, err = i.content.ReadAt(ctx, buffer, offset) // the buffer ends within the file
		} else {
			err = fs.o.Families.Read(ctx, i.content, base, buffer, offset)
		}
		if err == nil {
			fs.o.Observer.Faulted(i.content, base, offset)
			return fuse.ReadResultData(buffer), fuse.OK
		}
		if errors.Is(err, volume.ErrFenced) {
			return nil, fuse.EIO
		}
		if ctx.impatient && ctx.Err() != context.Canceled {
			return nil, fusedev.WouldWait
		}
		fs.warnings.Do(func() {
			fs.o.Log.Warn("a read of memory is waiting", "head", i.content.Head(), "offset", offset, "error", err)
		})
		// If the caller is being killed, we can give up. The kernel reads the page again for any
		// other process that waits for it.
		if !clock.Sleep(ctx, readRetryInterval) {
			return nil, fuse.EINTR
		}
	}
}

// Push puts whole pages of an image into the kernel's page cache, so that VMs do
// not fault on them. The data must be the image's own bytes, or its chain's. The caller must hold
// no lock that a read of the image needs.
func (fs *FS) Push(content *volume.Image, runs []fusedev.Pages) error {
	if err := checkPages(runs, content.Size()); err != nil {
		return err
	}
	i, exists := fs.node(nodeID(content.ID(), "")).(*image)
	if !exists {
		return volume.ErrClosed
	}
	runs = slices.Clone(runs)
	for n, run := range runs {
		corrected, err := content.Correct(run.Data, run.Offset)
		if err != nil {
			return err
		}
		runs[n].Data = corrected
	}
	// If the image has no path left, some process still has it open, so the kernel already knows
	// the node.
	return fs.o.Pusher.Push(i.id, fs.anyPathOf(i), runs...)
}

// checkPages refuses a push that would make the kernel grow a file of some size, or zero the rest of a partial page.
func checkPages(runs []fusedev.Pages, size int64) error {
	page := int64(os.Getpagesize())
	for _, run := range runs {
		end := run.Offset + int64(len(run.Data))
		if run.Offset < 0 || run.Offset%page != 0 || end > size || end%page != 0 && end != size {
			return fmt.Errorf("bytes %d to %d are not whole pages of a memory file of %d bytes", run.Offset, end, size)
		}
	}
	return nil
}
