// Package marks keeps restart marks. A replica's mark is a note of how far its log has got. The
// notes are files on a tmpfs, so they outlive the process but not the boot, and no backup or
// snapshot of a disk can bring back an old one. A replica whose log agrees with its mark has
// forgotten nothing, and need not wait at the start gate (journal/restart-marks.md).
//
// Deleting any of these files while the node is stopped is always safe.
package marks

import (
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

	"github.com/tidemark/tidemark/internal/base/dirs"
)

// A node's directory holds:
//
//	id         a random name for this directory, which the node tells to its peers
//	data       a link to the node's data, so that the directory can be removed after it
//	shard-3    the mark of its replica of that shard
//	peer-HASH  the IDs under which another node has called, oldest first
const (
	dirPrefix = "tidemark-marks-"
	idFile    = "id"
	dataLink  = "data"

	keptPeerIDs = 100
	tmpfsMagic  = 0x01021994
)

// A Dir holds one node's marks.
type Dir struct {
	path string // empty if the node keeps no marks
	id   string
	lock *os.File

	mu    sync.Mutex
	peers map[string][]string // by URL, what its file has
}

// DefaultBase returns the service's runtime directory under systemd, and else /dev/shm.
func DefaultBase() string {
	first, _, _ := strings.Cut(os.Getenv("RUNTIME_DIRECTORY"), ":")
	return cmp.Or(first, "/dev/shm")
}

// None returns a Dir that keeps nothing. It has a new ID, so the peers can tell
// that any marks from earlier runs are out of date.
func None() *Dir { return &Dir{id: rand.Text(), peers: map[string][]string{}} }

// Open finds or creates a node's directory under base. It goes by the node's name and
// not by the path of its data, so that a run on a copy of the data replaces the marks.
func Open(base, name, data string) (*Dir, error) {
	if err := checkVolatile(base); err != nil {
		return nil, err
	}
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return nil, err
	}
	d := None()
	d.path = filepath.Join(base, dirPrefix+hash(string(boot)+name))
	d.lock, err = dirs.Lock(d.path, "a node with the same URL")
	if err != nil {
		return nil, err
	}
	if err := d.prepare(data); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	removeAbandoned(base)
	return d, nil
}

func hash(text string) string { return fmt.Sprintf("%.12x", sha256.Sum256([]byte(text))) }

func checkVolatile(base string) error {
	var stat syscall.Statfs_t
	if err := syscall.Statfs(base, &stat); err != nil {
		return fmt.Errorf("%s: %w", base, err)
	}
	if stat.Type != tmpfsMagic {
		return fmt.Errorf("%s is not on a tmpfs", base)
	}
	return nil
}

func (d *Dir) prepare(data string) error {
	// Check the owner, because anybody may create a directory in /dev/shm.
	info, err := os.Lstat(d.path)
	if err != nil {
		return err
	}
	if !info.IsDir() || info.Mode().Perm() != 0o700 || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return fmt.Errorf("%s is not a private directory of this user", d.path)
	}
	data, err = filepath.Abs(data)
	if err != nil {
		return err
	}
	link := filepath.Join(d.path, dataLink)
	if err := errors.Join(os.RemoveAll(link), os.Symlink(data, link)); err != nil {
		return err
	}
	id, err := os.ReadFile(filepath.Join(d.path, idFile))
	if errors.Is(err, fs.ErrNotExist) {
		return d.startAfresh()
	}
	d.id = string(id)
	return err
}

// startAfresh gives the directory a new ID. It also removes the marks, because they are valid only
// under the ID that they were made with.
func (d *Dir) startAfresh() error {
	old, _ := filepath.Glob(filepath.Join(d.path, "shard-*")) // the pattern is well formed
	for _, path := range old {
		if err := os.Remove(path); err != nil {
			return err
		}
	}
	return dirs.WriteFile(filepath.Join(d.path, idFile), []byte(d.id))
}

// removeAbandoned frees the memory of stopped nodes whose data is gone.
func removeAbandoned(base string) {
	paths, _ := filepath.Glob(filepath.Join(base, dirPrefix+"*")) // the pattern is well formed
	for _, path := range paths {
		data, err := os.Readlink(filepath.Join(path, dataLink))
		if err != nil {
			continue
		}
		if _, err := os.Stat(data); !errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if lock, err := dirs.Lock(path, "a node"); err == nil {
			_ = os.RemoveAll(path) // the next start tries again
			lock.Close()
		}
	}
}

// Remove deletes the marks of the stopped node whose data is in or under dir, as a reboot
// would. The data itself need not exist any more.
func Remove(base, dir string) error {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	paths, _ := filepath.Glob(filepath.Join(base, dirPrefix+"*")) // the pattern is well formed
	for _, path := range paths {
		data, unread := os.Readlink(filepath.Join(path, dataLink))
		if unread == nil && strings.HasPrefix(data+"/", dir+"/") {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return err
}

// Close leaves the marks to the node's next run.
func (d *Dir) Close() error {
	if d.lock == nil {
		return nil
	}
	return d.lock.Close()
}

// ID names this set of marks. A node that runs on another machine has another.
func (d *Dir) ID() string { return d.id }

// Meet notes the ID under which another node has called.
func (d *Dir) Meet(url, id string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	ids, known := d.peers[url]
	if len(ids) > 0 && ids[len(ids)-1] == id {
		return
	}
	file := filepath.Join(d.path, "peer-"+hash(url))
	if !known && d.path != "" {
		text, _ := os.ReadFile(file) // there is none for a new peer
		ids = strings.Fields(string(text))
	}
	if len(ids) == 0 || ids[len(ids)-1] != id {
		ids = append(ids[max(0, len(ids)-keptPeerIDs):], id)
	}
	d.peers[url] = ids
	if d.path != "" {
		_ = dirs.WriteFile(file, []byte(strings.Join(ids, "\n"))) // if this fails, this run still has the IDs in memory
	}
}

// Outdated returns each ID under which a peer calls again after it has used another one. That node
// has run somewhere else in between, and its marks do not cover that run.
func (d *Dir) Outdated() (outdated []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, ids := range d.peers {
		last := len(ids) - 1
		if slices.Contains(ids[:last], ids[last]) {
			outdated = append(outdated, ids[last])
		}
	}
	slices.Sort(outdated)
	return outdated
}
