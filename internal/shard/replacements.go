package shard

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/ids"
)

// replacements lists the attempts in progress to delete snapshots in favour of others: of a squash's
// copy, or of the newer ones that a rule or prune keeps. An attempt is listed before it asks
// whether those are there, and can delete only until it ends. That has two effects.
//
// A snapshot that is listed is not confirmed to any attempt. So of any attempts that form a cycle,
// the last one to be listed finds its successor listed or deleted, and its own snapshot stays.
//
// A snapshot is shown to a caller only after the attempts on it have ended. So whoever deletes a
// successor, and then sees that the older snapshot is still there, has not been misled: a later
// attempt asks again, and finds the successor gone.
//
// The list needs no commit, because an attempt can only be decided in the epoch in which it was listed (I1).
type replacements struct {
	mu       sync.Mutex
	attempts atomic.Pointer[[]*replacementAttempt] // replaced under mu, so that readers need no lock
	// overruns counts, for each namespace, the attempts in a row that readers have ended.
	overruns map[string]int
}

// maxOverruns is how often the readers' patience doubles. It then outlasts verifyTimeout, at which an attempt gives up by itself.
const maxOverruns = 4

type replacementAttempt struct {
	namespace string
	snapshots []ids.Snapshot
	overruns  int // of its namespace, when it began
	ended     context.Context
	end       context.CancelFunc
}

func (a *replacementAttempt) hasEnded() bool { return a.ended.Err() != nil }

// patience returns how long readers wait for the attempt. It asks other shards, which may each wait
// for a slow store. So if readers always gave it the same time, they could end every attempt.
func (a *replacementAttempt) patience(usual time.Duration) time.Duration { return usual << a.overruns }

func (r *replacements) list() []*replacementAttempt {
	if attempts := r.attempts.Load(); attempts != nil {
		return *attempts
	}
	return nil
}

// begin lists an attempt. The caller must pass it to finish.
func (r *replacements) begin(namespace string, snapshots []ids.Snapshot) *replacementAttempt {
	attempt := &replacementAttempt{namespace: namespace, snapshots: snapshots}
	attempt.ended, attempt.end = context.WithCancel(context.Background())
	r.mu.Lock()
	defer r.mu.Unlock()
	attempt.overruns = r.overruns[namespace]
	r.attempts.Store(new(append(slices.Clone(r.list()), attempt)))
	return attempt
}

func (r *replacements) finish(attempt *replacementAttempt) {
	overran := attempt.hasEnded()
	attempt.end()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.overruns == nil {
		r.overruns = map[string]int{}
	}
	if overran {
		r.overruns[attempt.namespace] = min(attempt.overruns+1, maxOverruns)
	} else {
		delete(r.overruns, attempt.namespace)
	}
	others := slices.DeleteFunc(slices.Clone(r.list()), func(other *replacementAttempt) bool { return other == attempt })
	r.attempts.Store(&others)
}

func (r *replacements) has(id ids.Snapshot) bool {
	return slices.ContainsFunc(r.list(), func(a *replacementAttempt) bool { return slices.Contains(a.snapshots, id) })
}

// beforeShowing ends the attempts on a snapshot, or on any snapshot of a namespace. It first gives them
// some time to finish, or else frequent readers could keep a snapshot from ever being deleted.
func (r *replacements) beforeShowing(id ids.Snapshot, namespace string, patience time.Duration) {
	r.endAttempts(context.Background(), id, namespace, patience, patience<<maxOverruns)
}

// beforePinning is beforeShowing with less patience, because a VM is waiting to start. The attempt may be
// slow since the successor's shard hangs, and then this snapshot is the newest that can be had.
func (r *replacements) beforePinning(ctx context.Context, id ids.Snapshot, patience time.Duration) {
	r.endAttempts(ctx, id, "", patience, 4*patience)
}

func (r *replacements) endAttempts(ctx context.Context, id ids.Snapshot, namespace string, usual, longest time.Duration) {
	var deadline time.Time
	for _, attempt := range r.list() {
		if attempt.namespace != namespace && !slices.Contains(attempt.snapshots, id) {
			continue
		}
		if batch.WouldWait(ctx) {
			return
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(min(attempt.patience(usual), longest))
		}
		waiting, cancel := context.WithDeadline(attempt.ended, deadline)
		<-waiting.Done()
		cancel()
		attempt.end()
	}
}
