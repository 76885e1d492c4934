package volumefs

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/family"
	"github.com/tidemark/tidemark/internal/agent/fusedev"
	"github.com/tidemark/tidemark/internal/agent/vmm/remap"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/layer"
)

// A base of an image is a hidden file in each of its volumes. Its node is the *family.Base, which relatives have in
// common, so their VMs share its pages. A handle of a base counts as one of the image for which it was opened.

// basePrefix begins the name of a base, and its ID follows.
const basePrefix = layer.HiddenPrefix + "base-"

// ShareVariable, set to 1 in the environment of a program that is neither QEMU nor Firecracker, has it treated like them.
const ShareVariable = "TIDEMARK_SHARE_MEMORY"

func nameOfBase(base *family.Base) string { return fmt.Sprint(basePrefix, base.ID) }

// baseIn returns the node of the base that has a name in a directory, or nil.
func (fs *FS) baseIn(d *directory, name string) any {
	id, _ := strconv.ParseUint(strings.TrimPrefix(name, basePrefix), 10, 64) // no base has the ID 0
	base := fs.o.Families.Base(id)
	if d.image == nil || !slices.Contains(fs.o.Families.BasesOf(d.image.content), base) {
		return nil
	}
	return base
}

// BaseInodes returns the inode numbers of all files from which a VMM may map parts of a memory file.
func (fs *FS) BaseInodes(image *volume.Image) (inodes []uint64) {
	for _, base := range fs.o.Families.BasesOf(image) {
		inodes = append(inodes, base.ID)
	}
	return inodes
}

// offerPatience is how long a VMM's request waits for an earlier offer to end, or for a chain that a new server must open.
const offerPatience = time.Second

// An offer lets one thread open a base, for one image.
type offer struct {
	image *image
	base  *family.Base
	ended chan struct{}
}

// AwaitRemap returns once a thread is not being made to map a base, or ctx has ended. Until then nobody else can trace it.
func (fs *FS) AwaitRemap(ctx context.Context, thread int) {
	if offered, isOffered := fs.offers.Load(uint32(thread)); isOffered {
		select {
		case <-offered.(offer).ended:
		case <-ctx.Done():
		}
	}
}

// offerBase has a VMM that is about to map an image take the pages that relatives have too from a base. The thread is
// waiting for a request about the image. If anything fails, its VM only takes more memory.
func (fs *FS) offerBase(i *image, thread uint32) {
	if !fs.o.ShareMemory || thread == 0 || !fs.o.Families.HasRelatives(i.content) {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), offerPatience)
	defer cancel()
	if earlier, isOffered := fs.offers.Load(thread); isOffered && earlier.(offer).image != i {
		fs.AwaitRemap(ctx, int(thread)) // it has just mapped another VM's memory
	}
	if _, isOffered := fs.offers.Load(thread); isOffered {
		return
	}
	pid := processOf(thread)
	if !mapsLikeAVMM(pid) || fs.ImagesMappedIn(pid)[i.content] {
		return
	}
	plan := fs.o.Families.Choose(ctx, i.content)
	if plan == nil {
		return
	}
	job := remap.Job{Thread: int(thread), Device: fs.o.Device, Memory: i.id, Base: plan.Base.ID, Size: plan.Base.Size, BaseName: nameOfBase(plan.Base)}
	for _, run := range plan.Runs {
		job.Runs = append(job.Runs, remap.Run{Offset: run.Offset, Length: run.Length})
	}
	wait, err := remap.Start(job)
	if err != nil {
		fs.warnOfUnshared(pid, err)
		return
	}
	ended := make(chan struct{})
	fs.offers.Store(thread, offer{i, plan.Base, ended})
	go func() {
		defer close(ended)
		defer fs.offers.Delete(thread)
		if err := wait(); err != nil {
			fs.warnOfUnshared(pid, err)
		}
	}()
}

func (fs *FS) warnOfUnshared(pid int, why error) {
	fs.warnings.Do(func() { fs.o.Log.Warn("a VM does not share its memory with its relatives", "pid", pid, "why", why) })
}

// mapsLikeAVMM reports whether a process would take no harm if its one mapping were many. It could not resize that.
func mapsLikeAVMM(pid int) bool {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return false
	}
	environment, _ := os.ReadFile(fmt.Sprintf("/proc/%d/environ", pid)) // without the right to read it, we could not trace it either
	return bytes.Contains(append([]byte{0}, environment...), []byte("\x00"+ShareVariable+"=1\x00")) || isVMM(process)
}

// openBase lets only a thread that has an offer open a base, since nothing else says for which image it is.
func (fs *FS) openBase(base *family.Base, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	i := fs.imageWithHandle(fusedev.RequestID(&in.InHeader)) // an earlier server may have got so far
	if offered, _ := fs.offers.Load(in.Pid); i == nil && offered != nil && offered.(offer).base == base {
		i = offered.(offer).image
	}
	if i == nil || in.Flags&unix.O_ACCMODE != unix.O_RDONLY {
		return fuse.EPERM
	}
	return fs.openImage(i, in, out)
}

// imageWithHandle returns the image for which a handle was opened, or nil.
func (fs *FS) imageWithHandle(handle uint64) *image {
	id, isOpen := fs.o.Handles.imageOf(handle)
	if !isOpen {
		return nil
	}
	i, _ := fs.node(nodeID(id, "")).(*image)
	return i
}

// PushBase is Push for pages in which an image has the bytes of one of its bases.
func (fs *FS) PushBase(content *volume.Image, base *family.Base, runs []fusedev.Pages) error {
	i, exists := fs.node(nodeID(content.ID(), "")).(*image)
	if !exists {
		return volume.ErrClosed
	}
	if err := checkPages(runs, base.Size); err != nil {
		return err
	}
	return fs.o.Pusher.Push(base.ID, filepath.Join(filepath.Dir(fs.anyPathOf(i)), nameOfBase(base)), runs...)
}
