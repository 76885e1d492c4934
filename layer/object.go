package layer

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sort"
	"sync"
)

// An Object is the bytes of a new layer, which it puts together as they are
// read. Reads of a megabyte or more waste the least.
type Object struct {
	// Kind must be the kind of the layer in the catalog.
	Kind string
	Size int64
	// IndexCost is how much of a chain's budget for indexes the layer takes.
	IndexCost int64
	// PoolCost is how much of an IndexPool it takes.
	PoolCost int64
	// Key opens the layer and its ancestors. It is nil if the layer is not encrypted.
	Key *Key

	index    *index
	segments []segment
	sums     []Sum // of its first maxRemembered blocks
}

// A segment is a range of an Object. Usually its bytes are in a scratch file. An unencrypted chunk
// that did not compress is not copied there, and is read again from its input file.
type segment struct {
	offset, size int64
	// crc is taken while the bytes are in memory, and checked at every read. The layer's own checksum
	// is computed from what these reads return, so it would vouch for whatever the disk gave back.
	crc uint32

	scratch io.ReaderAt
	at      int64
	recipe  *recipe // if set, scratch may be nil or may drop the bytes

	in     *Input
	blocks []extent
}

func (o *Object) add(segments ...segment) {
	for _, s := range segments {
		s.offset = o.Size
		o.Size += s.size
		o.segments = append(o.segments, s)
	}
}

// addTail appends the index to the object, and sets its Kind and its costs.
func (o *Object) addTail() error {
	tail := o.index.encodeTail()
	if len(tail) > maxTail {
		return fmt.Errorf("the index needs %d bytes, and may have %d; store fewer files in one layer", len(tail), maxTail)
	}
	o.add(segmentInScratch(bytes.NewReader(tail), 0, tail))
	o.Kind = o.index.kind()
	o.IndexCost = o.index.cost()
	o.PoolCost = o.IndexCost + o.index.repeatsCost()
	return nil
}

// ReadAt implements io.ReaderAt. Its error is ErrChanged if a file has changed, and
// ErrScratchDamaged if a scratch file has.
func (o *Object) ReadAt(p []byte, offset int64) (n int, err error) {
	if offset < 0 {
		return 0, fmt.Errorf("reading at byte %d", offset)
	}
	first := sort.Search(len(o.segments), func(i int) bool { return o.segments[i].offset+o.segments[i].size > offset })
	for i := first; n < len(p); i++ {
		if i == len(o.segments) {
			return n, io.EOF
		}
		s := &o.segments[i]
		skip := offset + int64(n) - s.offset
		part := p[n:][:min(int64(len(p)-n), s.size-skip)]
		if err := s.read(part, skip); err != nil {
			return n, err
		}
		n += len(part)
	}
	return n, nil
}

// segmentBuffers grow to the size of a segment, which may have several chunks.
var segmentBuffers = sync.Pool{New: func() any { return new([]byte) }}

// read fills p with the segment's bytes from skip on. Only the whole segment can be checked.
func (s *segment) read(p []byte, skip int64) error {
	if int64(len(p)) == s.size {
		return s.readWhole(p)
	}
	if tail, inMemory := s.scratch.(*bytes.Reader); inMemory {
		_, err := tail.ReadAt(p, skip) // an index is too large to be read again for each part of it
		return err
	}
	buffer := segmentBuffers.Get().(*[]byte)
	defer segmentBuffers.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], int(s.size))[:s.size]
	if err := s.readWhole(*buffer); err != nil {
		return err
	}
	copy(p, (*buffer)[skip:])
	return nil
}

func (s *segment) readWhole(p []byte) error {
	if s.in != nil {
		if err := s.reread(p); err != nil {
			return fmt.Errorf("%s: %w", s.in.Name, err)
		}
		return nil
	}
	n, err := 0, ErrNotKept
	if s.scratch != nil {
		n, err = s.scratch.ReadAt(p, s.at)
	}
	if s.recipe != nil && errors.Is(err, ErrNotKept) {
		n, err = len(p), s.recipe.remake(p)
	}
	if err != nil && err != io.EOF {
		return err
	}
	if n < len(p) || crc32.ChecksumIEEE(p) != s.crc {
		return ErrScratchDamaged
	}
	return nil
}

func (s *segment) reread(p []byte) error {
	if err := s.in.readBlocks(p, s.blocks); err != nil {
		return err
	}
	if crc32.ChecksumIEEE(p) != s.crc {
		return ErrChanged
	}
	return nil
}
