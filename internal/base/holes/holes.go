// Package holes says when a file's holes can be believed.
package holes

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"unsafe"

	"golang.org/x/sys/unix"
)

// AsZeros is the flag with which a reader opens a volume's file to see its holes. It thereby says that it takes
// them for zeros, and not for "unchanged". On a descriptor that only reads, the flag has no other effect anywhere.
const AsZeros = unix.O_DSYNC

// These are from linux/magic.h. Package unix has them only on Linux, and the SDK also builds on macOS.
const (
	ext4Magic  = 0xEF53
	xfsMagic   = 0x58465342
	tmpfsMagic = 0x01021994
)

// CheckExact returns an error unless a file has data in just those blocks that were written.
// It cannot tell whether the file is a copy of another.
func CheckExact(file *os.File, block int64) error {
	var stat unix.Stat_t
	var system unix.Statfs_t
	if err := errors.Join(unix.Fstat(int(file.Fd()), &stat), unix.Fstatfs(int(file.Fd()), &system)); err != nil {
		return err
	}
	isKnownExact := system.Type == ext4Magic || system.Type == xfsMagic
	if isKnownExact && int64(system.Bsize) > block {
		return fmt.Errorf("its file system has blocks of %d bytes", system.Bsize)
	}
	if isKnownExact {
		return checkNotPreallocated(file)
	}
	if int64(stat.Blksize) > block {
		return fmt.Errorf("its file system has blocks or pages of %d bytes", stat.Blksize)
	}
	trial, err := createBeside(file)
	if err != nil && system.Type == tmpfsMagic { // such as a memfd. Its pages are small, and it does not compress.
		return nil
	}
	if err != nil {
		return fmt.Errorf("its file system cannot be tried out: %w", err)
	}
	defer trial.Close()
	return errors.Join(tryOut(trial, block), checkNotPreallocated(file))
}

// createBeside returns a file with no name on the same file system.
func createBeside(file *os.File) (*os.File, error) {
	path, err := filepath.EvalSymlinks(file.Name())
	if err != nil {
		return nil, err
	}
	trial, err := os.CreateTemp(filepath.Dir(path), ".tidemark-*")
	if err == nil {
		_ = os.Remove(trial.Name()) // at worst one block stays
	}
	return trial, err
}

// tryOut writes one block of zeros between two holes, which have room for huge pages.
func tryOut(trial *os.File, block int64) error {
	const size = 4 << 20
	if err := trial.Truncate(size); err != nil {
		return err
	}
	if _, err := trial.WriteAt(make([]byte, block), block); err != nil {
		return err
	}
	if err := trial.Sync(); err != nil { // a file system that compresses drops the zeros only now
		return err
	}
	start, startErr := trial.Seek(0, unix.SEEK_DATA)
	end, endErr := trial.Seek(block, unix.SEEK_HOLE)
	if errors.Join(startErr, endErr) != nil || start != block || end != 2*block {
		return errors.New("its file system does not keep a block of written zeros between two holes")
	}
	return nil
}

// checkNotPreallocated refuses room that is allocated and not written. Such a block shows as data once anybody has
// read it, and ext4 may fill it with zeros when its neighbours are written.
func checkNotPreallocated(file *os.File) error {
	found, err := hasUnwritten(file, 0)
	if found { // Blocks that are on their way to the disk look the same.
		found, err = hasUnwritten(file, fiemapSync)
	}
	if found {
		return errors.New("it is preallocated, so its holes may show as written zeros")
	}
	return err
}

// These are from linux/fiemap.h.
const (
	fiemapRequest   = 0xC020660B
	fiemapSync      = 0x1
	fiemapUnwritten = 0x800
)

type fiemap struct {
	start, length           uint64
	flags, mapped, count, _ uint32
	extents                 [256]struct {
		logical, _, length, _, _ uint64
		flags, _, _, _           uint32
	}
}

func hasUnwritten(file *os.File, flags uint32) (bool, error) {
	info, err := file.Stat()
	if err != nil {
		return false, err
	}
	size := uint64(info.Size())
	for at := uint64(0); at < size; {
		m := fiemap{start: at, length: size - at, flags: flags}
		m.count = uint32(len(m.extents))
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, file.Fd(), fiemapRequest, uintptr(unsafe.Pointer(&m)))
		switch {
		case errno == unix.EOPNOTSUPP, errno == unix.ENOTTY: // it has no extents, as in tmpfs
			return false, nil
		case errno != 0:
			return false, fmt.Errorf("listing its extents: %w", errno)
		case m.mapped == 0:
			return false, nil
		}
		for _, e := range m.extents[:m.mapped] {
			if e.flags&fiemapUnwritten != 0 {
				return true, nil
			}
			at = e.logical + e.length
		}
	}
	return false, nil
}
