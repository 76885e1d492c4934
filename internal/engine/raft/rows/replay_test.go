package rows

import (
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/enginetest"
)

// after numbers the entries that follow an index.
func after(index uint64, entries [][]byte) iter.Seq2[engine.Position, []byte] {
	return func(yield func(engine.Position, []byte) bool) {
		for i, entry := range entries {
			if !yield(engine.Position{Term: 1, Index: index + uint64(i) + 1}, entry) {
				return
			}
		}
	}
}

func TestAReplayGivesTheRowsThatApplyingDoes(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	applied, err := Open(testOptions(t.TempDir()))
	check(err)
	replayed, err := Open(testOptions(t.TempDir()))
	check(err)
	defer func() { check(errors.Join(applied.Close(), replayed.Close())) }()
	list := func(r *Rows) (rows []string) {
		check(r.current.Load().hot.Scan(nil, endKey, func(key, value []byte) bool {
			rows = append(rows, fmt.Sprintf("%x=%x", key, value))
			return true
		}))
		return rows
	}

	random := rand.New(rand.NewPCG(1, 2))
	workload := enginetest.NewWorkload(1000)
	replay := replayed.Replay()
	var log [][]byte
	for round := range 40 {
		for range random.IntN(30) {
			var batch engine.Batch
			workload.AddReference(&batch)
			commit := engine.AppendCommit(nil, applied.guard, &batch)
			stale := engine.AppendCommit(nil, engine.Guard{Epoch: 1 << 40}, &batch)
			kinds := [][]byte{commit, commit, commit, commit, stale, nil, Barrier(), TakeDigest(nil), Begin(random.Uint64N(20), random.Uint64()), BootstrapConfig(0, []byte{byte(round)})}
			log = append(log, kinds[random.IntN(len(kinds))])
			_, err := applied.Apply(engine.Position{Term: 1, Index: uint64(len(log))}, log[len(log)-1])
			check(err)
		}
		from := random.Uint64N(replayed.Applied() + 1) // The rows skip what they have.
		check(replay.Apply(after(from, log[from:])))
		if replayed.AppliedAt() != applied.AppliedAt() || replayed.guard != applied.guard || !slices.Equal(list(replayed), list(applied)) {
			t.Fatalf("the replayed rows at %+v differ from those at %+v", replayed.AppliedAt(), applied.AppliedAt())
		}
	}
}
