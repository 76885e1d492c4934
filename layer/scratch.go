package layer

import "io"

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

func (s *spool) add(p []byte) (segment, error) {
	added := segment{size: int64(len(p)), scratch: s.Scratch, at: s.end}
	s.end += added.size
	_, err := s.WriteAt(p, added.at)
	return added, err
}
