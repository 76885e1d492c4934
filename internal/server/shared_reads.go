package server

import (
	"context"
	"hash/maphash"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/transport/mux"
)

// readSpacing is the least time between a node's reads of one popular thing.
const readSpacing = 8 * time.Millisecond

// sharedReads lets calls that ask the same question share an answer, so that its shard hears from a node at a fixed rate,
// however many ask. Nothing is cached: a read begins after all its callers have arrived, and so is as fresh as their
// own would be. No read waits for an earlier one to end. The zero value is ready.
type sharedReads[Question comparable, Reply any] struct {
	mu     sync.Mutex
	recent [256]recentRead[Question, Reply] // by the question's hash
}

type recentRead[Question comparable, Reply any] struct {
	question Question
	began    time.Time
	next     *sharedRead[Reply] // or nil
}

// The fields after done are set when that is closed.
type sharedRead[Reply any] struct {
	done   chan struct{}
	reply  *Reply
	groups string
	err    error
}

var readSeed = maphash.MakeSeed()

// read returns the answer to a question. The caller must not change it.
func (s *sharedReads[Question, Reply]) read(ctx context.Context, question Question, ask func(context.Context) (*Reply, error)) (*Reply, error) {
	shared := s.join(question, ask)
	if shared == nil {
		return ask(ctx)
	}
	select {
	case <-shared.done:
		noteGroups(ctx, shared.groups)
		return shared.reply, shared.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// join returns the question's next read, or nil if the caller is to ask by itself, now.
func (s *sharedReads[Question, Reply]) join(question Question, ask func(context.Context) (*Reply, error)) *sharedRead[Reply] {
	s.mu.Lock()
	defer s.mu.Unlock()
	recent := &s.recent[maphash.Comparable(readSeed, question)%uint64(len(s.recent))]
	isSame, wait := recent.question == question, readSpacing-time.Since(recent.began)
	switch {
	case recent.next != nil && isSame:
		return recent.next
	case recent.next != nil:
		return nil
	case !isSame || wait <= 0:
		recent.question, recent.began = question, time.Now()
		return nil
	}
	shared := &sharedRead[Reply]{done: make(chan struct{})}
	recent.next = shared
	time.AfterFunc(wait, func() {
		s.mu.Lock()
		recent.next, recent.began = nil, time.Now()
		s.mu.Unlock()
		ctx, cancel := context.WithTimeout(context.Background(), mux.CallTimeout)
		defer cancel()
		o := &origin{Context: ctx}
		shared.reply, shared.err = ask(o)
		shared.groups = o.groups.String()
		close(shared.done)
	})
	return shared
}
