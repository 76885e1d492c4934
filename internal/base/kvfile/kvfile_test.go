package kvfile

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, path string) *File {
	t.Helper()
	l, err := Open(path)
	check(t, err)
	t.Cleanup(func() { l.Close() })
	return l
}

func want(t *testing.T, l *File, entries map[string][]byte) {
	t.Helper()
	if got := l.Entries(); !maps.EqualFunc(got, entries, bytes.Equal) {
		t.Fatalf("got %q, want %q", got, entries)
	}
}

func TestATornWriteSpoilsOnlyItself(t *testing.T) {
	path := filepath.Join(t.TempDir(), "ledger")
	first := appendLine(nil, "a", []byte("one and two"))
	second := appendLine(nil, "a", []byte("three")) // part of it looks like a removal
	for cut := range len(second) {
		check(t, os.WriteFile(path, append(first, second[:cut]...), 0o600))
		l := open(t, path)
		l.Set("b", []byte("four"))
		check(t, l.Close())
		l = open(t, path)
		want(t, l, map[string][]byte{"a": []byte("one and two"), "b": []byte("four")})
		check(t, l.Close())
	}
}

func TestItStaysSmallAndLocked(t *testing.T) {
	path := filepath.Join(t.TempDir(), "ledger")
	l := open(t, path)
	id := l.ID()
	l.Set("kept", []byte("1"))
	for i := range 3 * slack {
		l.Set(fmt.Sprint(i), []byte("1"))
		l.Set(fmt.Sprint(i), nil)
	}
	check(t, l.Sync())
	if info, err := os.Stat(path); err != nil || info.Size() > 100 {
		t.Fatalf("the file was not rewritten: %v, %v", info, err)
	}
	if _, err := Open(path); !errors.Is(err, ErrInUse) {
		t.Fatalf("a second Open got %v", err)
	}
	l.Set("later", []byte("2"))
	check(t, l.Close())
	l = open(t, path)
	if l.ID() != id {
		t.Fatal("the rewritten file is taken for a copy")
	}
	want(t, l, map[string][]byte{"kept": []byte("1"), "later": []byte("2")})
	l.Set("kept", nil)
	l.Set("later", nil)
	check(t, l.Close())
	if left, _ := os.ReadDir(filepath.Dir(path)); len(left) > 0 {
		t.Fatalf("an empty ledger left %v", left)
	}
}

// The first sync lasts until every caller has written, so it covers only some
// of them, and one more covers the rest.
func TestCallersShareASync(t *testing.T) {
	const callers = 50
	path := filepath.Join(t.TempDir(), "ledger")
	l := open(t, path)
	var mu sync.Mutex
	var durable []byte
	syncs := 0
	l.sync = func(*os.File) error {
		before, err := os.ReadFile(path)
		for len(l.Entries()) < callers {
			time.Sleep(time.Millisecond)
		}
		mu.Lock()
		defer mu.Unlock()
		durable = before
		syncs = syncs + 1
		return err
	}
	var wg sync.WaitGroup
	for i := range callers {
		wg.Go(func() {
			l.Set(fmt.Sprint(i), []byte("v"))
			err := l.Sync()
			mu.Lock()
			defer mu.Unlock()
			if err != nil || !bytes.Contains(durable, appendLine(nil, fmt.Sprint(i), []byte("v"))) {
				t.Errorf("Sync returned %v before change %d was durable", err, i)
			}
		})
	}
	wg.Wait()
	if syncs > 2 {
		t.Errorf("it took %d syncs", syncs)
	}
}

// After a failed fsync the kernel may have dropped the pages, and the next
// fsync would succeed without them.
func TestAFailedSyncIsNotForgotten(t *testing.T) {
	path := filepath.Join(t.TempDir(), "ledger")
	l := open(t, path)
	l.Set("a", []byte("1"))
	l.sync = func(f *os.File) error { return errors.Join(f.Truncate(0), errors.New("no space")) }
	for range 2 {
		if l.Sync() == nil {
			t.Fatal("Sync hid a failure")
		}
	}
	l.sync = (*os.File).Sync
	check(t, errors.Join(l.Sync(), l.Close()))
	want(t, open(t, path), map[string][]byte{"a": []byte("1")})
}

func BenchmarkSync(b *testing.B) {
	for _, callers := range []int{1, 64} {
		b.Run(fmt.Sprint(callers, " callers"), func(b *testing.B) {
			l, err := Open(filepath.Join(b.TempDir(), "ledger"))
			if err != nil {
				b.Fatal(err)
			}
			defer l.Close()
			var wg sync.WaitGroup
			for caller := range callers {
				wg.Go(func() {
					for i := caller; i < b.N; i += callers {
						l.Set(fmt.Sprint(caller), bytes.Repeat([]byte("x"), 200))
						if err := l.Sync(); err != nil {
							b.Error(err)
						}
					}
				})
			}
			wg.Wait()
		})
	}
}
