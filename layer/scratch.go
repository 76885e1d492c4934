package layer

import (
	"io"
	"sync"
)

// Scratch is an empty temporary file. A layer's scratch files get its compressed
// chunks, and 0.4% of the size of all others, which are read from their Input again.
type Scratch interface {
	io.ReaderAt
	io.WriterAt
}

// A spool is a Scratch that one worker at a time appends to.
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

// spools gives each busy worker a file of its own, because the kernel takes
// the writes to one file one at a time, and slower than all cores compress.
type spools struct {
	mu     sync.Mutex
	create func() (Scratch, error)
	idle   []*spool
}

// lend calls use with a spool that nobody else has meanwhile.
func (all *spools) lend(use func(*spool) error) error {
	s, err := all.take()
	if err != nil {
		return err
	}
	err = use(s)
	all.mu.Lock()
	defer all.mu.Unlock()
	all.idle = append(all.idle, s)
	return err
}

func (all *spools) take() (*spool, error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if last := len(all.idle) - 1; last >= 0 {
		s := all.idle[last]
		all.idle = all.idle[:last]
		return s, nil
	}
	scratch, err := all.create()
	return &spool{Scratch: scratch}, err
}
