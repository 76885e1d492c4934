package raft

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
)

// A replica is ready to lead or to be promoted once it has been within
// readyLag entries of a leader for readyAfter.
const (
	readyLag   = 512
	readyAfter = time.Second
)

// A replica is one that is past the gate and runs.
type replica struct {
	*disk
	consensus
	k        *supervisor
	id       uint64
	pass     cluster.Pass
	group    uint64
	detector *detector
	ctx      context.Context // ends with its run
	cancel   context.CancelFunc

	leader       atomic.Pointer[leadership]
	leaderCommit atomic.Uint64
	heardLeader  atomic.Bool   // a leader has been heard since tend last checked
	followers    sync.Map      // replica ID → *progress
	installing   atomic.Int32  // how many rebuilds are being installed
	rebuildFrom  atomic.Uint64 // the end of the log when the last rebuild began, plus one
	ready        atomic.Bool
	leaderless   atomic.Bool // it has had no leader for consentAfter
	compared     atomic.Bool // see mayFollow
	leading      atomic.Pointer[shard]
	crowding     atomic.Pointer[engine.Crowding] // as gossiped; see engine.Crowdable
	resign       atomic.Uint64                   // a term in which it was asked to step down
	welcomed     atomic.Uint64                   // the last replica that it welcomed (see welcome); IDs only grow
	elected      chan struct{}                   // wakes follow
	nudged       chan struct{}                   // wakes run
	committed    chan struct{}                   // wakes apply

	digestCheck digestCheck
	retention   retention
	meter       meter
	changes     leaderChanges
	backlog     backlog
	hang        hang
	stall       stall
	sleep       sleep
}

func (k *supervisor) start(ctx context.Context, d *disk, pass cluster.Pass) (*replica, error) {
	if err := d.log.Admit(pass); err != nil {
		return nil, err
	}
	r := &replica{
		disk: d, k: k, id: k.id, pass: pass, group: cluster.Group(d.log.Status().Term),
		elected: make(chan struct{}, 1), nudged: make(chan struct{}, 1), committed: make(chan struct{}, 1),
	}
	r.retention.due = make(chan struct{}, 1)
	if err := r.digestCheck.recall(filepath.Join(k.replicaDir(k.id), differsFile)); err != nil {
		return nil, fmt.Errorf("reading which replicas differ: %w", err)
	}
	r.detector = newDetector(time.Now(), d.log.Status().Term, k.e.tuning.silence, &k.e.jitter)
	if err := r.startRaft(); err != nil {
		return nil, err
	}
	r.ctx, r.cancel = context.WithCancel(ctx)
	return r, nil
}

func (r *replica) follows() (id, term uint64) {
	now := r.leader.Load()
	return now.id, now.term
}

func (r *replica) nudge() { wake(r.nudged) }

func wake(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (r *replica) describe(status *cluster.Replica) {
	if s := r.leading.Load(); s != nil && s.term >= status.Term {
		status.Leads = true
		status.Term = s.term
		status.WarmedUp = time.Since(s.began) > warmUp
		status.Tenured = time.Since(s.began) > s.tenure
	}
	status.Consents = r.leaderless.Load() && !status.Leads
	status.Ready = r.ready.Load() && !r.hang.hung()
	if status.Ready && r.k.e.wal.WriteTakes() > r.k.e.tuning.diskTimeout { // It can acknowledge nothing meanwhile.
		status.Ready, status.Why = false, "it is waiting for its disk"
	}
	status.Asleep = r.dormant()
	status.Demoted = r.stall.demoted.Load()
	status.Load = int(r.meter.rate.Load())
	if digests := r.rows.Digests(); len(digests) > 0 {
		status.Digest = digests[len(digests)-1].Digest
	}
}

// run does the replica's slow work until it must stop, and stops it.
func (r *replica) run(lead engine.Lead) error {
	var workers sync.WaitGroup
	// The breaker may halt these goroutines if the rows fail. They are then left behind.
	onRows := func(work func() error) {
		workers.Go(func() {
			if err := r.breaker.Do(work); err != nil {
				r.breaker.Trip(err)
			}
		})
	}
	onRows(func() error { return r.keepLog(r.ctx) })
	onRows(func() error { return r.apply(r.ctx.Done()) })
	workers.Go(func() { r.follow(r.ctx, lead) })
	r.drive(func() { wake(r.committed) }) // begins the replay
	err := r.tend(r.ctx)
	r.stopRaft()
	r.cancel()
	r.k.enter(phase{state: cluster.Opening})
	watchdog := time.AfterFunc(r.k.e.tuning.stuckAfter, r.reportStuck)
	defer watchdog.Stop()
	workers.Wait()
	return cmp.Or(err, r.breaker.Err())
}

// reportStuck ends the engine if the replica's workers wait behind a goroutine that the breaker has
// halted. That happens if Pebble finds one of its invariants broken while it holds its main lock.
func (r *replica) reportStuck() {
	if !r.breaker.Failed() {
		return
	}
	select {
	case r.k.e.stuck <- fmt.Errorf("the replica of shard %d has failed and cannot be stopped, so start this node again: %w", r.k.shard, r.breaker.Err()):
	default:
	}
}

func (r *replica) tend(ctx context.Context) error {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	var heard time.Time
	started := time.Now()
	behind := started
	leaderController := leaderController{replica: r}
	for ticking := true; ; {
		if r.asleep() {
			ticker.Stop()
			ticking = false
		} else if !ticking {
			ticker.Reset(tick)
			ticking = true
		}
		select {
		case <-ticker.C:
		case <-r.nudged:
		case <-ctx.Done():
			return nil
		case <-r.breaker.Tripped():
			return r.breaker.Err()
		}
		if r.k.removed() || r.k.lapsed() || r.k.e.room.Load() == exhausted {
			return errRestart
		}
		view := r.k.view()
		now := time.Now()
		heardLeader := r.heardLeader.Swap(false)
		if heardLeader || r.leading.Load() != nil {
			heard = now
			r.k.group.led(r.group)
		}
		if err := r.tendGroup(ctx, view, min(now.Sub(heard), now.Sub(started))); err != nil {
			return err
		}
		r.watchForStall(view, now)
		r.crowding.Store(new(view.Crowding(r.k.shard)))
		r.k.kept.note(r.log)
		belowFloor := r.log.Status().BelowFloor
		if belowFloor || now.Sub(heard) > readyAfter || r.lags(view) || r.stall.stalled.Load() {
			behind = now
		}
		ready := now.Sub(behind) > readyAfter
		wasReady := r.ready.Swap(ready)
		if ready != wasReady {
			r.k.e.peers.Announce()
		}
		r.meter.note(now, r.log.Written(), r.ready.Load())
		r.backlog.note(r.log.Status(), r.log.Written(), r.rows.Applied(), 2*r.k.e.tuning.checkpointBytes)
		// The log that set the floor may have been lost since. The replica then goes
		// through the gate again, which also sees what kind of start that makes it.
		if belowFloor && now.Sub(heard) > readyAfter {
			if pass, err := view.PollVoters(r.k.shard, started); err == nil && pass.Floor.Before(r.log.Floor()) {
				return errRestart // through the gate
			}
		}
		// The leader may have died before it told us that a removal is committed, while the removed
		// replica has learnt of it and is gone. An election would then still need that replica's
		// vote, so we take the commit from gossip.
		if members := view.Members[r.k.shard]; now.Sub(heard) > 2*tick && r.log.Awaits(members) {
			r.assumeCommitted(members)
		}
		r.k.deleteDropped()
		r.digestCheck.compare(view, r)
		if err := r.digestCheck.remember(); err != nil {
			r.k.log.Warn("cannot save which replicas differ", "error", err)
		}
		r.retention.catchingUp.Store(view.CatchingUp(r.k.shard))
		r.log.MarkShipped(view.Shipped(r.k.shard))
		wake(r.retention.due)
		leaderController.work(view)
	}
}

// tendGroup returns an error if the replica must leave its group. It has had no leader for the time leaderless.
func (r *replica) tendGroup(ctx context.Context, view cluster.View, leaderless time.Duration) error {
	e := r.k.e
	if r.k.group.hear(view.Group(r.k.shard)) > r.group {
		return errLaterGroup
	}
	consents := leaderless > e.tuning.consentAfter
	if r.leaderless.Swap(consents) != consents {
		e.peers.Announce()
	}
	// The only log that reaches the floor may be gone, and only a replica at the gate claims (G12).
	if status := r.log.Status(); status.BelowFloor && leaderless > e.tuning.electionWait && cluster.Group(r.pass.Floor.Term) < r.group {
		return errRestart
	}
	return r.comparePast(ctx)
}

// lags reports whether the replica is behind. It also uses the leader's gossip report, because a
// replica that needs a rebuild is sent no entries, and so hears of no commits. It checks the log as
// well as the rows, because rows from a rebuild are of no use until the log has caught up with
// them.
func (r *replica) lags(view cluster.View) bool {
	leader, _ := view.Leader(r.k.shard)
	committed := max(r.leaderCommit.Load(), view.Nodes[leader].Hosted[r.k.shard].Commit)
	end := r.log.Status().Log.Index
	// After a rebuild has failed, the next may take seconds to begin.
	rebuilding := r.installing.Load() > 0 || end < r.rebuildFrom.Load()
	return rebuilding || min(r.rows.Applied(), end)+readyLag < committed
}

// leadsIn returns the term in which the replica leads, or 0. A leader may hear of its
// successor by gossip first.
func (r *replica) leadsIn() uint64 {
	id, term := r.follows()
	if id != r.id {
		return 0
	}
	if _, highest := r.k.view().Leader(r.k.shard); term < highest {
		return 0
	}
	return term
}

// follow calls lead for each term in which the replica leads.
func (r *replica) follow(ctx context.Context, lead engine.Lead) {
	var leads sync.WaitGroup
	defer leads.Wait()
	for ctx.Err() == nil {
		changed := r.k.e.peers.Changed()
		term := r.leadsIn()
		s := r.leading.Load()
		if s != nil && (s.term != term || s.ctx.Err() != nil) {
			s.end()
			r.leading.Store(nil)
			r.k.e.peers.Announce()
			leads.Wait()
			continue
		}
		if s == nil && term != 0 {
			s = newShard(ctx, r, term)
			r.leading.Store(s)
			leads.Go(s.watchHead)
			leads.Go(func() {
				lead(s.ctx, r.k.shard, s)
				pause(s.ctx, nil) // if it gave up by itself, it is soon called again
				s.end()
				wake(r.elected)
			})
			r.k.e.peers.Announce()
		}
		select {
		case <-r.elected:
		case <-changed:
		case <-ctx.Done():
		}
	}
}
