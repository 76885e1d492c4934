package layer

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"io"
	"sort"
)

// An Object is the bytes of a new layer, which it puts together as they are
// read. Reads of a megabyte or more waste the least.
type Object struct {
	// Kind must be the kind of the layer in the catalog.
	Kind string
	Size int64
	// IndexCost is how much of a chain's budget for indexes the layer takes.
	IndexCost int64
	// Key opens the layer and its ancestors. It is nil if the layer is not encrypted.
	Key *Key

	index    *index
	segments []segment
}

// A segment is a range of an Object. Usually its bytes are in a scratch file. An unencrypted chunk
// that did not compress is not copied there, and is read again from its input file.
type segment struct {
	offset, size int64

	scratch io.ReaderAt
	at      int64

	in     *Input
	blocks []extent
	crc    uint32 // detects whether the file's blocks have changed since they were hashed
}

func (o *Object) add(segments ...segment) {
	for _, s := range segments {
		s.offset = o.Size
		o.Size += s.size
		o.segments = append(o.segments, s)
	}
}

// addTail appends the index to the object, and sets Kind and IndexCost.
func (o *Object) addTail() error {
	tail := o.index.encodeTail()
	if len(tail) > maxTail {
		return fmt.Errorf("the index needs %d bytes, and may have %d; store fewer files in one layer", len(tail), maxTail)
	}
	o.add(segment{size: int64(len(tail)), scratch: bytes.NewReader(tail)})
	o.Kind = o.index.kind()
	o.IndexCost = o.index.cost()
	return nil
}

// ReadAt implements io.ReaderAt. Its error is ErrChanged if a file has changed.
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
		if s.in == nil {
			_, err = s.scratch.ReadAt(part, s.at+skip)
		} else {
			err = s.reread(part, skip)
			if err != nil {
				err = fmt.Errorf("%s: %w", s.in.Name, err)
			}
		}
		if err != nil {
			return n, err
		}
		n += len(part)
	}
	return n, nil
}

func (s *segment) reread(p []byte, skip int64) error {
	if int64(len(p)) < s.size {
		buf := chunkBuffers.Get().(*chunkBuffer)
		defer chunkBuffers.Put(buf)
		err := s.reread(buf[:s.size], 0)
		copy(p, buf[skip:])
		return err
	}
	rest := p
	for _, e := range s.blocks {
		if err := s.in.read(rest[:e.end-e.start], e.start); err != nil {
			return err
		}
		rest = rest[e.end-e.start:]
	}
	if crc32.ChecksumIEEE(p) != s.crc {
		return ErrChanged
	}
	return nil
}
