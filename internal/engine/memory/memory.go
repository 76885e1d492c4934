// Package memory is a shard that lives in memory, for the tests of code that uses an engine.
package memory

import (
	"bytes"
	"context"
	"sync"

	"github.com/tidwall/btree"

	"github.com/tidemark/tidemark/internal/engine"
)

// A Shard is an engine.Shard whose commits take effect at once.
type Shard struct {
	mu    sync.Mutex
	rows  *btree.Map[string, []byte]
	guard engine.Guard
	log   *History

	coldStart, group uint64
}

// New returns an empty shard.
func New() *Shard {
	return &Shard{rows: new(btree.Map[string, []byte]), coldStart: engine.NewColdStart(), group: 1}
}

// Copy returns a shard with the same rows after a cold start, as if it had been
// started from a copy of this one's disks.
func (s *Shard) Copy() *Shard {
	s.mu.Lock()
	defer s.mu.Unlock()
	return &Shard{
		rows: s.rows.Copy(), guard: engine.Guard{Epoch: s.guard.Epoch + 1}, log: s.log,
		coldStart: engine.NewColdStart(), group: s.group + 1,
	}
}

// Get implements engine.Reader.
func (s *Shard) Get(key []byte) ([]byte, bool, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	value, found := s.rows.Get(string(key))
	return bytes.Clone(value), found, nil
}

// Scan implements engine.Reader. It walks a lazy copy of the tree, so visit
// may call the shard.
func (s *Shard) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	s.mu.Lock()
	view := s.rows.Copy()
	s.mu.Unlock()
	view.Ascend(string(from), func(key string, value []byte) bool {
		return key < string(to) && visit([]byte(key), value)
	})
	return nil
}

// Begin implements engine.Shard.
func (s *Shard) Begin(context.Context) (uint64, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.guard = engine.Guard{Epoch: s.guard.Epoch + 1}
	s.log = s.log.Begin(s.group, s.guard.Epoch)
	return s.guard.Epoch, nil
}

// ColdStart implements engine.Shard.
func (s *Shard) ColdStart() uint64 { return s.coldStart }

// KeptSince implements engine.Shard.
func (s *Shard) KeptSince() uint64 { return 0 }

// Voters implements engine.Shard.
func (s *Shard) Voters() int { return 1 }

// Commit implements engine.Shard.
func (s *Shard) Commit(guard engine.Guard, batch *engine.Batch) func() error {
	err := s.commit(guard, batch)
	return func() error { return err }
}

func (s *Shard) commit(guard engine.Guard, batch *engine.Batch) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if guard != s.guard {
		return engine.ErrStale
	}
	next := s.rows.Copy()
	err := batch.Each(func(op engine.Op, key, value []byte) error {
		switch op {
		case engine.Put:
			next.Set(string(key), bytes.Clone(value))
		case engine.Delete:
			next.Delete(string(key))
		}
		return nil
	})
	if err == nil {
		s.rows = next
		s.log = s.log.Commit(guard, batch)
		s.guard.Seq++
	}
	return err
}
