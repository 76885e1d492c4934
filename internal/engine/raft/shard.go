package raft

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark/tidemark/internal/base/delay"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/engine/raft/rows"
)

const commitTimeout = 3 * time.Second

var (
	errNotLeading = errors.New("this node does not lead the shard")
	errTimeout    = errors.New("the commit timed out")

	barrier = rows.Barrier()
)

// A shard is a replica during one term in which it leads.
type shard struct {
	engine.QuickReader
	engine.Skimmer
	engine.Tiered
	r     *replica
	term  uint64
	began time.Time
	ctx   context.Context
	end   context.CancelFunc

	coldStart atomic.Uint64
	keptSince atomic.Uint64
	idle      atomic.Pointer[func() bool] // see SleepWhile
	yieldTo   atomic.Pointer[string]      // see YieldTo
	commits   delay.Stopwatch
	tenure    time.Duration // see cluster.Tenure

	order  sync.Mutex // held to propose
	buffer []byte     // Raft copies what it is given
}

func newShard(ctx context.Context, r *replica, term uint64) *shard {
	s := &shard{QuickReader: r.rows, Skimmer: r.rows, Tiered: r.rows, r: r, term: term, began: time.Now()}
	s.tenure = cluster.Tenure(r.changes.recent(s.began))
	s.ctx, s.end = context.WithCancel(ctx)
	return s
}

// Begin implements engine.Shard.
func (s *shard) Begin(ctx context.Context) (uint64, error) {
	if err := s.findKeptSince(ctx); err != nil {
		return 0, err
	}
	result, err := s.start(rows.Begin(cluster.Group(s.term), engine.NewColdStart()))(ctx.Done())
	if err != nil {
		return 0, err
	}
	epoch, coldStart := rows.Begun(result)
	s.coldStart.Store(coldStart)
	return epoch, nil
}

// ColdStart implements engine.Shard.
func (s *shard) ColdStart() uint64 { return s.coldStart.Load() }

// KeptSince implements engine.Shard.
func (s *shard) KeptSince() uint64 { return s.keptSince.Load() }

// Claimed implements engine.Claimer.
func (s *shard) Claimed() bool { return s.r.pass.Claimed }

// Voters implements engine.Shard.
func (s *shard) Voters() int { return len(s.r.k.members().Voters) }

// Commit implements engine.Shard. On a full disk it still takes empty batches,
// so that reads can be confirmed.
func (s *shard) Commit(guard engine.Guard, batch *engine.Batch) func() error {
	err := s.r.rows.Check(batch)
	if s.r.k.e.room.Load() != ample && len(batch.Bytes()) > 0 {
		err = ErrFull
	}
	if err != nil {
		return func() error { return err }
	}
	s.order.Lock()
	defer s.order.Unlock()
	s.buffer = engine.AppendCommit(s.buffer[:0], guard, batch)
	began := time.Now()
	wait := s.propose(&pb.Entry{Data: s.buffer})
	s.commits.Start(guard.Seq, began)
	return func() error {
		_, err := wait(nil)
		s.commits.Done(guard.Seq, time.Now())
		s.r.k.e.throttle.note(time.Since(began))
		return err
	}
}

// do commits one of the engine's own entries.
func (s *shard) do(entry []byte) (rows.Result, error) { return s.start(entry)(nil) }

// start is do without the wait, which the caller may leave out.
func (s *shard) start(entry []byte) (wait func(abandon <-chan struct{}) (rows.Result, error)) {
	s.order.Lock()
	defer s.order.Unlock()
	return s.propose(&pb.Entry{Data: entry})
}

// propose commits an entry in the shard's own term, or not at all.
func (s *shard) propose(entry *pb.Entry) (wait func(abandon <-chan struct{}) (rows.Result, error)) {
	var done <-chan rows.Result
	err := errNotLeading
	if s.ctx.Err() == nil {
		done, err = s.r.propose(s.term, entry)
	}
	if err != nil {
		return func(<-chan struct{}) (rows.Result, error) { return rows.Result{}, err }
	}
	deadline := time.Now().Add(s.r.k.e.tuning.commitTimeout)
	return func(abandon <-chan struct{}) (rows.Result, error) {
		timeout := time.NewTimer(max(time.Until(deadline), time.Millisecond))
		defer timeout.Stop()
		select {
		case result := <-done:
			switch result.Value {
			case rows.Done:
				return result, nil
			case rows.Stale:
				return result, engine.ErrStale
			}
			return result, errNotLeading
		case <-s.ctx.Done():
			return rows.Result{}, errNotLeading
		case <-abandon:
			return rows.Result{}, context.Canceled
		case <-timeout.C:
			return rows.Result{}, errTimeout
		}
	}
}
