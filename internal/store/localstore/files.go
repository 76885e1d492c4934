package localstore

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// sumAttribute holds an object's SHA-256 or, for one made of parts, the SHA-256
// of theirs and then their count in two bytes. It is small enough to fit in the inode.
const sumAttribute = "user.sha256"

// stagingDirs is how many directories new files are spread over. The kernel
// locks a directory while it finds an inode for a file, which can take long.
const stagingDirs = 16

// files keeps each object as a file. Three rules make it safe in a power cut:
//
//  1. A file's bytes and checksum are durable before it gets its name.
//  2. Its key stays locked until the name is durable too.
//  3. An earlier run may have been killed between the two, so a directory and
//     those above it are synced before this run first answers from it.
//
// Directories are never removed, so a PUT or LIST cannot lose one to a DELETE.
type files struct {
	bucket, staging string // directories
	sync            func(*os.File) error

	serial  atomic.Uint64
	seed    maphash.Seed
	keys    [1 << 14]sync.RWMutex
	settled sync.Map // of directories that rule 3 has been applied to
	// broken is set when a name could not be made durable. After a failed
	// sync, a later one that succeeds proves nothing.
	broken atomic.Pointer[error]
}

func openFiles(dir, bucket string, sync func(*os.File) error) (*files, error) {
	f := &files{bucket: filepath.Join(dir, bucket), staging: filepath.Join(dir, ".staging"), sync: sync, seed: maphash.MakeSeed()}
	if err := errors.Join(os.RemoveAll(f.staging), os.Mkdir(f.staging, 0o700), os.MkdirAll(f.bucket, 0o755)); err != nil {
		return nil, err
	}
	scatterSubdirs(f.staging)
	for i := range stagingDirs {
		if err := os.Mkdir(fmt.Sprint(f.staging, "/", i), 0o700); err != nil {
			return nil, err
		}
	}
	// The directories above the bucket may be new too. One that we may not read is not.
	for d := f.bucket; d != "/"; {
		d = filepath.Dir(d)
		if err := f.syncDir(d); err != nil && !errors.Is(err, fs.ErrPermission) {
			return nil, err
		}
	}
	return f, nil
}

// scatterSubdirs asks ext4 to put a directory's subdirectories, and so their
// files' inodes, far apart. Without a journal, it passes over every lately
// freed inode nearby to find one for a new file. It is only a hint.
func scatterSubdirs(path string) {
	const topDir = 0x00020000 // FS_TOPDIR_FL, which is chattr +T
	dir, err := os.Open(path)
	if err != nil {
		return
	}
	defer dir.Close()
	if flags, err := unix.IoctlGetUint32(int(dir.Fd()), unix.FS_IOC_GETFLAGS); err == nil {
		_ = unix.IoctlSetPointerInt(int(dir.Fd()), unix.FS_IOC_SETFLAGS, int(flags|topDir))
	}
}

func (f *files) path(key string) string { return f.bucket + "/" + key }

func (f *files) lock(key string) *sync.RWMutex {
	return &f.keys[maphash.String(f.seed, key)%uint64(len(f.keys))]
}

// openFile is os.OpenFile without the system calls that try to poll the file.
func openFile(path string, flags int) (*os.File, error) {
	for {
		fd, err := unix.Open(path, flags|unix.O_CLOEXEC, 0o644)
		if err == nil {
			return os.NewFile(uintptr(fd), path), nil
		} else if err != unix.EINTR {
			return nil, &fs.PathError{Op: "open", Path: path, Err: err}
		}
	}
}

// put stores what body gives, if accept agrees with its size and checksum.
// Unless it may replace an object, it fails with fs.ErrExist if there is one.
func (f *files) put(key string, body io.Reader, replace bool, accept func(size int64, sum []byte) error) error {
	return f.store(key, replace, func(file *os.File) ([]byte, error) {
		size, sum, err := fill(file, body)
		if err != nil {
			return nil, err
		}
		return sum, accept(size, sum)
	})
}

// store is put for a function that writes the object and returns its checksum.
func (f *files) store(key string, replace bool, write func(*os.File) ([]byte, error)) error {
	file, err := f.create()
	if err != nil {
		return err
	}
	defer unix.Unlink(file.Name()) // the next start removes whatever is left
	err = f.stage(file, write)
	file.Close()
	if err != nil {
		return err
	}
	return f.publish(file.Name(), key, replace)
}

// create returns a new file in a staging directory.
func (f *files) create() (*os.File, error) {
	serial := f.serial.Add(1)
	return openFile(fmt.Sprint(f.staging, "/", serial%stagingDirs, "/", serial), unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL)
}

var buffers = sync.Pool{New: func() any { return new([64 << 10]byte) }}

func fill(file *os.File, body io.Reader) (size int64, sum []byte, err error) {
	buffer := buffers.Get().(*[64 << 10]byte)
	defer buffers.Put(buffer)
	hash := sha256.New()
	size, err = io.CopyBuffer(io.MultiWriter(file, hash), body, buffer[:])
	return size, hash.Sum(nil), err
}

func (f *files) stage(file *os.File, write func(*os.File) ([]byte, error)) error {
	sum, err := write(file)
	if err != nil {
		return err
	}
	if err := unix.Fsetxattr(int(file.Fd()), sumAttribute, sum, 0); err != nil {
		return fmt.Errorf("record the checksum: %w", err)
	}
	return f.sync(file)
}

func (f *files) publish(staged, key string, replace bool) error {
	lock := f.lock(key)
	lock.Lock()
	defer lock.Unlock()

	// Renames between directories share one lock for the whole file system. Links do not.
	name := unix.Link
	if replace {
		name = unix.Rename
	}
	path := f.path(key)
	dir := filepath.Dir(path)
	err := name(staged, path)
	if err == unix.ENOENT {
		f.settled.Delete(dir) // in case someone removed it by hand
		if err = os.MkdirAll(dir, 0o755); err == nil {
			err = name(staged, path)
		}
	}
	switch err {
	case nil:
		if err := f.syncDir(dir); err != nil {
			f.settled.Delete(dir)
			return err
		}
		return f.settle(dir)
	case unix.EEXIST:
		if err := f.settle(dir); err != nil {
			return err
		}
		return fs.ErrExist
	}
	return fmt.Errorf("name %s: %w", path, err)
}

// settle applies rule 3 to a directory.
func (f *files) settle(dir string) error {
	if err := f.broken.Load(); err != nil {
		return *err
	}
	if _, done := f.settled.Load(dir); done {
		return nil
	}
	for d := dir; len(d) >= len(f.bucket); d = filepath.Dir(d) {
		if err := f.syncDir(d); err != nil {
			return err
		}
	}
	f.settled.Store(dir, true)
	return nil
}

func (f *files) syncDir(path string) error {
	dir, err := openFile(path, unix.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	defer dir.Close()
	if err := f.sync(dir); err != nil {
		err = fmt.Errorf("sync %s: %w; check the disk, then restart the store", path, err)
		f.broken.Store(&err)
		return err
	}
	return nil
}

// An object is an open file that is known to be durable.
type object struct {
	*os.File
	info fs.FileInfo
	sum  []byte // nil if the file was put there by hand
}

// open fails with fs.ErrNotExist if the key has no object.
func (f *files) open(key string) (object, error) {
	lock := f.lock(key)
	lock.RLock()
	defer lock.RUnlock()

	path := f.path(key)
	file, err := openFile(path, unix.O_RDONLY)
	if errors.Is(err, syscall.ENOTDIR) {
		return object{}, fs.ErrNotExist
	} else if err != nil {
		return object{}, err
	}
	o := object{File: file}
	if o.info, err = file.Stat(); err == nil && o.info.IsDir() {
		err = fs.ErrNotExist
	}
	if err == nil {
		err = f.settle(filepath.Dir(path))
	}
	if err != nil {
		file.Close()
		return object{}, err
	}
	o.sum = readSum(file)
	return o, nil
}

func readSum(file *os.File) []byte {
	sum := make([]byte, sha256.Size+2)
	n, err := unix.Fgetxattr(int(file.Fd()), sumAttribute, sum)
	if err != nil || n != sha256.Size && n != len(sum) {
		return nil
	}
	return sum[:n]
}

// remove succeeds if the key has no object afterwards.
func (f *files) remove(key string) error {
	switch err := unix.Unlink(f.path(key)); err {
	case nil, unix.ENOENT, unix.ENOTDIR, unix.EISDIR:
		return nil
	default:
		return fmt.Errorf("remove %s: %w", key, err)
	}
}
