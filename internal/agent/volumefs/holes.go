package volumefs

import (
	"iter"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/base/holes"
	"github.com/tidemark/tidemark/layer"
)

// sparse is the content of a file or an image.
type sparse interface {
	Size() int64
	Data(from int64) iter.Seq[layer.Extent]
}

// solid is content of that size which shows no holes.
type solid int64

func (s solid) Size() int64 { return int64(s) }

func (s solid) Data(from int64) iter.Seq[layer.Extent] {
	return func(yield func(layer.Extent) bool) { yield(layer.Extent{Offset: from, Length: int64(s) - from}) }
}

// shownContent hides a file's holes where they could mislead. In a diff they would mean "unchanged",
// and the page cache of a mapped file may have stores that the volume lacks.
func (fs *FS) shownContent(f *file) sparse {
	if !fs.isCached(f) || f.mayBeMapped() {
		return solid(f.content.Size())
	}
	return f.content
}

// hidesHoles is set in the handle of a reader that has not asked for holes. They lie wherever a volume has zeros,
// even written ones, and a program that takes the file for a diff would read them as "unchanged".
const hidesHoles = 1 << 63

// holesBit returns what to add to the handle of a file that is opened with some flags.
func (fs *FS) holesBit(flags uint32) uint64 {
	if fs.o.ShowHoles || flags&(unix.O_ACCMODE|holes.AsZeros) != unix.O_RDONLY {
		return 0
	}
	return hidesHoles
}

// Lseek finds the next data or the next hole.
func (fs *FS) Lseek(_ <-chan struct{}, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	var content sparse
	switch node := fs.node(in.NodeId).(type) {
	case *file:
		content = fs.shownContent(node)
		if fs.Loss(node.directory.volume) != nil {
			content = solid(content.Size())
		}
	case *image:
		content = node.content
	default:
		return stale
	}
	if in.Fh&hidesHoles != 0 {
		content = solid(content.Size())
	}
	offset, found := seek(content, int64(in.Offset), in.Whence)
	if fs.node(in.NodeId) == nil { // It was removed meanwhile, and so seemed to be empty.
		return stale
	}
	if !found {
		return fuse.Status(unix.ENXIO)
	}
	out.Offset = uint64(offset)
	return fuse.OK
}

func seek(content sparse, from int64, whence uint32) (offset int64, found bool) {
	if from < 0 || from >= content.Size() {
		return 0, false
	}
	for data := range content.Data(from) {
		if whence == unix.SEEK_DATA {
			return data.Offset, true
		}
		if data.Offset > from {
			break
		}
		from += data.Length
	}
	return from, whence == unix.SEEK_HOLE
}

// maxCountedRanges bounds the work of one stat. What follows so many ranges counts as data.
const maxCountedRanges = 1 << 16

// A blockCount remembers how much of a file is data. Programs such as cp look for holes only if that is less than its size.
type blockCount struct {
	mu            sync.Mutex
	version, size int64
	blocks        uint64
}

// of counts blocks of 512 bytes. It counts them again only if the size or the version has changed.
func (c *blockCount) of(content sparse, version int64) uint64 {
	size := content.Size()
	if _, isSolid := content.(solid); isSolid || size == 0 {
		return uint64(size+511) / 512
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.version == version && c.size == size {
		return c.blocks
	}
	var bytes, ranges int64
	for data := range content.Data(0) {
		ranges++
		if ranges == maxCountedRanges {
			bytes += size - data.Offset
			break
		}
		bytes += data.Length
	}
	// The count may miss a write that is under way, and tar does not read a file with no blocks at all.
	c.version, c.size, c.blocks = version, size, max(1, uint64(bytes+511)/512)
	return c.blocks
}
