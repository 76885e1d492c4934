// Package volumefs shows a host's volumes as a FUSE file system, with a directory
// for each volume.
//
// The process that serves it may be killed at any moment, and the next one gets
// the same mount and the unanswered requests. So node IDs are computed and not
// handed out, a file handle carries no state, and every request can be repeated.
package volumefs

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/time/rate"

	"github.com/tidemark/tidemark/internal/agent/family"
	"github.com/tidemark/tidemark/internal/agent/fusedev"
	"github.com/tidemark/tidemark/internal/agent/room"
	"github.com/tidemark/tidemark/internal/agent/volume"
)

// DiffSuffix is added to the name of a mapped memory file to name its writable view.
const DiffSuffix = ".diff"

// Options describe an FS.
type Options struct {
	// Mount is the path of the mount.
	Mount string
	// Device is the device number of the mount.
	Device uint64
	// Group is the ID of the group that may enter the mount, beside the agent's user.
	Group uint32
	// Disk is a directory on the disk that holds the volumes' writes, for `df` and for SpillDir.
	Disk string
	// UnusedMount is the ID of an earlier mount that no process was using when it ended, and whose
	// last server has failed no request, or "".
	UnusedMount string
	// ShowHoles shows holes to every reader, and not only to those that ask with holes.AsZeros.
	ShowHoles bool
	// StateFile names the file of a VM's state, which checkpoints replace without going through the mount.
	StateFile string
	// PassesFlushes reports whether each writable drive of a volume's Firecracker passes its guest's flushes on.
	PassesFlushes func(ctx context.Context, v *volume.Volume, pid int) (bool, error)
	// Families is told of every image. With ShareMemory, a VMM that maps one is made to map its base too.
	Families    *family.Families
	ShareMemory bool
	Handles     *Handles
	Notes       *Notes
	Pusher      *fusedev.Pusher
	Observer    Observer
	Log         *slog.Logger
}

// An Observer is told how volumes are used. Its methods must return at once.
type Observer interface {
	// Opened is called when a process opens a writable file of a volume.
	Opened(v *volume.Volume, pid int)
	// Reading is called before a read of an image, and ReadingDisk before one of a writable file.
	Reading(image *volume.Image, offset int64)
	ReadingDisk(v *volume.Volume, file string, offset int64)
	// Faulted is called when the bytes for a read of an image are ready. If that was of one of its bases, base is set.
	Faulted(image *volume.Image, base *family.Base, offset int64)
	// Release is called when no volume or process uses an image any more.
	Release(image *volume.Image)
}

// An FS is a fusedev.FileSystem. It is safe for concurrent use.
type FS struct {
	fuse.RawFileSystem // answers ENOSYS
	o                  Options
	room               *room.Disk
	serverID           string // differs for each server
	started            time.Time
	warnings           rate.Sometimes // a guest can cause thousands a second
	// hasUnrecordedLoss says that BeginServing could not make a note. The notes from which it drew
	// its conclusion must then stay, so that the next server draws it too.
	hasUnrecordedLoss bool
	// foundBroken says that this server could not adopt some volume, and so does not know all files that exist.
	foundBroken bool
	// losesRequests says that the kernel cannot resend the requests of a server that dies.
	losesRequests bool

	notingFirecrackers sync.Mutex

	nodes  sync.Map // node IDs to *directory, *file or *image
	offers sync.Map // the IDs of threads that are being remapped to their offer
	reads  memoryReads

	mu          sync.Mutex
	directories map[string]*directory // by name
}

// A directory is the node of one volume.
type directory struct {
	id     uint64
	volume *volume.Volume
	image  *image // or nil

	// writebacks counts the requests that may have taken a dirty page from the kernel. A request is
	// counted before it is answered.
	writebacks atomic.Int64
	// failures counts the requests that have failed.
	failures atomic.Int64
	// diffSync is the last sync of the memory file's writable view, or nil.
	diffSync atomic.Pointer[diffSync]
	// diffWriters are the processes that have written to that view since the last Watch began, or nil.
	diffWriters atomic.Pointer[diffWriters]
	// syncing has an element while the server syncs a file, so a volume takes at most one thread.
	syncing chan struct{}
	// accepting has an element while a loss is being accepted, so a file has one rescue at a time.
	accepting chan struct{}
	drives    driveKinds

	mu    sync.Mutex
	files map[string]*file // by name
}

// A file is a writable file of a volume.
type file struct {
	id        uint64
	directory *directory
	name      string // in the volume
	content   *volume.File
	isDiff    bool         // it is the writable view of the mapped memory file
	modified  atomic.Int64 // Unix time in seconds
	// changes counts the writes and holes that processes have asked for, each before it is made.
	changes atomic.Int64
	// mappable says that a process may have a writable, shared mapping of the file.
	mappable atomic.Bool
	blocks   blockCount
	// isWrittenDirectly says that this server has seen a write with O_DIRECT.
	isWrittenDirectly atomic.Bool
	// comparison is the one that a rescue is making, or nil.
	comparison atomic.Pointer[comparison]
	writers    writerNotes
	// access is read-locked during a change, and locked by a removal, a rescue and Exclusively. The volume
	// knows a file only by its name, so a write that outlasted the file could reach the next one.
	access sync.RWMutex
}

// New returns the file system of a Manager's volumes. The Manager must have been
// given Handles.Uses as its KeepImage.
func New(manager *volume.Manager, o Options) *FS {
	fs := &FS{
		RawFileSystem: fuse.NewDefaultRawFileSystem(),
		o:             o,
		room:          manager.Room(),
		serverID:      rand.Text(),
		started:       time.Now(),
		warnings:      rate.Sometimes{First: 10, Interval: time.Second},
		directories:   map[string]*directory{},
	}
	for _, content := range manager.Images() {
		if o.Handles.Uses(content.ID()) {
			id := nodeID(content.ID(), "")
			fs.nodes.Store(id, &image{id: id, content: content})
			o.Families.Add(content)
		}
	}
	var err error
	for _, v := range manager.Volumes() {
		fs.foundBroken = fs.foundBroken || v.Broken() != nil
		err = errors.Join(err, fs.adoptWriters(fs.show(v)))
	}
	if err == nil {
		err = o.Handles.markServed()
	}
	if err != nil {
		o.Log.Error("cannot record which files may be mapped; the next server tries again", "error", err)
	}
	return fs
}

func (fs *FS) String() string { return "tidemark" }

// Owner implements fusedev.FileSystem. It is the node's volume, or the image that forks share.
func (fs *FS) Owner(node uint64) uint64 {
	if f, isFile := fs.node(node).(*file); isFile {
		return f.directory.id
	}
	return node
}

// SpillDir implements fusedev.FileSystem.
func (fs *FS) SpillDir() string { return fs.o.Disk }

// AdmitSpill implements fusedev.FileSystem. Writes wait when a capture has filled the disk, so they must leave what it needs to make room.
func (fs *FS) AdmitSpill(bytes int64) (end func(), err error) {
	return fs.room.AdmitCapture(bytes)
}

// nodeID computes a node's ID, which is the same in every server. The owner is a volume or an
// image, whose IDs are never reused, and name is empty for the owner itself.
func nodeID(owner uint64, name string) uint64 {
	sum := sha256.Sum256(fmt.Appendf(nil, "%d/%s", owner, name))
	// This avoids the IDs of the root and of bases, and the highest ID, which go-fuse reserves.
	return binary.LittleEndian.Uint64(sum[:])>>2 | 1<<62
}

// Add makes a new volume appear. It must stay open until Remove.
func (fs *FS) Add(v *volume.Volume) { fs.show(v) }

func (fs *FS) show(v *volume.Volume) *directory {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	d := &directory{id: nodeID(v.ID(), ""), volume: v, syncing: make(chan struct{}, 1), accepting: make(chan struct{}, 1), files: map[string]*file{}}
	if content := v.Mapped(); content != nil {
		d.image = fs.retainImage(content)
		d.image.paths = append(d.image.paths, fs.imagePath(d))
	}
	// The kernel may know these nodes from an earlier server.
	if v.Broken() == nil {
		for _, content := range v.Files() {
			fs.fileNode(d, content.Name())
		}
	}
	fs.nodes.Store(d.id, d)
	fs.directories[v.Name()] = d
	return d
}

// Remove makes a volume disappear. Its mapped memory file stays readable for the
// processes that have it open.
func (fs *FS) Remove(v *volume.Volume) {
	d := fs.hide(v)
	if d != nil {
		fs.dropImageName(d)
	}
}

// hide takes a volume's nodes out of the file system, and returns its directory, or nil if it had none.
func (fs *FS) hide(v *volume.Volume) *directory {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	d := fs.directories[v.Name()]
	if d == nil {
		return nil
	}
	delete(fs.directories, v.Name())
	fs.nodes.Delete(d.id)
	for _, f := range d.allFiles() {
		fs.nodes.Delete(f.id)
	}
	if d.image != nil {
		d.image.removePath(fs.imagePath(d))
		fs.releaseIfUnused(d.image)
	}
	return d
}

func (fs *FS) imagePath(d *directory) string {
	return filepath.Join(fs.o.Mount, d.volume.Name(), d.image.content.Name())
}

// directoryOf returns the node of a volume, or nil if the volume is not shown.
func (fs *FS) directoryOf(v *volume.Volume) *directory {
	d, _ := fs.node(nodeID(v.ID(), "")).(*directory)
	return d
}

// fileNode returns the node of a file, which it makes if need be, or nil if there is no such file.
func (fs *FS) fileNode(d *directory, name string) *file {
	d.mu.Lock()
	defer d.mu.Unlock()
	// A removal holds the lock too. If we looked earlier, we could make a node for a file that is
	// gone, and the next file of its name would get that node.
	content := d.volume.File(name)
	if content == nil {
		return nil
	}
	if f := d.files[name]; f != nil {
		return f
	}
	f := &file{
		directory: d,
		name:      name,
		content:   content,
		isDiff:    d.image != nil && name == d.image.content.Name(),
		writers:   writerNotes{open: map[string]bool{}},
	}
	f.touch()
	fs.addFile(f)
	d.files[name] = f
	return f
}

// addFile gives a file an ID that no other node has. A guest chooses its files' names, and so could
// search for one whose hash is that of another guest's file.
func (fs *FS) addFile(f *file) {
	v := f.directory.volume
	incarnation := fs.o.Notes.get(incarnationKey(v, f.name))
	for {
		f.id = nodeID(v.ID(), f.name+incarnation)
		_, taken := fs.nodes.LoadOrStore(f.id, f)
		if !taken {
			return
		}
		incarnation = newIncarnation()
		_ = fs.o.Notes.replace(incarnationKey(v, f.name), incarnation) // without it, the next server chooses again
	}
}

// allFiles returns the nodes of all the files that the kernel may know.
func (d *directory) allFiles() []*file {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Collect(maps.Values(d.files))
}

func (f *file) touch() { f.modified.Store(time.Now().Unix()) }

// node returns the node with an ID, or nil if its volume has been closed or its file was removed.
func (fs *FS) node(id uint64) any {
	node, isKnown := fs.nodes.Load(id)
	if !isKnown {
		if base := fs.o.Families.Base(id); base != nil {
			return base
		}
	}
	return node
}
