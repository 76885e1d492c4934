package raft

import (
	"slices"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
)

// A backlog measures the entries that a replica has accepted and not yet applied. They stay in its
// memory and its log, so a follower that applies too slowly must stop accepting more. It then lags
// like one with a slow network, and is rebuilt if the leader's log no longer reaches it.
type backlog struct {
	full atomic.Bool

	// Only the method note uses the remaining fields.
	sizes   []logSize // the log's size at indexes that have not been applied, oldest first
	applied uint64    // the log's size at the last index that has been applied
}

// A logSize is how many bytes a log had taken when it ended at an index.
type logSize struct{ index, bytes uint64 }

func (b *backlog) note(log cluster.Replica, written, applied, limit uint64) {
	if len(b.sizes) == 0 || b.sizes[len(b.sizes)-1].bytes != written {
		b.sizes = append(b.sizes, logSize{log.Log.Index, written})
	}
	for len(b.sizes) > 0 && b.sizes[0].index <= applied {
		b.applied = b.sizes[0].bytes
		b.sizes = slices.Delete(b.sizes, 0, 1)
	}
	// If all committed entries are applied, the replica must accept more to make progress.
	b.full.Store(written-b.applied > limit && applied < log.Commit)
}
