package image

import (
	"archive/tar"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"path"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/image/ext4"
)

const (
	maxPath     = 4096
	maxSymlinks = 40
	// maxExpansion bounds an image that overwrites its files again and again, as a multiple of its disk's size.
	maxExpansion = 10

	whiteoutPrefix = ".wh."
	opaqueMarker   = ".wh..wh..opq"
)

// Each of an entry's notes is the last layer that has done something to it. Layers count from 1.
const (
	writtenIn  = iota // it has written the entry, or anything below it
	clearedIn         // it has hidden what the lower layers had in the entry
	followedIn        // it has followed a lower layer's symbolic link, which is the entry or is below it
)

// A Disk is an ext4 file system that has an image's first layers.
type Disk struct {
	*ext4.Builder
	image *Image
	size  int64
	layer int32 // how many layers have been begun
	// These count what all layers have had. A sparse file has more bytes than its archive.
	archiveBytes, fileBytes int64
}

// NewDisk begins a disk in a file that is full of zeros. Its bytes depend only on its size and on the layers
// that it has so far. The list of its files may take so much memory, at about 350 bytes for each.
func (m *Image) NewDisk(file io.WriterAt, size, memory int64) (*Disk, error) {
	uuid := sha256.Sum256([]byte(m.Layers[0].Digest))
	builder, err := ext4.New(file, size, [16]byte(uuid[:]), memory)
	return &Disk{Builder: builder, image: m, size: size}, err
}

// Layers returns how many layers the disk has.
func (d *Disk) Layers() int { return int(d.layer) }

// AddLayer unpacks the next layer, and reports how many bytes it reads of it. After an error, the disk must not be used.
func (d *Disk) AddLayer(ctx context.Context, advance func(int64)) error {
	d.layer++
	err := d.image.Layers[d.layer-1].read(ctx, advance, d.unpack)
	if err == nil {
		err = d.Flush()
	}
	switch {
	case err == nil:
		return nil
	case errors.Is(err, ext4.ErrFull):
		return fmt.Errorf("%w: the image needs a larger disk than %s: its layer %d: %w", api.DoesNotFit, humanize.IBytes(uint64(d.size)), d.layer, err)
	case errors.Is(err, ext4.ErrMemory):
		return fmt.Errorf("%w: %w in the image's layers for the memory that an import may take", api.DoesNotFit, ext4.ErrMemory)
	case errors.Is(err, ext4.ErrUnsupported), errors.Is(err, tar.ErrHeader):
		return invalid("the image's layer %d: %w", d.layer, err)
	}
	return fmt.Errorf("the image's layer %d: %w", d.layer, err)
}

var errExpansion = fmt.Errorf("%w: all layers together may have %d times its size", ext4.ErrFull, maxExpansion)

// bounded adds what is read through it to a total, and fails once that is above a limit.
type bounded struct {
	io.Reader
	total *int64
	limit int64
}

func (b bounded) Read(p []byte) (int, error) {
	if *b.total > b.limit {
		return 0, errExpansion
	}
	n, err := b.Reader.Read(p)
	*b.total += int64(n)
	return n, err
}

func (d *Disk) unpack(stream io.Reader) error {
	stream = bounded{stream, &d.archiveBytes, maxExpansion * d.size}
	members := tar.NewReader(stream)
	data := io.Reader(bounded{members, &d.fileBytes, maxExpansion * d.size})
	for {
		h, err := members.Next()
		if err == io.EOF {
			_, err = io.Copy(io.Discard, stream) // the digest covers any padding
			return err
		}
		if err != nil {
			return err
		}
		if err := d.apply(h, data); err != nil {
			return fmt.Errorf("%.200q: %w", h.Name, err)
		}
	}
}

// split returns a member's directory, which begins and ends with a slash, and its name. The root's name is empty.
func split(member string) (dir, name string, err error) {
	if len(member) > maxPath {
		return "", "", invalid("a path has more than %d bytes", maxPath)
	}
	if strings.HasPrefix(path.Clean(member)+"/", "../") {
		return "", "", invalid("a path leads out of the image")
	}
	dir, name = path.Split(path.Clean("/" + member))
	return dir, name, nil
}

func (d *Disk) apply(h *tar.Header, data io.Reader) error {
	if h.Typeflag == tar.TypeXGlobalHeader {
		return nil
	}
	parent, name, err := split(h.Name)
	switch {
	case err != nil:
		return err
	case strings.Contains(parent, "/"+whiteoutPrefix): // aufs has left its own directories in old images
		return nil
	case strings.HasPrefix(name, whiteoutPrefix):
		return d.whiteOut(parent, name)
	}
	attributes, err := attributesOf(h)
	if err != nil {
		return err
	}
	if name == "" {
		if h.Typeflag != tar.TypeDir {
			return invalid("the root must be a directory")
		}
		return nil // as in a container. A layer that was packed from `mktemp -d` would lock out all users but root.
	}
	dir, err := d.walk(parent, toWrite)
	if err != nil {
		return err
	}
	var entry *ext4.Entry
	if h.Typeflag == tar.TypeLink {
		entry, err = d.putLink(dir, name, h.Linkname, attributes)
	} else {
		entry, err = d.put(dir, name, h, attributes, data)
	}
	if err != nil {
		return err
	}
	entry.Notes[writtenIn] = d.layer
	return nil
}

func attributesOf(h *tar.Header) (ext4.Attributes, error) {
	a := ext4.Attributes{Mode: uint16(h.Mode), UID: uint32(h.Uid), GID: uint32(h.Gid), Time: h.ModTime, Extended: map[string]string{}}
	if max(uint64(h.Uid), uint64(h.Gid)) >= math.MaxUint32 {
		return a, invalid("there is no owner %d:%d", h.Uid, h.Gid)
	}
	for key, value := range h.PAXRecords {
		// The marks of the builder's overlay would hide or redirect files in a guest's overlay.
		if name, found := strings.CutPrefix(key, "SCHILY.xattr."); found && !strings.HasPrefix(name, "trusted.overlay.") {
			a.Extended[name] = value
		}
	}
	return a, nil
}

// put replaces whatever has the name, except that a directory that is listed again keeps its content.
func (d *Disk) put(dir *ext4.Entry, name string, h *tar.Header, a ext4.Attributes, data io.Reader) (*ext4.Entry, error) {
	if old := dir.Child(name); old != nil {
		if h.Typeflag == tar.TypeDir && old.Type() == ext4.Directory {
			return old, d.SetAttributes(old, a)
		}
		if h.Typeflag == tar.TypeSymlink && old.Target() == h.Linkname {
			old.Notes[followedIn] = 0 // the new link leads to the same place
		}
		if err := d.remove(old); err != nil {
			return nil, err
		}
	}
	switch h.Typeflag {
	case tar.TypeReg, tar.TypeCont, tar.TypeGNUSparse:
		return d.WriteFile(dir, name, a, h.Size, data)
	case tar.TypeDir:
		return d.Mkdir(dir, name, a)
	case tar.TypeSymlink:
		return d.Symlink(dir, name, a, h.Linkname)
	case tar.TypeChar:
		return d.Mknod(dir, name, a, ext4.CharacterDevice, uint64(h.Devmajor), uint64(h.Devminor))
	case tar.TypeBlock:
		return d.Mknod(dir, name, a, ext4.BlockDevice, uint64(h.Devmajor), uint64(h.Devminor))
	case tar.TypeFifo:
		return d.Mknod(dir, name, a, ext4.FIFO, 0, 0)
	}
	return nil, invalid("it has the unknown type %q", h.Typeflag)
}

// putLink makes a hard link, and gives the file the attributes of the link's header.
func (d *Disk) putLink(dir *ext4.Entry, name, to string, a ext4.Attributes) (*ext4.Entry, error) {
	toParent, toName, err := split(to)
	if err != nil {
		return nil, err
	}
	toDir, err := d.walk(toParent, toRead)
	if err != nil {
		return nil, err
	}
	if toDir == nil || toDir.Child(toName) == nil {
		return nil, invalid("it is a hard link to %.200q, which the image lacks", to)
	}
	target := toDir.Child(toName)
	if len(a.Extended) == 0 {
		d.SetBasicAttributes(target, a)
	} else if err := d.SetAttributes(target, a); err != nil {
		return nil, err
	}
	switch old := dir.Child(name); {
	case old == target:
		return old, nil
	case old != nil:
		if err := d.remove(old); err != nil {
			return nil, err
		}
	}
	return d.Link(dir, name, target)
}

// remove refuses to remove a lower layer's link that this layer has followed. The layer's earlier members
// have then gone to where that link led, although a whiteout applies first, wherever it is listed.
func (d *Disk) remove(e *ext4.Entry) error {
	if e.Notes[followedIn] == d.layer {
		return invalid("it hides or replaces a symbolic link in the path of an earlier entry; pack the layer with whiteouts and directories first")
	}
	return d.Remove(e)
}

// noteUpwards gives an entry, and all the directories above it, a note for this layer.
func (d *Disk) noteUpwards(e *ext4.Entry, note int) {
	for ; e.Notes[note] != d.layer; e = e.Parent() {
		e.Notes[note] = d.layer
	}
}

func (d *Disk) whiteOut(parent, marker string) error {
	dir, err := d.walk(parent, toHide)
	if dir == nil {
		return err
	}
	if marker == opaqueMarker {
		return d.hideChildren(dir)
	}
	if entry := dir.Child(strings.TrimPrefix(marker, whiteoutPrefix)); entry != nil {
		return d.hide(entry)
	}
	return nil
}

// hide removes what the lower layers have at an entry. What this layer has put there stays, even if it came first.
func (d *Disk) hide(e *ext4.Entry) error {
	switch {
	case e.Notes[writtenIn] != d.layer:
		return d.remove(e)
	case e.Type() == ext4.Directory:
		return d.hideChildren(e)
	}
	return nil
}

func (d *Disk) hideChildren(dir *ext4.Entry) error {
	if dir.Notes[clearedIn] == d.layer { // or repeated markers would take quadratic time
		return nil
	}
	dir.Notes[clearedIn] = d.layer
	for _, child := range dir.Children() {
		if err := d.hide(child); err != nil {
			return err
		}
	}
	return nil
}

type purpose int

const (
	toRead purpose = iota
	// toWrite makes the directories that are missing.
	toWrite
	// toHide follows no link of this layer. A layer that replaces /lib by a link to /usr/lib
	// may also list whiteouts for the old /lib, and those must not reach /usr/lib.
	toHide
)

// walk returns the directory at a path, or nil if there is none. It follows symbolic links as a guest would.
func (d *Disk) walk(rest string, why purpose) (dir *ext4.Entry, err error) {
	dir = d.Root()
	for links := 0; rest != ""; {
		var name string
		name, rest, _ = strings.Cut(rest, "/")
		next := dir.Child(name)
		switch {
		case name == "" || name == ".":
		case name == "..":
			dir = dir.Parent()
		case next == nil && why != toWrite:
			return nil, nil
		case next == nil:
			dir, err = d.Mkdir(dir, name, ext4.Implied)
			if err != nil {
				return nil, err
			}
		case next.Type() == ext4.Directory:
			dir = next
		case why == toHide && next.Notes[writtenIn] == d.layer:
			return nil, nil
		case next.Type() == ext4.Symlink:
			if next.Notes[writtenIn] != d.layer {
				d.noteUpwards(next, followedIn)
			}
			links++
			rest = next.Target() + "/" + rest
			if links > maxSymlinks {
				return nil, invalid("its path leads through more than %d symbolic links", maxSymlinks)
			}
			if path.IsAbs(rest) {
				dir = d.Root()
			}
		case why == toWrite:
			return nil, invalid("%q in its path is not a directory", name)
		default:
			return nil, nil
		}
	}
	if why == toWrite {
		d.noteUpwards(dir, writtenIn)
	}
	return dir, nil
}
