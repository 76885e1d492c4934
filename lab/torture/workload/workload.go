// Package workload plays the hosts and users of a torture run, and records
// all that they send and get. It judges nothing: that is the checker's job.
//
// It has its own client, because the SDK hides retries and refuses to make
// calls in an unsafe order, and those are what this test is about.
package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/lab/torture/history"
)

const (
	hostCount = 12
	// maxSessions bounds the sessions that pile up while a shard is down.
	maxSessions = 1000
	// keptSnapshots is how many snapshots stay before users delete some.
	keptSnapshots = 200
	templateCount = 4
	// LateBy is how late the latest retries and messages are.
	LateBy = 90 * time.Second
)

// Namespaces returns those that the workload publishes in.
func (w *Workload) Namespaces() []string {
	return []string{w.prefix + "default", w.prefix + "red", w.prefix + "green", w.prefix + "blue"}
}

func (s *Session) anyNamespace() string {
	all := s.Namespaces()
	return all[s.IntN(len(all))]
}

func (w *Workload) hostName(i int) string { return fmt.Sprint(w.prefix, "host", i) }

func (w *Workload) operatorName() string { return w.prefix + "operator" }

// Options describe a workload.
type Options struct {
	Seed   uint64
	Nodes  []string
	Stores []config.Store
	// Credential is an admin's, or nil.
	Credential *certs.Credential
	// MovingClocks says that a node's system clock may be wrong, and with it its URLs.
	MovingClocks bool
	// Setting gets the repository's name and goes at the top of the record.
	Setting history.Setting
}

// A Workload is the users of one cluster, which must have no others.
type Workload struct {
	*client
	seed       uint64
	buckets    []bucket
	repository string
	decoys     []string
	// prefix begins the names of its hosts and namespaces.
	prefix string
	// operator is a host that never crashes.
	operator *Host

	streams atomic.Uint64
	// stopping is closed when pauses should end and no more work should start.
	stopping chan struct{}
	stop     sync.Once
	work     sync.WaitGroup

	mu     sync.Mutex
	layers map[string]*Layer
	// anchors has a published root on each shard, for probes.
	anchors   []*Layer
	holders   []string
	hosts     [hostCount]*Host
	snapshots []Snapshot
	templates [templateCount]Snapshot
}

// A Layer is what its maker knows of a layer.
type Layer struct {
	ID, key, sha256 string
	parent          *Layer
	depth           int
	uploaded        atomic.Bool
}

// Chain returns the layer and its ancestors, root first.
func (l *Layer) Chain() (chain []*Layer) {
	for ; l != nil; l = l.parent {
		chain = append(chain, l)
	}
	slices.Reverse(chain)
	return chain
}

// A Snapshot is a published head.
type Snapshot struct {
	ID   string
	Head *Layer
}

// A Host is one life of a machine.
type Host struct {
	name, boot, Holder string
	// alive ends when the host crashes.
	alive context.Context
	crash context.CancelFunc
}

// New starts the record and gives each shard of a healthy cluster its anchor.
func New(ctx context.Context, record *history.Recorder, o Options) (*Workload, error) {
	w := &Workload{client: newClient(record, o.Credential), seed: o.Seed, stopping: make(chan struct{}), layers: map[string]*Layer{}}
	w.movingClocks = o.MovingClocks
	w.SetNodes(o.Nodes)
	for _, s := range o.Stores {
		b, err := openBucket(s)
		if err != nil {
			return nil, err
		}
		w.buckets = append(w.buckets, b)
	}
	var err error
	var shards int
	retry(ctx, func() bool {
		topology, failure := w.Topology(ctx)
		w.repository = topology.GetRepository()
		shards = len(topology.GetLeaders())
		err = failure
		return w.repository != "" && shards > 0
	})
	if ctx.Err() != nil {
		return nil, fmt.Errorf("no node told its topology (%v): %w", err, ctx.Err())
	}
	o.Setting.Began = record.Began()
	o.Setting.Repository = w.repository
	record.Add(history.Event{Op: history.Begin, Setting: &o.Setting})
	if err := w.anchor(ctx, shards); err != nil {
		return nil, err
	}
	w.plantDecoys(ctx, w.anchors[0])
	return w, ctx.Err()
}

// anchor registers the operator, and gives each shard its anchor.
func (w *Workload) anchor(ctx context.Context, shards int) error {
	w.operator = w.Session(ctx, nil).Register(w.operatorName(), "boot")
	if w.operator == nil || !w.Reach(ctx, shards) {
		return fmt.Errorf("with no fault in the way, not every shard took a snapshot; see the record: %v", ctx.Err())
	}
	return nil
}

// Start starts the hosts, and sessions at a rate per second, until Stop.
func (w *Workload) Start(ctx context.Context, rate float64) {
	w.operator.alive = ctx // that of New has ended
	for i := range w.hosts {
		w.work.Go(func() { w.Session(ctx, nil).liveHost(i) })
	}
	for i := range w.templates {
		w.work.Go(func() { w.Session(ctx, w.operator).keepTemplate(i) })
	}
	w.work.Go(func() {
		arrivals := w.Session(ctx, nil)
		slots := make(chan struct{}, maxSessions)
		for due := time.Now(); arrivals.pause(time.Until(due)); due = due.Add(time.Duration(arrivals.ExpFloat64() / rate * 1e9)) {
			w.mu.Lock()
			host := w.hosts[arrivals.IntN(hostCount)]
			w.mu.Unlock()
			if host == nil || len(slots) == maxSessions {
				continue
			}
			slots <- struct{}{}
			s := w.Session(ctx, host)
			w.work.Go(func() {
				s.playAny()
				<-slots
			})
		}
	})
}

// Stop lets the sessions finish, and returns when every request that was ever
// sent has its answer, or the context of Start has ended.
func (w *Workload) Stop() {
	w.stop.Do(func() { close(w.stopping) })
	w.work.Wait()
}

// A Session is one user's sequence of calls, with its own random numbers.
type Session struct {
	*Workload
	*rand.Rand
	// ctx outlasts the host. It is for the user, and for a VM that keeps running after its host has
	// crashed or been fenced.
	ctx  context.Context
	host *Host
}

// Session returns a session on a host.
func (w *Workload) Session(ctx context.Context, host *Host) *Session {
	return &Session{w, rand.New(rand.NewPCG(w.seed, w.streams.Add(1))), ctx, host}
}

// inBackground runs a function in a new session on the same host, concurrently with this one.
func (s *Session) inBackground(do func(*Session)) {
	other := s.Session(s.ctx, s.host)
	s.work.Go(func() { do(other) })
}

// pause waits, and reports whether the workload is still to go on.
func (s *Session) pause(d time.Duration) bool {
	select {
	case <-s.stopping:
		return false
	default:
	}
	select {
	case <-time.After(d):
		return s.ctx.Err() == nil
	case <-s.stopping:
	case <-s.ctx.Done():
	}
	return false
}

// upTo returns a random time below a limit. It favours short times, because those cause races.
func (s *Session) upTo(limit time.Duration) time.Duration {
	f := s.Float64()
	return time.Duration(f * f * float64(limit))
}

func (s *Session) oneIn(n int) bool { return s.IntN(n) == 0 }

// liveHost boots one machine again and again. Each boot ends in a crash, or in a fence that the
// host does not notice. A host that has crashed is fenced late or never.
func (s *Session) liveHost(i int) {
	name := s.hostName(i)
	for life := 0; ; life++ {
		host := s.Register(name, fmt.Sprint("boot", life))
		if host == nil {
			return
		}
		s.mu.Lock()
		s.hosts[i] = host
		s.mu.Unlock()
		s.Call(history.Event{Op: history.ListHolders, Name: name})
		if !s.pause(2*time.Second + s.upTo(time.Minute)) {
			return
		}
		fence := history.Event{Op: history.FenceHost, Holder: host.Holder}
		if s.oneIn(3) {
			s.inBackground(func(s *Session) { s.Call(fence) })
			s.pause(s.upTo(2 * time.Second))
		} else if !s.oneIn(4) {
			s.inBackground(func(s *Session) {
				s.pause(s.upTo(LateBy))
				s.Call(fence)
			})
		}
		host.crash()
	}
}

// Register returns a new life of a host, or nil if the session ends first.
func (s *Session) Register(name, boot string) *Host {
	a := s.Call(history.Event{Op: history.RegisterHost, Name: name, Boot: boot})
	if !a.OK() {
		return nil
	}
	host := &Host{name: name, boot: boot, Holder: a.Live()}
	host.alive, host.crash = context.WithCancel(s.ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.holders = append(s.holders, host.Holder)
	return host
}

// keepTemplate keeps a popular snapshot in one slot, and retires it while its
// children, on many shards, are still in use.
func (s *Session) keepTemplate(i int) {
	for {
		next, ok := s.Build(nil, 1+s.IntN(3))
		if ok {
			s.mu.Lock()
			next, s.templates[i] = s.templates[i], next
			s.mu.Unlock()
		}
		if next.ID != "" {
			s.Delete(next)
		}
		if !s.pause(time.Second + s.upTo(30*time.Second)) {
			return
		}
	}
}

// keep offers a snapshot to other users, and has one deleted if there are many.
func (s *Session) keep(snapshot Snapshot) {
	s.mu.Lock()
	if len(s.snapshots) < keptSnapshots {
		s.snapshots = append(s.snapshots, snapshot)
		s.mu.Unlock()
		return
	}
	i := s.IntN(keptSnapshots)
	snapshot, s.snapshots[i] = s.snapshots[i], snapshot
	s.mu.Unlock()
	s.Delete(snapshot)
}

// anySnapshot returns a snapshot that was live a moment ago, if there is one yet.
func (s *Session) anySnapshot() (Snapshot, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	snapshot := s.templates[s.IntN(templateCount)]
	if len(s.snapshots) > 0 && !s.oneIn(3) {
		snapshot = s.snapshots[s.IntN(len(s.snapshots))]
	}
	return snapshot, snapshot.ID != ""
}

func (w *Workload) layer(id string) *Layer {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.layers[id]
}

// learn remembers the layers that an AddLayers made.
func (w *Workload) learn(a Answer) {
	w.mu.Lock()
	defer w.mu.Unlock()
	parent := w.layers[a.Layer]
	for i, got := range a.Layers[:min(len(a.Layers), len(a.Specs))] {
		if w.layers[got.ID] == nil {
			l := &Layer{ID: got.ID, key: got.Key, sha256: a.Specs[i].SHA256, parent: parent, depth: 1}
			if parent != nil {
				l.depth += parent.depth
			}
			w.layers[got.ID] = l
		}
		parent = w.layers[got.ID]
	}
}
