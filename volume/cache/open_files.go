package cache

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A file is kept open for openFileLife. If somebody else deletes it, its room is free only after that.
	openFileLife = 500 * time.Millisecond
	maxOpenFiles = 256
)

// openFiles keeps the descriptors of segments that have just been used, because opening one costs as much as reading a chunk from it.
// It bypasses package os, which makes five more system calls to open a file.
type openFiles struct {
	mu    sync.Mutex
	files map[segmentID]*openFile
}

type segmentID struct {
	object objectID
	number int64
}

type openFile struct {
	fd    int
	users int // openFiles is one of them while it lists the file
}

// use calls do with a descriptor of the file that has a segment's path now. With create, it makes that file if there is none.
func (o *openFiles) use(id segmentID, path func() string, create bool, do func(fd int, stat *unix.Stat_t) error) error {
	var stat unix.Stat_t
	f := o.find(id)
	if f != nil && (unix.Fstat(f.fd, &stat) != nil || stat.Nlink == 0) {
		o.drop(id, f)
		o.release(f)
		f = nil
	}
	if f != nil {
		defer o.release(f)
		return do(f.fd, &stat)
	}
	f, isWritable, err := openSegment(path(), create)
	if err != nil {
		return err
	}
	defer o.release(f)
	if err := unix.Fstat(f.fd, &stat); err != nil {
		return err
	}
	if isWritable {
		o.keep(id, f)
	}
	return do(f.fd, &stat)
}

func openSegment(path string, create bool) (f *openFile, isWritable bool, err error) {
	fd, err := unix.Open(path, unix.O_RDWR|unix.O_CLOEXEC, 0)
	isWritable = err == nil || create
	switch {
	case err == unix.ENOENT && create: // O_CREAT locks the whole directory, even if the file exists
		fd, err = unix.Open(path, unix.O_RDWR|unix.O_CLOEXEC|unix.O_CREAT, 0o600)
	case err != unix.ENOENT && !isWritable: // a disk that has failed is often read-only
		fd, err = unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	}
	return &openFile{fd: fd, users: 1}, isWritable, err
}

func (o *openFiles) find(id segmentID) *openFile {
	o.mu.Lock()
	defer o.mu.Unlock()
	f := o.files[id]
	if f != nil {
		f.users++
	}
	return f
}

func (o *openFiles) keep(id segmentID, f *openFile) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.files[id] != nil || len(o.files) >= maxOpenFiles {
		return
	}
	if o.files == nil {
		o.files = map[segmentID]*openFile{}
	}
	o.files[id] = f
	f.users++
	time.AfterFunc(openFileLife, func() { o.drop(id, f) })
}

// drop stops listing a file, unless that has been done.
func (o *openFiles) drop(id segmentID, f *openFile) {
	o.mu.Lock()
	isListed := o.files[id] == f
	if isListed {
		delete(o.files, id)
	}
	o.mu.Unlock()
	if isListed {
		o.release(f)
	}
}

// dropAll closes the files that are not in use now, so that those which have been deleted free their room.
func (o *openFiles) dropAll() {
	o.mu.Lock()
	files := o.files
	o.files = nil
	o.mu.Unlock()
	for _, f := range files {
		o.release(f)
	}
}

func (o *openFiles) release(f *openFile) {
	o.mu.Lock()
	f.users--
	isLast := f.users == 0
	o.mu.Unlock()
	if isLast {
		unix.Close(f.fd)
	}
}
