package localstore

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const absent = "(absent)"

// read returns an object, or says what is wrong with it.
func read(f *files, key string) string {
	o, err := f.open(key)
	if errors.Is(err, fs.ErrNotExist) {
		return absent
	}
	defer must(o, err).Close()
	data := must(io.ReadAll(o))
	if sum := sha256.Sum256(data); !slices.Equal(sum[:], o.sum) {
		return "(torn)"
	}
	return string(data)
}

func want(t *testing.T, f *files, when string, keysAndData ...string) {
	t.Helper()
	for pair := range slices.Chunk(keysAndData, 2) {
		if got := read(f, pair[0]); got != pair[1] {
			t.Errorf("%s, %s is %.20q, want %.20q", when, pair[0], got, pair[1])
		}
	}
}

// Objects come and go in both ways, amid checkpoints, kills, failed syncs and
// power cuts. A copy of the disk loses its power before each sync and after each step.
func TestAPowerCutAtAnyMoment(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			luck := rand.New(rand.NewPCG(seed, 1))
			keys := []string{"top", "a/1", "a/2", "b/c/1", "b/d/1"}
			allowed := map[string][]string{}
			for _, key := range keys {
				allowed[key] = []string{absent}
			}
			d := newModel(t)
			f := d.start()
			var story []string
			var mu sync.Mutex // a checkpoint syncs files side by side
			cut := func(when string) {
				after := d.cut(luck)
				defer os.RemoveAll(after.dir)
				defer after.unpin()
				restarted := after.start()
				for _, key := range keys {
					if got := read(restarted, key); !slices.Contains(allowed[key], got) && !t.Failed() {
						t.Errorf("%s\ncut %s: %s is %q, want one of %q", strings.Join(story, "\n"), when, key, got, allowed[key])
					}
				}
			}
			for step := 0; step < 80 && !t.Failed(); step++ {
				key := keys[random.IntN(len(keys))]
				data := fmt.Sprint("data ", step)
				replace := random.IntN(2) == 0
				failing := random.IntN(20) // which of this step's syncs fails, if it has so many
				d.before = func(path string) error {
					mu.Lock()
					defer mu.Unlock()
					cut("before a sync of " + path)
					failing--
					if failing == -1 {
						return errors.New("the disk failed")
					}
					return nil
				}
				does := []string{"log", "log", "log", "sync", "sync", "remove", "remove", "end", "end", "checkpoint", "checkpoint", "kill", "cut"}
				do := does[random.IntN(len(does))]
				story = append(story, fmt.Sprint(do, " ", key, " ", data, " ", replace))
				var err error
				switch do {
				case "log", "sync":
					refused := !replace && allowed[key][0] != absent
					if !refused {
						allowed[key] = append(allowed[key], data)
					}
					if do == "log" {
						err = put(f, key, data, replace)
					} else {
						err = f.store(key, condition{replace: replace}, writing([]byte(data), sha256.Sum256([]byte(data))))
					}
					if refused && err == fs.ErrExist {
						err = nil
					} else if err == nil {
						allowed[key] = []string{data}
					}
				case "remove":
					failing = -1
					allowed[key] = append(allowed[key], absent)
					check(f.remove(key)[0])
					allowed[key] = []string{absent}
				case "end":
					f.log.ended(0)
				case "checkpoint":
					if ended := f.log.ended(time.Hour); len(ended) > 0 {
						err = f.checkpoint(ended[0], 0, noPause)
					}
				case "cut":
					d = d.cut(random)
				}
				if err != nil && failing >= 0 {
					t.Fatalf("%s\n%v", strings.Join(story, "\n"), err)
				}
				d.before = nil
				if err != nil || do == "kill" || do == "cut" {
					f = d.start()
				}
				if got := read(f, key); slices.Contains(allowed[key], got) {
					allowed[key] = []string{got} // the read has vouched for it
				} else {
					t.Errorf("%s\n%s is %q, want one of %q", strings.Join(story, "\n"), key, got, allowed[key])
				}
				cut("after the step")
			}
		})
	}
}

func TestWhatWasDoneByHandOutlastsAKill(t *testing.T) {
	d := newModel(t)
	f := d.start()
	for _, key := range []string{"deleted", "removed", "damaged", "kept"} {
		check(put(f, key, "bytes", false))
	}
	check(errors.Join(f.remove("deleted")[0], os.Remove(f.path("removed")), os.WriteFile(f.path("damaged"), []byte("other"), 0)))
	f = d.start()
	expected := []string{"deleted", absent, "removed", absent, "damaged", "(torn)", "kept", "bytes"}
	want(t, f, "after a kill", expected...)
	check(f.checkpointAll())
	want(t, d.cut(rand.New(rand.NewPCG(0, 0))).start(), "after a checkpoint and a power cut", expected...)
}

// The kernel may drop what it failed to write, though it still has the same cache.
func TestAFailedSyncLeadsToAReplay(t *testing.T) {
	d := newModel(t)
	f := d.start()
	check(put(f, "key", "bytes", false))
	d.before = func(string) error { return errors.Join(errors.New("the disk failed"), os.Truncate(f.path("key"), 0)) }
	if f.checkpointAll() == nil {
		t.Error("a checkpoint succeeded although its sync failed")
	}
	d.before = nil
	if f.checkpointAll() == nil || put(f, "other", "bytes", false) == nil {
		t.Error("a later sync was believed")
	}
	want(t, d.start(), "after a restart", "key", "bytes")
}

func TestATornFrameEndsItsSegment(t *testing.T) {
	d := newModel(t)
	f := d.start()
	check(put(f, "first", "bytes", false))
	d.before = func(string) error { return errors.New("the power is cut") } // only a frame that is not synced can tear
	if put(f, "second", "bytes", false) == nil {
		t.Fatal("a put succeeded although its sync failed")
	}
	d.before = nil
	check(errors.Join(os.RemoveAll(f.bucket), os.RemoveAll(f.cacheFile())))
	damageInLog(d.dir, "second")
	want(t, d.start(), "after a replay", "first", "bytes", "second", absent)
}

func TestNothingVouchesForALoggedPutInFlight(t *testing.T) {
	for name, vouch := range vouchers {
		d := newModel(t)
		f := d.start()
		check(put(f, "a/earlier", "bytes", false))
		var calls sync.WaitGroup
		syncing := make(chan struct{})
		finish := make(chan struct{})
		holdUp := sync.OnceFunc(func() { close(syncing); <-finish })
		d.before = func(path string) error {
			if filepath.Ext(path) == ".log" {
				holdUp()
			}
			return nil
		}
		calls.Go(func() { check(put(f, "a/key", "bytes", false)) })
		<-syncing
		calls.Go(func() {
			if err := vouch(f, "a/key"); err != nil {
				t.Errorf("%s: %v", name, err)
			}
			want(t, d.cut(rand.New(rand.NewPCG(0, 0))).start(), "after "+name+" and a power cut", "a/key", "bytes")
		})
		time.Sleep(100 * time.Millisecond) // time to answer too early
		close(finish)
		calls.Wait()
	}
}

// A PUT that has its record may not have its name yet.
func TestACheckpointWaitsForAPutInFlight(t *testing.T) {
	d := newModel(t)
	f := d.start()
	f.lock("key").Lock()
	check(f.log.append(stored, "key", []byte("bytes")).wait())
	var checkpoint sync.WaitGroup
	checkpoint.Go(func() { check(f.checkpointAll()) })
	time.Sleep(100 * time.Millisecond) // time to finish too early
	check(f.stage(writing([]byte("bytes"), sha256.Sum256([]byte("bytes"))), func(staged *os.File) error { return f.name(staged.Name(), "key", false) }))
	f.lock("key").Unlock()
	checkpoint.Wait()
	d.wantDurable("a checkpoint", f.path("key"))
}

func TestTheLogIsBoundedAndSparesShortLivedFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newModel(t)
		f := d.start()
		segments := func() int { return len(must(filepath.Glob(f.log.dir+"/*"))) - 1 } // less the cache's file
		for i := range maxSegments + 2 {
			check(put(f, fmt.Sprint(i), "bytes", false))
			f.log.ended(0)
		}
		if n := segments(); n != maxSegments {
			t.Errorf("with no checkpoints there are %d segments, want %d", n, maxSegments)
		}
		d.wantDurable("a put past a full log", f.path(fmt.Sprint(maxSegments)))

		d.before = func(path string) error {
			if path == f.path("brief") {
				t.Error("a short-lived file was synced")
			}
			return nil
		}
		ctx, stop := context.WithCancel(t.Context())
		var checkpoints sync.WaitGroup
		checkpoints.Go(func() { f.runCheckpoints(ctx) })
		time.Sleep(time.Second)
		check(errors.Join(put(f, "brief", "bytes", false), put(f, "lasting", "bytes", false)))
		time.Sleep(grace)
		check(f.remove("brief")[0])
		time.Sleep(3 * (segmentAge + grace))
		if n := segments(); n != 0 {
			t.Errorf("an idle store has %d files of the log", n)
		}
		d.wantDurable("a checkpoint", f.path("lasting"))

		check(put(f, "last", "bytes", false))
		stop()
		checkpoints.Wait()
		d.wantDurable("a stop", f.path("last"))
	})
}

// A retired segment says that the object is the first, and no later record is left to say otherwise.
func TestARetiredSegmentStaysRetired(t *testing.T) {
	d := newModel(t)
	f := d.start()
	retire := func() { check(f.checkpoint(f.log.ended(0)[0], 0, noPause)) }
	cut := func() {
		for seed := range uint64(8) {
			want(t, d.cut(rand.New(rand.NewPCG(seed, 0))).start(), "after a power cut", "key", "second")
		}
	}
	check(errors.Join(put(f, "other", "bytes", true), put(f, "key", "first", true)))
	f.log.ended(0)
	check(put(f, "key", "second", true))
	retire()
	check(put(f, "other", "bytes", true)) // over the first frame of the spare
	retire()
	cut()

	check(put(f, "key", "first", true))
	f.log.ended(0)
	check(put(f, "key", "second", true))
	for range f.log.ended(0) {
		retire()
	}
	cut()
}

func TestALoggedObjectHasADurableDirectory(t *testing.T) {
	d := newModel(t)
	f := d.start()
	check(put(f, "a/b/key", "bytes", false))
	for _, dir := range []string{f.path("a"), f.path("a/b")} {
		if _, named := d.names[filepath.Dir(dir)][filepath.Base(dir)]; !named || d.names[dir] == nil {
			t.Errorf("a power cut could take the directory %s", dir)
		}
	}
}

// A failed sync of a frame leaves the log just as a kill at that moment would.
func TestAFrameThatWasNeverSynced(t *testing.T) {
	d := newModel(t)
	f := d.start()
	check(put(f, "earlier", "bytes", false))
	d.before = func(string) error { return errors.New("the disk failed") }
	if put(f, "key", "bytes", false) == nil {
		t.Fatal("a put succeeded although its sync failed")
	}
	vouched := read(d.start(), "key")
	want(t, d.cut(rand.New(rand.NewPCG(0, 0))).start(), "after a power cut", "key", vouched)
}
