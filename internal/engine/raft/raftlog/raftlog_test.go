package raftlog

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark/tidemark/internal/engine/raft/breaker"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/engine/raft/wal"
)

// A testLog plays Raft, and keeps in plain slices what the log should have.
type testLog struct {
	*testing.T
	*Log
	dir    string
	wal    *wal.WAL
	loaded chan struct{}

	state   State
	entries []*pb.Entry // from index 1 on
}

func (l *testLog) Synced() {}
func (l *testLog) Loaded() { l.loaded <- struct{}{} }

func (l *testLog) must(err error) {
	l.Helper()
	if err != nil {
		l.Fatal(err)
	}
}

func newLog(t *testing.T) *testLog {
	l := &testLog{T: t, dir: t.TempDir(), loaded: make(chan struct{}, 1), state: State{Term: 1}}
	var err error
	l.wal, err = wal.Open(wal.Options{Dir: t.TempDir(), LastSync: filepath.Join(t.TempDir(), "last-sync"), Log: slog.Default()})
	l.must(err)
	t.Cleanup(l.wal.Close)
	l.must(l.open(0))
	return l
}

func (l *testLog) open(applied uint64) (err error) {
	l.Log, err = Open(Options{
		Dir: l.dir, ID: 1, WAL: l.wal, Applied: applied, Segment: Size{Bytes: 1 << 20, Entries: 5},
		Breaker: breaker.New(), Log: slog.New(slog.DiscardHandler), Learn: func(cluster.Members) {},
	})
	if err != nil {
		return err
	}
	l.Listen(l)
	return l.saveOwn(l.Log.state, nil)
}

// write replaces the entries after an index with count new ones.
func (l *testLog) write(after uint64, count int, commit uint64) {
	l.entries = l.entries[:after]
	for range count {
		index := uint64(len(l.entries) + 1)
		l.entries = append(l.entries, &pb.Entry{Index: &index, Term: new(l.state.Term), Data: fmt.Appendf(nil, "%d in term %d", index, l.state.Term)})
	}
	l.state.Commit = commit
	l.must(l.saveOwn(l.state, slices.Clone(l.entries[after:])))
	l.Release(commit)
}

func (l *testLog) fill(count uint64) {
	for range count {
		end := uint64(len(l.entries))
		l.write(end, 1, end)
	}
}

// readFrom reads as a leader does for a follower that lags, and reports whether the log reaches back that far.
func (l *testLog) readFrom(index uint64) bool {
	l.Helper()
	for index <= uint64(len(l.entries)) {
		if first, _ := l.FirstIndex(); index < first {
			return false
		}
		entries, err := l.Entries(index, uint64(len(l.entries))+1, 40)
		if err != nil {
			if _, err := l.Snapshot(); !errors.Is(err, raft.ErrSnapshotTemporarilyUnavailable) {
				l.Fatalf("Raft would rebuild a follower that needs entry %d: %v", index, err)
			}
			<-l.loaded
		}
		for _, got := range entries {
			if want := l.entries[index-1]; got.GetIndex() != index || got.GetTerm() != want.GetTerm() || string(got.GetData()) != string(want.GetData()) {
				l.Fatalf("the log has %v, want %v", got, want)
			}
			index++
		}
	}
	return true
}

func (l *testLog) segmentFiles() []string {
	paths, err := filepath.Glob(filepath.Join(StreamDir(l.dir), "*.log"))
	l.must(err)
	return paths
}

func TestAgainstASlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	l := newLog(t)
	const keep = 30
	var flushed uint64
	for range 400 {
		end := uint64(len(l.entries))
		switch random.IntN(12) {
		case 0:
			l.must(l.Close())
			l.must(l.open(flushed))
			if l.Log.state != l.state && end > 0 || l.NeedsRows() > flushed {
				t.Fatalf("after a restart the state is %+v, want %+v, and the replay begins after %d", l.Log.state, l.state, l.NeedsRows())
			}
		case 1:
			flushed += random.Uint64N(l.state.Commit - flushed + 1)
			l.must(l.Shorten(flushed, Size{Bytes: math.MaxUint64, Entries: keep}))
		case 2: // a new leader replaces what is not committed
			l.state.Term++
			l.write(l.state.Commit+random.Uint64N(end-l.state.Commit+1), 1, l.state.Commit)
		default:
			count := 1 + random.IntN(3)
			l.write(end, count, l.state.Commit+random.Uint64N(end+uint64(count)-l.state.Commit+1))
		}
		if last, _ := l.LastIndex(); last != uint64(len(l.entries)) {
			t.Fatalf("the log ends at %d, want %d", last, len(l.entries))
		}
		if needed := min(flushed, l.state.Commit-min(l.state.Commit, keep)) + 1; !l.readFrom(needed) {
			t.Fatalf("entry %d has been dropped", needed)
		}
	}
	if first, _ := l.FirstIndex(); first < 100 || len(l.segmentFiles()) > 40 {
		t.Errorf("the log still begins at %d, and has %d files", first, len(l.segmentFiles()))
	}
}

func TestDamageIsRefusedOnlyWhereTheRowsNeedTheLog(t *testing.T) {
	for _, offset := range []int{0, frameHeader + 1, -1} {
		l := newLog(t)
		l.fill(30)
		l.must(l.Close())
		path := l.segmentFiles()[1]
		data, err := os.ReadFile(path)
		l.must(err)
		data[(offset+len(data))%len(data)] ^= 4
		l.must(os.WriteFile(path, data, 0o600))
		if l.open(3) == nil {
			t.Fatalf("a log with damage at byte %d of a segment was opened", offset)
		}
		l.must(l.open(20))
		if l.readFrom(1) || !l.readFrom(15) {
			t.Errorf("with damage at byte %d, the log should reach back to the next segment and no further", offset)
		}
	}
}

func TestALogThatIsCutShortEndsAtAWholeRecord(t *testing.T) {
	l := newLog(t)
	l.fill(12)
	l.must(l.Close())
	for range 8 {
		paths := l.segmentFiles()
		info, err := os.Stat(paths[len(paths)-1])
		l.must(err)
		l.must(os.Truncate(paths[len(paths)-1], max(0, info.Size()-100)))
		l.must(l.open(0))
		end := l.Status().Log.Index
		l.entries = l.entries[:end]
		l.write(end, 1, end)
		l.must(l.Close())
		l.must(l.open(0))
		if !l.readFrom(1) || l.Status().Log.Index != end+1 {
			t.Fatalf("the log ends at %+v, want %d", l.Status().Log, end+1)
		}
		l.must(l.Close())
	}
}

func TestTheEntriesFromBeforeARebuildAreNeverServed(t *testing.T) {
	l := newLog(t)
	l.fill(20)
	// The true history parts from this log at its last entry.
	l.state.Term++
	l.entries = l.entries[:19]
	for index := uint64(20); index <= 22; index++ {
		l.entries = append(l.entries, &pb.Entry{Index: new(index), Term: new(l.state.Term)})
	}
	snapshot := &pb.Snapshot{Data: []byte(`{"Version":1,"Voters":{"1":"a"}}`), Metadata: &pb.SnapshotMetadata{Index: new(uint64(22)), Term: new(l.state.Term)}}
	_, err := l.Append(&pb.Message{Snapshot: snapshot, Term: new(l.state.Term), Commit: new(uint64(22))})
	l.must(err)
	l.fill(20)
	l.must(l.Close())
	l.must(l.open(40))
	if l.readFrom(1) || !l.readFrom(23) || l.Members().Voters[1] != "a" {
		t.Errorf("the log should begin at the rebuild, with its members; it has %+v", l.Members())
	}
}

// The entries that are replaced were never committed, and so must not reach the rows.
func TestOpeningAppliesTheCommittedEntriesAndKeepsFewInMemory(t *testing.T) {
	l := newLog(t)
	l.fill(40)
	l.write(40, 12, 40)
	l.state.Term++
	l.write(40, 1, 40)
	l.fill(40)
	l.must(l.Close())
	opts, applied := l.opts, uint64(7)
	opts.Applied, opts.Breaker = applied, breaker.New()
	opts.Apply = func(entries []*pb.Entry) error {
		for _, got := range entries {
			if want := l.entries[applied]; string(got.GetData()) != string(want.GetData()) {
				t.Errorf("%v was applied, want %v", got, want)
			}
			applied++
		}
		return nil
	}
	var err error
	l.Log, err = Open(opts)
	l.must(err)
	defer l.Close()
	l.Listen(l)
	if inMemory := len(l.Recent()); applied != l.state.Commit || inMemory > 12 {
		t.Errorf("%d of %d committed entries were applied, and %d are in memory", applied, l.state.Commit, inMemory)
	}
	if !l.readFrom(1) {
		t.Error("the log has lost its beginning")
	}
}
