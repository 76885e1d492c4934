package localstore

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"
)

func put(f *files, key, data string, replace bool) error {
	return f.put(key, strings.NewReader(data), int64(len(data)), condition{replace: replace}, func(int64, []byte) error { return nil })
}

var large = strings.Repeat("x", maxLogged+1)

// create puts an object that is too large for the log.
func create(f *files, key string) error { return put(f, key, large, false) }

// vouchers are the calls that say that an object exists, by returning nil.
var vouchers = map[string]func(f *files, key string) error{
	"a read": func(f *files, key string) error {
		o, err := f.open(key)
		if err == nil {
			o.Close()
		}
		return err
	},
	"a large second create": createAgain(large),
	"a small second create": createAgain("small"),
}

func createAgain(data string) func(f *files, key string) error {
	return func(f *files, key string) error {
		if err := put(f, key, data, false); err != fs.ErrExist {
			return errors.Join(errors.New("not told that it exists"), err)
		}
		return nil
	}
}

func TestAPutIsDurableAndNeverTorn(t *testing.T) {
	d := newModel(t)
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
		d := newModel(t)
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
		d := newModel(t)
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
	f := newModel(t).start()
	refusal := errors.New("wrong checksum")
	for _, data := range []string{"small", large} {
		if err := f.put("key", strings.NewReader(data), int64(len(data)), condition{}, func(int64, []byte) error { return refusal }); err != refusal {
			t.Fatalf("got %v, want the refusal", err)
		}
	}
	for _, pattern := range []string{f.bucket + "/*", f.staging + "/*/*", f.log.dir + "/*.log"} {
		if left, err := filepath.Glob(pattern); err != nil || len(left) > 0 {
			t.Errorf("%v is left (%v)", left, err)
		}
	}
}

func TestANewDirectoryWaitsForEarlierRemovals(t *testing.T) {
	for _, killed := range []bool{false, true} {
		d := newModel(t)
		f := d.start()
		check(errors.Join(create(f, "old/key"), f.remove("old/key")[0]))
		if killed {
			f = d.start()
		}
		check(create(f, "new/key"))
		if _, there := d.names[f.path("old")]["key"]; there {
			t.Errorf("a removed name is still on the disk (killed: %v)", killed)
		}
	}
}
