// Package kvfile keeps a small map in one append-only file, for one process at a time. The SDK's
// token journal is stored in one.
//
// Each change is a line with a checksum, a key, and the value or nothing. A line starts with a
// newline rather than ending with one, so a torn write damages only its own line.
package kvfile

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/tidemark/tidemark/internal/base/dirs"
)

// ErrInUse means that a living process has the file open.
var ErrInUse = errors.New("another process is using it")

// slack is how many outdated lines a file may have beyond its live ones.
const slack = 4096

// A File is safe for concurrent use. Keys have no white space, and values
// are not empty and have no newline.
type File struct {
	path string
	sync func(*os.File) error

	mu      sync.Mutex
	file    *os.File // nil once closed
	entries map[string][]byte
	id      string // see ID
	changes int64
	synced  int64 // the last change that is durable
	syncing bool
	idle    sync.Cond // signalled when a sync ends
	lines   int
	suspect bool // a write or a sync failed, so the file may lack any change
}

// Open makes the file if there is none, and locks it until Close or the end
// of the process.
func Open(path string) (*File, error) {
	file, err := lock(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	if err == nil {
		err = dirs.Sync(filepath.Dir(path))
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	l := &File{path: path, sync: (*os.File).Sync, file: file, entries: map[string][]byte{}}
	l.idle.L = &l.mu
	l.load(data)
	if err := l.identify(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return l, nil
}

// Read returns the map in a file without locking it, so it may be out of date at once.
func Read(path string) (map[string][]byte, error) {
	data, err := os.ReadFile(path)
	l := &File{entries: map[string][]byte{}}
	l.load(data)
	delete(l.entries, identityKey)
	return l.entries, err
}

func (l *File) load(data []byte) {
	for line := range bytes.SplitSeq(data, []byte("\n")) {
		sum, change, _ := bytes.Cut(line, []byte(" "))
		if key, value, _ := bytes.Cut(change, []byte(" ")); string(sum) == checksum(change) {
			l.apply(string(key), value)
		}
	}
}

// lock opens and locks the file at path. It tries again if the file's last owner removed or
// replaced it just as it was being opened.
func lock(path string) (*os.File, error) {
	for {
		file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
		if err != nil {
			return nil, err
		}
		if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
			file.Close()
			if errors.Is(err, syscall.EWOULDBLOCK) {
				err = ErrInUse
			}
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		locked, err := file.Stat()
		if err != nil {
			return nil, errors.Join(err, file.Close())
		}
		if named, err := os.Stat(path); err == nil && os.SameFile(locked, named) {
			return file, nil
		}
		file.Close()
	}
}

func checksum(change []byte) string { return fmt.Sprintf("%08x", crc32.ChecksumIEEE(change)) }

func appendLine(to []byte, key string, value []byte) []byte {
	change := fmt.Appendf(nil, "%s %s", key, value)
	return fmt.Appendf(to, "\n%s %s", checksum(change), change)
}

func (l *File) apply(key string, value []byte) {
	l.lines++
	if len(value) == 0 {
		delete(l.entries, key)
	} else {
		l.entries[key] = value
	}
}

// Entries returns a copy of the map.
func (l *File) Entries() map[string][]byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.entries)
}

// Has reports whether there is an entry for a key.
func (l *File) Has(key string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.entries[key] != nil
}

// Set changes an entry, or removes it if value is nil. The change survives a crash of the process
// at once, but survives a power cut only after Sync. If the write fails, Sync deals with that.
func (l *File) Set(key string, value []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.apply(key, value)
	l.changes++
	if _, err := l.file.Write(appendLine(nil, key, value)); err != nil {
		l.suspect = true
	}
}

// Intact reports whether every change so far would survive a crash of the process.
func (l *File) Intact() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.suspect
}

// Sync makes every earlier change durable. Callers that arrive during one
// fsync share the next.
func (l *File) Sync() (err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	wanted := l.changes
	for l.syncing && l.synced < wanted {
		l.idle.Wait()
	}
	file := l.file
	covered := l.changes
	switch {
	case l.synced >= wanted:
		return nil
	case file == nil:
		return os.ErrClosed
	case l.suspect || l.lines > 2*len(l.entries)+slack:
		err = l.rewrite()
	default:
		l.syncing = true
		l.mu.Unlock()
		err = l.sync(file)
		l.mu.Lock()
		l.syncing = false
		l.idle.Broadcast()
	}
	if err != nil {
		l.suspect = true
		return err
	}
	l.synced = covered
	return nil
}

// rewrite replaces the file with one that has only the live entries. The new
// file is locked before it gets the name.
func (l *File) rewrite() error {
	next, err := lock(l.path + ".new")
	if err != nil {
		return err
	}
	data, err := l.identityLine(next)
	if err != nil {
		return errors.Join(err, os.Remove(next.Name()), next.Close())
	}
	for key, value := range l.entries {
		data = appendLine(data, key, value)
	}
	err = next.Truncate(0)
	if err == nil {
		_, err = next.Write(data)
	}
	err = errors.Join(err, l.sync(next))
	if err == nil {
		err = os.Rename(next.Name(), l.path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(next.Name()), next.Close())
	}
	l.file.Close()
	l.file = next
	l.lines = len(l.entries)
	l.suspect = false
	return dirs.Sync(filepath.Dir(l.path))
}

// Close unlocks the file, and removes it if the map is empty.
func (l *File) Close() (err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.syncing {
		l.idle.Wait()
	}
	if l.file == nil {
		return nil
	}
	if len(l.entries) == 0 {
		err = os.Remove(l.path)
	}
	// A child that another goroutine has just forked shares the descriptor, and would keep the lock until its exec.
	err = errors.Join(err, syscall.Flock(int(l.file.Fd()), syscall.LOCK_UN), l.file.Close())
	l.file = nil
	return err
}
