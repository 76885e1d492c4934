package raft

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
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
	// failure is why the replica last failed, until it is ready again or removed.
	failure atomic.Pointer[error]
	stopped atomic.Int64  // see cluster.Replica.Stopped
	loading atomic.Uint64 // the memory that rows need which are being loaded, or 0
	lapses  atomic.Uint64 // gossip.Peers.Lapses when this life began
	kept    keptLog
	group   heardGroup
	loads   loads

	// Only run uses the remaining fields.
	id         uint64       // the ID of the replica on disk, or 0
	runID      uint64       // see cluster.Replica.Run
	damage     error        // why that replica must be rebuilt
	past       past         // of its files, when they were last closed
	parked     *rows.Parked // or nil
	failedAt   time.Time
	hasDropped bool
	served     time.Time // when it learned that the shard is past its founding, or zero
}

// A phase is what others may see of a supervisor.
type phase struct {
	id              uint64
	state           cluster.State
	run, group      uint64
	why             string
	stuck, claiming bool
	disk            *disk
	replica         *replica
}

// stopped reports whether the replica does not run, or runs and is stuck on its disk.
func (p *phase) stopped() bool { return p.state != cluster.Running || p.replica.hang.hung() }

// errRestart ends a replica's run although nothing is wrong with its data.
var errRestart = errors.New("the replica has to stop")

// errLaterGroup takes a replica back to the gate, because a later group has begun (G1).
var errLaterGroup = errors.New("the shard has regrouped")

func newSupervisor(e *Engine, shard ids.Shard, id uint64) *supervisor {
	k := &supervisor{e: e, shard: shard, id: id, log: e.opts.Log.With("shard", shard), runID: newRun(), hasDropped: true}
	k.phase.Store(&phase{id: id, run: k.runID, state: cluster.Opening})
	return k
}

func (k *supervisor) dir(name string) string {
	return filepath.Join(k.e.opts.Dir, fmt.Sprintf(shardDir, k.shard), name)
}

func (k *supervisor) replicaDir(id uint64) string { return k.dir(fmt.Sprintf(replicaDir, id)) }

func (k *supervisor) enter(next phase) {
	next.id, next.run = k.id, k.runID
	previous := k.phase.Swap(&next)
	k.loading.Store(0)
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
	status.Stuck, status.Claiming = now.stuck, now.claiming
	status.Run, status.Group = now.run, now.group
	status.Consents = status.Consents || now.state == cluster.Waiting || now.state == cluster.Damaged
	status.KeptSince = k.kept.since.Load()
	status.Heard = heard
	if now.stopped() {
		status.Stopped = time.Duration(k.stopped.Load())
		status.Starting = k.starting(now)
		status.Why = k.whyStopped(now)
	}
	return status
}

func (k *supervisor) members() cluster.Members { return k.e.peers.Members()[k.shard] }

// view is only for questions about the supervisor's own shard.
func (k *supervisor) view() cluster.View { return k.e.peers.ShardView(k.shard) }

// removed reports whether a committed list has dropped the replica on disk.
func (k *supervisor) removed() bool {
	members := k.members()
	return members.Version > 0 && members.At(k.e.self.URL) != k.id
}

// lapsed reports whether the node's memory may have been rolled back during this life of the replica. Its pass is then void.
func (k *supervisor) lapsed() bool { return k.lapses.Load() != k.e.peers.Lapses() }

// obsolete reports whether a removed replica's files may be dropped. Until the head has the removal, a
// claim may need the replica's consent. So it stays at the gate, unless its node needs the room, or has
// been given another replica.
func (k *supervisor) obsolete() bool {
	if !k.removed() {
		return false
	}
	members := k.members()
	if members.At(k.e.self.URL) != 0 {
		return true
	}
	shipped := k.view().Shipped(k.shard).Index
	unshipped := shipped > 0 && shipped < members.Version
	return k.e.Leader(k.shard) != "" && (!unshipped || k.e.room.Load() != ample)
}

func (k *supervisor) run(ctx context.Context, lead engine.Lead) {
	defer func() { k.takeParked().Free() }()
	retryAfter := firstRetry
	since := k.e.opened
	for ctx.Err() == nil {
		changed := k.e.peers.Changed()
		if k.id == 0 {
			k.id = k.members().At(k.e.self.URL)
			since = time.Now()
		}
		if _, loaded := k.loadedClaim(); k.id == 0 && loaded == 0 {
			k.deleteDropped()
			pause(ctx, changed)
			continue
		}
		err := k.live(ctx, lead, since)
		since = time.Now()
		if errors.Is(err, errLaterGroup) {
			continue // with the same run, which a claim may have listed
		}
		k.runID = newRun()
		k.enter(*k.phase.Load())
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

// live is one life of a replica, from opening its files to closing them. since is a
// time after the last one ended.
func (k *supervisor) live(ctx context.Context, lead engine.Lead, since time.Time) error {
	if lapses := k.e.peers.Lapses(); k.lapses.Swap(lapses) != lapses {
		k.kept.forget()
		k.runID = newRun()
	}
	k.enter(phase{state: cluster.Opening})
	if claim, id := k.loadedClaim(); id != 0 {
		d, err := k.install(claim, id)
		if err != nil {
			k.close(d)
			return err
		}
		return k.serve(ctx, lead, d, claim.Pass)
	}
	d, err := k.openDisk(k.id)
	if transient(err) && !k.removed() {
		k.close(d)
		return err
	}
	k.assess(d, err)
	pass, err := k.awaitPass(ctx, d, since)
	if err == nil && k.damage == nil && !k.removed() {
		return k.serve(ctx, lead, d, pass)
	}
	obsolete := k.obsolete()
	k.close(d)
	switch {
	case obsolete:
		return k.leave()
	case err != nil || k.removed():
		return err
	}
	if err := k.setDamageAside(pass); err != nil {
		return err
	}
	return k.startOver(ctx, lead, pass)
}

// assess takes note of how the replica's files were found. If they are not as the run has reported
// them, the run ends.
func (k *supervisor) assess(d *disk, openErr error) {
	k.damage = cmp.Or(openErr, k.damage)
	if k.damage == nil && k.kept.check(d.log) {
		return
	}
	k.runID = newRun()
	if k.damage != nil {
		k.kept.forget()
		k.failure.Store(new(k.damage))
		k.log.Error("the replica is damaged, and will be rebuilt from the others", "error", k.damage.Error())
	}
}

// serve runs a replica that has a pass, and closes its files.
func (k *supervisor) serve(ctx context.Context, lead engine.Lead, d *disk, pass cluster.Pass) error {
	// A run admits once (G4). So does a load, whose rows would lack what this replica is about to acknowledge.
	k.runID = newRun()
	k.hasDropped = k.loads.take(k.loads.run()) || k.hasDropped
	r, err := k.start(ctx, d, pass)
	if err != nil {
		k.close(d)
		return err
	}
	k.log.Info("the replica has started", "replica", k.id, "log", d.log.Status().Log, "floor", pass.Floor)
	k.kept.note(d.log)
	k.enter(phase{state: cluster.Running, group: r.group, disk: d, replica: r})
	err = r.run(lead)
	k.kept.note(d.log)
	term := d.log.Status().Term
	k.close(d)
	if diverged, found := errors.AsType[*divergedError](err); found {
		diverged.pass.Term = max(diverged.pass.Term, term) // it may have voted since
		if err := k.giveUpFiles(); err != nil {
			return err
		}
		return k.startOver(ctx, lead, diverged.pass)
	}
	return err
}

// startOver runs the replica on empty files, so that its leader rebuilds it.
func (k *supervisor) startOver(ctx context.Context, lead engine.Lead, pass cluster.Pass) error {
	if err := k.dropFiles(); err != nil {
		return err
	}
	d, err := k.openDisk(k.id)
	if err != nil {
		k.close(d)
		return err
	}
	return k.serve(ctx, lead, d, pass)
}

// leave ends a replica that has been removed.
func (k *supervisor) leave() error {
	if err := k.displaceFiles(k.members()); err != nil {
		return err
	}
	k.log.Info("the replica was removed from this node")
	k.id = 0
	k.enter(phase{})
	k.forgetTrouble() // the node may already have been given the next replica
	return nil
}

func (k *supervisor) close(d *disk) {
	if d == nil {
		return
	}
	k.enter(phase{state: cluster.Opening})
	k.past = d.past()
	if err := errors.Join(k.putRowsAway(d), d.close()); err != nil {
		k.log.Warn("the replica's files did not close cleanly", "error", err)
	}
}

// dropFiles moves the replica's files out of the way, for deleteDropped.
func (k *supervisor) dropFiles() error { return k.moveFiles(k.dir(droppedDir)) }

func (k *supervisor) moveFiles(to string) error {
	k.takeParked().Free()
	if err := dirs.RemoveAll(context.Background(), to); err != nil {
		return err
	}
	if err := os.Rename(k.replicaDir(k.id), to); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	k.e.wal.Forget(raftlog.StreamDir(k.replicaDir(k.id)))
	k.damage = nil
	k.past = past{}
	k.failedAt = time.Time{}
	k.hasDropped = true
	k.kept.forget()
	return nil
}

// deleteDropped deletes some of the files that were dropped, once the shard has a leader. It takes
// about a tick at most, because the replica's other work waits for it.
func (k *supervisor) deleteDropped() {
	if !k.hasDropped || k.e.Leader(k.shard) == "" {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), tick)
	defer cancel()
	k.hasDropped = errors.Join(dirs.RemoveAll(ctx, k.dir(droppedDir)), k.deleteLoaded(ctx)) != nil
}
