package retention

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/lab/knownbug"
)

// findings is a visitor that keeps the due snapshots.
type findings struct {
	due      map[string]*candidate
	examined int
}

func (f *findings) begin()                      { *f = findings{due: map[string]*candidate{}} }
func (f *findings) again()                      { f.begin() }
func (f *findings) keepsAbandoned([]*candidate) {}
func (f *findings) flush(context.Context) error { return nil }
func (f *findings) shardFailed(err error) error { return err }

func (f *findings) visit(_ context.Context, listed *api.Snapshot, due []*candidate) error {
	if listed != nil {
		f.examined++
	}
	for _, c := range due {
		f.due[c.Id] = c
	}
	return nil
}

// randomFamily returns pushes, forks and further checkpoints, of which some expire or have lost a layer.
func randomFamily(random *rand.Rand, count int64) (all []*api.Snapshot) {
	for date := int64(1); date <= count; date++ {
		s := &api.Snapshot{Id: ids.Snapshot{Serial: uint64(date)}.String(), CreatedUnixMs: date, Writer: fmt.Sprint(date), Missing: random.IntN(30) == 0}
		s.Marks = []*api.Mark{{Writer: s.Writer, Step: date}}
		if random.IntN(10) == 0 {
			s.ExpiresUnixMs = 2 * count
		}
		switch kind := random.IntN(10); {
		case kind == 0 || date == 1:
			s.Writer, s.BeganUnixMs, s.FinishedPush = "", date, true
		case kind < 4:
			parent := all[random.IntN(len(all))]
			s.Marks = append(s.Marks, parent.Marks[:min(len(parent.Marks), 2)]...)
		case kind < 6:
			if earlier := all[random.IntN(len(all))]; earlier.Writer != "" {
				s.Writer, s.Marks[0].Writer = earlier.Writer, earlier.Writer
				s.Marks = append(s.Marks, earlier.Marks[1:]...)
			}
		}
		all = append(all, s)
	}
	random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all
}

func TestWindowsFindWhatUnlimitedMemoryDoesOrSayThatTheyHaveNot(t *testing.T) {
	const seeds, count = 60, 200
	complete := 0
	for seed := range uint64(seeds) {
		random := rand.New(rand.NewPCG(seed, 0))
		shard := &crowdedShard{snapshots: randomFamily(random, count)}
		rule := &api.RetentionRule{KeepLast: 1 + random.Int32N(3), AbandonedAfterMs: random.Int64N(3) * count / 4}
		once := random.IntN(3) == 0
		judge := func(memory int) (found findings, incomplete bool) {
			l := &listing{cluster: shard, sizes: Sizes{Batch: 16, Memory: memory}, rule: rule, now: count, once: once}
			must(0, l.run(t.Context(), wholeShards([]uint32{0}), &found))
			return found, l.incomplete
		}
		want, _ := judge(DefaultSizes.Memory)
		got, incomplete := judge(60_000 << random.IntN(3))
		for id, c := range got.due {
			if want.due[id] == nil {
				t.Fatalf("seed %d: only the windows find %v due", seed, c.Snapshot)
			}
			if slices.ContainsFunc(c.successors(), func(kept *candidate) bool { return kept.CreatedUnixMs <= c.CreatedUnixMs }) {
				t.Fatalf("seed %d: %s goes in favour of an older snapshot", seed, id)
			}
		}
		if got.examined != count {
			t.Fatalf("seed %d: %d snapshots were examined", seed, got.examined)
		}
		if incomplete {
			continue
		}
		complete++
		if len(got.due) != len(want.due) {
			t.Fatalf("seed %d: %v are due, want %v", seed, slices.Sorted(maps.Keys(got.due)), slices.Sorted(maps.Keys(want.due)))
		}
	}
	if complete < 5 || complete > seeds-5 {
		t.Errorf("%d of %d runs were complete, so one of the two cases is hardly tested", complete, seeds)
	}
}

// With so little memory, a window holds one snapshot, and these few stand for millions.
func TestARuleExaminesAGroupOfAnySize(t *testing.T) {
	bug := knownbug.Open(t, "rule-keeps-millions")
	const count = 2 * mostWindows
	shard := &crowdedShard{snapshots: randomFamily(rand.New(rand.NewPCG(1, 0)), count)}
	l := &listing{cluster: shard, sizes: Sizes{Batch: 16, Memory: 4}, rule: &api.RetentionRule{KeepLast: 1}, now: count}
	var found findings
	found.begin()
	must(0, l.runInWindows(t.Context(), wholeShards([]uint32{0}), &found, func(*api.Snapshot) bool { return true }))
	if found.examined == count {
		return
	}
	bug.Errorf("%d of %d snapshots were examined", found.examined, count)
	if !l.incomplete {
		t.Error("the pass does not say that it has missed some")
	}
}
