package localstore

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// sumAttribute holds an object's SHA-256. It is small enough to fit in the inode.
const sumAttribute = "user.sha256"

// stagingDirs is how many directories new files are spread over. The kernel
// locks a directory while it finds an inode for a file, which can take long.
const stagingDirs = 16

// maxLogged is the size up to which an object goes through the log.
const maxLogged = 128 << 10

// files keeps each object as a file, and has two ways to make it survive a power cut. A large
// object is synced directly:
//
//  1. A file's bytes and checksum are durable before it gets its name.
//  2. Its key stays locked until the name is durable too.
//  3. An earlier run may have been killed between those two steps, so a directory and
//     its parents are synced before this run first answers from it.
//
// A small object is written to a log instead. Most are removed before their file ever reaches the
// disk:
//
//  4. Its directory is durable before its log record is, and the record is durable
//     before the file gets its name.
//  5. A record stays in the log until its file, or the file's absence, is durable.
//  6. Before a key that has records is synced directly, it gets a record that cancels them.
//
// One rule applies to both. On ext4 without a journal, a new directory may reuse the inode of a
// removed file, and e2fsck then gives the directory the first name that it finds for that inode:
//
//  7. Before a new directory is relied on, all earlier removals are durable.
//
// Directories are never removed, so a DELETE cannot take one away from a PUT or LIST.
type files struct {
	bucket, staging string // directories
	disk            *guardedDisk
	log             *log

	serial      atomic.Uint64
	seed        maphash.Seed
	keys        [1 << 14]sync.RWMutex
	durableDirs sync.Map      // the set of directories to which rule 3 has been applied
	removing    chan struct{} // bounds the removals under way
	sawDiskFull atomic.Bool   // a write has found the disk full

	// These three fields implement rule 7.
	dirsWithRemovals sync.Map // the set of directories from which names have been removed
	dirsMu           sync.Mutex
	newDirs          bool
}

func openFiles(dir, bucket string, d disk) (_ *files, err error) {
	f := &files{bucket: filepath.Join(dir, bucket), staging: filepath.Join(dir, ".staging"), seed: maphash.MakeSeed()}
	f.removing = make(chan struct{}, parallelSyncs)
	f.disk = &guardedDisk{disk: d, onFailure: f.distrustCache}
	f.newDirs = true // an earlier run may have made some
	if err := errors.Join(os.MkdirAll(f.bucket, 0o755), f.emptyStaging()); err != nil {
		return nil, err
	}
	f.log, err = openLog(filepath.Join(dir, ".log"), f.disk)
	if err != nil {
		return nil, err
	}
	f.dirsWithRemovals.Store(f.log.dir, true)
	for _, s := range f.log.list() {
		for dir := range s.names {
			f.dirsWithRemovals.Store(filepath.Clean(f.path(dir)), true)
		}
	}
	// The directories above the bucket may be new too. If we may not read one, we did not create
	// it.
	for d := f.bucket; d != "/"; {
		d = filepath.Dir(d)
		if err := f.disk.syncDir(d); err != nil && !errors.Is(err, fs.ErrPermission) {
			return nil, err
		}
	}
	return f, f.recover()
}

// emptyStaging keeps the directories, because one that is gone cannot be synced for rule 7.
func (f *files) emptyStaging() error {
	if err := os.MkdirAll(f.staging, 0o700); err != nil {
		return err
	}
	scatterSubdirs(f.staging)
	for i := range stagingDirs {
		dir := fmt.Sprint(f.staging, "/", i)
		f.dirsWithRemovals.Store(dir, true)
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return err
		}
		left, err := os.ReadDir(dir)
		for _, entry := range left {
			err = errors.Join(err, f.takeName(filepath.Join(dir, entry.Name()), os.Remove))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// scatterSubdirs asks ext4 to put a directory's subdirectories, and so their files' inodes, far
// apart. Without a journal, ext4 has to skip every recently freed inode nearby to find one for a
// new file. It is only a hint.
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

// A condition says what a key must hold for a write to go ahead. The zero value
// asks for no object.
type condition struct {
	replace bool   // the key may have an object
	etag    string // if not empty, the key must have an object with this ETag
}

// errStale means that an object does not have the ETag that a write asked for.
var errStale = errors.New("the object has another ETag")

// put stores the body, which should have size bytes, unless accept rejects its actual size and
// checksum. It fails as mayWrite does if the condition does not hold.
func (f *files) put(key string, body io.Reader, size int64, when condition, accept func(size int64, sum []byte) error) error {
	if size > maxLogged || len(f.log.list()) >= maxSegments {
		return f.store(key, when, func(file *os.File) ([]byte, error) {
			size, sum, err := fill(file, body)
			if err != nil {
				return nil, err
			}
			return sum, accept(size, sum)
		})
	}
	buffer := bodies.Get().(*bytes.Buffer)
	defer bodies.Put(buffer)
	buffer.Reset()
	if _, err := buffer.ReadFrom(io.LimitReader(body, size+1)); err != nil {
		return err
	}
	data := buffer.Bytes()
	sum := sha256.Sum256(data)
	if err := accept(int64(len(data)), sum[:]); err != nil {
		return err
	}
	return f.stage(writing(data, sum), func(staged *os.File) error { return f.publishLogged(staged.Name(), key, data, when) })
}

var bodies = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// A writer writes an object to a file and returns its checksum.
type writer func(*os.File) ([]byte, error)

func writing(data []byte, sum [sha256.Size]byte) writer {
	return func(file *os.File) ([]byte, error) {
		_, err := file.Write(data)
		return sum[:], err
	}
}

// store is put for a large object, which is synced directly.
func (f *files) store(key string, when condition, write writer) error {
	return f.stage(write, func(staged *os.File) error {
		// This bypasses the guardedDisk, because a failure here affects only a file that has no
		// name yet.
		if err := f.disk.disk.sync(staged); err != nil {
			return err
		}
		return f.publishSynced(staged.Name(), key, when)
	})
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

// stage writes a new file and its checksum in a staging directory, and calls publish to give it its
// name.
func (f *files) stage(write writer, publish func(*os.File) error) (err error) {
	defer func() {
		if diskFull(err) {
			f.sawDiskFull.Store(true)
		}
	}()
	file, err := f.create()
	if err != nil {
		return err
	}
	defer func() {
		_ = unix.Unlink(file.Name()) // the next start removes whatever is left
		if err != nil {
			f.disk.disown(file)
		}
		file.Close()
	}()
	sum, err := write(file)
	if err != nil {
		return err
	}
	if err := unix.Fsetxattr(int(file.Fd()), sumAttribute, sum, 0); err != nil {
		return fmt.Errorf("record the checksum: %w", err)
	}
	return publish(file)
}

func diskFull(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }

func (f *files) publishLogged(staged, key string, data []byte, when condition) error {
	lock := f.lock(key)
	lock.Lock()
	defer lock.Unlock()
	if err := f.mayWrite(key, when); err != nil {
		return err
	}
	if err := f.provideDir(filepath.Dir(f.path(key))); err != nil {
		return err
	}
	if err := f.log.append(stored, key, data).wait(); err != nil {
		return err
	}
	return f.name(staged, key, when.replace)
}

func (f *files) publishSynced(staged, key string, when condition) error {
	lock := f.lock(key)
	lock.Lock()
	defer lock.Unlock()
	if err := f.mayWrite(key, when); err != nil {
		return err
	}
	dir := filepath.Dir(f.path(key))
	if f.log.mentions(key) { // rule 6
		if err := errors.Join(f.syncFile(key), f.syncNames(dir)); err != nil {
			return err
		}
		if err := f.log.append(synced, key, nil).wait(); err != nil {
			return err
		}
	}
	if err := f.name(staged, key, when.replace); err != nil {
		return err
	}
	return f.syncNames(dir)
}

// mayWrite checks a write's condition, and fails with fs.ErrExist, fs.ErrNotExist
// or errStale. The caller keeps the key locked until the write is durable.
func (f *files) mayWrite(key string, when condition) error {
	if when.etag != "" {
		return f.hasETag(key, when.etag)
	}
	if when.replace {
		return nil
	}
	var stat unix.Stat_t
	path := f.path(key)
	if err := unix.Lstat(path, &stat); err == unix.ENOENT {
		return nil
	} else if err != nil {
		return &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return cmp.Or(f.makeDurable(filepath.Dir(path)), fs.ErrExist)
}

func (f *files) hasETag(key, want string) error {
	o, err := f.openLocked(key)
	if errors.Is(err, fs.ErrNotExist) {
		return fs.ErrNotExist
	} else if err != nil {
		return err
	}
	defer o.Close()
	if strings.Trim(*etag(o.sum), `"`) != strings.Trim(want, `"`) {
		return errStale
	}
	return nil
}

// name makes a staged file the object of a key.
func (f *files) name(staged, key string, replace bool) error {
	// Renames between directories share one lock for the whole file system. Links do not.
	name := unix.Link
	path := f.path(key)
	if replace {
		name = func(from, to string) error {
			return f.takeName(to, func(to string) error { return unix.Rename(from, to) })
		}
	}
	err := name(staged, path)
	if err == unix.ENOENT {
		err = f.makeDir(filepath.Dir(path))
		if err == nil {
			err = name(staged, path)
		}
	}
	if err != nil {
		return fmt.Errorf("name %s: %w", path, err)
	}
	return nil
}

// provideDir makes a directory if necessary, and makes it durable. That cannot be left to a replay
// of the log: without a journal, an unsynced directory can come back as a file.
func (f *files) provideDir(dir string) error {
	if _, done := f.durableDirs.Load(dir); done {
		return nil
	}
	if info, err := os.Stat(dir); err != nil || !info.IsDir() {
		if err := f.makeDir(dir); err != nil {
			return err
		}
	}
	return f.makeDurable(dir)
}

func (f *files) makeDir(dir string) error {
	f.dirsMu.Lock()
	defer f.dirsMu.Unlock()
	f.durableDirs.Delete(dir) // in case someone removed it by hand
	f.newDirs = true
	return os.MkdirAll(dir, 0o755)
}

// syncRemovals applies rule 7 to the directories made so far.
func (f *files) syncRemovals() error {
	f.dirsMu.Lock()
	defer f.dirsMu.Unlock()
	if !f.newDirs {
		return nil
	}
	var syncs errgroup.Group
	syncs.SetLimit(parallelSyncs)
	for dir := range f.dirsWithRemovals.Range {
		syncs.Go(func() error {
			if err := f.disk.syncDir(dir.(string)); !noFile(err) {
				return err
			}
			return nil
		})
	}
	err := syncs.Wait()
	f.newDirs = err != nil
	return err
}

// noFile reports whether an error says that a path has no file, or cannot have one.
func noFile(err error) bool {
	errno, _ := errors.AsType[unix.Errno](err)
	return slices.Contains([]unix.Errno{unix.ENOENT, unix.ENOTDIR, unix.EISDIR, unix.ENAMETOOLONG, unix.EINVAL}, errno)
}

// syncFile makes the bytes and checksum of a key's file durable, if it has one.
func (f *files) syncFile(key string) error {
	file, err := openFile(f.path(key), unix.O_RDONLY)
	if noFile(err) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	return f.disk.sync(file)
}

// syncNames makes a directory's entries durable, and its parents too. It does nothing if the
// directory does not exist.
func (f *files) syncNames(dir string) error {
	if err := f.disk.syncDir(dir); noFile(err) {
		return f.disk.err()
	} else if err != nil {
		f.durableDirs.Delete(dir)
		return err
	}
	return f.makeDurable(dir)
}

// makeDurable applies rules 3 and 7 to a directory.
func (f *files) makeDurable(dir string) error {
	if err := f.disk.err(); err != nil {
		return err
	}
	if _, done := f.durableDirs.Load(dir); done {
		return nil
	}
	if err := f.syncRemovals(); err != nil {
		return err
	}
	for d := dir; len(d) >= len(f.bucket); d = filepath.Dir(d) {
		if err := f.disk.syncDir(d); err != nil {
			return err
		}
	}
	f.durableDirs.Store(dir, true)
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
	return f.openLocked(key)
}

func (f *files) openLocked(key string) (object, error) {
	path := f.path(key)
	file, err := openFile(path, unix.O_RDONLY)
	if errors.Is(err, syscall.ENOTDIR) {
		return object{}, fs.ErrNotExist
	} else if err != nil {
		return object{}, err
	}
	o := object{File: file}
	o.info, err = file.Stat()
	if err == nil && o.info.IsDir() {
		err = fs.ErrNotExist
	}
	if err == nil {
		err = f.makeDurable(filepath.Dir(path))
	}
	if err != nil {
		file.Close()
		return object{}, err
	}
	o.sum = readSum(file)
	return o, nil
}

func readSum(file *os.File) []byte {
	sum := make([]byte, sha256.Size)
	n, err := unix.Fgetxattr(int(file.Fd()), sumAttribute, sum)
	if err != nil || n != len(sum) {
		return nil
	}
	return sum
}

// remove returns an error for each key that may still have an object.
func (f *files) remove(keys ...string) []error {
	errs := make([]error, len(keys))
	commits := make([]*commit, len(keys))
	var removals sync.WaitGroup
	for i, key := range keys {
		if !validKey(key) {
			continue // no object has it
		}
		f.removing <- struct{}{}
		removals.Go(func() {
			defer func() { <-f.removing }()
			lock := f.lock(key)
			lock.Lock()
			defer lock.Unlock()
			errs[i] = f.unlink(key)
			if errs[i] == nil {
				commits[i] = f.log.append(removed, key, nil)
			}
		})
	}
	removals.Wait()
	// A full disk must not make deletions fail, since they free space. If the log record could not
	// be written, the object may come back after a power cut, which is allowed.
	for _, c := range commits {
		if c == nil {
			continue
		}
		err := c.wait()
		if diskFull(err) {
			f.sawDiskFull.Store(true)
		}
	}
	return errs
}

func (f *files) unlink(key string) error {
	if err := f.takeName(f.path(key), unix.Unlink); err != nil && !noFile(err) {
		return fmt.Errorf("remove %s: %w", key, err)
	}
	return nil
}

// takeName calls take, which removes or replaces the file at a path. It keeps any old file open
// meanwhile, so that it can disown it, and records the directory for rule 7.
func (f *files) takeName(path string, take func(path string) error) error {
	if old, err := openFile(path, unix.O_RDONLY); err == nil {
		defer old.Close()
		defer f.disk.disown(old)
		f.dirsWithRemovals.LoadOrStore(filepath.Dir(path), true)
	}
	return take(path)
}
