package raft

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/engine/raft/raftlog"
	"github.com/tidemark/tidemark/internal/engine/raft/rows"
	"github.com/tidemark/tidemark/internal/ids"
)

// A supervisor looks after the node's replica of one shard. It opens it, takes it
// through the start gate, runs it until it fails or is removed, and starts over.
type supervisor struct {
	e     *Engine
	shard ids.Shard
	log   *slog.Logger
	phase atomic.Pointer[phase]
	force chan chan error // an operator's forced starts, each as a buffered channel for the answer
	// failure is why the replica last failed, until it is ready again or removed.
	failure atomic.Pointer[error]
	stopped atomic.Int64 // see cluster.Replica.Stopped
	kept    keptLog

	// Only run uses the remaining fields.
	id       uint64 // the ID of the replica on disk, or 0
	damage   error  // why that replica must be rebuilt
	failedAt time.Time
	hasAside bool
	served   time.Time           // when it learned that the shard is past its founding, or zero
	heldBy   *cluster.StoredList // see cluster.Replica.HeldBy
	heldAt   time.Time           // when the bucket was last asked for that
}

// A phase is what others may see of a supervisor.
type phase struct {
	id      uint64
	state   cluster.State
	why     string
	heldBy  *cluster.StoredList
	disk    *disk
	replica *replica
}

// stopped reports whether the replica does not run, or runs and is stuck on its disk.
func (p *phase) stopped() bool { return p.state != cluster.Running || p.replica.hang.hung() }

// errRestart ends a replica's run although nothing is wrong with its data.
var errRestart = errors.New("the replica has to stop")

func newSupervisor(e *Engine, shard ids.Shard, id uint64) *supervisor {
	k := &supervisor{e: e, shard: shard, id: id, log: e.opts.Log.With("shard", shard), force: make(chan chan error, 1), hasAside: true}
	k.phase.Store(&phase{id: id, state: cluster.Opening})
	return k
}

func (k *supervisor) dir(name string) string {
	return filepath.Join(k.e.opts.Dir, fmt.Sprintf(shardDir, k.shard), name)
}

func (k *supervisor) replicaDir(id uint64) string { return k.dir(fmt.Sprintf(replicaDir, id)) }

func (k *supervisor) enter(next phase) {
	next.id = k.id
	previous := k.phase.Swap(&next)
	if *previous != next {
		k.e.peers.Announce()
	}
}

func (k *supervisor) status() (status cluster.Replica) {
	heard := k.members().Version
	now := k.phase.Load()
	if now.disk != nil {
		status = now.disk.status()
	}
	if now.replica != nil {
		now.replica.describe(&status)
	}
	status.ID = now.id
	status.State = now.state
	status.Why = now.why
	status.HeldBy = now.heldBy
	status.Heard = heard
	if now.stopped() {
		status.Stopped = time.Duration(k.stopped.Load())
		status.Starting = k.starting(now)
		status.Why = k.whyStopped(now)
	}
	return status
}

func (k *supervisor) members() cluster.Members { return k.e.peers.Members()[k.shard] }

// removed reports whether a committed list has dropped the replica on disk.
func (k *supervisor) removed() bool {
	members := k.members()
	return members.Version > 0 && members.At(k.e.self.URL) != k.id
}

// obsolete reports whether a removed replica's files may be set aside. While the shard has no leader,
// they may have the best log that is left, if only after a repair. So the replica stays at the gate,
// where a forced start finds it, unless it was given up or its node has been given another. Even then
// it stays if an operator has brought it back, which is done with an ID that the shard has not used.
func (k *supervisor) obsolete(d *disk) bool {
	if !k.removed() {
		return false
	}
	members := k.members()
	superseded := k.givenUp(d, members.Era()) || members.At(k.e.self.URL) != 0
	return superseded && members.Removed(k.id) || k.e.Leader(k.shard) != ""
}

func (k *supervisor) run(ctx context.Context, lead engine.Lead) {
	retryAfter := firstRetry
	since := k.e.opened
	for ctx.Err() == nil {
		changed := k.e.peers.Changed()
		if k.id == 0 {
			k.id = k.members().At(k.e.self.URL)
			since = time.Now()
		}
		if k.id == 0 {
			k.dropAside()
			pause(ctx, changed)
			continue
		}
		err := k.live(ctx, lead, since)
		since = time.Now()
		if err == nil || errors.Is(err, errRestart) || ctx.Err() != nil {
			continue
		}
		retryAfter = min(2*retryAfter, longestRetry)
		if k.failure.Load() == nil {
			retryAfter = firstRetry
		}
		k.blame(err)
		k.awaitRetry(ctx, retryAfter)
		since = time.Now()
	}
}

// A replica that keeps failing waits longer each time. Each pass through the start gate changes the
// shard's leader, and if that happened too often, no leader would last long enough to replace the
// replica.
const (
	firstRetry   = 500 * time.Millisecond
	longestRetry = 15 * time.Second
)

// awaitRetry waits before the next run. It also waits until the disk takes writes, since each failed
// run leaks its halted goroutines. A removed replica does not wait for that, because dropping it frees space.
func (k *supervisor) awaitRetry(ctx context.Context, wait time.Duration) {
	for clock.Sleep(ctx, wait) && !k.removed() {
		wait = firstRetry
		if k.e.room.Load() == exhausted {
			continue
		}
		err := k.probeDisk()
		if err == nil {
			return
		}
		k.failure.Store(&err)
	}
}

// blame decides whether a failure means that the replica is damaged. Unreadable rows always do. Any
// other failure gets one more try, since opening the replica again checks its log.
func (k *supervisor) blame(err error) {
	k.log.Error("the replica failed", "error", err.Error())
	k.failure.Store(&err)
	if transient(err) {
		return
	}
	if errors.Is(err, rows.ErrUnreadable) || time.Since(k.failedAt) < time.Minute {
		k.damage = err
	}
	k.failedAt = time.Now()
}

// live is one run of a replica, from opening its files to closing them. since is a
// time after the last run ended.
func (k *supervisor) live(ctx context.Context, lead engine.Lead, since time.Time) error {
	k.enter(phase{state: cluster.Opening})
	d, err := k.openDisk(k.id)
	defer func() { k.close(d) }()
	if transient(err) && !k.removed() {
		return err
	} else if err != nil {
		k.damage = err
	}
	if k.damage == nil {
		k.kept.check(d.log)
	} else {
		k.kept.forget()
		k.failure.Store(new(k.damage))
		k.log.Error("the replica is damaged, and will be rebuilt from the others", "error", k.damage.Error())
	}
	pass, err := k.awaitPass(ctx, d, since)
	if err != nil && !k.obsolete(d) {
		return err
	}
	removed := k.removed()
	era := max(cluster.Era(pass.Floor.Term), k.members().Era())
	if removed || k.damage != nil || d.predates(era) {
		aside := k.placeAside(d, era)
		k.close(d)
		d = nil
		if err := k.setAside(aside); err != nil {
			return err
		}
		if removed {
			k.log.Info("the replica was removed from this node")
			k.id = 0
			k.enter(phase{})
			k.forgetTrouble() // the node may already have been given the next replica
			return nil
		}
		d, err = k.openDisk(k.id)
		if err != nil {
			return err
		}
	}
	r, err := k.start(ctx, d, pass)
	if err != nil {
		return err
	}
	k.log.Info("the replica has started", "replica", k.id, "log", d.log.Status().Log, "floor", pass.Floor)
	k.kept.note(d.log)
	k.enter(phase{state: cluster.Running, disk: d, replica: r})
	err = r.run(lead, since)
	k.kept.note(d.log)
	return err
}

func (k *supervisor) close(d *disk) {
	if d == nil {
		return
	}
	k.enter(phase{state: cluster.Opening})
	if err := d.close(); err != nil {
		k.log.Warn("the replica's files did not close cleanly", "error", err)
	}
}

// placeAside returns where to keep files that are of no more use. They are kept until the shard has
// a leader, in case they turn out to be the last copy. Files that a forced start gave up, or that may
// be of another history, may well be the last copy. So they get a place of their own, and stay until
// an operator deletes them.
func (k *supervisor) placeAside(d *disk, era uint64) string {
	aside := k.asideDir() // named first, since a start may be forced at any moment
	if !k.givenUp(d, era) {
		return aside
	}
	return k.placeGivenUp(d.status().Log)
}

// asideDir returns the place for files that are set aside now. Each forced start changes it.
func (k *supervisor) asideDir() string {
	if forced := k.members().Forced; forced > 0 {
		return k.dir(fmt.Sprint(asideDir, "-", forced))
	}
	return k.dir(asideDir)
}

// placeGivenUp returns a new place for files that stay. last is the end of their log, or zero.
func (k *supervisor) placeGivenUp(last cluster.Position) string {
	dir := k.dir(fmt.Sprintf(givenUpDir, last.Term, last.Index, time.Now().UnixNano()))
	k.log.Warn("keeping a replica that may have commits which the shard lacks; delete it when you are sure", "dir", dir)
	return dir
}

// givenUp reports whether the files are from before the shard's era, or may be of another history.
func (k *supervisor) givenUp(d *disk, era uint64) bool {
	last := d.status().Log
	if last.Index == 0 { // with no log to tell the files' age, go by the replica's
		empty := d.log != nil && d.rows != nil && d.rows.Applied() == 0
		return !empty && k.members().ForcedSince(k.id)
	}
	return cluster.Era(last.Term) < era || d.log != nil && d.log.Members().MayRival(k.members())
}

// setAside moves the replica's files out of the way. Earlier ones in that place are deleted only
// under a leader, as in dropAside.
func (k *supervisor) setAside(aside string) error {
	if last, _ := raftlog.ReadEnd(aside, k.log); last.Index > 0 && k.e.Leader(k.shard) == "" {
		if err := os.Rename(aside, k.placeGivenUp(last)); err != nil {
			return err
		}
	}
	if err := dirs.RemoveAll(context.Background(), aside); err != nil {
		return err
	}
	if err := os.Rename(k.replicaDir(k.id), aside); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	k.e.wal.Forget(raftlog.StreamDir(k.replicaDir(k.id)))
	k.damage = nil
	k.failedAt = time.Time{}
	k.hasAside = true
	k.kept.forget()
	return nil
}

// dropAside deletes some of the files that were set aside. It takes about a tick at most, because the
// replica's other work waits for it. If a start has been forced since, the leader may lack their
// commits, so they are kept like all else that it gave up. So is a replica whose place was taken by
// files that an operator has brought back.
func (k *supervisor) dropAside() {
	if !k.hasAside || k.e.Leader(k.shard) == "" {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), tick)
	defer cancel()
	present := k.asideDir()
	entries, _ := os.ReadDir(k.dir("")) // what is not listed is left until the next start
	err := dirs.RemoveAll(ctx, present)
	for _, entry := range entries {
		if dir := k.dir(entry.Name()); strings.HasPrefix(entry.Name(), asideDir) && dir != present {
			err = errors.Join(err, os.Rename(dir, k.placeGivenUp(cluster.Position{})))
		}
	}
	replicas, _ := numbered(k.dir(""), replicaDir)
	for _, id := range replicas {
		if id != k.id && k.members().Removed(id) {
			err = errors.Join(err, os.Rename(k.replicaDir(id), k.placeGivenUp(cluster.Position{})))
		}
	}
	k.hasAside = err != nil
}
