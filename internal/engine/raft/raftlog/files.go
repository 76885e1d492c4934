package raftlog

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/lni/vfs"

	"github.com/tidemark/tidemark/internal/engine/raft/fuse"
)

// tanFS fences Tan as package rows does Pebble.
type tanFS struct {
	vfs.FS
	fuse *fuse.Fuse
}

func (tanFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func (fs tanFS) Create(name string) (vfs.File, error) {
	fs.fuse.Fence()
	file, err := fs.FS.Create(name)
	if err != nil {
		return nil, err
	}
	return tanFile{file, fs.fuse}, nil
}

// A tanFile is synced when it is closed, because Tan's index may point at its
// last record. Not being an os.File, it also spares us the 64 MiB that Tan
// would reserve at every start.
//
// Its writes halt instead of failing. Tan repairs a torn log by copying it, and
// would rename the copy over the original even if the disk filled up halfway.
type tanFile struct {
	vfs.File
	fuse *fuse.Fuse
}

func (f tanFile) Write(data []byte) (int, error) {
	n, err := f.File.Write(data)
	return n, f.must(err)
}

func (f tanFile) Sync() error  { return f.must(f.File.Sync()) }
func (f tanFile) Close() error { return errors.Join(f.Sync(), f.File.Close()) }

func (f tanFile) must(err error) error {
	if err != nil {
		f.fuse.Halt(errors.Join(err, f.File.Close()))
	}
	return nil
}

// syncLogs syncs what a killed process wrote last. It is still in the page
// cache, and the replica is about to vouch for it.
func syncLogs(dir string) error {
	paths, err := fs.Glob(os.DirFS(dir), "*/*/*.log")
	if err != nil {
		return err
	}
	for _, path := range paths {
		file, err := os.Open(filepath.Join(dir, path))
		if err != nil {
			return err
		}
		if err := errors.Join(file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return nil
}
