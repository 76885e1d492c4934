package postgres

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/base/ram"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/tables"
	"github.com/tidemark/tidemark/internal/ids"
)

var (
	errNoEpoch    = errors.New("this node has no epoch on the shard")
	errOtherEpoch = errors.New("the shard's rows are from another epoch than this node's")
)

// A shard is an engine.Shard.
//
// PostgreSQL may show a transaction that no standby has, after a restart or when its wait for the
// standbys was cancelled. A failover can still undo such a transaction, but an object that was
// deleted because of it cannot be brought back (I6). So every read fetches the guard along with the
// rows, and returns only once this node's own commits have been acknowledged up to that guard.
type shard struct {
	*Engine
	id      ids.Shard
	life    context.Context
	end     context.CancelFunc
	writers sync.WaitGroup
	page    string // the statement that reads rows
	// logLimit is maxUnshipped, except in tests.
	logLimit int64
	// inMemory has the rows of the writer's mirror, while that is whole. The cache is then nil.
	inMemory atomic.Pointer[tables.Tables]

	mu     sync.RWMutex
	writer *writer // nil without an epoch
	// lastToken, lastColdStart and lastBegun are those of the last writer.
	lastToken, lastColdStart uint64
	lastBegun                engine.Position
	shipped                  uint64 // the index that MarkShipped was given
	// acknowledged is the guard that the database is known to have made durable.
	// The cache has the rows as they were then.
	acknowledged engine.Guard
	cache        *cache
	moved        chan struct{} // closed when the fields above change
}

func (e *Engine) openShard(ctx context.Context, id ids.Shard) *shard {
	s := &shard{Engine: e, id: id, page: fmt.Sprintf(selectPage, rowsTable(id), id), logLimit: maxUnshipped, moved: make(chan struct{})}
	s.life, s.end = context.WithCancel(ctx)
	return s
}

func (s *shard) close() {
	s.end()
	s.writers.Wait()
}

// KeptSince implements engine.Shard. A node cannot tell what a restarted database has lost.
func (s *shard) KeptSince() uint64 { return 0 }

// ColdStart implements engine.Shard. Every restart or failover of the database counts as a cold
// start.
func (s *shard) ColdStart() uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.lastColdStart
}

// Voters implements engine.Shard. A standby that is promoted may lack commits, so none counts.
func (s *shard) Voters() int { return 1 }

// Begin implements engine.Shard. Each epoch has a connection of its own, so
// that a commit whose outcome is unknown is the last of its epoch.
func (s *shard) Begin(ctx context.Context) (uint64, error) {
	w, err := s.newWriter(ctx)
	if err != nil {
		return 0, err
	}
	// The pooled connections may lead to the server whose failure ended the last epoch.
	s.pool.Reset()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.writer != nil {
		s.writer.stop()
		s.writer.dropMirror(nil)
	}
	s.writer = w
	s.cache = s.newCache()
	s.acknowledged = engine.Guard{Epoch: w.epoch}
	s.lastToken = w.token
	s.lastColdStart = w.coldStart
	s.lastBegun = w.begun
	s.shipped = 0 // If the database has gone back in time, that index now names another entry.
	s.announce()
	s.writers.Go(w.run)
	if s.noMirrors {
		w.dropMirror(nil)
	} else {
		s.writers.Go(w.loadMirror)
	}
	return w.epoch, nil
}

// newCache divides the memory so that it is enough even if this node comes to lead every shard.
func (s *shard) newCache() *cache {
	return newCache(int(engine.DivideMemory(ram.Room(), s.Config.CacheMiB, 0).Cache) / max(s.Config.Shards, s.Shards()))
}

// Commit implements engine.Shard.
func (s *shard) Commit(guard engine.Guard, batch *engine.Batch) func() error {
	c := &commit{guard: guard, entry: engine.AppendCommit(nil, guard, batch), done: make(chan error, 1)}
	err := c.decode(batch)
	if err == nil {
		err = s.enqueue(c)
	}
	if err != nil {
		c.done <- err
	}
	return func() error { return <-c.done }
}

func (s *shard) enqueue(c *commit) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.writer == nil {
		return errNoEpoch
	} else if c.guard.Epoch != s.writer.epoch {
		return engine.ErrStale
	}
	s.writer.queue = append(s.writer.queue, c)
	select {
	case s.writer.wake <- struct{}{}:
	default:
	}
	return nil
}

func (s *shard) announce() {
	close(s.moved)
	s.moved = make(chan struct{})
}

// await waits until the commits that a read has seen are acknowledged.
func (s *shard) await(ctx context.Context, seen engine.Guard, token uint64) error {
	for {
		s.mu.RLock()
		at := s.acknowledged
		moved := s.moved
		open := s.writer != nil
		ours := token == s.lastToken
		s.mu.RUnlock()
		switch {
		case !ours:
			return errOtherEpoch
		case seen.Seq <= at.Seq:
			return nil
		case !open:
			return errNoEpoch
		}
		select {
		case <-moved:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
