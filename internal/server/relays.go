package server

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/ids"
)

// lookEvery is how often the leaders are looked up while calls are relayed to them.
const lookEvery = 15 * time.Millisecond

// relays has the calls that a node is relaying. Each is cancelled once another node is said to lead its shard, because a frozen
// node neither answers nor closes its connection. One timer serves them all, so a late call costs no more than a quick one.
type relays struct {
	leaderOf func(ids.Shard) string

	mu    sync.Mutex
	calls map[destination]*list.List // of context.CancelFunc; it is nil unless the timer is set
}

type destination struct {
	shard  ids.Shard
	leader string
}

// add lists a call until remove is called.
func (r *relays) add(to destination, cancel context.CancelFunc) (remove func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.calls == nil {
		r.calls = map[destination]*list.List{}
		time.AfterFunc(lookEvery, r.look)
	}
	calls := r.calls[to]
	if calls == nil {
		calls = list.New()
		r.calls[to] = calls
	}
	entry := calls.PushBack(cancel)
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		calls.Remove(entry)
	}
}

func (r *relays) look() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for to, calls := range r.calls {
		if calls.Len() > 0 && r.leaderOf(to.shard) == to.leader {
			continue
		}
		for e := calls.Front(); e != nil; e = e.Next() {
			e.Value.(context.CancelFunc)()
		}
		delete(r.calls, to)
	}
	if len(r.calls) == 0 {
		r.calls = nil
		return
	}
	time.AfterFunc(lookEvery, r.look)
}
