package layer

import (
	"errors"
	"hash/crc32"
	"io"
)

// ErrScratchDamaged means that a scratch file has given back other bytes than were written to it.
var ErrScratchDamaged = errors.New("the local disk has lost bytes of a temporary file; check that disk, and try again")

// Scratch is an empty temporary file. A layer's scratch files get its compressed
// or encrypted chunks, and the sums of its blocks. Other chunks are read from their Input again.
type Scratch interface {
	io.ReaderAt
	io.WriterAt
}

// A spool is a Scratch that one worker appends to.
type spool struct {
	Scratch
	end int64
}

// segmentInScratch describes bytes that a scratch file has at an offset.
func segmentInScratch(scratch io.ReaderAt, at int64, data []byte) segment {
	return segment{size: int64(len(data)), crc: crc32.ChecksumIEEE(data), scratch: scratch, at: at}
}

func (s *spool) add(p []byte) (segment, error) {
	added := segmentInScratch(s.Scratch, s.end, p)
	s.end += added.size
	_, err := s.WriteAt(p, added.at)
	return added, err
}
