// Package volumefs shows a host's volumes as a FUSE file system, with a directory
// for each volume.
//
// The process that serves it may be killed at any moment, and the next one gets
// the same mount and the unanswered requests. So node IDs are computed and not
// handed out, a file handle carries no state, and every request can be repeated.
package volumefs

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/time/rate"

	"github.com/tidemark/tidemark/internal/agent/fusedev"
	"github.com/tidemark/tidemark/volume"
)

// DiffSuffix is added to the name of a mapped memory file to name its writable view.
const DiffSuffix = ".diff"

// Options describe an FS.
type Options struct {
	// Mount is the path of the mount.
	Mount string
	// Group is the ID of the group that may enter the mount, beside the agent's user.
	Group uint32
	// Disk is a directory on the disk that holds the volumes' writes, for `df`.
	Disk string
	// Uncached names a file that checkpoints replace without going through the mount.
	Uncached string
	Handles  *Handles
	Pusher   *fusedev.Pusher
	Observer Observer
	Log      *slog.Logger
}

// An Observer is told how volumes are used. Its methods must return at once.
type Observer interface {
	// Opened is called when a process opens a writable file of a volume.
	Opened(v *volume.Volume, pid int)
	// Reading is called before a read of an image, or of a file of a volume that maps the image.
	Reading(image *volume.Image, file string, offset int64)
	// Faulted is called when the bytes for a read of an image are ready.
	Faulted(image *volume.Image, offset int64)
	// Release is called when no volume or process uses an image any more.
	Release(image *volume.Image)
}

// An FS is a fuse.RawFileSystem. It is safe for concurrent use.
type FS struct {
	fuse.RawFileSystem // answers ENOSYS
	o                  Options
	started            time.Time
	warnings           rate.Sometimes // a guest can cause thousands a second

	nodes sync.Map // node IDs to *directory, *file or *image

	mu          sync.Mutex
	directories map[string]*directory // by name
}

// A directory is the node of one volume.
type directory struct {
	id     uint64
	volume *volume.Volume
	image  *image // or nil
	// diffSyncs counts the syncs of the memory file's writable view.
	diffSyncs atomic.Int64
}

// A file is a writable file of a volume.
type file struct {
	id        uint64
	directory *directory
	name      string // in the volume
	content   *volume.File
	isDiff    bool         // it is the writable view of the mapped memory file
	modified  atomic.Int64 // Unix time in seconds
}

// New returns the file system of a Manager's volumes. The Manager must have been
// given Handles.Uses as its KeepImage.
func New(manager *volume.Manager, o Options) *FS {
	fs := &FS{
		RawFileSystem: fuse.NewDefaultRawFileSystem(),
		o:             o,
		started:       time.Now(),
		warnings:      rate.Sometimes{First: 10, Interval: time.Second},
		directories:   map[string]*directory{},
	}
	for _, content := range manager.Images() {
		if o.Handles.Uses(content.ID()) {
			id := nodeID(content.ID(), "")
			fs.nodes.Store(id, &image{id: id, content: content})
		}
	}
	for _, v := range manager.Volumes() {
		fs.Add(v)
	}
	return fs
}

func (fs *FS) String() string { return "tidemark" }

// nodeID computes a node's ID, which is the same in every server. The owner is a volume or an
// image, whose IDs are never reused, and name is empty for the owner itself.
func nodeID(owner uint64, name string) uint64 {
	sum := sha256.Sum256(fmt.Appendf(nil, "%d/%s", owner, name))
	// This avoids the root's ID, and the highest ID, which go-fuse reserves.
	return binary.LittleEndian.Uint64(sum[:])>>2 | 1<<62
}

// Add makes a volume appear. It must stay open until Remove.
func (fs *FS) Add(v *volume.Volume) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	d := &directory{id: nodeID(v.ID(), ""), volume: v}
	if content := v.Mapped(); content != nil {
		d.image = fs.retainImage(content)
		d.image.paths = append(d.image.paths, fs.imagePath(d))
	}
	// The kernel may know these nodes from an earlier server.
	for _, content := range v.Files() {
		fs.fileNode(d, content)
	}
	fs.nodes.Store(d.id, d)
	fs.directories[v.Name()] = d
}

// Remove makes a volume disappear. Its mapped memory file stays readable for the
// processes that have it open.
func (fs *FS) Remove(v *volume.Volume) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	d := fs.directories[v.Name()]
	if d == nil {
		return
	}
	delete(fs.directories, v.Name())
	fs.nodes.Delete(d.id)
	for id, node := range fs.nodes.Range {
		if f, isFile := node.(*file); isFile && f.directory == d {
			fs.nodes.Delete(id)
		}
	}
	if d.image != nil {
		d.image.removePath(fs.imagePath(d))
		fs.releaseIfUnused(d.image)
	}
}

func (fs *FS) imagePath(d *directory) string {
	return filepath.Join(fs.o.Mount, d.volume.Name(), d.image.content.Name())
}

// fileNode returns the node of a file, which it makes if need be.
func (fs *FS) fileNode(d *directory, content *volume.File) *file {
	f := &file{
		id:        nodeID(d.volume.ID(), content.Name()),
		directory: d,
		name:      content.Name(),
		content:   content,
		isDiff:    d.image != nil && content.Name() == d.image.content.Name(),
	}
	f.touch()
	node, _ := fs.nodes.LoadOrStore(f.id, f)
	return node.(*file)
}

func (f *file) touch() { f.modified.Store(time.Now().Unix()) }

// node returns the node with an ID, or nil if its volume has been closed or its file was removed.
func (fs *FS) node(id uint64) any {
	node, _ := fs.nodes.Load(id)
	return node
}
