// Package dirs locks directories, and makes changes to them outlast a power cut.
package dirs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/google/renameio/v2"
)

// Lock creates a directory if necessary, and locks it until the returned file is closed. If it is
// already locked, the error says that it is in use by rival, such as "another store".
func Lock(path, rival string) (*os.File, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(dir.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		dir.Close()
		return nil, fmt.Errorf("%s is in use by %s; stop that one or choose another directory (%w)", path, rival, err)
	}
	return dir, nil
}

// Unlock ends a Lock at once. Closing alone would leave it with any child that is between its fork and its exec.
func Unlock(dir *os.File) error {
	return errors.Join(syscall.Flock(int(dir.Fd()), syscall.LOCK_UN), dir.Close())
}

// Sync makes the names in a directory durable.
func Sync(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// WriteFile replaces a file durably and in one step. Only its owner can read a new one.
func WriteFile(path string, data []byte) error {
	old, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err == nil {
		defer old.Close() // see Remove
	}
	dir := filepath.Dir(path)
	if err := renameio.WriteFile(path, data, 0o600, renameio.WithTempDir(dir)); err != nil {
		return err
	}
	return Sync(dir)
}

// LockSoon is Lock for a directory that its owner may just have given up. The lock can
// outlast the owner's Close, because a child that is being started shares it until its exec.
func LockSoon(path, rival string) (*os.File, error) {
	deadline := time.Now().Add(time.Second)
	for {
		dir, err := Lock(path, rival)
		if !errors.Is(err, syscall.EWOULDBLOCK) || time.Now().After(deadline) {
			return dir, err
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// Make makes a directory and its parents so that they outlast a power cut.
func Make(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := Make(filepath.Dir(dir)); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	return Sync(filepath.Dir(dir))
}

// Remove deletes a file durably, and keeps the file open until the deletion is synced, so that its
// inode and blocks are not reused before then. On a file system with no journal, a power cut could
// otherwise bring the name back and have it point to another file that has been given the same
// inode. It could also bring the inode back with blocks that another file has taken, and fsck may
// then delete that other file.
func Remove(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := os.Remove(path); err != nil {
		return err
	}
	return errors.Join(Sync(filepath.Dir(path)), file.Sync())
}

// RemoveAll is Remove for a path and all that is below it, if it exists. That takes two syncs for
// each file, so it stops when ctx ends, and can then be called again.
func RemoveAll(ctx context.Context, path string) error {
	info, err := os.Lstat(path)
	switch {
	case errors.Is(err, os.ErrNotExist):
		return nil
	case err != nil:
		return err
	case info.Mode().IsRegular():
		return Remove(path)
	case !info.IsDir():
		return os.Remove(path) // Opening it could block, or reach another file.
	}
	entries, err := os.ReadDir(path)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if err := cmp.Or(RemoveAll(ctx, filepath.Join(path, entry.Name())), ctx.Err()); err != nil {
			return err
		}
	}
	return Remove(path)
}
