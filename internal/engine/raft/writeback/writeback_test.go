package writeback

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/raft/breaker"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, fs vfs.FS, limit int) *DB {
	disk, err := pebble.Open("", &pebble.Options{FS: fs, DisableWAL: true, MemTableSize: 64 << 10})
	must(t, err)
	db, err := New(disk, limit, new(Pacer), breaker.New())
	must(t, err)
	return db
}

type scanner func(from, to []byte, visit func(key, value []byte) bool) error

func read(t *testing.T, scan scanner, from, to string) (rows []string) {
	must(t, scan([]byte(from), []byte(to), func(key, value []byte) bool {
		rows = append(rows, string(key), string(value))
		return true
	}))
	return rows
}

func between(truth map[string]string, from, to string) (rows []string) {
	for _, key := range slices.Sorted(maps.Keys(truth)) {
		if from <= key && key < to {
			rows = append(rows, key, truth[key])
		}
	}
	return rows
}

// Keys tie in their heads, end in zeros, and grow at their tables' ends. A crash
// must leave the outcome of a prefix of the writes, with all that were flushed.
func TestAgainstAMap(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		fs := vfs.NewCrashableMem()
		limit := 1 << (9 + seed%8)
		db := open(t, fs, limit)
		history := []map[string]string{{}}
		flushed := 0
		key := func() string {
			middle := []string{"", "\x00", strings.Repeat("k", 24)}[random.IntN(3)]
			end := []string{"", "\x00", fmt.Sprintf("%03d", random.IntN(10+len(history)/4))}[min(random.IntN(12), 2)]
			return string(rune('a'+random.IntN(3))) + middle + end
		}
		snapshot := db.Snapshot()
		taken := history[0]
		for range 600 {
			truth := maps.Clone(history[len(history)-1])
			var batch, count engine.Batch
			for range random.IntN(12) {
				if k, v := key(), strings.Repeat("v", random.IntN(4)); random.IntN(5) < 2 {
					batch.Add(engine.Delete, []byte(k), nil)
					delete(truth, k)
				} else {
					batch.Add(engine.Put, []byte(k), []byte(v))
					truth[k] = v
				}
			}
			truth["n"] = fmt.Sprint(len(history))
			count.Add(engine.Put, []byte("n"), []byte(truth["n"]))
			must(t, db.Write(&batch, &count))
			history = append(history, truth)

			k := key()
			from := key()
			to := key()
			value, found, err := db.Get([]byte(k))
			if want, wantFound := truth[k]; err != nil || found != wantFound || string(value) != want {
				t.Fatalf("seed %d: %q is %q, %v, %v; want %q, %v", seed, k, value, found, err, want, wantFound)
			}
			if got, want := read(t, db.Scan, from, max(from+"\x00", to)), between(truth, from, max(from+"\x00", to)); !slices.Equal(got, want) {
				t.Fatalf("seed %d: from %q to %q there are %q, want %q", seed, from, to, got, want)
			}
			if random.IntN(30) > 0 {
				continue
			}
			if !slices.Equal(read(t, snapshot.Scan, "a", "z"), between(taken, "a", "z")) {
				t.Fatalf("seed %d: a snapshot has changed", seed)
			}
			must(t, snapshot.Close())
			if random.IntN(2) == 0 {
				must(t, db.Flush())
				flushed = len(history) - 1
			}
			if random.IntN(2) == 0 {
				fs = fs.CrashClone(vfs.CrashCloneCfg{})
				must(t, db.Close())
				db = open(t, fs, limit)
				value, _, err := db.Get([]byte("n"))
				must(t, err)
				kept := 0
				fmt.Sscan(string(value), &kept)
				history = history[:kept+1]
				if kept < flushed || !slices.Equal(read(t, db.Scan, "a", "z"), between(history[kept], "a", "z")) {
					t.Fatalf("seed %d: after a crash the rows are not those of write %d, or older than write %d", seed, kept, flushed)
				}
			}
			snapshot = db.Snapshot()
			taken = history[len(history)-1]
		}
		must(t, snapshot.Close())
		must(t, db.Close())
	}
}

// Each write moves a window of rows on by one, so any moment has the same number.
func TestScansSeeOneMoment(t *testing.T) {
	const window, writes = 3 * stride, 3000
	db := open(t, vfs.NewMem(), 8<<10)
	defer db.Close()
	key := func(i int) []byte { return fmt.Appendf(nil, "%c%06d", 'a'+i%2, i) }
	var readers sync.WaitGroup
	done := make(chan struct{})
	for i := range writes {
		var batch engine.Batch
		batch.Add(engine.Put, key(i+window), nil)
		batch.Add(engine.Delete, key(i), nil)
		must(t, db.Write(&batch))
		for n := 0; i == window && n < 3; n++ {
			readers.Go(func() {
				for {
					if rows := len(read(t, db.Scan, "a", "z")) / 2; rows != window {
						t.Errorf("a scan saw %d rows, want %d", rows, window)
						return
					}
					select {
					case <-done:
						return
					default:
					}
				}
			})
		}
	}
	close(done)
	readers.Wait()
}

// A Flush and a Write wait for one spill, and the Write then starts the next.
func TestAFlushHoldsUpNoWriteThatHasRoom(t *testing.T) {
	const limit = 1 << 10
	spills := make(chan struct{})
	db := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
			<-spills
		}
		return nil
	})), limit)
	start := func(work func() error) <-chan error {
		done := make(chan error, 1)
		go func() { done <- work() }()
		time.Sleep(50 * time.Millisecond) // for it to get as far as it can
		return done
	}
	put := func(size int) <-chan error {
		var batch engine.Batch
		batch.Add(engine.Put, []byte("k"), make([]byte, size))
		return start(func() error { return db.Write(&batch) })
	}
	must(t, <-put(limit))
	must(t, <-put(limit))
	flushed := start(db.Flush)
	full := put(1)
	must(t, <-start(func() error { spills <- struct{}{}; return <-full }))
	select {
	case err := <-put(1):
		must(t, err)
	case <-time.After(10 * time.Second):
		t.Error("a write waits for the spill that a Flush waits for")
	}
	close(spills)
	must(t, <-flushed)
	must(t, db.Close())
}
