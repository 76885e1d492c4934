package raftlog

import (
	"errors"
	"io"
	"os"
	"sync/atomic"
	"syscall"

	"github.com/lni/vfs"
)

// A paddedFile is written over zeros that were written ahead. Most syncs then
// change neither its size nor its blocks, and are spared the file system's own
// writes, each of which waits its turn at the disk (journal/log-sync.md). After
// a crash, Tan drops the zeros as it would a torn record.
type paddedFile struct {
	*os.File
	size   atomic.Int64 // without the zeros
	padded int64
}

var zeros [256 << 10]byte

func (f *paddedFile) Write(data []byte) (int, error) {
	n, err := f.File.Write(data)
	if size := f.size.Add(int64(n)); err == nil && size >= f.padded {
		_, err = f.WriteAt(zeros[:], size)
		f.padded = size + int64(len(zeros))
	}
	return n, err
}

func (f *paddedFile) Sync() error { return syscall.Fdatasync(int(f.Fd())) }

func (f *paddedFile) Close() error {
	return errors.Join(f.Truncate(f.size.Load()), f.File.Sync(), f.File.Close())
}

// unpadded reads a paddedFile as far as it had been written when it was opened.
type unpadded struct {
	vfs.File
	written *io.SectionReader
}

func (f unpadded) Read(data []byte) (int, error) { return f.written.Read(data) }

func (f unpadded) Seek(offset int64, whence int) (int64, error) {
	return f.written.Seek(offset, whence)
}
