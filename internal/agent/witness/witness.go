// Package witness keeps notes of what a directory on the local disk must have.
//
// A volume's files are synced only on request, so a disk can lose or undo any part of them without a word, and
// with no reboot. The notes are on a tmpfs, which lasts exactly as long as those files are valid: it
// outlives the process, but not the boot, and no fault or copy of a disk can bring back an old one.
//
// Two rules hold for all notes:
//
//   - A change is noted before it is made, and confirmed afterwards. In between, the note accepts the
//     old state and the new one, so a process that dies leaves nothing that looks like damage.
//   - Where there is no note, the disk is trusted. So a note that cannot be written is deleted, and
//     no change ever fails because of the tmpfs.
package witness

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/base/dirs"
)

const (
	dirPrefix = "tidemark-witness-"
	// nextSuffix ends the name of a copy whose original is being written.
	nextSuffix = ".next"
	// listFile names the subdirectories that may exist. The absence of their notes cannot say that they
	// must not, because a cleaner of old files may have deleted those.
	listFile = "list"
)

// A Dir has the notes about one directory. The zero Dir keeps none.
type Dir struct {
	path string
	lock *os.File // only in the Dir that Open has returned
}

// ErrNone is the reason why the zero Dir keeps no notes.
var ErrNone = errors.New("there is no usable tmpfs for the checksums")

// DefaultBase returns the service's runtime directory under systemd, and else /dev/shm.
func DefaultBase() string {
	first, _, _ := strings.Cut(os.Getenv("RUNTIME_DIRECTORY"), ":")
	return cmp.Or(first, "/dev/shm")
}

// Open finds a directory's notes under base, or starts new ones that know the given entries.
//
// The link is a symbolic link in that directory, and has the random name of its notes. Whoever uses
// the directory without those notes must remove or replace the link, since they are then out of date.
// After an error Open has done that, and returns the zero Dir. The caller must close the Dir.
func Open(base, link, boot string, entries []string) (Dir, error) {
	d, err := find(base, link, boot)
	if err != nil || !d.isPrivate() {
		d, err = start(base, link, boot)
		if err != nil {
			return Dir{}, err
		}
	}
	d.claim(link)
	d.complete(entries)
	removeAbandoned(base, boot)
	return d, nil
}

// find returns the notes that a link names, which may not exist.
func find(base, link, boot string) (Dir, error) {
	name, err := os.Readlink(link)
	if err != nil {
		return Dir{}, err
	}
	prefix, err := prefixOf(base, filepath.Dir(link))
	return Dir{path: prefix + hash(boot+name)}, err
}

// start makes empty notes, and points a link at them.
func start(base, link, boot string) (Dir, error) {
	prefix, err := prefixOf(base, filepath.Dir(link))
	if err := errors.Join(err, os.RemoveAll(link), CheckBase(base)); err != nil {
		return Dir{}, err
	}
	name := rand.Text()
	d := Dir{path: prefix + hash(boot+name)}
	if err := os.Mkdir(d.path, 0o700); err != nil {
		return Dir{}, err
	}
	// A file system that crashes must not lose the link, or its other losses would go unnoticed.
	if err := errors.Join(os.Symlink(name, link), dirs.Sync(filepath.Dir(link))); err != nil {
		d.Remove()
		return Dir{}, err
	}
	return d, nil
}

// Forget deletes all notes about a directory that no process is using, as a reboot would.
func Forget(base, dir string) error {
	prefix, err := prefixOf(base, dir)
	if err != nil {
		return err
	}
	paths, err := filepath.Glob(prefix + "*")
	for _, path := range paths {
		d := Dir{path: path}
		d.hold() // or another process could mark it as abandoned meanwhile
		err = errors.Join(err, os.RemoveAll(path))
		d.Close()
	}
	return err
}

// prefixOf includes the directory's path, so that a copy does not share its original's notes.
func prefixOf(base, dir string) (string, error) {
	dir, err := filepath.Abs(dir)
	return filepath.Join(base, dirPrefix+hash(dir)+"-"), err
}

func hash(text string) string { return fmt.Sprintf("%.12x", sha256.Sum256([]byte(text))) }

// isPrivate checks the owner, because anybody may create a directory in /dev/shm.
func (d Dir) isPrivate() bool {
	info, err := os.Lstat(d.path)
	return err == nil && info.IsDir() && info.Mode().Perm() == 0o700 && int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid()
}

// CheckBase returns an error unless notes can be kept under base.
func CheckBase(base string) error {
	var system unix.Statfs_t
	if err := unix.Statfs(base, &system); err != nil {
		return fmt.Errorf("%s: %w", base, err)
	}
	if system.Type != unix.TMPFS_MAGIC {
		return fmt.Errorf("%s is not on a tmpfs", base)
	}
	if err := unix.Access(base, unix.W_OK); err != nil {
		return fmt.Errorf("%s: %w", base, err)
	}
	return nil
}

// complete makes the list if there is none, and a place for the notes of each subdirectory in it.
func (d Dir) complete(entries []string) {
	names, known := d.list()
	if !known {
		names = entries
		d.writeList(names)
	}
	for _, name := range names {
		_ = os.Mkdir(d.Sub(name).path, 0o700) // it usually exists, and otherwise it gets no notes
	}
}

// Path returns where the notes are, or "" for the zero Dir.
func (d Dir) Path() string { return d.path }

// Sub returns the notes about a subdirectory.
func (d Dir) Sub(name string) Dir {
	if d.path == "" {
		return d
	}
	return Dir{path: filepath.Join(d.path, name)}
}

// Add notes a subdirectory that is about to be made.
func (d Dir) Add(name string) {
	if d.path == "" {
		return
	}
	_ = os.Mkdir(d.Sub(name).path, 0o700) // after an error it gets no notes
	d.editList(func(names []string) []string { return append(names, name) })
}

// Drop deletes the notes about a subdirectory that must not come back.
func (d Dir) Drop(name string) {
	if d.path == "" {
		return
	}
	d.editList(func(names []string) []string {
		return slices.DeleteFunc(names, func(other string) bool { return other == name })
	})
	d.Sub(name).Remove()
}

func (d Dir) list() (names []string, known bool) {
	text, err := os.ReadFile(filepath.Join(d.path, listFile))
	return strings.Fields(string(text)), err == nil
}

// editing is held while a list is changed.
var editing sync.Mutex

func (d Dir) editList(edit func([]string) []string) {
	editing.Lock()
	defer editing.Unlock()
	names, known := d.list()
	if !known {
		_ = os.Remove(filepath.Join(d.path, listFile)) // it may exist, and would be out of date
		return
	}
	d.writeList(edit(names))
}

func (d Dir) writeList(names []string) {
	_ = d.Replace(listFile, []byte(strings.Join(names, "\n")), func() error { return nil }) // only the change can fail
}

// Entries returns the names that Add has noted.
func (d Dir) Entries() (names []string, err error) {
	if d.path == "" {
		return nil, nil
	}
	entries, err := os.ReadDir(d.path)
	for _, entry := range entries {
		if entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// Excludes reports whether a subdirectory must not exist, because it was never noted or was removed.
func (d Dir) Excludes(name string) bool {
	if d.path == "" {
		return false
	}
	names, known := d.list()
	return known && !slices.Contains(names, name)
}

// Remove deletes the notes.
func (d Dir) Remove() {
	if d.path != "" {
		_ = os.RemoveAll(d.path) // a tmpfs does not refuse that
	}
}

// Replace calls change, which must replace a small file in one step, and keeps a copy of its new
// content. A file that does not exist counts as empty.
func (d Dir) Replace(name string, content []byte, change func() error) error {
	if d.path == "" {
		return change()
	}
	path := filepath.Join(d.path, name)
	if err := os.WriteFile(path+nextSuffix, content, 0o600); err != nil {
		_ = os.Remove(path) // there may be no copy yet
		return change()
	}
	if err := change(); err != nil {
		return err
	}
	confirm(path)
	return nil
}

func confirm(path string) {
	if err := os.Rename(path+nextSuffix, path); err != nil {
		_ = os.Remove(path) // there may be no copy yet
	}
}

// Check returns an error unless a file has what Replace last put there. If there is no copy of the
// file, it makes one. It must be called before a new process first calls Replace.
func (d Dir) Check(name string, found []byte) error {
	if d.path == "" {
		return nil
	}
	path := filepath.Join(d.path, name)
	copied, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return d.Replace(name, found, func() error { return nil })
	}
	if err != nil || bytes.Equal(copied, found) {
		return err
	}
	next, err := os.ReadFile(path + nextSuffix)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err != nil || !bytes.Equal(next, found) {
		return fmt.Errorf("the file %q is not as it was last written", name)
	}
	confirm(path)
	return nil
}

// Copy returns what a file should have, or nil if that is not known.
func (d Dir) Copy(name string) []byte {
	if d.path == "" {
		return nil
	}
	copied, _ := os.ReadFile(filepath.Join(d.path, name))
	return copied
}
