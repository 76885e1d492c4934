// Package enginetest is the suite that every engine must pass.
package enginetest

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/internal/engine"
)

// Run tests the contract of engine.Shard. Each call of open returns a shard
// with no rows, on which this process may commit.
func Run(t *testing.T, open func(*testing.T) engine.Shard) {
	for _, test := range []struct {
		name string
		run  func(*writer)
	}{
		{"WritesTakeEffectInOrder", writesTakeEffectInOrder},
		{"ScanKeepsToItsRange", scanKeepsToItsRange},
		{"WrongGuardHasNoEffect", wrongGuardHasNoEffect},
		{"BeginFencesTheOldEpoch", beginFencesTheOldEpoch},
		{"CommitsArePipelinedInOrder", commitsArePipelinedInOrder},
		{"ScanSeesWholeBatches", scanSeesWholeBatches},
		{"ValuesBelongToTheCaller", valuesBelongToTheCaller},
		{"LargeBatch", largeBatch},
		{"MatchesAMap", matchesAMap},
	} {
		t.Run(test.name, func(t *testing.T) {
			w := &writer{T: t, shard: open(t)}
			w.begin()
			test.run(w)
		})
	}
}

// A writer plays the arbiter.
type writer struct {
	*testing.T
	shard engine.Shard
	guard engine.Guard
}

func (w *writer) begin() {
	w.Helper()
	epoch, err := w.shard.Begin(w.Context())
	if err != nil || epoch <= w.guard.Epoch {
		w.Fatalf("Begin after epoch %d gave %d, %v", w.guard.Epoch, epoch, err)
	}
	if w.shard.ColdStart() == 0 {
		w.Fatal("ColdStart is 0 after Begin")
	}
	w.guard = engine.Guard{Epoch: epoch}
}

func (w *writer) start(b *engine.Batch) func() error {
	wait := w.shard.Commit(w.guard, b)
	w.guard.Seq++
	return wait
}

func (w *writer) commit(b *engine.Batch) {
	w.Helper()
	w.check(w.start(b)())
}

func (w *writer) check(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *writer) wantStale(guard engine.Guard) {
	w.Helper()
	if err := w.shard.Commit(guard, batch("stale=1"))(); !errors.Is(err, engine.ErrStale) {
		w.Fatalf("commit with %+v at %+v gave %v, want ErrStale", guard, w.guard, err)
	}
}

// rows returns the range as "key=value key=value".
func (w *writer) rows(from, to string) string {
	var rows []string
	err := w.shard.Scan([]byte(from), []byte(to), func(key, value []byte) bool {
		rows = append(rows, fmt.Sprintf("%s=%s", key, value))
		return true
	})
	if err != nil {
		w.Error(err)
	}
	return strings.Join(rows, " ")
}

func (w *writer) want(from, to, want string) {
	w.Helper()
	if got := w.rows(from, to); got != want {
		w.Fatalf("rows in [%q, %q) are %q, want %q", from, to, got, want)
	}
}

// The bounds of all keys that a catalog may use.
const first, last = " ", "\x7f"

// batch reads writes such as "a=1" (put) and "a" (delete).
func batch(writes ...string) *engine.Batch {
	b := new(engine.Batch)
	for _, write := range writes {
		if key, value, ok := strings.Cut(write, "="); ok {
			b.Add(engine.Put, []byte(key), []byte(value))
		} else {
			b.Add(engine.Delete, []byte(write), nil)
		}
	}
	return b
}

func writesTakeEffectInOrder(w *writer) {
	w.want(first, last, "")
	w.commit(batch("a=1", "a=2", "b=1", "b", "c=1", "d=1", "e=", "c", "d", "d=2", "absent"))
	w.want(first, last, "a=2 d=2 e=")
	for key, want := range map[string]bool{"a": true, "b": false, "c": false, "e": true} {
		if _, found, err := w.shard.Get([]byte(key)); found != want || err != nil {
			w.Errorf("Get(%q) gave found=%v, %v", key, found, err)
		}
	}
}

func scanKeepsToItsRange(w *writer) {
	w.commit(batch("a=1", "b=2", "b\x00=3", "b\xff=4", "c=5"))
	w.want("b", "c", "b=2 b\x00=3 b\xff=4")
	w.want("b", "b", "")
	w.want("c", "a", "")
	visits := 0
	w.check(w.shard.Scan([]byte(first), []byte(last), func(_, _ []byte) bool {
		visits++
		return visits < 2
	}))
	if visits != 2 {
		w.Fatalf("a scan that was stopped at the second row visited %d", visits)
	}
}

func wrongGuardHasNoEffect(w *writer) {
	w.commit(batch())
	w.wantStale(engine.Guard{Epoch: w.guard.Epoch, Seq: 0})
	w.wantStale(engine.Guard{Epoch: w.guard.Epoch, Seq: 2})
	w.wantStale(engine.Guard{Epoch: w.guard.Epoch + 1, Seq: 1})
	w.commit(batch("a=1"))
	w.want(first, last, "a=1")
}

func beginFencesTheOldEpoch(w *writer) {
	unused := w.guard
	w.begin()
	w.wantStale(unused)
	w.commit(batch("a=1"))
	used := w.guard
	w.begin()
	w.wantStale(used)
	w.commit(batch("b=1"))
	w.want(first, last, "a=1 b=1")
}

func commitsArePipelinedInOrder(w *writer) {
	var waits []func() error
	for i := range 200 {
		waits = append(waits, w.start(batch(fmt.Sprint("n=", i))))
	}
	for _, wait := range waits {
		w.check(wait())
	}
	w.want(first, last, "n=199")
}

func scanSeesWholeBatches(w *writer) {
	w.commit(batch("a=0", "z=0"))
	done := make(chan struct{})
	var reader sync.WaitGroup
	defer reader.Wait()
	defer close(done)
	reader.Go(func() {
		for {
			var a, z int
			rows := w.rows(first, last)
			if _, err := fmt.Sscanf(rows, "a=%d z=%d", &a, &z); err != nil || a != z {
				w.Errorf("a scan saw part of a batch: %q", rows)
				return
			}
			select {
			case <-done:
				return
			default:
			}
		}
	})
	for i := range 100 {
		w.commit(batch("a..{", fmt.Sprint("a=", i), fmt.Sprint("z=", i)))
	}
}

func valuesBelongToTheCaller(w *writer) {
	b := batch("a=1")
	w.commit(b)
	clear(b.Bytes())
	value, _, err := w.shard.Get([]byte("a"))
	w.check(err)
	clear(value)
	w.want(first, last, "a=1")
}

func largeBatch(w *writer) {
	b := new(engine.Batch)
	value := bytes.Repeat([]byte("tide"), 250)
	for i := range 2100 {
		b.Add(engine.Put, fmt.Appendf(nil, "k%04d", i), value)
	}
	w.commit(b)
	w.want("k2099", last, "k2099="+string(value))
}

func matchesAMap(w *writer) {
	random := rand.New(rand.NewPCG(1, 2))
	key := func() string { return fmt.Sprintf("k%02d", random.IntN(40)) }
	model := map[string]string{}
	for step := range 100 {
		var writes, want []string
		for range random.IntN(8) {
			switch k := key(); random.IntN(10) {
			case 0, 1, 2:
				writes = append(writes, k)
				delete(model, k)
			default:
				model[k] = fmt.Sprint(k, "=", step)
				writes = append(writes, model[k])
			}
		}
		w.commit(batch(writes...))
		for _, k := range slices.Sorted(maps.Keys(model)) {
			want = append(want, model[k])
		}
		w.want(first, last, strings.Join(want, " "))
	}
}
