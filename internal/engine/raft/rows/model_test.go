package rows

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/raft/breaker"
)

func TestMain(m *testing.M) {
	fewEndedBytes = 50
	spillBytes = 2 << 20
	os.Exit(m.Run())
}

// endedByValue lets the rows of the tables b and d end, which they do if their values say so.
var endedByValue = engine.Ended{Tables: "bd", Is: func(_, value []byte, _ time.Time) bool {
	return strings.HasPrefix(string(value), "ended")
}}

func testOptions(dir string) Options {
	return Options{Dir: dir, Ended: endedByValue, Breaker: breaker.New(), Log: slog.New(slog.DiscardHandler)}
}

// A history is a log of random commits, with the rows after each.
type history struct {
	*testing.T
	random  *rand.Rand
	entries [][]byte
	states  []map[string]string
}

func newHistory(t *testing.T, seed uint64) *history {
	return &history{T: t, random: rand.New(rand.NewPCG(seed, 0)), entries: [][]byte{nil}, states: []map[string]string{{}}}
}

func (h *history) end() uint64 { return uint64(len(h.entries) - 1) }

func (h *history) key() string { return fmt.Sprintf("%c%02d", 'a'+h.random.IntN(4), h.random.IntN(40)) }

func (h *history) commit(r *Rows, count int) {
	for range count {
		state := maps.Clone(h.states[h.end()])
		var batch engine.Batch
		for range 1 + h.random.IntN(8) {
			key := h.key()
			value := []string{"ended", fmt.Sprint("ended", h.end()), fmt.Sprint("live", h.end()), "", "delete", "delete"}[h.random.IntN(6)]
			if value == "delete" {
				batch.Add(engine.Delete, []byte(key), nil)
				delete(state, key)
			} else {
				batch.Add(engine.Put, []byte(key), []byte(value))
				state[key] = value
			}
		}
		h.entries = append(h.entries, engine.AppendCommit(nil, engine.Guard{Seq: h.end()}, &batch))
		h.states = append(h.states, state)
	}
	h.replay(r)
}

func (h *history) replay(r *Rows) {
	for index := r.Applied() + 1; index <= h.end(); index++ {
		_, err := r.Apply(engine.Position{Term: 1, Index: index}, h.entries[index])
		must(h.T, err)
	}
}

// check compares every kind of read with the state that the rows say they are at.
func (h *history) check(r *Rows) {
	h.Helper()
	state := h.states[r.Applied()]
	for range 20 {
		key := h.key()
		want, present := state[key]
		got, found, err := r.AppendValue([]byte("!"), []byte(key))
		if err != nil || found != present || string(got) != "!"+want {
			h.Fatalf("at %d, %s is %q, %v (%v), want %q, %v", r.Applied(), key, got, found, err, want, present)
		}
		h.checkScan(r, state, key, h.key())
		h.checkFollow(r, state, []string{h.key(), h.key(), h.key()})
		count, err := r.Count([]byte(key[:2]), 5)
		if want := min(5, len(inRange(state, key[:2], key[:2]+"~"))); err != nil || count != want {
			h.Fatalf("at %d, %d keys start with %s (%v), want %d", r.Applied(), count, key[:2], err, want)
		}
	}
	h.checkScan(r, state, "", "z")
	h.checkScan(r, state, "b", "c")
}

func inRange(state map[string]string, from, to string) (rows []string) {
	for key, value := range state {
		if from <= key && key < to {
			rows = append(rows, key+"="+value)
		}
	}
	slices.Sort(rows)
	return rows
}

func (h *history) checkScan(r *Rows, state map[string]string, from, to string) {
	h.Helper()
	var got []string
	must(h.T, r.Scan([]byte(from), []byte(to), func(key, value []byte) bool {
		got = append(got, fmt.Sprintf("%s=%s", key, value))
		return true
	}))
	if want := inRange(state, from, to); !slices.Equal(got, want) {
		h.Fatalf("at %d, the rows from %q to %q are\n%v, want\n%v", r.Applied(), from, to, got, want)
	}
}

func (h *history) checkFollow(r *Rows, state map[string]string, keys []string) {
	h.Helper()
	var got, want []string
	for _, key := range keys {
		value, present := state[key]
		if !present {
			break
		}
		want = append(want, value)
	}
	found, err := r.Follow([]byte(keys[0]), func(value []byte) []byte {
		if got = append(got, string(value)); len(got) == len(keys) {
			return nil
		}
		return []byte(keys[len(got)])
	})
	if err != nil || found != (len(want) == len(keys)) || !slices.Equal(got, want) {
		h.Fatalf("at %d, following %v gives %q, %v (%v), want %q", r.Applied(), keys, got, found, err, want)
	}
}

func (h *history) checkView(view *View) {
	h.Helper()
	at, _, err := view.State()
	must(h.T, err)
	page, _, err := view.Page(nil)
	must(h.T, errors.Join(err, view.Close()))
	var got []string
	must(h.T, page.Each(func(_ engine.Op, key, value []byte) error {
		got = append(got, fmt.Sprintf("%s=%s", key, value))
		return nil
	}))
	if want := inRange(h.states[at.Index], "", "z"); !slices.Equal(got, want) {
		h.Fatalf("the view at %d has\n%v, want\n%v", at.Index, got, want)
	}
}

// reopen loses what is not durable. The rows must then be those of the checkpoint's own entry,
// whatever has been moved since.
func (h *history) reopen(r *Rows) *Rows {
	h.Helper()
	durable := r.Durable()
	must(h.T, r.Close())
	r = openRows(h.T, r.opts.Dir)
	if r.Applied() != durable {
		h.Fatalf("the rows are at %d, but were durable at %d", r.Applied(), durable)
	}
	h.check(r)
	h.replay(r)
	return r
}

// Commits come between the steps of each checkpoint and move, which may also stop at any of them.
func TestRowsAgainstAMap(t *testing.T) {
	t.Parallel()
	errStop := errors.New("stopped")
	for seed := range uint64(3) {
		h := newHistory(t, seed)
		r := openRows(t, t.TempDir())
		for range 60 {
			h.commit(r, 10)
			view, err := r.View()
			must(t, err)
			t.Cleanup(func() { must(t, view.Close()) }) // after a failure, the rows' Close would wait for it
			err = r.Checkpoint(Plan{FreeMemory: seed > 0, Pace: func(uint64) error {
				h.commit(r, 2)
				h.check(r)
				if h.random.IntN(8) == 0 {
					return errStop
				}
				return nil
			}})
			if !errors.Is(err, errStop) {
				must(t, err)
			}
			h.checkView(view)
			switch h.random.IntN(10) {
			case 0, 1:
				r = h.reopen(r)
			case 3:
				opts := testOptions(r.opts.Dir)
				opts.Parked, err = r.Park()
				must(t, err)
				if _, _, err := r.Get([]byte("a")); err == nil {
					t.Fatal("parked rows can be read")
				}
				r = openRowsWith(t, opts)
				if r.Applied() != h.end() {
					t.Fatalf("the rows were parked at %d, and are now at %d", h.end(), r.Applied())
				}
			case 2:
				rebuilt := openRows(t, t.TempDir())
				must(t, rebuilt.Install(pages(t, r, io.EOF)))
				r = rebuilt
			}
			h.check(r)
		}
		if r.current.Load().cold.Load() == nil {
			t.Errorf("seed %d: no row has become cold", seed)
		}
	}
}

// Each commit turns one unit of a fixed total into another row, so only a scan of one moment finds that total.
func TestAScanSeesOneMomentWhileRowsMove(t *testing.T) {
	t.Parallel()
	const total = 600
	r := openRows(t, t.TempDir())
	key := func(n uint64) []byte { return fmt.Appendf(nil, "b%08d", n) }
	next := func() {
		var batch engine.Batch
		n := r.Applied()
		batch.Add(engine.Put, key(n), []byte("ended"))
		batch.Add(engine.Delete, key(n-total), nil)
		_, err := r.Apply(engine.Position{Term: 1, Index: n + 1}, engine.AppendCommit(nil, engine.Guard{Seq: n}, &batch))
		must(t, err)
	}
	for range total {
		next()
	}
	var done atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer done.Store(true)
	readers.Go(func() {
		for !done.Load() && !t.Failed() {
			if count, err := r.Count([]byte("b"), 2*total); err != nil || count != total {
				t.Errorf("a scan found %d rows (%v), want %d", count, err, total)
			}
		}
	})
	for range 30 {
		for range total / 5 {
			next()
		}
		must(t, r.Checkpoint(Plan{FreeMemory: true, Pace: func(uint64) error { next(); return nil }}))
	}
	if hot := r.current.Load().hot.Rows(); hot > 20 {
		t.Errorf("%d rows are still in memory", hot)
	}
}

func TestManyEndedRowsLeaveMemoryUnasked(t *testing.T) {
	t.Parallel()
	for value, wantHot := range map[string]int64{"ended": 1, "live": 101} {
		r := openRows(t, t.TempDir())
		var batch engine.Batch
		for i := range 100 {
			batch.Add(engine.Put, fmt.Append(nil, "b", i), []byte(value))
		}
		_, err := r.Apply(engine.Position{Term: 1, Index: 1}, engine.AppendCommit(nil, engine.Guard{}, &batch))
		must(t, errors.Join(err, r.Checkpoint(Plan{Pace: fullSpeed}), r.Checkpoint(Plan{Pace: fullSpeed})))
		if hot := r.current.Load().hot.Rows(); hot != wantHot {
			t.Errorf("%d rows are in memory if all are %s, want %d", hot, value, wantHot)
		}
	}
}

// The later commits delete and replace rows that the base has made cold.
func TestBuildingFromABaseAndCommits(t *testing.T) {
	t.Parallel()
	h := newHistory(t, 1)
	source := openRows(t, t.TempDir())
	h.commit(source, 100)
	view, err := source.View()
	must(t, err)
	defer view.Close()
	h.commit(source, 20)
	opts := testOptions(t.TempDir())
	must(t, Build(opts, source.AppliedAt(), func(base, commit func(*engine.Batch) error) (engine.Guard, error) {
		page, _, err := view.Page(nil)
		must(t, errors.Join(err, base(page)))
		guard := engine.Guard{Seq: 100}
		for _, entry := range h.entries[101:] {
			var writes *engine.Batch
			guard, writes, err = engine.Replay(guard, entry)
			must(t, errors.Join(err, commit(writes)))
		}
		return guard, nil
	}))
	r := openRows(t, opts.Dir)
	if r.Applied() != 120 || r.current.Load().cold.Load() == nil {
		t.Fatalf("the rows are at %d, or none is cold", r.Applied())
	}
	h.check(r)
	h.commit(r, 5)
	h.check(r)
}
