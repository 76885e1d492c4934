package raft

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/engine/raft/raftlog"
)

const (
	// From the start of a rebuild until rebuildGrace after its replica has caught up, the leader's
	// log may grow to rebuildCheckpoints checkpoints, so that the replica can continue from the
	// rows that it was sent.
	rebuildGrace       = time.Minute
	rebuildCheckpoints = 128
)

// retention is what decides how much of the log a replica keeps.
type retention struct {
	sending  atomic.Int32
	lastSent atomic.Pointer[time.Time]

	catchingUp atomic.Bool   // some replica of the shard is catching up
	due        chan struct{} // wakes keepLog

	noRoom atomic.Bool // the last checkpoint was left out for lack of room

	schedule // only keepLog uses it
}

// rebuilding reports whether a rebuilt replica may still need the log. After a long rebuild,
// catching up can take longer than the grace, so it extends the grace while the replica is catching
// up.
func (t *retention) rebuilding(now time.Time, catchingUp bool) bool {
	last := t.lastSent.Load()
	if last == nil || now.Sub(*last) >= rebuildGrace {
		return t.sending.Load() > 0
	}
	if catchingUp {
		t.lastSent.CompareAndSwap(last, &now)
	}
	return true
}

// keepLog takes checkpoints from time to time and drops the oldest part of the log, until ctx ends.
// It has a goroutine of its own, because it waits for the disk.
func (r *replica) keepLog(ctx context.Context) error {
	t := &r.retention
	t.noteFlush(time.Now(), r.rows.Durable(), 0)
	for {
		select {
		case <-t.due:
		case <-ctx.Done():
			return nil
		}
		if rebuilt := r.rows.Durable(); rebuilt > t.flushedIndex {
			t.noteFlush(time.Now(), rebuilt, r.log.Written())
		}
		r.returnSpareMemory()
		if err := r.checkpointIfDue(ctx); err != nil {
			return err
		}
		if err := r.shortenLog(); err != nil {
			return err
		}
	}
}

// shortenLog drops the entries that neither the rows, a follower nor the bucket needs. Entries that
// the bucket lacks go only if they are too many, or the disk is nearly full. That leaves a hole, which
// the leader covers by shipping a base.
func (r *replica) shortenLog() error {
	t := &r.retention
	tuning := r.k.e.tuning
	checkpoints := func(count uint64) raftlog.Size {
		return raftlog.Size{Bytes: count * tuning.checkpointBytes, Entries: count * tuning.checkpointEntries}
	}
	if r.k.e.room.Load() != ample {
		return r.log.Shorten(t.flushedIndex, checkpoints(1))
	}
	keep := checkpoints(uint64(tuning.keptCheckpoints))
	// A large follower takes longer to restart, and costs more to rebuild.
	size := r.rows.CheckpointSize()
	keep.Bytes = max(keep.Bytes, (size-min(size, tuning.smallCheckpoint))/2)
	if t.rebuilding(time.Now(), t.catchingUp.Load()) {
		keep = checkpoints(rebuildCheckpoints)
	}
	shipped := r.log.Status().Shipped.Index
	if err := r.log.Shorten(min(t.flushedIndex, shipped), keep); err != nil {
		return err
	}
	return r.log.Shorten(t.flushedIndex, raftlog.Size{Bytes: max(keep.Bytes, tuning.maxUnshipped), Entries: math.MaxUint64})
}
