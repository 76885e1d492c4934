// Package faults injects faults into a local cluster, and records what it did. A seed chooses the
// faults, and several can be in force at once.
//
// Faults come in storms of 45 seconds. After each storm the cluster must recover with no help.
// Otherwise a restart in a later storm could hide that it had been stuck.
package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/lab/torture/history"
	"github.com/tidemark/tidemark/lab/torture/proxy"
	"github.com/tidemark/tidemark/lab/torture/workload"
)

const stormLength = 45 * time.Second

type kind struct {
	name string
	// weight is how often this kind is in the deck. Faults are drawn from that deck without
	// replacement, like cards, so a long enough run has every kind.
	weight int
	cause  func(*fault)
}

const (
	// addShard is in the deck only if shards are to be added.
	addShard = "add-shard"
	// missingVolumes is in the deck only if it is asked for. It needs a replica on every node.
	missingVolumes = "missing-volumes"
	// systemClock needs a program from package systemclock.
	systemClock = "system-clock"
	// clone needs root. Once it is drawn, it waits until the storm is over.
	clone = "clone"
)

var kinds = []kind{
	{"kill", 4, (*fault).kill},
	{"kill-all", 2, func(f *fault) { f.restartAll(f.crash) }},
	{"stop-all", 2, func(f *fault) { f.restartAll(f.terminate) }},
	{clone, 2, (*fault).clone},
	{"freeze", 4, (*fault).freeze},
	{"partition", 4, (*fault).partition},
	{"one-way", 3, (*fault).oneWay},
	{"old-disk", 3, func(f *fault) { f.damage((*fault).rollBack) }},
	{"empty-disk", 2, func(f *fault) { f.damage((*fault).wipe) }},
	{"flipped-bits", 2, func(f *fault) { f.damage((*fault).flipBits) }},
	{"amnesia", 3, (*fault).amnesia},
	{"join", 1, (*fault).join},
	{"lose-node", 1, (*fault).loseNode},
	{"clock", 3, (*fault).jumpClock},
	{systemClock, 4, (*fault).moveSystemClock},
	{"lose-messages", 2, disturbance(0.3, 0, proxy.LoseRequest, proxy.LoseReply)},
	{"repeat-messages", 1, disturbance(0.3, 5*time.Second, proxy.Repeat)},
	{"delay-messages", 2, disturbance(0.2, 6*time.Second, proxy.DelayRequest, proxy.DelayReply)},
	{"delay-90s", 2, disturbance(0.05, workload.LateBy, proxy.DelayRequest, proxy.DelayReply, proxy.Repeat)},
	{"lag", 1, disturbance(1, 400*time.Millisecond, proxy.Lag)},
	{"store-503", 1, disturbance(1, 0, proxy.SlowDown)},
	{"store-loses-replies", 2, disturbance(1, 0, proxy.LoseDeleteReply, proxy.LosePutReply)},
	{"store-late", 1, disturbance(0.5, 10*time.Second, proxy.LatePut, proxy.LateDelete)},
	{"store-late-90s", 1, disturbance(0.3, workload.LateBy, proxy.LatePut, proxy.LateDelete)},
	{"store-fails-keys", 2, disturbance(0.5, 0, proxy.FailKeys)},
	{"store-cuts-listings", 1, disturbance(0.8, 0, proxy.ShortListing, proxy.BrokenListing)},
	{"store-stale-listings", 2, disturbance(1, 0, proxy.StaleListing)},
	// A node asks about a sealed layer only if a listing lacks it.
	{"store-denies-layers", 2, disturbance(0.9, 0, proxy.DenyLayer, proxy.StaleListing)},
	{"store-denies-records", 2, disturbance(1, 0, proxy.DenyOwnObject)},
	{"store-down", 1, (*fault).storeDown},
	{addShard, 2, (*fault).addShard},
	{missingVolumes, 2, (*fault).bootWithoutVolumes},
}

// Kinds returns the names of the kinds of fault.
func Kinds() []string { return kindNames(slices.Concat(kinds, postgresKinds, syncKinds)) }

func kindNames(list []kind) (names []string) {
	for _, k := range list {
		names = append(names, k.name)
	}
	return names
}

// Options say which faults to make, and how often.
type Options struct {
	Seed uint64
	// Kinds limits the run to some of the names that the function Kinds returns. If it is empty,
	// all but missing-volumes are used.
	Kinds []string
	// Gap is the mean time from the start of one fault to that of the next.
	Gap time.Duration
	// Timeout is how long the cluster may take to recover.
	Timeout time.Duration
	// Replicas is as configured, and Spares is how many nodes may join.
	Replicas, Spares int
	// MoreShards is how many shards may be added.
	MoreShards int
	// SystemClock says that the nodes run a program from package systemclock.
	SystemClock bool
	// FailingSyncs says that the nodes and the stores obey package failingsync.
	FailingSyncs bool
}

// An Injector makes the faults of one run.
type Injector struct {
	Options
	cluster  *local.Cluster
	network  *proxy.Network
	users    *workload.Workload
	record   *history.Recorder
	founders int
	deck     []kind
	hand     []kind // what is left of the shuffled deck
	random   *rand.Rand

	// logsLost is set if, in this storm, half of a shard's disks may have been damaged at once.
	logsLost atomic.Bool
	// oneCopy is set from a recovery in a storm until all replicas are rebuilt. No image is taken
	// meanwhile, because a disk that lists itself as the only voter could start alone while cut off.
	oneCopy atomic.Bool
	stores  []*process
	// databases are the PostgreSQL servers, the primary first, if that is the engine.
	databases []*process

	// disks is held from the start of a disk's damage until that is repaired,
	// and guards the counts of what came and went.
	disks                     sync.Mutex
	joined, lost, addedShards int

	mu    sync.Mutex
	nodes []*process // without those lost for good
	err   error
}

// New returns an injector for a cluster that was started behind the network's proxies.
func New(o Options, cluster *local.Cluster, network *proxy.Network, users *workload.Workload, record *history.Recorder) (*Injector, error) {
	in := &Injector{Options: o, cluster: cluster, network: network, users: users, record: record,
		founders: len(cluster.Nodes()), random: rand.New(rand.NewPCG(o.Seed, 1))}
	for _, p := range cluster.Stores() {
		in.stores = append(in.stores, &process{Process: p})
	}
	for _, p := range cluster.Nodes() {
		in.nodes = append(in.nodes, &process{Process: p})
	}
	for _, p := range cluster.Databases() {
		in.databases = append(in.databases, &process{Process: p})
	}
	possible := in.possibleKinds()
	for _, name := range o.Kinds {
		if !slices.Contains(kindNames(possible), name) {
			return nil, fmt.Errorf("there is no fault %q for this engine, these options and this user; choose from %s", name, strings.Join(kindNames(possible), ", "))
		}
	}
	for _, k := range possible {
		usual := k.name != missingVolumes && (k.name != addShard || o.MoreShards > 0)
		if len(o.Kinds) == 0 && usual || slices.Contains(o.Kinds, k.name) {
			in.deck = append(in.deck, slices.Repeat([]kind{k}, k.weight)...)
		}
	}
	return in, nil
}

// Run injects storms of faults for a time. It stops early, and reports false, if the cluster does
// not recover from one. The seed fixes the order of the faults and their random choices, but not
// how they interleave with the cluster's work.
func (in *Injector) Run(ctx context.Context, duration time.Duration) (recovered bool, err error) {
	recovered = true
	for end := time.Now().Add(duration); recovered && time.Now().Before(end) && ctx.Err() == nil; {
		storm, cancel := context.WithCancel(ctx)
		var active sync.WaitGroup
		var afterwards *fault
		for calm := time.Now().Add(min(stormLength, time.Until(end))); time.Now().Before(calm) && ctx.Err() == nil; {
			f := in.newFault(storm, in.draw())
			if f.kind.name == clone {
				afterwards = f
			} else {
				active.Go(f.run)
			}
			clock.Sleep(ctx, min(time.Duration(in.random.Float64()*2*float64(in.Gap)), time.Until(calm)))
		}
		// Some faults end only when the cluster has repaired their damage.
		limit := time.AfterFunc(longestFault+in.Timeout, cancel)
		active.Wait()
		limit.Stop()
		recovered = in.Recover(storm) && in.Unattended(storm)
		if recovered && afterwards != nil {
			afterwards.run()
			recovered = in.Recover(storm) && in.Unattended(storm)
		}
		cancel()
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, n := range in.nodes {
		in.err = errors.Join(in.err, setClock(n, 0))
	}
	return recovered, in.err
}

func (in *Injector) draw() kind {
	if len(in.hand) == 0 {
		hand := slices.Clone(in.deck)
		in.random.Shuffle(len(hand), func(i, j int) { hand[i], hand[j] = hand[j], hand[i] })
		in.hand = hand
	}
	drawn := in.hand[0]
	in.hand = in.hand[1:]
	return drawn
}

func (in *Injector) newFault(ctx context.Context, k kind) *fault {
	seed := in.random.Uint64()
	return &fault{Injector: in, Rand: rand.New(rand.NewPCG(seed, 2)), ctx: ctx, kind: k}
}

// scriptedFault makes a fault for a scripted test. It does not use the storms' random numbers, so
// storms may go on at the same time.
func (in *Injector) scriptedFault(ctx context.Context, k kind) *fault {
	return &fault{Injector: in, ctx: ctx, kind: k}
}

// Recover records whether every shard commits and every replica runs again
// within the cluster's timeout.
func (in *Injector) Recover(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, in.Timeout)
	defer cancel()
	e := history.Event{Op: history.Recovery, Start: in.record.Now(), Result: history.OK}
	if !in.users.Probe(ctx) || !in.awaitRecovered(ctx) {
		e.Result = history.Failed
		e.Detail = "the faults had ended, but the cluster did not recover by itself\n" + in.describe()
	}
	in.record.Add(e)
	for _, n := range in.live() {
		n.forgetDamage()
	}
	return e.Result == history.OK
}

func (in *Injector) live() []*process {
	in.mu.Lock()
	defer in.mu.Unlock()
	return slices.Clone(in.nodes)
}

// check notes a failure of the test's own machinery.
func (in *Injector) check(err error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.err = errors.Join(in.err, err)
}

// A fault is one injection of some kind of fault, with its own random numbers.
type fault struct {
	*Injector
	*rand.Rand
	ctx  context.Context
	kind kind

	// story lists what the fault did, for the record. It is empty if the fault could not be
	// injected.
	story []string
	start time.Duration
}

func (f *fault) run() {
	f.kind.cause(f)
	if len(f.story) > 0 {
		f.record.Add(history.Event{Op: history.Fault, Start: f.start, Name: f.kind.name, Detail: strings.Join(f.story, "; ")})
	}
}

// say adds a step to the fault's story.
func (f *fault) say(format string, args ...any) {
	now := f.record.Now()
	if len(f.story) == 0 {
		f.start = now
	}
	f.story = append(f.story, fmt.Sprintf("%.1fs ", now.Seconds())+fmt.Sprintf(format, args...))
}

// longestFault is more than the cluster's replace_after.
const longestFault = 20 * time.Second

// leaveInPlace waits while the fault is in force. That is usually a few seconds. Sometimes it is
// shorter than an election, and sometimes long enough for replicas to be replaced.
func (f *fault) leaveInPlace() {
	switch draw := f.IntN(12); {
	case draw == 0:
		f.wait(longestFault/2, longestFault)
	case draw < 3:
		f.wait(0, 600*time.Millisecond)
	default:
		f.wait(time.Second, 6*time.Second)
	}
}

func (f *fault) wait(least, most time.Duration) {
	clock.Sleep(f.ctx, least+time.Duration(f.Int64N(int64(most-least))))
}

func (f *fault) shuffled() []*process {
	nodes := f.live()
	f.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

func names(nodes []*process) (out []string) {
	for _, n := range nodes {
		out = append(out, n.Name)
	}
	return out
}
