package raft

import (
	"context"
	"math"
	"math/rand/v2"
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

	// The rows are made durable after a checkpoint's worth of log. They are also made durable after
	// a random time between half of flushEvery and all of it, which bounds the replay after a
	// crash. That is skipped if the log has grown by less than both flushEntries and flushBytes.
	flushEvery   = 20 * time.Second
	flushEntries = 500
	flushBytes   = 1 << 20
)

// retention is what decides how much of the log a replica keeps.
type retention struct {
	sending  atomic.Int32
	lastSent atomic.Pointer[time.Time]

	catchingUp atomic.Bool   // some replica of the shard is catching up
	due        chan struct{} // wakes keepLog

	// Only keepLog uses the remaining fields. The rows were last made durable at this index and
	// size of the log.
	flushedIndex, flushedBytes uint64
	nextFlush                  time.Time
	// random extra bytes before the next flush, so that a shard's replicas do not all flush at once
	extra uint64
}

func (t *retention) flushDue(now time.Time, applied, written uint64, checkpoint raftlog.Size) bool {
	grown := raftlog.Size{Bytes: written - t.flushedBytes, Entries: applied - t.flushedIndex}
	if grown.Entries == 0 {
		return false
	}
	worthIt := grown.Entries >= flushEntries || grown.Bytes >= flushBytes
	return grown.Bytes >= checkpoint.Bytes+t.extra || grown.Entries >= checkpoint.Entries || worthIt && now.After(t.nextFlush)
}

func (t *retention) noteFlush(now time.Time, applied, written uint64, checkpoint raftlog.Size) {
	t.flushedIndex = applied
	t.flushedBytes = written
	t.nextFlush = now.Add(flushEvery/2 + rand.N(flushEvery/2))
	t.extra = rand.N(checkpoint.Bytes / 4)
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

// keepLog makes the rows durable from time to time and drops the oldest part of the log, until ctx ends.
// It has a goroutine of its own, because it waits for the disk.
func (r *replica) keepLog(ctx context.Context, flushed uint64) error {
	t := &r.retention
	checkpoint := r.k.e.tuning.checkpoint()
	t.noteFlush(time.Now(), flushed, 0, checkpoint)
	for {
		select {
		case <-t.due:
		case <-ctx.Done():
			return nil
		}
		applied := r.rows.Applied()
		written := r.log.Written()
		if t.flushDue(time.Now(), applied, written, checkpoint) {
			if err := r.rows.Flush(); err != nil {
				return err
			}
			t.noteFlush(time.Now(), applied, written, checkpoint)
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
	if t.rebuilding(time.Now(), t.catchingUp.Load()) {
		keep = checkpoints(rebuildCheckpoints)
	}
	shipped := r.log.Status().Shipped.Index
	if err := r.log.Shorten(min(t.flushedIndex, shipped), keep); err != nil {
		return err
	}
	return r.log.Shorten(t.flushedIndex, raftlog.Size{Bytes: max(keep.Bytes, tuning.maxUnshipped), Entries: math.MaxUint64})
}
