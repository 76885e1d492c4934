package fusedev

import (
	"errors"
	"hash/crc32"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// A spillFile has the parked writes, so that they take no memory. It has no name, because the kernel
// gives the next server the same requests again.
type spillFile struct {
	dir   string
	admit func(bytes int64) (end func(), err error) // as FileSystem.AdmitSpill

	mu   sync.Mutex
	file *os.File // nil until it is needed
	end  int64
	free []int64 // the offsets of the places that are not in use
}

// A spilled is one request in a spillFile.
type spilled struct {
	from   *spillFile
	offset int64
	length int
	sum    uint32
}

func (f *spillFile) put(request []byte) (*spilled, error) {
	end, err := f.admit(int64(len(request)))
	if err != nil {
		return nil, err
	}
	defer end()
	offset, err := f.findPlace()
	if err != nil {
		return nil, err
	}
	s := &spilled{from: f, offset: offset, length: len(request), sum: crc32.ChecksumIEEE(request)}
	_, err = f.file.WriteAt(request, offset)
	if err != nil {
		s.remove()
		return nil, err
	}
	return s, nil
}

func (f *spillFile) findPlace() (offset int64, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.file == nil {
		f.file, err = os.CreateTemp(f.dir, "writes-")
		if err != nil {
			return 0, err
		}
		_ = os.Remove(f.file.Name()) // if this fails, a file of holes is left behind
	}
	if len(f.free) == 0 {
		f.free = append(f.free, f.end)
		f.end += requestBufferSize
	}
	last := len(f.free) - 1
	offset = f.free[last]
	f.free = f.free[:last]
	return offset, nil
}

// read returns the request, in the buffer.
func (s *spilled) read(buffer []byte) ([]byte, error) {
	request := buffer[:s.length]
	_, err := s.from.file.ReadAt(request, s.offset)
	if err == nil && crc32.ChecksumIEEE(request) != s.sum {
		err = errors.New("it does not match its checksum")
	}
	return request, err
}

func (s *spilled) remove() {
	f := s.from
	// This only frees space, so it does not matter if the file system cannot do it.
	_ = unix.Fallocate(int(f.file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, s.offset, requestBufferSize)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.free = append(f.free, s.offset)
}
