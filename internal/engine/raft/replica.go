package raft

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lni/dragonboat/v4"
	"github.com/lni/dragonboat/v4/config"
	"github.com/lni/dragonboat/v4/raftio"
	"github.com/lni/vfs"

	"github.com/tidemark/tidemark/internal/cluster"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/raft/fuse"
	"github.com/tidemark/tidemark/internal/engine/raft/wire"
)

// Dragonboat's clock is slow, because each tick costs an idle node CPU. A leader that
// hears no majority steps down after 0.5 to 1 s. It is the detector that notices a
// dead leader, and much sooner.
const (
	raftTick       = 100 * time.Millisecond
	heartbeatTicks = 1
	electionTicks  = 5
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
	k         *keeper
	id        uint64
	host      *dragonboat.NodeHost
	user      dragonboat.INodeUser
	transport *wire.Transport
	detector  *detector
	started   time.Time

	leader       atomic.Pointer[raftio.LeaderInfo]
	leaderCommit atomic.Uint64
	heardLeader  atomic.Bool // since run last looked
	followers    sync.Map    // replica ID → *progress
	stood        atomic.Pointer[candidacy]
	installing   atomic.Int32  // rebuilds
	rebuildFrom  atomic.Uint64 // the end of the log when the last one began, plus one
	ready        atomic.Bool
	leading      atomic.Pointer[shard]
	resign       atomic.Uint64 // a term in which it was asked to step down
	welcomed     atomic.Uint64 // the last replica that it let in; IDs only grow
	elected      chan struct{} // wakes follow
	nudged       chan struct{} // wakes run

	audit     audit
	retention retention
	meter     meter
	changes   leaderChanges
	backlog   backlog
	hang      hang
	lastFault error // inside Dragonboat, in any replica, when tend last looked
}

func (k *keeper) start(d *disk, pass cluster.Pass) (*replica, error) {
	if err := d.log.Admit(pass); err != nil {
		return nil, err
	}
	r := &replica{disk: d, k: k, id: k.id, elected: make(chan struct{}, 1), nudged: make(chan struct{}, 1)}
	if err := r.audit.recall(filepath.Join(k.replicaDir(k.id), differsFile)); err != nil {
		return nil, fmt.Errorf("reading which replicas differ: %w", err)
	}
	r.leader.Store(new(raftio.LeaderInfo))
	r.started = time.Now()
	r.retention.noteFlush(r.started, d.log.NeedsRows(), 0)
	r.lastFault = fuse.LastFault()
	r.detector = newDetector(r.started, d.log.Status().Term)
	r.transport = wire.New(wire.Options{
		Path: fmt.Sprint(raftPath, k.shard), Header: k.e.self.Header(), TLS: k.e.opts.Credential.ClientTLS(), Fuse: d.fuse, Log: k.log,
		Allow: r.allow, HangUp: r.connectionEnded, Leader: r.follows, Export: r.export, Install: r.install,
	})
	var err error
	if r.host, err = fuse.Get(d.fuse, r.newHost); err != nil {
		return nil, err
	}
	r.user, err = fuse.Get(d.fuse, func() (dragonboat.INodeUser, error) {
		err := r.host.StartOnDiskReplica(nil, true, d.rows.Machine, config.Config{
			ShardID: k.group(), ReplicaID: r.id, IsNonVoting: d.log.StartsAsLearner(),
			ElectionRTT: electionTicks, HeartbeatRTT: heartbeatTicks, PreVote: true, CheckQuorum: true,
			OrderedConfigChange: true,
			CompactionOverhead:  math.MaxUint64, // only checkpoint shortens the log
		})
		if err != nil {
			return nil, err
		}
		return r.host.GetNodeUser(k.group())
	})
	if err != nil {
		return nil, errors.Join(err, r.stop())
	}
	return r, nil
}

func (r *replica) newHost() (*dragonboat.NodeHost, error) {
	return dragonboat.NewNodeHost(config.NodeHostConfig{
		NodeHostDir: "/host", RaftAddress: r.k.e.self.URL, RTTMillisecond: uint64(raftTick.Milliseconds()),
		MaxSendQueueSize: 128 << 20, MaxReceiveQueueSize: 256 << 20,
		RaftEventListener: r,
		Expert: config.ExpertConfig{
			// Its own files are empty snapshots and a note of the machine's name.
			// In memory they cannot rot, or tie the data to that name.
			FS:           vfs.NewMem(),
			LogDBFactory: r.log.Factory(), TransportFactory: r.transport,
			Engine: config.EngineConfig{ExecShards: 1, CommitShards: 1, ApplyShards: 1, SnapshotShards: 2, CloseShards: 1},
		},
	})
}

func (r *replica) stop() error {
	r.transport.Cut()
	return r.fuse.Finish(func() error {
		r.host.Close()
		return nil
	})
}

// LeaderUpdated implements raftio.IRaftEventListener.
func (r *replica) LeaderUpdated(info raftio.LeaderInfo) {
	if info.LeaderID != 0 {
		r.changes.note(time.Now(), info.Term)
	}
	r.leader.Store(&info)
	r.log.Leads.Store(info.LeaderID == r.id)
	var news *newLeader
	if url := r.k.members().Voters[info.LeaderID]; url != "" && info.LeaderID != r.id {
		news = &newLeader{url, time.Now()}
	}
	r.k.e.elected[r.k.shard].Store(news)
	wake(r.elected)
}

func (r *replica) follows() (id, term uint64) {
	info := r.leader.Load()
	return info.LeaderID, info.Term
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
		status.Leads, status.Term, status.Settled = true, s.term, time.Since(s.began) > warmUp
		status.Tenured = time.Since(s.began) > s.tenure
	}
	status.Ready = r.ready.Load() && !r.hang.hung.Load()
	status.Load = int(r.meter.rate.Load())
	if digests := r.rows.Digests(); len(digests) > 0 {
		status.Digest = digests[len(digests)-1].Digest
	}
}

// run does the replica's slow work until it must stop, and stops it.
func (r *replica) run(ctx context.Context, lead engine.Lead, since time.Time) error {
	ctx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	workers.Go(func() { r.follow(ctx, lead) })
	workers.Go(func() { r.watchLeader(ctx) })
	err := r.tend(ctx, since)
	cancel()
	r.transport.Cut()
	workers.Wait()
	r.k.enter(phase{state: cluster.Opening})
	return cmp.Or(err, r.stop())
}

func (r *replica) tend(ctx context.Context, since time.Time) error {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	var heard time.Time
	behind, steward := time.Now(), steward{replica: r}
	for {
		select {
		case <-ticker.C:
		case <-r.nudged:
		case <-ctx.Done():
			return nil
		case <-r.fuse.Blown():
			return r.fuse.Err()
		}
		if r.k.removed() || len(r.k.force) > 0 || r.k.e.room.Load() == exhausted {
			return errRestart
		}
		view, now := r.k.e.peers.View(), time.Now()
		if r.heardLeader.Swap(false) || r.leading.Load() != nil {
			heard = now
		}
		belowFloor := r.log.Status().BelowFloor
		if belowFloor || now.Sub(heard) > readyAfter || r.lags(view) {
			behind = now
		}
		if ready := now.Sub(behind) > readyAfter; r.ready.Swap(ready) != ready {
			r.k.e.peers.Announce()
		}
		r.meter.note(now, r.log.Written(), r.ready.Load())
		r.backlog.note(r.log.Status(), r.log.Written(), r.rows.Applied(), 2*r.k.e.tuning.checkpointBytes)
		if fault := fuse.LastFault(); fault != r.lastFault {
			r.lastFault = fault
			go r.checkWorkers(ctx, fault)
		}
		// The log that set the floor may have been lost since. The replica then goes
		// through the gate again, which also sees what kind of start that makes it.
		if belowFloor && now.Sub(heard) > readyAfter {
			if pass, err := view.Muster(r.k.shard, since); err == nil && pass.Floor.Before(r.log.Floor()) {
				return errRestart // through the gate
			}
		}
		// The leader may have died before it said that a removal is committed, while the
		// removed replica has heard and is gone. An election would still need its vote.
		if members := view.Members[r.k.shard]; now.Sub(heard) > 2*tick && r.log.Awaits(members) {
			r.transport.Committed(r.k.group(), r.id, members.Version)
		}
		r.k.dropAside()
		r.audit.compare(view, r)
		if err := r.audit.remember(); err != nil {
			r.k.log.Warn("cannot save which replicas differ", "error", err)
		}
		r.checkpoint(view.CatchingUp(r.k.shard))
		steward.work(view)
	}
}

// lags also goes by the leader's report, because a replica that needs a rebuild
// is sent no entries, and so hears of no commits. And rows that a rebuild
// brought are of no use without the log to go with them.
func (r *replica) lags(view cluster.View) bool {
	leader, _ := view.Leader(r.k.shard)
	committed := max(r.leaderCommit.Load(), view.Nodes[leader].Hosted[r.k.shard].Commit)
	end := r.log.Status().Log.Index
	// After a rebuild has failed, the next may take seconds to begin.
	rebuilding := r.installing.Load() > 0 || end < r.rebuildFrom.Load()
	return rebuilding || min(r.rows.Applied(), end)+readyLag < committed
}

// leadsIn returns the term in which the replica leads, or 0. A leader whose disk
// hangs hears of its successor only by gossip.
func (r *replica) leadsIn() uint64 {
	id, term := r.follows()
	if _, highest := r.k.e.peers.View().Leader(r.k.shard); id != r.id || term < highest {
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
		term, s := r.leadsIn(), r.leading.Load()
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
