package shard

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/ids"
)

// replacements lists the attempts in progress to delete a snapshot in favour of a copy.
//
// An attempt is listed before it asks about its copy, and a snapshot that is listed is not confirmed
// as anybody's copy. So of any attempts that form a cycle, the last one to be listed finds its copy
// listed or deleted, and its own snapshot stays. The list needs no commit, because an attempt can
// only be decided in the epoch in which it was listed (I1).
type replacements struct {
	mu       sync.Mutex
	attempts map[ids.Snapshot][]*replacementAttempt
}

type replacementAttempt struct {
	snapshot ids.Snapshot
	ended    atomic.Bool
}

func (r *replacements) begin(id ids.Snapshot) *replacementAttempt {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.attempts == nil {
		r.attempts = map[ids.Snapshot][]*replacementAttempt{}
	}
	attempt := &replacementAttempt{snapshot: id}
	r.attempts[id] = append(r.attempts[id], attempt)
	return attempt
}

func (r *replacements) end(attempt *replacementAttempt) {
	attempt.ended.Store(true)
	r.mu.Lock()
	defer r.mu.Unlock()
	id := attempt.snapshot
	r.attempts[id] = slices.DeleteFunc(r.attempts[id], func(other *replacementAttempt) bool { return other == attempt })
	if len(r.attempts[id]) == 0 {
		delete(r.attempts, id)
	}
}

func (r *replacements) has(id ids.Snapshot) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.attempts[id]) > 0
}
