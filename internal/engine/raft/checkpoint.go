package raft

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"syscall"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/health"
	"github.com/tidemark/tidemark/internal/base/threads"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/engine/raft/raftlog"
	"github.com/tidemark/tidemark/internal/engine/raft/rows"
)

// A checkpoint writes all of a replica's rows. So a large replica takes one only when its log has
// grown by nearly as much, which bounds both that work and the replay at a start (journal/replica-checkpoints.md).

const (
	// A checkpoint of up to this size is so quick that it does not wait for that, or for its turn.
	smallCheckpoint = 32 << 20
	// Replaying an entry costs about as much as replaying this many of its bytes.
	entryCost = 128

	// Such a checkpoint is taken after tuning.checkpointBytes of log. It is also taken after a random time
	// between half of flushEvery and all of it, unless the log has grown by less than both flushEntries
	// and flushBytes.
	flushEvery   = 20 * time.Second
	flushEntries = 500
	flushBytes   = 1 << 20

	// Any checkpoint is replaced after renewAfter, so that damage to it does not stay unnoticed. While
	// the node refuses layers that happens after freeMemoryAfter, since ended rows move only then.
	renewAfter      = 6 * time.Hour
	freeMemoryAfter = 5 * time.Minute
)

var errNoRoomForRows = fmt.Errorf("a copy of the rows does not fit on the disk: %w", syscall.ENOSPC)

// A schedule says when a replica's next checkpoint is due.
type schedule struct {
	// The last checkpoint is at this index, and began at this size of the log.
	flushedIndex, flushedBytes uint64
	flushedAt                  time.Time
	// chance is between 0 and 1. It keeps a shard's replicas from taking their checkpoints at once.
	chance float64
}

func (s *schedule) noteFlush(now time.Time, index, written uint64) {
	*s = schedule{flushedIndex: index, flushedBytes: written, flushedAt: now, chance: rand.Float64()}
}

// A need is what a schedule goes by.
type need struct {
	grown                      raftlog.Size // the log, since the last checkpoint
	size                       uint64       // of the next checkpoint
	percentOfMemory            float64
	refusesLayers, shortOfDisk bool
}

// logPerByte returns the most log that a byte of checkpoint waits for.
func (n need) logPerByte() float64 {
	const least = 1.0 / 8
	if n.shortOfDisk {
		return least
	}
	// About a fifth of the log stays in memory as ended rows. They may fill half of what is left.
	mayGrow := float64(cluster.Full)/max(n.percentOfMemory, 1) - 1
	return min(max(2.5*mayGrow, least), 1)
}

func (s *schedule) isDue(now time.Time, n need, t tuning) bool {
	age := now.Sub(s.flushedAt)
	switch {
	case n.grown.Entries == 0:
		return false
	case age > renewAfter:
		return true
	case n.refusesLayers && age > freeMemoryAfter:
		return true
	}
	worthLog := float64(n.size-min(n.size, t.smallCheckpoint)) * n.logPerByte() * (1 + s.chance) / 2
	if float64(n.grown.Bytes+entryCost*n.grown.Entries) < worthLog {
		return false
	}
	if float64(n.grown.Bytes) >= float64(t.checkpointBytes)*(1+s.chance/4) || n.grown.Entries >= t.checkpointEntries {
		return true
	}
	worthIt := n.grown.Entries >= flushEntries || n.grown.Bytes >= flushBytes
	return worthIt && age.Seconds() > flushEvery.Seconds()*(1+s.chance)/2
}

// checkpointIfDue returns an error only if the replica must stop.
func (r *replica) checkpointIfDue(ctx context.Context) error {
	e, t := r.k.e, &r.retention
	written, size := r.log.Written(), r.rows.CheckpointSize()
	n := need{
		grown: raftlog.Size{Bytes: written - t.flushedBytes, Entries: r.rows.Applied() - t.flushedIndex},
		size:  size, percentOfMemory: e.percentOfLimit(e.memory.used.Load()), shortOfDisk: e.usable.Load() < 2*size,
		refusesLayers: e.crowding() >= cluster.Full,
	}
	t.noRoom.Store(e.usable.Load() < size)
	if t.noRoom.Load() || !t.isDue(time.Now(), n, e.tuning) {
		return nil
	}
	if size > smallCheckpoint {
		select {
		case e.checkpointing <- struct{}{}:
			defer func() { <-e.checkpointing }()
		case <-ctx.Done():
			return nil
		}
		written = r.log.Written()
	}
	began := time.Now()
	freeMemory := e.tuning.freesMemory || e.crowding() >= cluster.MovesEndedRows
	err := r.rows.Checkpoint(rows.Plan{Pace: r.paceCheckpoint(ctx, t.flushedBytes+size+size/4), FreeMemory: freeMemory})
	switch {
	case ctx.Err() != nil || errors.Is(err, errNoRoomForRows):
		return nil
	case errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE):
		r.k.log.Warn("a checkpoint has to wait", "error", err)
		clock.Sleep(ctx, time.Second)
		return nil
	case err != nil:
		return fmt.Errorf("taking a checkpoint: %w", err)
	case size > smallCheckpoint:
		r.k.log.Info("took a checkpoint", "index", r.rows.Durable(), "mib", size>>20, "took", time.Since(began).Round(time.Millisecond))
	}
	t.noteFlush(time.Now(), r.rows.Durable(), written)
	return nil
}

const (
	// A checkpoint takes this part of the node's cores, but at least leastOfACore and at most one.
	coresForCheckpoints = 8
	leastOfACore        = 0.25
	// It also rests after each of the log's syncs that takes longer than this, for as long as that took.
	slowSync    = 3 * time.Millisecond
	longestRest = 10 * time.Millisecond
	// But it writes at least this many times as fast as the log grows.
	leastLead = 8
)

// paceCheckpoint returns a function for rows.Plan. It stops resting when the log has reached the size overdue.
func (r *replica) paceCheckpoint(ctx context.Context, overdue uint64) func(done uint64) error {
	share := min(max(float64(threads.Most())/coresForCheckpoints, leastOfACore), 1)
	rested := time.Now()
	logAtStart := r.log.Written()
	var progress uint64
	return func(done uint64) error {
		progress += done
		worked := time.Since(rested)
		if worked < time.Millisecond {
			return ctx.Err()
		}
		rest := time.Duration(float64(worked) * (1/share - 1))
		if took := r.k.e.wal.BatchTook(); took > slowSync {
			rest = max(rest, took)
		}
		if r.log.Written() <= min(overdue, logAtStart+progress/leastLead) {
			time.Sleep(min(rest, longestRest))
		}
		runtime.Gosched()
		rested = time.Now()
		return ctx.Err()
	}
}

// rowsRoom implements rows.Room for one replica.
type rowsRoom struct{ k *supervisor }

func (room rowsRoom) Disk(bytes uint64) error {
	if bytes >= room.k.e.usable.Load() {
		return errNoRoomForRows
	}
	return nil
}

func (k *supervisor) reportCheckpoints() {
	key := fmt.Sprint("checkpoint of shard ", k.shard)
	r := k.phase.Load().replica
	if r == nil || !r.retention.noRoom.Load() || k.e.room.Load() != ample {
		k.e.opts.Health.Clear(key)
		return
	}
	k.e.opts.Health.Set(key, health.Problem{
		Kind:   "disk_full",
		What:   fmt.Sprintf("its disk has no room for a checkpoint of shard %d, so that shard's log keeps growing", k.shard),
		Advice: fmt.Sprintf("Free space on the disk of %s, or enlarge it. It needs room for a second copy of the shard's rows.", k.e.opts.Dir),
	})
}
