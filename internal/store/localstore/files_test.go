package localstore

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"
)

// A disk remembers what a power cut would leave, by the weakest reading of
// POSIX: a file's bytes as of its last sync, and a directory's names as of its.
type disk struct {
	t   *testing.T
	dir string

	mu     sync.Mutex
	files  []syncedFile
	names  map[string]bool
	before func(path string) error // runs first in each sync
}

type syncedFile struct {
	info fs.FileInfo
	sum  bool
}

func newDisk(t *testing.T) *disk {
	return &disk{t: t, dir: t.TempDir(), names: map[string]bool{}}
}

// start is a start of the store, which remembers nothing of earlier ones.
func (d *disk) start() *files {
	d.before = nil
	f, err := openFiles(d.dir, "bucket", d.sync)
	if err != nil {
		d.t.Fatal(err)
	}
	return f
}

func (d *disk) sync(f *os.File) error {
	if d.before != nil {
		if err := d.before(f.Name()); err != nil {
			return err
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	info, err := f.Stat()
	if err != nil || !info.IsDir() {
		d.files = append(d.files, syncedFile{info, readSum(f) != nil})
		return err
	}
	entries, err := os.ReadDir(f.Name())
	for _, e := range entries {
		d.names[filepath.Join(f.Name(), e.Name())] = true
	}
	return err
}

// whole reports whether a file would keep its bytes and checksum.
func (d *disk) whole(path string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	now, err := os.Stat(path)
	for _, f := range d.files {
		if err == nil && os.SameFile(f.info, now) && f.info.Size() == now.Size() && f.sum {
			return true
		}
	}
	return false
}

func (d *disk) wantDurable(after, path string) {
	d.t.Helper()
	if !d.whole(path) {
		d.t.Errorf("after %s, a power cut could take the bytes or the checksum of %s", after, path)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for ; len(path) >= len(d.dir); path = filepath.Dir(path) {
		if !d.names[path] {
			d.t.Errorf("after %s, a power cut could take the name %s", after, path)
		}
	}
}

func create(f *files, key string) error {
	return f.put(key, bytes.NewReader([]byte("bytes")), false, func(int64, []byte) error { return nil })
}

// vouchers are the calls that say that an object exists, by returning nil.
var vouchers = map[string]func(f *files, key string) error{
	"a read": func(f *files, key string) error {
		o, err := f.open(key)
		if err == nil {
			o.Close()
		}
		return err
	},
	"a second create": func(f *files, key string) error {
		if err := create(f, key); err != fs.ErrExist {
			return errors.Join(errors.New("not told that it exists"), err)
		}
		return nil
	},
}

func TestAPutIsDurableAndNeverTorn(t *testing.T) {
	d := newDisk(t)
	f := d.start()
	for _, key := range []string{"top", "a/b/first", "a/b/second", "a/c/d/deeper"} {
		d.before = func(string) error {
			if _, err := os.Stat(f.path(key)); err == nil && !d.whole(f.path(key)) {
				t.Errorf("%s has its name before its bytes are durable", key)
			}
			return nil
		}
		if err := create(f, key); err != nil {
			t.Fatal(err)
		}
		d.wantDurable("a put", f.path(key))
	}
}

func TestNothingVouchesForAPutInFlight(t *testing.T) {
	for name, vouch := range vouchers {
		d := newDisk(t)
		f := d.start()
		if err := create(f, "a/earlier"); err != nil {
			t.Fatal(err)
		}
		var calls sync.WaitGroup
		var once sync.Once
		d.before = func(path string) error {
			if path == f.path("a") {
				once.Do(func() {
					calls.Go(func() {
						if err := vouch(f, "a/key"); err != nil {
							t.Errorf("%s: %v", name, err)
						}
						d.wantDurable(name, f.path("a/key"))
					})
					time.Sleep(100 * time.Millisecond) // time to answer too early
				})
			}
			return nil
		}
		if err := create(f, "a/key"); err != nil {
			t.Fatal(err)
		}
		calls.Wait()
	}
}

// A failed sync of the name leaves the files just as a kill at that moment would.
func TestANameThatWasNeverSynced(t *testing.T) {
	for name, vouch := range vouchers {
		d := newDisk(t)
		f := d.start()
		d.before = func(path string) error {
			if strings.HasPrefix(path, f.bucket) {
				return errors.New("the disk failed")
			}
			return nil
		}
		if err := create(f, "a/b/key"); err == nil {
			t.Fatal("a put succeeded although its sync failed")
		}
		d.before = nil
		if err := vouch(f, "a/b/key"); err == nil || errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s after a failed sync: got %v, want that failure", name, err)
		}
		if err := vouch(d.start(), "a/b/key"); err != nil {
			t.Errorf("%s after a restart: %v", name, err)
		}
		d.wantDurable(name, f.path("a/b/key"))
	}
}

func TestARefusedPutLeavesNothing(t *testing.T) {
	f := newDisk(t).start()
	refusal := errors.New("wrong checksum")
	if err := f.put("key", strings.NewReader("bytes"), false, func(int64, []byte) error { return refusal }); err != refusal {
		t.Fatalf("got %v, want the refusal", err)
	}
	for _, pattern := range []string{f.bucket + "/*", f.staging + "/*/*"} {
		if left, err := filepath.Glob(pattern); err != nil || len(left) > 0 {
			t.Errorf("%v is left (%v)", left, err)
		}
	}
}
