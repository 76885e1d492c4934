package raft

import (
	"context"
	"errors"
	"sync"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/raft/breaker"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/engine/raft/rows"
)

var _ engine.Log = (*shard)(nil)

// Term implements engine.Log.
func (s *shard) Term() uint64 { return s.term }

// Committed implements engine.Log.
func (s *shard) Committed() engine.Position { return s.r.rows.AppliedAt() }

// Entries implements engine.Log. The engine's own entries have no data in it.
func (s *shard) Entries(after engine.Position, maxBytes int) ([]engine.Entry, engine.Members, error) {
	stored, members, err := s.r.log.Committed(after, s.r.rows.Applied(), maxBytes)
	entries := make([]engine.Entry, len(stored))
	for i, entry := range stored {
		entries[i].At = positionOf(entry)
		if entry.GetType() == pb.EntryNormal && rows.IsReplayed(entry.GetData()) {
			entries[i].Data = entry.GetData()
		}
	}
	return entries, members, err
}

func positionOf(entry *pb.Entry) cluster.Position {
	return cluster.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
}

// MarkShipped implements engine.Log. The other replicas learn of it by gossip.
func (s *shard) MarkShipped(at engine.Position) { s.r.log.MarkShipped(at) }

// View implements engine.Log. The view ends with the term, so that it cannot keep the replica from stopping.
func (s *shard) View() (engine.View, error) {
	snapshot, err := s.r.rows.View()
	if err != nil {
		return nil, err
	}
	v := &rowsView{breaker: s.r.breaker, rows: snapshot}
	v.reads.Add(1)
	err = v.breaker.Do(func() (err error) {
		defer v.reads.Done()
		v.point.At, v.point.Guard, err = snapshot.State()
		return err
	})
	if err == nil {
		_, v.point.Members, err = s.r.log.Committed(v.point.At, v.point.At.Index, 0)
	}
	if err != nil {
		return nil, errors.Join(err, v.release())
	}
	v.stopWatching = context.AfterFunc(s.ctx, func() { _ = v.release() }) // nobody is left to be told of an error
	return v, nil
}

// A rowsView is the engine.View of a replica.
type rowsView struct {
	point        engine.Point
	breaker      *breaker.Breaker
	stopWatching func() bool
	reads        sync.WaitGroup // a read outlasts its caller if the breaker trips

	mu   sync.Mutex
	rows *rows.View // nil once it is released
}

func (v *rowsView) Point() engine.Point { return v.point }

func (v *rowsView) Each(visit func(key, value []byte) error) error {
	for from := []byte{}; from != nil; {
		page, next, err := v.page(from)
		if err != nil {
			return err
		}
		if err := page.Each(func(_ engine.Op, key, value []byte) error { return visit(key, value) }); err != nil {
			return err
		}
		from = next
	}
	return nil
}

func (v *rowsView) page(from []byte) (*engine.Batch, []byte, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	snapshot := v.rows
	if snapshot == nil {
		return nil, nil, errNotLeading
	}
	type result struct {
		page *engine.Batch
		next []byte
	}
	v.reads.Add(1)
	read, err := breaker.Get(v.breaker, func() (read result, err error) {
		defer v.reads.Done()
		read.page, read.next, err = snapshot.Page(from)
		return read, err
	})
	return read.page, read.next, err
}

func (v *rowsView) Close() error {
	v.stopWatching()
	return v.release()
}

func (v *rowsView) release() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	snapshot := v.rows
	v.rows = nil
	if snapshot == nil {
		return nil
	}
	return v.breaker.Finish(func() error {
		v.reads.Wait()
		return snapshot.Close()
	})
}
