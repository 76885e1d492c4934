package raft

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lni/dragonboat/v4/client"
	sm "github.com/lni/dragonboat/v4/statemachine"

	"github.com/tidemark/tidemark/internal/cluster"
	"github.com/tidemark/tidemark/internal/delay"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/raft/rows"
)

const commitPatience = 3 * time.Second

var (
	errNotLeading = errors.New("this node does not lead the shard")
	errTimeout    = errors.New("the commit timed out")

	barrier = rows.Barrier()
)

// A shard is a replica during one term in which it leads.
type shard struct {
	engine.Reader
	r       *replica
	term    uint64
	began   time.Time
	ctx     context.Context
	end     context.CancelFunc
	session *client.Session

	coldStart atomic.Uint64
	commits   delay.Stopwatch
	tenure    time.Duration // see cluster.Tenure

	order  sync.Mutex // held to propose
	buffer []byte     // Dragonboat copies what it is given
}

func newShard(ctx context.Context, r *replica, term uint64) *shard {
	s := &shard{Reader: r.rows, r: r, term: term, began: time.Now(), session: r.host.GetNoOPSession(r.k.group())}
	s.tenure = cluster.Tenure(r.changes.recent(s.began))
	s.ctx, s.end = context.WithCancel(ctx)
	return s
}

// Begin implements engine.Shard.
func (s *shard) Begin(ctx context.Context) (uint64, error) {
	s.order.Lock()
	wait := s.propose(rows.Begin(cluster.ColdStarts(s.term), engine.NewColdStart()))
	s.order.Unlock()
	result, err := wait(ctx.Done())
	if err != nil {
		return 0, err
	}
	// In a later term, the entry may have come after a cold start that it does not count.
	if !s.current() {
		return 0, errNotLeading
	}
	epoch, coldStart := rows.Begun(result)
	s.coldStart.Store(coldStart)
	return epoch, nil
}

// current reports whether the replica still leads in the shard's term.
func (s *shard) current() bool {
	id, term, _, err := s.r.host.GetLeaderID(s.r.k.group())
	return err == nil && id == s.r.id && term == s.term
}

// ColdStart implements engine.Shard.
func (s *shard) ColdStart() uint64 { return s.coldStart.Load() }

// Commit implements engine.Shard. On a full disk it still takes empty batches,
// so that reads can be confirmed.
func (s *shard) Commit(guard engine.Guard, batch *engine.Batch) func() error {
	err := rows.Check(batch)
	if s.r.k.e.room.Load() != ample && len(batch.Bytes()) > 0 {
		err = ErrFull
	}
	if err != nil {
		return func() error { return err }
	}
	s.order.Lock()
	defer s.order.Unlock()
	s.buffer = rows.AppendCommit(s.buffer[:0], guard, batch)
	began, wait := time.Now(), s.propose(s.buffer)
	s.commits.Start(guard.Seq, began)
	return func() error {
		_, err := wait(nil)
		s.commits.Done(guard.Seq, time.Now())
		s.r.k.e.strain.note(time.Since(began))
		return err
	}
}

// Era implements engine.Shard.
func (s *shard) Era() uint64 { return cluster.Era(s.term) }

// do commits one of the engine's own entries.
func (s *shard) do(entry []byte) (sm.Result, error) {
	s.order.Lock()
	wait := s.propose(entry)
	s.order.Unlock()
	return wait(nil)
}

func (s *shard) propose(entry []byte) (wait func(abandon <-chan struct{}) (sm.Result, error)) {
	refuse := func(err error) func(<-chan struct{}) (sm.Result, error) {
		return func(<-chan struct{}) (sm.Result, error) { return sm.Result{}, err }
	}
	if s.ctx.Err() != nil {
		return refuse(errNotLeading)
	}
	request, err := s.r.user.Propose(s.session, entry, commitPatience)
	if err != nil {
		return refuse(err)
	}
	deadline := time.Now().Add(commitPatience)
	return func(abandon <-chan struct{}) (sm.Result, error) {
		// Dragonboat's own clock stops while the disk hangs.
		timeout := time.NewTimer(max(time.Until(deadline), time.Millisecond))
		defer timeout.Stop()
		select {
		case outcome := <-request.AppliedC():
			request.Release()
			switch result := outcome.GetResult(); {
			case outcome.Completed() && result.Value == rows.Done:
				return result, nil
			case outcome.Completed() && result.Value == rows.Stale:
				return result, engine.ErrStale
			case outcome.Timeout():
				return result, errTimeout
			default:
				return result, fmt.Errorf("the commit was cut short: %w", errNotLeading)
			}
		case <-s.ctx.Done():
			return sm.Result{}, errNotLeading
		case <-abandon:
			return sm.Result{}, context.Canceled
		case <-timeout.C:
			return sm.Result{}, errTimeout
		}
	}
}
