package firecracker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/volume"
)

// A diff has the pages that a VM has written since its last snapshot, which anybody may have taken,
// and of which we may know nothing. So we ask for a diff only right after we have copied all that
// the VM has written since it was loaded. The functions in this file prepare for either kind.

// identify returns a string that no other Firecracker has. A process ID is not enough, since it is
// reused, but each Firecracker makes a socket of its own.
func identify(pid int, socket string) (string, error) {
	var stat unix.Stat_t
	err := unix.Stat(socket, &stat)
	if err != nil {
		return "", &fs.PathError{Op: "stat", Path: socket, Err: err}
	}
	return fmt.Sprintf("process %d device %d inode %d changed %d", pid, stat.Dev, stat.Ino, stat.Ctim.Nano()), nil
}

// A plan says how to save one VM.
type plan struct {
	process  process
	pid      int
	identity string
	// mirror is set if the volume has the VM's memory as it was a moment ago, so a diff is enough.
	mirror *vmm.Mirror
}

// prepare does the work that does not need the VM to be paused.
func (c Capturer) prepare(ctx context.Context, v *volume.Volume, p process, pid int) (plan, error) {
	identity, err := identify(pid, p.socket)
	if err != nil {
		return plan{}, err
	}
	todo := plan{process: p, pid: pid, identity: identity}
	if c.beganWithMemoryOf(v, pid, identity) {
		err = c.FS.SetMemoryWriter(v, identity)
		if err != nil {
			return plan{}, err
		}
		mirror := vmm.NewMirror(pid, c.Files(v), memoryOf(v))
		err = mirror.Copy(ctx)
		if !errors.Is(err, vmm.ErrUntraceable) {
			todo.mirror = mirror
			return todo, err
		}
	}
	// A full snapshot reads every page, and the VM must not be paused while those come from the store.
	for image := range c.FS.ImagesMappedIn(pid) {
		err = fetch(ctx, image)
		if err != nil {
			return plan{}, fmt.Errorf("fetching the VM's memory for a full snapshot: %w", err)
		}
	}
	return todo, nil
}

// memoryOf returns the file that a volume shows as its memory diff, which cannot be removed.
func memoryOf(v *volume.Volume) *volume.File { return v.File(v.Mapped().Name()) }

// beganWithMemoryOf reports whether a process maps a volume's memory, which nobody else has changed.
func (c Capturer) beganWithMemoryOf(v *volume.Volume, pid int, identity string) bool {
	image := v.Mapped()
	memory := memoryOf(v)
	if memory == nil || !c.FS.ImagesMappedIn(pid)[image] {
		return false
	}
	if writer := c.FS.MemoryWriter(v); writer != "" {
		return writer == identity
	}
	return memory.IsUnwritten()
}

// fetch brings all of a memory file into the host's cache.
func fetch(ctx context.Context, image *volume.Image) error {
	isRetained := image.Retain()
	if !isRetained {
		return nil
	}
	defer image.Release()
	buffer := make([]byte, 1<<20)
	for offset := int64(0); offset < image.Size(); offset += int64(len(buffer)) {
		_, err := image.ReadAt(ctx, buffer, offset)
		if err != nil && err != io.EOF {
			return err
		}
	}
	return nil
}
