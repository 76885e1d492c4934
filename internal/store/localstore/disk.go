package localstore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A disk makes what was written durable. Tests have one that simulates power cuts.
type disk interface {
	sync(*os.File) error
	// syncData is sync without the file's times and attributes.
	syncData(*os.File) error
	// syncAll syncs the whole file system. That is cheap for each file, but it
	// floods the disk, and can wait minutes for what other programs have written.
	syncAll() error
	// disown must be called after a file is removed and before it is closed, since the close frees
	// its blocks.
	disown(*os.File)
	// cache returns a name for the page cache that holds unsynced writes. As long as the name stays
	// the same, no such write has been lost. It is empty if that cannot be known.
	cache() string
}

// realDisk is the file system that a directory is on.
type realDisk struct {
	root      *os.File
	noJournal bool // it is ext4, and is not known to have a journal
}

func diskOf(root *os.File) realDisk {
	var system unix.Statfs_t
	var stat unix.Stat_t
	err := errors.Join(unix.Fstatfs(int(root.Fd()), &system), unix.Fstat(int(root.Fd()), &stat))
	if err != nil || system.Type != unix.EXT4_SUPER_MAGIC {
		return realDisk{root: root}
	}
	device, _ := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(stat.Dev), unix.Minor(stat.Dev)))
	journals, _ := filepath.Glob("/proc/fs/jbd2/" + filepath.Base(device) + "-*")
	return realDisk{root: root, noJournal: len(journals) == 0}
}

func (realDisk) sync(f *os.File) error     { return f.Sync() }
func (realDisk) syncData(f *os.File) error { return unix.Fdatasync(int(f.Fd())) }

func (d realDisk) syncAll() error {
	// Without a journal, ext4 writes its last metadata after syncfs has
	// flushed the disk's cache. The fsync flushes it again.
	return errors.Join(unix.Syncfs(int(d.root.Fd())), d.root.Sync())
}

// disown syncs a removed file. Without a journal, ext4 can reuse a removed file's blocks while the
// inode on disk still claims them. After a power cut, e2fsck copies such blocks for each file that
// claims them, and can put the copy on top of a file that it has not scanned yet.
func (d realDisk) disown(f *os.File) {
	if d.noJournal && hasBlocks(f) {
		_ = f.Sync() // the file is gone either way
	}
}

// hasBlocks reports whether a file's first bytes have been allocated blocks on the disk.
func hasBlocks(f *os.File) bool {
	const fiemap, delayed = 0xc020660b, 4 // FS_IOC_FIEMAP and FIEMAP_EXTENT_DELALLOC
	request := struct {
		_, length           uint64
		_, found, wanted, _ uint32
		_                   [5]uint64 // the extent's place
		flags               uint32
		_                   [3]uint32
	}{length: blockSize, wanted: 1}
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, f.Fd(), fiemap, uintptr(unsafe.Pointer(&request)))
	return errno != 0 || request.found > 0 && request.flags&delayed == 0
}

// cachedHere are the file systems that keep unsynced writes for as long as they stay mounted.
var cachedHere = []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.TMPFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC}

func (d realDisk) cache() string {
	var system unix.Statfs_t
	var mount unix.Statx_t
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	err = errors.Join(err,
		unix.Fstatfs(int(d.root.Fd()), &system),
		unix.Statx(int(d.root.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_MNT_ID_UNIQUE, &mount)) // since Linux 6.8
	if err != nil || mount.Mask&unix.STATX_MNT_ID_UNIQUE == 0 || !slices.Contains(cachedHere, uint32(system.Type)) {
		return ""
	}
	return fmt.Sprintf("mount %d of boot %s", mount.Mnt_id, boot)
}

// A guardedDisk fails every sync after one has failed, because the kernel may
// have dropped what it could not write, and a later success would prove nothing.
type guardedDisk struct {
	disk
	onFailure func()
	broken    atomic.Pointer[error]
}

func (d *guardedDisk) err() error {
	if err := d.broken.Load(); err != nil {
		return *err
	}
	return nil
}

func (d *guardedDisk) note(what string, err error) error {
	if err != nil {
		d.broken.CompareAndSwap(nil, new(fmt.Errorf("sync %s: %v; check the disk, then restart the store", what, err)))
		d.onFailure()
	}
	return d.err()
}

func (d *guardedDisk) sync(f *os.File) error     { return d.note(f.Name(), d.disk.sync(f)) }
func (d *guardedDisk) syncData(f *os.File) error { return d.note(f.Name(), d.disk.syncData(f)) }
func (d *guardedDisk) syncAll() error            { return d.note("the file system", d.disk.syncAll()) }

func (d *guardedDisk) syncDir(path string) error {
	dir, err := openFile(path, unix.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	defer dir.Close()
	return d.sync(dir)
}
