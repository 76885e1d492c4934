package raft

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/lni/dragonboat/v4"
)

const (
	// From the start of a rebuild until rebuildGrace after its replica has caught up,
	// the log may grow to rebuildCheckpoints, so that it can go on from its rows.
	rebuildGrace       = time.Minute
	rebuildCheckpoints = 128
	// A sender that knows of no leader goes on for this long, as it may be elected again.
	comeback = 5 * time.Second

	// The rows are also made durable once in between half of flushEvery and all of it,
	// which bounds the replay after a crash. Less than flushEntries and flushBytes is not worth that.
	flushEvery   = 20 * time.Second
	flushEntries = 500
	flushBytes   = 1 << 20
)

// retention is what decides how much of the log a replica keeps.
type retention struct {
	sending  atomic.Int32
	lastSent atomic.Pointer[time.Time]

	// The rest belongs to checkpoint.
	indexes []uint64 // of the checkpoints that the log still reaches
	written uint64   // the log's size at the last one
	extra   uint64   // bytes before the next, or a shard's replicas would all spill at once
	pending *dragonboat.RequestState

	// The rows were last made durable at this index and size of the log.
	flushedIndex, flushedBytes uint64
	nextFlush                  time.Time
}

func (t *retention) flushDue(now time.Time, applied, written uint64) bool {
	worthIt := applied >= t.flushedIndex+flushEntries || applied > t.flushedIndex && written >= t.flushedBytes+flushBytes
	return worthIt && now.After(t.nextFlush)
}

func (t *retention) noteFlush(now time.Time, applied, written uint64) {
	t.flushedIndex = applied
	t.flushedBytes = written
	t.nextFlush = now.Add(flushEvery/2 + rand.N(flushEvery/2))
}

// rebuilding reports whether a rebuilt replica may still need the log. After a long
// rebuild, catching up can take longer than the grace, so it renews that.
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

// checkpoint makes the rows durable once the log has grown enough, and drops
// the oldest part of the log. In between it makes them durable by time, and drops nothing.
func (r *replica) checkpoint(catchingUp bool) {
	t, tuning := &r.retention, r.k.e.tuning
	rebuilding := t.rebuilding(time.Now(), catchingUp)
	if t.pending != nil {
		select {
		case <-t.pending.ResultC():
			t.pending = nil
		default:
			return
		}
	}
	keep := tuning.keptCheckpoints
	if rebuilding {
		keep = rebuildCheckpoints
	}
	if r.k.e.room.Load() != ample {
		keep = 1
	}
	applied, written, previous := r.rows.Applied(), r.log.Written(), r.log.NeedsRows()
	if len(t.indexes) > 0 {
		previous = t.indexes[len(t.indexes)-1]
	}
	grown := written-t.written >= tuning.checkpointBytes+t.extra || applied-previous >= tuning.checkpointEntries
	if applied != previous && (grown || len(t.indexes) > keep) {
		t.indexes = append(t.indexes, applied)
		t.written = written
		t.extra = rand.N(tuning.checkpointBytes / 4)
	} else if len(t.indexes) > keep || !t.flushDue(time.Now(), applied, written) {
		return
	}
	t.noteFlush(time.Now(), applied, written)
	var opts dragonboat.SnapshotOption
	if excess := len(t.indexes) - keep; excess > 0 {
		opts = dragonboat.SnapshotOption{OverrideCompactionOverhead: true, CompactionIndex: t.indexes[excess-1]}
		t.indexes = t.indexes[excess:]
	}
	t.pending, _ = r.host.RequestSnapshot(r.k.group(), opts, time.Minute) // the next one makes up for it
}

// export sends the rows for a rebuild, no faster than the node's limit. It ends
// when another replica leads, which sends its own: the receiver takes one at a time.
func (r *replica) export(ctx context.Context, send func(page []byte) error) error {
	r.retention.sending.Add(1)
	defer func() {
		now := time.Now()
		r.retention.lastSent.Store(&now)
		r.retention.sending.Add(-1)
	}()
	began, led, limit := time.Now(), time.Now(), r.k.e.rebuilds
	return r.rows.Export(func(page []byte) error {
		r.k.e.strain.giveWay(began)
		for owed := len(page); ; owed -= limit.Burst() {
			if id, _ := r.follows(); r.leadsIn() != 0 {
				led = time.Now()
			} else if id != 0 || time.Since(led) > comeback {
				return errNotLeading
			}
			if err := limit.WaitN(ctx, min(owed, limit.Burst())); err != nil {
				return err
			}
			if owed <= limit.Burst() {
				return send(page)
			}
			// A page may take longer than the receiver waits in silence.
			if err := send(nil); err != nil {
				return err
			}
		}
	})
}

// install takes the rows of a rebuild, while there is room for them.
func (r *replica) install(next func() ([]byte, error)) error {
	r.installing.Add(1)
	defer r.installing.Add(-1)
	r.rebuildFrom.Store(r.log.Status().Log.Index + 1)
	began := time.Now()
	return r.rows.Install(func() ([]byte, error) {
		if r.k.e.room.Load() != ample {
			return nil, ErrFull
		}
		r.k.e.strain.giveWay(began)
		return next()
	})
}
