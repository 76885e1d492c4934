package volumefs

import (
	"crypto/rand"
	"errors"
	iofs "io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tidemark/tidemark/internal/agent/family"
	"github.com/tidemark/tidemark/internal/agent/fusedev"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/layer"
)

const (
	// forever is how long the kernel may remember what never changes.
	forever = 365 * 24 * time.Hour
	// preferredTransfer makes ordinary tools read and write in large pieces.
	preferredTransfer = 1 << 20
)

// IsHidden reports whether a file is one of Tidemark's own, which the mount does not show.
func IsHidden(name string) bool { return strings.HasPrefix(name, layer.HiddenPrefix) }

// Lookup finds a name in a directory. It tells the kernel not to cache the result, except for a
// mapped memory file. So the agent never has to invalidate a name, which could block it.
func (fs *FS) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if status := fs.checkListable(header.NodeId); !status.Ok() {
		return status
	}
	node := fs.child(header.NodeId, name)
	if node == nil {
		return fuse.ENOENT
	}
	fs.describeEntry(node, out)
	return fuse.OK
}

// checkListable fails for the directory of a broken volume. If that seemed empty, a copy of it would
// succeed and have nothing.
func (fs *FS) checkListable(id uint64) fuse.Status {
	if d, isDirectory := fs.node(id).(*directory); isDirectory && d.volume.Broken() != nil {
		return fuse.EIO
	}
	return fuse.OK
}

func (fs *FS) describeEntry(node any, out *fuse.EntryOut) {
	out.SetAttrTimeout(fs.describe(node, &out.Attr))
	out.NodeId = out.Attr.Ino
	switch node.(type) {
	case *image, *family.Base:
		// The kernel drops a file's cached pages when it forgets the file's last name.
		out.SetEntryTimeout(forever)
	}
}

// child returns the node that has a name in a directory, or nil.
func (fs *FS) child(parent uint64, name string) any {
	if parent == fuse.FUSE_ROOT_ID {
		fs.mu.Lock()
		defer fs.mu.Unlock()
		if d := fs.directories[name]; d != nil {
			return d
		}
		return nil
	}
	d, isDirectory := fs.node(parent).(*directory)
	if !isDirectory {
		return nil
	}
	if strings.HasPrefix(name, basePrefix) {
		return fs.baseIn(d, name)
	}
	if IsHidden(name) {
		return fs.portIn(d, name)
	}
	if d.image != nil {
		switch memory := d.image.content.Name(); name {
		case memory:
			return d.image
		case memory + DiffSuffix:
			name = memory
		}
	}
	if f := fs.fileNode(d, name); f != nil {
		return f
	}
	return nil
}

// names lists a directory, in order.
func (fs *FS) names(id uint64) []string {
	if id == fuse.FUSE_ROOT_ID {
		fs.mu.Lock()
		defer fs.mu.Unlock()
		return slices.Sorted(maps.Keys(fs.directories))
	}
	d, isDirectory := fs.node(id).(*directory)
	if !isDirectory {
		return nil
	}
	var names []string
	for _, content := range d.volume.Files() {
		if !IsHidden(content.Name()) {
			names = append(names, content.Name())
		}
	}
	if d.image != nil {
		names = append(names, d.image.content.Name()+DiffSuffix)
	}
	slices.Sort(names)
	return names
}

// describe fills in a node's attributes, and returns how long they stay true.
//
// Access is restricted only at the mount's root. Any process that is given a volume's directory, as
// a jailed VMM is by a bind mount, may use it under any user ID.
func (fs *FS) describe(node any, attr *fuse.Attr) time.Duration {
	*attr = fuse.Attr{Nlink: 1, Mtime: uint64(fs.started.Unix()), Blksize: preferredTransfer}
	attr.Owner = fuse.Owner{Uid: uint32(os.Geteuid()), Gid: fs.o.Group}
	valid := time.Second
	switch node := node.(type) {
	case *directory:
		attr.Ino = node.id
		attr.Mode = fuse.S_IFDIR | 0o777
	case *file:
		attr.Ino = node.id
		attr.Mode = fuse.S_IFREG | 0o666
		attr.Size = uint64(node.content.Size())
		attr.Blocks = node.blocks.of(fs.shownContent(node), int64(node.changes.Load()))
		attr.Mtime = uint64(node.modified.Load())
		valid = 0 // a checkpoint can replace a file behind the kernel's back
	case *port:
		attr.Ino = node.id
		attr.Mode = fuse.S_IFREG | 0o222
	case *image:
		attr.Ino = node.id
		attr.Mode = fuse.S_IFREG | 0o666 // so that any user's write gets EROFS, and a warning in the log
		attr.Size = uint64(node.content.Size())
		attr.Blocks = node.blocks.of(node.content, 0)
		valid = forever
	case *family.Base:
		attr.Ino = node.ID
		attr.Mode = fuse.S_IFREG | 0o444
		attr.Size = uint64(node.Size)
		valid = forever
	default:
		attr.Ino = fuse.FUSE_ROOT_ID
		attr.Mode = fuse.S_IFDIR | 0o550
	}
	attr.Atime = attr.Mtime
	attr.Ctime = attr.Mtime
	return valid
}

func (fs *FS) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	node := fs.node(in.NodeId)
	if node == nil && in.NodeId != fuse.FUSE_ROOT_ID {
		return stale
	}
	out.SetTimeout(fs.describe(node, &out.Attr))
	return fuse.OK
}

func (fs *FS) OpenDir(<-chan struct{}, *fuse.OpenIn, *fuse.OpenOut) fuse.Status { return fuse.OK }

func (fs *FS) FsyncDir(_ <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	if d, isDirectory := fs.node(in.NodeId).(*directory); isDirectory {
		return fs.statusOf(d, "", d.volume.Sync())
	}
	return fuse.OK
}

// ReadDir lists in the order of the names' hashes, and uses those as positions. A
// listing that takes several requests then skips nothing while other names come and go.
func (fs *FS) ReadDir(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	if status := fs.checkListable(in.NodeId); !status.Ok() {
		return status
	}
	byPosition := map[uint64]string{}
	for _, name := range fs.names(in.NodeId) {
		byPosition[nodeID(0, name)] = name
	}
	for _, position := range slices.Sorted(maps.Keys(byPosition)) {
		if position <= in.Offset {
			continue
		}
		name := byPosition[position]
		node := fs.child(in.NodeId, name)
		if node == nil {
			continue
		}
		var attr fuse.Attr
		fs.describe(node, &attr)
		fits := out.AddDirEntry(fuse.DirEntry{Name: name, Ino: attr.Ino, Mode: attr.Mode, Off: position})
		if !fits {
			break
		}
	}
	return fuse.OK
}

// Create creates a file, and also succeeds if the file already exists. The kernel sends this
// request only after a lookup found nothing, so an existing file was made by an earlier server for
// this same request.
func (fs *FS) Create(_ <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	d, status := fs.directoryToChange(in.NodeId, name)
	if !status.Ok() {
		return status
	}
	if layer.CheckNewName(name) != nil {
		return fuse.EINVAL
	}
	err := fs.createFile(d, name)
	if err != nil {
		return fs.statusOf(d, name, err)
	}
	f, exists := fs.child(in.NodeId, name).(*file)
	if !exists {
		return stale
	}
	fs.describeEntry(f, &out.EntryOut)
	out.OpenFlags = fs.openFlags(f)
	return fs.opened(f, &in.InHeader, in.Flags, &out.OpenOut)
}

// createFile makes a file unless it exists. The file gets a node ID that no earlier file of its
// name has had, so that their descriptors and cached pages do not reach it.
func (fs *FS) createFile(d *directory, name string) error {
	if d.volume.File(name) != nil {
		return nil
	}
	err := fs.renew(d, name)
	if err != nil {
		return err
	}
	_, err = d.volume.CreateFile(name)
	if errors.Is(err, iofs.ErrExist) { // a checkpoint has just made it
		return nil
	}
	if err != nil {
		fs.o.Notes.remove(incarnationKey(d.volume, name))
	}
	return err
}

// renew chooses a new node ID for the next file of a name.
func (fs *FS) renew(d *directory, name string) error {
	return fs.o.Notes.replace(incarnationKey(d.volume, name), newIncarnation())
}

// newIncarnation begins with a slash. No name has one, so a name and an incarnation together are no other file's name.
func newIncarnation() string { return "/" + rand.Text() }

func (fs *FS) Unlink(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	_, status := fs.directoryToChange(header.NodeId, name)
	if !status.Ok() {
		return status
	}
	f, exists := fs.child(header.NodeId, name).(*file)
	if !exists {
		if fusedev.Resent(header) {
			return fuse.OK
		}
		return fuse.ENOENT
	}
	return fs.fileStatus(f, fs.removeFile(f))
}

// RemoveFile removes a file of a volume, if it exists, as a process would through the mount.
func (fs *FS) RemoveFile(v *volume.Volume, name string) error {
	d := fs.directoryOf(v)
	if d == nil {
		return nil
	}
	f := fs.fileNode(d, name)
	if f == nil {
		return nil
	}
	return fs.removeFile(f)
}

func (fs *FS) removeFile(f *file) error {
	d := f.directory
	f.access.Lock()
	defer f.access.Unlock()
	d.mu.Lock()
	defer d.mu.Unlock()
	err := d.volume.RemoveFile(f.name)
	f.droppingPages()
	if err != nil {
		return err
	}
	delete(d.files, f.name)
	fs.nodes.Delete(f.id)
	fs.o.Notes.remove(lossKey(f))
	fs.o.Notes.remove(directKey(f))
	fs.forgetWriters(f)
	if f.name == fs.o.StateFile {
		// A checkpoint may make this file again, and that does not go through createFile. The file
		// is gone either way, so a failure is not this request's.
		_ = fs.renew(d, f.name)
		fs.o.Notes.remove(captureKey(d.volume))
	} else {
		fs.o.Notes.remove(incarnationKey(d.volume, f.name))
	}
	return nil
}

// Rename answers as if the names were on different disks, so that `mv` copies.
func (fs *FS) Rename(<-chan struct{}, *fuse.RenameIn, string, string) fuse.Status {
	return fuse.EXDEV
}

// directoryToChange returns a directory if the name may be added to it or removed.
func (fs *FS) directoryToChange(id uint64, name string) (*directory, fuse.Status) {
	if id == fuse.FUSE_ROOT_ID || IsHidden(name) {
		return nil, fuse.EPERM
	}
	d, isDirectory := fs.node(id).(*directory)
	if !isDirectory {
		return nil, stale
	}
	if d.image != nil && strings.TrimSuffix(name, DiffSuffix) == d.image.content.Name() {
		return nil, fuse.EPERM
	}
	return d, fuse.OK
}

// StatFs reports the free space of the local disk that holds the volumes' writes.
func (fs *FS) StatFs(_ <-chan struct{}, header *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	if i, isImage := fs.node(header.NodeId).(*image); isImage {
		fs.offerBase(i, header.Pid) // QEMU asks just before it maps the file, which another process may have opened for it
	}
	var disk syscall.Statfs_t
	err := syscall.Statfs(fs.o.Disk, &disk)
	if err != nil {
		return fuse.ToStatus(err)
	}
	out.FromStatfsT(&disk)
	return fuse.OK
}
