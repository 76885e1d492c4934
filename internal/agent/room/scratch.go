package room

import (
	"os"
	"sync"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/base/shortage"
	"github.com/tidemark/tidemark/layer"
)

// A Scratch is a file for layer.Builder.NewSpareScratch. It takes only room that nobody needs, and
// is emptied as soon as somebody does.
type Scratch struct {
	disk  *Disk
	bytes atomic.Int64

	mu   sync.RWMutex
	file *os.File // nil once it has been given up
}

// NewScratch takes over an empty file that has no name. If that is nil, the Scratch keeps nothing.
func (d *Disk) NewScratch(file *os.File) *Scratch {
	s := &Scratch{disk: d, file: file}
	d.scratches.Store(s, nil)
	return s
}

// WriteAt implements io.WriterAt, for a range that has not been written yet.
func (s *Scratch) WriteAt(p []byte, offset int64) (int, error) {
	end, fits := s.disk.beginSpareWrite(int64(len(p)))
	defer end()
	if !fits {
		return 0, layer.ErrNotKept
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.file == nil {
		return 0, layer.ErrNotKept
	}
	n, err := s.file.WriteAt(p, offset)
	s.bytes.Add(int64(n))
	s.disk.scratchBytes.Add(int64(n))
	if shortage.Caused(err) {
		return n, layer.ErrNotKept
	}
	return n, err
}

// ReadAt implements io.ReaderAt.
func (s *Scratch) ReadAt(p []byte, offset int64) (int, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.file == nil {
		return 0, layer.ErrNotKept
	}
	return s.file.ReadAt(p, offset)
}

// giveUp returns how many bytes it has freed.
func (s *Scratch) giveUp() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.file != nil {
		_ = s.file.Truncate(0) // some file systems would free a closed file only later
		_ = s.file.Close()
		s.file = nil
	}
	freed := s.bytes.Swap(0)
	s.disk.scratchBytes.Add(-freed)
	return freed
}

// Close frees the file.
func (s *Scratch) Close() error {
	s.giveUp()
	s.disk.scratches.Delete(s)
	return nil
}
