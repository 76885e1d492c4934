package localstore

import (
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// A model is a disk that remembers what a power cut would leave, by the weakest
// reading of POSIX: a file's bytes as of its last sync, and a directory's names as of its.
type model struct {
	t      *testing.T
	dir    string
	before func(path string) error // runs first in each sync

	mu    sync.Mutex
	files map[uint64]content           // by inode
	names map[string]map[string]uint64 // by directory; a subdirectory's inode is 0
	pins  map[uint64]*os.File          // so that no inode's number is used again
}

type content struct{ data, sum []byte }

func newModel(t *testing.T) *model { return modelOf(t, t.TempDir()) }

func modelOf(t *testing.T, dir string) *model {
	d := &model{t: t, dir: dir, files: map[uint64]content{}, names: map[string]map[string]uint64{}, pins: map[uint64]*os.File{}}
	t.Cleanup(d.unpin)
	return d
}

func (d *model) unpin() {
	for _, f := range d.pins {
		f.Close()
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// start is a start of the store, which remembers nothing of earlier ones.
func (d *model) start() *files {
	d.before = nil
	return must(openFiles(d.dir, "bucket", d))
}

func (d *model) cache() string { return d.dir }

func (d *model) disown(*os.File) {}

func (d *model) syncData(f *os.File) error { return d.sync(f) }

func (d *model) sync(f *os.File) error {
	if d.before != nil {
		if err := d.before(f.Name()); err != nil {
			return err
		}
	}
	d.keep(f.Name())
	return nil
}

func (d *model) syncAll() error {
	return filepath.WalkDir(d.dir, func(path string, _ fs.DirEntry, err error) error {
		d.keep(path)
		return err
	})
}

func (d *model) keep(path string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if inode := d.inode(path); inode != 0 {
		d.files[inode] = content{must(os.ReadFile(path)), readSum(d.pins[inode])}
	} else {
		d.names[path] = d.list(path)
	}
}

func (d *model) inode(path string) uint64 {
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() || len(path) < len(d.dir) || path[:len(d.dir)] != d.dir {
		return 0
	}
	inode := info.Sys().(*syscall.Stat_t).Ino
	if d.pins[inode] == nil {
		d.pins[inode] = must(os.Open(path))
	}
	return inode
}

func (d *model) list(dir string) map[string]uint64 {
	entries, _ := os.ReadDir(dir) // it may be gone
	names := map[string]uint64{}
	for _, e := range entries {
		names[e.Name()] = d.inode(filepath.Join(dir, e.Name()))
	}
	return names
}

// whole reports whether a file would keep its bytes and checksum.
func (d *model) whole(path string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	now, err := os.ReadFile(path)
	kept := d.files[d.inode(path)]
	return err == nil && slices.Equal(kept.data, now) && kept.sum != nil
}

// wantDurable requires a file to be durable without the log.
func (d *model) wantDurable(after, path string) {
	d.t.Helper()
	if !d.whole(path) {
		d.t.Errorf("after %s, a power cut could take the bytes or the checksum of %s", after, path)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for ; len(path) >= len(d.dir); path = filepath.Dir(path) {
		if _, kept := d.names[filepath.Dir(path)][filepath.Base(path)]; !kept {
			d.t.Errorf("after %s, a power cut could take the name %s", after, path)
		}
	}
}

// cut returns a new disk with what a power cut might leave of this one. Each
// unsynced change of a name is kept or lost, and a file's unsynced bytes are lost.
func (d *model) cut(random *rand.Rand) *model {
	d.mu.Lock()
	defer d.mu.Unlock()
	var copyDir func(from, to string)
	copyDir = func(from, to string) {
		versions := []map[string]uint64{d.names[from], d.list(from)}
		all := maps.Clone(versions[1])
		maps.Copy(all, versions[0])
		for _, name := range slices.Sorted(maps.Keys(all)) {
			inode, kept := versions[random.IntN(2)][name]
			path := filepath.Join(to, name)
			file := d.files[inode]
			switch {
			case !kept || name == ".staging":
			case inode == 0:
				check(os.Mkdir(path, 0o700))
				copyDir(filepath.Join(from, name), path)
			case name == "cache":
				check(os.WriteFile(path, []byte(d.cache()), 0o600)) // the worst case: it got to the disk
			default:
				check(os.WriteFile(path, file.data, 0o600))
				check(unix.Setxattr(path, sumAttribute, file.sum, 0))
			}
		}
	}
	after := modelOf(d.t, d.t.TempDir())
	copyDir(d.dir, after.dir)
	check(after.syncAll())
	return after
}
