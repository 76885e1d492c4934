package ownership

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
)

// A testShard is an owner whose answers wait for the store, with one bucket and with witnesses that a test controls.
type testShard struct {
	Store
	owner *Owner
	began time.Time

	mu      sync.Mutex
	record  store.Record
	writes  int
	delay   time.Duration // how long the witnesses take
	verdict error         // what they then say
	refusal error         // why the node writes no record, if it does not
}

func startShard(t *testing.T, changes ...func(*Options)) *testShard {
	return startShardOnLog(t, func(o *Options, _ engine.Log) {
		for _, change := range changes {
			change(o)
		}
	})
}

func startShardOnLog(t *testing.T, change func(*Options, engine.Log)) *testShard {
	s, rows := &testShard{began: time.Now()}, memory.New()
	order, err := arbiter.Begin(t.Context(), rows, arbiter.Settings{Clock: s, TokenWindow: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	loop := arbiter.NewLoop(order)
	go loop.Run(t.Context())
	err = loop.Do(t.Context(), arbiter.Grant, func(tx *catalog.Tx) { registry.Join(tx, "secret", 1, s.began.UnixMilli()) })
	if err != nil {
		t.Fatal(err)
	}
	options := Options{
		Arbiter: loop, Store: s, Clock: s, Log: slog.New(slog.DiscardHandler), Period: DefaultPeriod, Epoch: "e",
		WaitsForStore: func() bool { return true }, ConfirmRecord: s.confirmRecord, RandomBelow: rand.Uint64N,
		Await: func(ctx context.Context, closed <-chan struct{}) error {
			select {
			case <-closed:
			case <-ctx.Done():
			}
			return ctx.Err()
		},
	}
	change(&options, rows)
	s.owner = New(options)
	go task.Run(t.Context(), s.owner.Log, s.owner.Tasks())
	time.Sleep(5*DefaultPeriod + DefaultPeriod/2)
	return s
}

func (s *testShard) Wall() time.Time                     { return time.Now() }
func (s *testShard) Monotonic() time.Duration            { return time.Since(s.began) }
func (s *testShard) Generation() int                     { return 0 }
func (s *testShard) Buckets() int                        { return 1 }
func (s *testShard) NoteStale(ids.Shard, []store.Record) {}
func (s *testShard) NoteMissing(ids.Shard, bool)         {}

func (s *testShard) ClaimSerials(_ context.Context, _ ids.Shard, lowest uint64) (uint64, error) {
	return lowest, nil
}

func (s *testShard) ClaimHolders(_ context.Context, lowest uint32) (uint32, error) {
	return lowest, nil
}

func (s *testShard) ReadRecords(context.Context, ids.Shard) ([]store.Record, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return []store.Record{s.record}, nil
}

func (s *testShard) WriteRecords(_ context.Context, _ ids.Shard, _ []store.Record, data []byte) ([]store.Record, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.refusal != nil {
		return nil, s.refusal
	}
	s.record = store.Record{Data: data}
	s.writes++
	return []store.Record{s.record}, nil
}

func (s *testShard) confirmRecord(ctx context.Context, _ ids.Shard, _ uint64) error {
	s.mu.Lock()
	delay, verdict := s.delay, s.verdict
	s.mu.Unlock()
	select {
	case <-time.After(delay):
		return verdict
	case <-ctx.Done():
		return ctx.Err()
	}
}

// setWitnesses changes how the witnesses answer, and returns how many records have been written so far.
func (s *testShard) setWitnesses(delay time.Duration, verdict error) (writes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.delay, s.verdict = delay, verdict
	return s.writes
}

// askFor asks for a round in each of some periods, as a collector does that has garbage.
func (s *testShard) askFor(periods int) {
	for range periods {
		s.owner.Ask()
		time.Sleep(DefaultPeriod)
	}
}

func (s *testShard) written() uint64 { return s.owner.Arbiter.Committed().State().Ownership.Written }

// Pins wait for records, and a copy of the shard takes the bucket if it sees no new one for three periods.
func TestSlowWitnessesDelayNeitherRoundsNorAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startShard(t)
		written := s.written()
		before := s.setWitnesses(3*time.Second, nil)
		s.askFor(10)
		if rounds := s.setWitnesses(3*time.Second, nil) - before; rounds < 10 {
			t.Errorf("there were %d rounds in 10 periods", rounds)
		}
		began := time.Now()
		_, err := Answer(t.Context(), s.owner.Arbiter, s.owner, arbiter.Grant, func(*catalog.Tx) (int, error) { return 0, nil })
		if waited := time.Since(began); err != nil || waited > 0 {
			t.Errorf("an answer waited for %v of virtual time, and got %v", waited, err)
		}
		if s.written() == written {
			t.Error("no record has come to count as written")
		}
	})
}

func TestARecordThatWitnessesDenyDoesNotCountAsWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startShard(t)
		written := s.written()
		denial := errors.New("the witnesses do not find it")
		s.setWitnesses(2*time.Second, denial)
		s.askFor(10)
		if s.written() != written {
			t.Error("a record counts as written")
		}
		reply, err := s.owner.GetOwnership(t.Context(), nil)
		if err != nil || !strings.Contains(reply.GetProblem().GetWhat(), denial.Error()) {
			t.Errorf("the shard reports %v, %v", reply, err)
		}
		s.setWitnesses(0, nil)
		time.Sleep(5 * DefaultPeriod)
		reply, err = s.owner.GetOwnership(t.Context(), nil)
		if err != nil || reply.Problem != nil || s.written() == written {
			t.Errorf("the shard has not recovered: %v, %v", reply, err)
		}
	})
}

// The witnesses may be down at the second try, and a node goes on without those.
func TestARecordThatWitnessesHaveDeniedIsNotPutToThemAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startShard(t)
		written := s.written()
		s.setWitnesses(0, errors.New("the witnesses do not find it"))
		s.askFor(2)
		s.mu.Lock()
		s.refusal = errors.New("this node's bucket is a copy")
		s.mu.Unlock()
		s.askFor(2)
		s.setWitnesses(0, nil)
		time.Sleep(time.Minute)
		if s.written() != written {
			t.Error("a record counts as written that is only in the copy")
		}
	})
}

func (*testShard) Founded(context.Context, ids.Shard) (bool, error) { return false, nil }
