package layer

import "io"

// Scratch is an empty temporary file. A layer's scratch files get its compressed
// chunks, and 0.4% of the size of all others, which are read from their Input again.
type Scratch interface {
	io.ReaderAt
	io.WriterAt
}

// A spool is a Scratch that one worker appends to.
type spool struct {
	Scratch
	end int64
}

func (s *spool) reserve(n int64) int64 {
	s.end += n
	return s.end - n
}

func (s *spool) add(p []byte) (segment, error) {
	added := segment{size: int64(len(p)), scratch: s.Scratch, at: s.reserve(int64(len(p)))}
	_, err := s.WriteAt(p, added.at)
	return added, err
}
