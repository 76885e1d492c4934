// Package raft is the built-in engine: each shard is a group of etcd's Raft, with its
// rows in memory. Package cluster makes the decisions, and docs/internals/replication.md explains them.
//
// A node's replicas share one write-ahead log, one timer, and the connections to each other
// node. Each has a directory to itself, so it can fail, wait at the start gate and be
// rebuilt while the others go on.
package raft

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/time/rate"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/base/health"
	"github.com/tidemark/tidemark/internal/base/ram"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster/gossip"
	"github.com/tidemark/tidemark/internal/engine/raft/raftlog"
	"github.com/tidemark/tidemark/internal/engine/raft/wal"
	"github.com/tidemark/tidemark/internal/engine/raft/wire"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/certs"
)

// Options configure an Engine.
type Options struct {
	Config     config.Node
	Dir        string // the engine's own
	Repository ids.Repository
	Credential *certs.Credential // or nil
	Archive    Archive
	Ended      engine.Ended
	// Format is that of the rows which this node writes when it leads.
	Format int
	// PollEvery is how often every node polls the question. The default is a second.
	PollEvery time.Duration
	// TimeLimit is store.Layers.TimeLimit. It may be nil.
	TimeLimit func(least time.Duration, requests int) time.Duration
	// DoorWait returns how long the oldest call has waited for CPU. It may be nil.
	DoorWait func() time.Duration
	// Apart is how many of the first shards stand in for each other, and so should not fail together.
	Apart  int
	Log    *slog.Logger
	Health *health.Registry // where the engine reports its problems, or nil
}

// gossip returns the options for gossip, but for the node's reports.
func (o Options) gossip() gossip.Options {
	return gossip.Options{
		Self:  gossip.Caller{URL: o.Config.URL, Repository: o.Repository, HTTP: gossip.NewHTTP(o.Credential.ClientTLS())},
		Seeds: slices.Concat(o.Config.Founders, o.Config.Join), File: filepath.Join(o.Dir, "members"),
		ForgetAfter: o.Config.ReplaceAfter, Log: o.Log,
	}
}

// tuning has the values that only tests change.
type tuning struct {
	// since reads the monotonic clock that other nodes compare with theirs.
	since func(time.Time) time.Duration
	// A replica makes its rows durable after this much log, and keeps keptCheckpoints times as much
	// log for followers that lag.
	checkpointBytes, checkpointEntries uint64
	keptCheckpoints                    int
	// It also waits for as much log as its checkpoint is larger than smallCheckpoint.
	smallCheckpoint uint64
	// freesMemory moves the ended rows to the disk at every checkpoint, as if memory were short.
	freesMemory bool
	// A replica keeps up to maxUnshipped bytes of log that the bucket lacks.
	maxUnshipped uint64
	// rebuildRate is how many bytes of rows a node sends a second.
	rebuildRate rate.Limit
	space       func(dir string) (free, total uint64, err error)
	memoryRoom  func() uint64
	// A write that takes hangAfter counts as hung.
	hangAfter time.Duration
	// A replica that has failed, and has not stopped after stuckAfter, never will.
	stuckAfter time.Duration
	// The rest stand in for the constants of the same names.
	silence                                                 silenceBounds
	quorumTimeout, diskTimeout, commitTimeout, leaveTimeout time.Duration
	consentAfter, claimWait, electionWait, recoveryWait     time.Duration
}

var defaults = tuning{
	since:           time.Since,
	checkpointBytes: 64 << 20, checkpointEntries: 100_000, keptCheckpoints: 4,
	smallCheckpoint: smallCheckpoint,
	maxUnshipped:    1 << 30,
	rebuildRate:     48 << 20,
	space:           diskSpace,
	memoryRoom:      ram.Room,
	hangAfter:       10 * time.Second,
	stuckAfter:      time.Minute,

	silence:       silenceBounds{shortest: shortestSilence, longest: longestSilence},
	quorumTimeout: quorumTimeout,
	diskTimeout:   diskTimeout,
	commitTimeout: commitTimeout,
	leaveTimeout:  leaveTimeout,
	consentAfter:  consentAfter,
	claimWait:     claimWait,
	electionWait:  electionWait,
	recoveryWait:  recoveryWait,
}

// segment is the unit in which a log is dropped, and in which a leader reads it for a follower that lags.
func (t tuning) segment() raftlog.Size {
	return raftlog.Size{Bytes: min(t.checkpointBytes, 4<<20), Entries: min(t.checkpointEntries, 4096)}
}

// tick is how often the background work runs. No commit waits for it.
const tick = 100 * time.Millisecond

// An Engine is one node's replicas.
type Engine struct {
	opts           Options
	tuning         tuning
	self           gossip.Caller
	lock           *os.File
	wal            *wal.WAL
	network        *network
	pulses         pulses
	jitter         jitter
	generation     atomic.Uint64 // of this node's pulses
	stirred        chan struct{} // wakes beat
	opened         time.Time
	peers          *gossip.Peers
	cache          *pebble.Cache
	rebuilds       *rate.Limiter
	intake         intake
	checkpointing  chan struct{} // has a value while a replica takes a large checkpoint
	memory         memory
	throttle       throttle
	plans          plans
	room           atomic.Int32
	usable         atomic.Uint64 // how much can be written before the disk is exhausted
	stopping       atomic.Bool
	stopped        atomic.Bool
	rejoined       atomic.Bool
	awaitsUpgrades atomic.Bool // see cluster.View.AwaitsUpgrades
	stuck          chan error  // takes the failure of a replica that cannot be stopped
	// lastFailing is when a replica was last seen to have been stopped for replace_after.
	lastFailing atomic.Pointer[time.Time]
	elected     [ids.MaxShards]atomic.Pointer[newLeader]

	// supervisors is replaced and never changed, because every message looks at it.
	supervisors atomic.Pointer[map[ids.Shard]*supervisor]
	adding      sync.Mutex // held to replace supervisors

	background background
	recovery   atomic.Pointer[recovery] // the last that this node was ordered to carry out

	mu      sync.Mutex
	fitness cluster.Fitness
	speed   cluster.Speed
	claims  map[ids.Shard]gossipedClaim
}

var _ engine.Engine = (*Engine)(nil)

// Open locks the directory and sees what is in it. Run does the rest.
func Open(opts Options) (*Engine, error) {
	tuning := defaults
	if kib := opts.Config.Testing.RebuildKiB; kib > 0 {
		tuning.rebuildRate = rate.Limit(kib << 10)
		tuning.checkpointEntries = 300
		tuning.smallCheckpoint = math.MaxUint64
	}
	if opts.Config.Testing.ColdRows {
		tuning.freesMemory = true
		tuning.keptCheckpoints *= int(tuning.checkpointEntries / 300)
		tuning.checkpointEntries = 300
		tuning.checkpointBytes = 1 << 20
	}
	if opts.Config.Testing.SteadyLeaders {
		tuning.silence.steady = 10 * time.Second
		tuning.quorumTimeout = 20 * time.Second
		tuning.diskTimeout = tuning.hangAfter
		tuning.commitTimeout = 30 * time.Second
		opts.Config.ShedWhenSlow = false
	}
	return open(opts, tuning)
}

func open(opts Options, tuning tuning) (*Engine, error) {
	if err := dirs.Make(opts.Dir); err != nil {
		return nil, err
	}
	lock, err := dirs.Lock(opts.Dir, "another node")
	if err != nil {
		return nil, err
	}
	opts.Health = cmp.Or(opts.Health, new(health.Registry))
	opts.PollEvery = cmp.Or(opts.PollEvery, time.Second)
	talk, began := opts.gossip(), time.Now()
	talk.Self.Clock = gossip.NewClock(func() time.Duration { return tuning.since(began) })
	e := &Engine{
		claims: map[ids.Shard]gossipedClaim{}, checkpointing: make(chan struct{}, 1), stirred: make(chan struct{}, 1),
		opts: opts, tuning: tuning, lock: lock, opened: time.Now(), stuck: make(chan error, 1),
		self:     talk.Self,
		rebuilds: rate.NewLimiter(tuning.rebuildRate, int(tuning.rebuildRate/8)),
	}
	e.memory.room.Store(tuning.memoryRoom())
	e.generation.Store(rand.Uint64())
	e.usable.Store(math.MaxUint64)
	e.supervisors.Store(&map[ids.Shard]*supervisor{})
	talk.Report, talk.ShardReport, talk.OnLapse = e.report, e.shardReport, e.nudgeReplicas
	talk.Jitter = e.jitter.allowance
	e.peers, err = gossip.Open(talk)
	if err == nil {
		err = e.findReplicas()
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	e.network = newNetwork(wire.Dialer{Header: e.self.Header, Accepted: e.peers.CheckClock, TLS: opts.Credential.ClientTLS()})
	e.background.ctx, e.background.cancel = context.WithCancel(context.Background())
	e.cache = pebble.NewCache(int64(e.memoryBudget().Cache))
	// Shard 0 is placed by the configuration, and its leader places the others.
	founders := slices.Sorted(slices.Values(opts.Config.Founders))
	e.peers.Learn(0, cluster.BootstrapConfig(founders[:min(opts.Config.Replicas, len(founders))]))
	return e, nil
}

// Run implements engine.Engine. It closes the engine before it returns. A replica's failure ends it
// only if that replica cannot be stopped. The engine is then left open, and the process must end.
func (e *Engine) Run(ctx context.Context, lead engine.Lead) error {
	closed := make(chan error, 1)
	go func() { closed <- e.runReplicas(ctx, lead) }()
	select {
	case err := <-closed:
		return err
	case err := <-e.stuck:
		return err
	}
}

func (e *Engine) runReplicas(ctx context.Context, lead engine.Lead) error {
	defer e.cache.Unref()
	var workers sync.WaitGroup
	workers.Go(func() { e.peers.Run(ctx) })
	workers.Go(func() { e.measureSpeed(ctx) })
	workers.Go(func() { e.beat(ctx) })
	workers.Go(func() { e.tendSleepers(ctx) })
	started := map[ids.Shard]bool{}
	watched := time.Now()
	var changed <-chan struct{}
	for ctx.Err() == nil {
		if latest := e.peers.Changed(); latest != changed {
			changed = latest
			e.superviseOwnShards()
			e.noteUpgrades()
		}
		e.measureRoom()
		e.measureMemory()
		e.watchReplicas(time.Since(watched))
		watched = time.Now()
		e.attendToPartners()
		for shard, k := range *e.supervisors.Load() {
			if !started[shard] {
				started[shard] = true
				workers.Go(func() { k.run(ctx, lead) })
			}
		}
		pauseFor(ctx, clock.UntilNext(clock.Grid), changed)
	}
	e.stopped.Store(true)
	e.network.end()
	workers.Wait()
	e.background.stop()
	e.wal.Close()
	return e.lock.Close()
}

func (e *Engine) superviseOwnShards() {
	for shard, members := range e.peers.Members() {
		if members.At(e.self.URL) != 0 {
			e.addSupervisor(shard, 0)
		}
	}
}

// pause waits for a change, or for a tick.
func pause(ctx context.Context, news <-chan struct{}) { pauseFor(ctx, tick, news) }

func pauseFor(ctx context.Context, longest time.Duration, news <-chan struct{}) {
	select {
	case <-news:
	case <-time.After(longest):
	case <-ctx.Done():
	}
}

// addSupervisor makes sure that a shard has a supervisor. id is the replica on disk, or 0.
func (e *Engine) addSupervisor(shard ids.Shard, id uint64) *supervisor {
	e.adding.Lock()
	defer e.adding.Unlock()
	if e.supervisor(shard) == nil {
		supervisors := maps.Clone(*e.supervisors.Load())
		supervisors[shard] = newSupervisor(e, shard, id)
		e.supervisors.Store(&supervisors)
	}
	return e.supervisor(shard)
}

// supervisor returns nil if the node has never had a replica of the shard.
func (e *Engine) supervisor(shard ids.Shard) *supervisor { return (*e.supervisors.Load())[shard] }

// replicas returns those that are past the gate.
func (e *Engine) replicas() (running []*replica) {
	for _, k := range *e.supervisors.Load() {
		if r := k.phase.Load().replica; r != nil {
			running = append(running, r)
		}
	}
	return running
}

// running returns the node's replica of a shard if it is past the gate, or nil.
func (e *Engine) running(shard ids.Shard) *replica {
	if k := e.supervisor(shard); k != nil && !k.lapsed() {
		return k.phase.Load().replica
	}
	return nil
}

func (e *Engine) nudgeReplicas() {
	for _, r := range e.replicas() {
		r.nudge()
	}
}

func (e *Engine) report() cluster.Report {
	report := e.nodeReport()
	for _, k := range *e.supervisors.Load() {
		k.addTo(report)
	}
	return report
}

func (e *Engine) shardReport(shard ids.Shard) cluster.Report {
	report := e.nodeReport()
	if k := e.supervisor(shard); k != nil {
		k.addTo(report)
	}
	return report
}

func (k *supervisor) addTo(report cluster.Report) {
	if status := k.status(); status.ID != 0 {
		report.Hosted[k.shard] = status
	}
}

// nodeReport returns a report with no replicas yet.
func (e *Engine) nodeReport() cluster.Report {
	crowding := e.ownCrowding()
	report := cluster.Report{
		Crowding: crowding.Level, Allowance: crowding.Allowance,
		Shards: e.opts.Config.Shards, Replicas: e.opts.Config.Replicas, Full: e.room.Load() >= low, Format: e.opts.Format,
		Stopping: e.stopping.Load(), Failing: e.failing(), Zone: e.opts.Config.Zone, Apart: e.opts.Apart, Hosted: map[ids.Shard]cluster.Replica{},
	}
	e.mu.Lock()
	report.Fitness = e.fitness
	report.Speed = e.speed
	report.Claims = e.recentClaims()
	e.mu.Unlock()
	if e.awaitsUpgrades.Load() {
		report.Fitness = report.Fitness.AwaitingUpgrades()
	}
	return report
}

// Rejoined returns nil once this node's replicas are back, as cluster.View.Rejoined
// defines it. Until then, losing another node can stop a shard. A replica that
// lags later does not change the answer.
func (e *Engine) Rejoined() error {
	if e.rejoined.Load() {
		return nil
	}
	if err := e.peers.View().Rejoined(e.self.URL); err != nil {
		return err
	}
	e.rejoined.Store(true)
	return nil
}

// SetFitness implements engine.Engine.
func (e *Engine) SetFitness(f cluster.Fitness) {
	e.mu.Lock()
	old := e.fitness
	e.fitness = f
	e.mu.Unlock()
	if f.Lasting != old.Lasting || f.Recent != old.Recent {
		e.peers.Announce()
	}
}

// Leader implements engine.Engine.
func (e *Engine) Leader(id ids.Shard) string {
	if id < ids.MaxShards {
		if news := e.elected[id].Load(); news != nil && time.Since(news.at) < gossipLag {
			return news.url
		}
	}
	return e.peers.Leader(id)
}

// A newLeader is a leader that this node's replica has begun to follow. The replica learns of it
// before gossip does, so its information is preferred for the time gossipLag.
type newLeader struct {
	url string
	at  time.Time
}

const gossipLag = 200 * time.Millisecond

// Silent implements engine.Engine.
func (e *Engine) Silent() (silent []string) {
	for url, node := range e.View().Nodes {
		if !node.Live {
			silent = append(silent, url)
		}
	}
	return silent
}

// Nodes implements engine.Engine.
func (e *Engine) Nodes() []string {
	lists := cluster.View{Members: e.peers.Members()}
	removed := e.peers.Removed()
	return slices.DeleteFunc(e.peers.URLs(), func(url string) bool {
		return removed[url] && len(lists.ShardsOn(url)) == 0
	})
}

// View returns what this node knows of all replicas.
func (e *Engine) View() cluster.View { return e.peers.View() }

// Shards implements engine.Engine.
func (e *Engine) Shards() int { return max(e.opts.Config.Shards, len(e.peers.Members())) }

// Trouble implements engine.Engine.
func (e *Engine) Trouble(id ids.Shard) error {
	r := e.running(id)
	if r == nil {
		return nil
	}
	return r.digestCheck.trouble()
}
