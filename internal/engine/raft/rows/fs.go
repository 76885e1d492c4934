package rows

import (
	"io"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/engine/raft/breaker"
)

// fencedFS stops a Pebble instance that could not be closed from touching the files of the instance
// that replaces it. It skips Pebble's own lock, because the engine locks the whole directory.
//
// Pebble copes with a failure to write a table, and with no other. If a write to its manifest
// fails, it calls Fatalf while it holds the lock that scans need to end. If the sync of a directory
// fails, it panics. If Open fails late, it frees caches that a compaction may be using. So fencedFS
// reports none of those failures, and halts the goroutine that has met one.
type fencedFS struct {
	vfs.FS
	breaker *breaker.Breaker
	reads   *readTimer
}

func haltOn(err error, b *breaker.Breaker) {
	if err != nil {
		b.Halt(err)
	}
}

func (fencedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func (fs fencedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs.breaker.Fence()
	f, err := fs.FS.Create(name, category)
	if filepath.Ext(name) == ".sst" {
		if err != nil {
			return nil, err
		}
		return &pacedFile{f, time.Now()}, nil
	}
	haltOn(err, fs.breaker)
	f = haltingFile{f, fs.breaker}
	// For an empty file, such as the one that names its manifest, Pebble syncs only the
	// directory. On a file system with no journal, a power cut would then cost all rows.
	return f, f.Sync()
}

func (fs fencedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	defer fs.reads.end(fs.reads.begin())
	f, err := fs.FS.Open(name, opts...)
	if err != nil {
		return nil, err
	}
	return timedFile{f, fs.reads}, nil
}

func (fs fencedFS) OpenDir(name string) (vfs.File, error) {
	dir, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return haltingFile{dir, fs.breaker}, nil
}

func (fs fencedFS) Link(from, to string) error {
	fs.breaker.Fence()
	return fs.FS.Link(from, to)
}

func (fs fencedFS) Rename(from, to string) error {
	fs.breaker.Fence()
	haltOn(fs.FS.Rename(from, to), fs.breaker)
	return nil
}

func (fs fencedFS) Remove(name string) error {
	fs.breaker.Fence()
	return dirs.Remove(name)
}

// A haltingFile halts the goroutine that fails to write it.
type haltingFile struct {
	vfs.File
	breaker *breaker.Breaker
}

func (f haltingFile) Write(data []byte) (int, error) {
	n, err := f.File.Write(data)
	haltOn(err, f.breaker)
	return n, nil
}

func (f haltingFile) Sync() error {
	haltOn(f.File.Sync(), f.breaker)
	return nil
}

func (f haltingFile) Close() error {
	haltOn(f.File.Close(), f.breaker)
	return nil
}
