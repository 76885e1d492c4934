package raft

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster/gossip"
	"github.com/tidemark/tidemark/internal/engine/raft/rows"
	"github.com/tidemark/tidemark/internal/ids"
)

// A testCluster is engines in this process, with real sockets and real disks.
type testCluster struct {
	*testing.T
	config    config.Node
	tuning    tuning
	nodes     []*testNode
	bucket    *testBucket
	pollEvery time.Duration

	mu    sync.Mutex
	leads map[*testLead]bool
}

type testLead struct {
	engine.Shard
	id   ids.Shard
	node *testNode
}

// A testNode keeps its port while it is down.
type testNode struct {
	c        *testCluster
	url, dir string
	engine   atomic.Pointer[Engine]
	free     atomic.Uint64 // MiB, of a disk of 1,000
	stopRun  func()

	noBucket atomic.Bool // it alone cannot reach the bucket

	mu    sync.Mutex
	deaf  map[string]bool // to these nodes
	path  string          // when they ask for this
	conns map[net.Conn]bool
}

func newCluster(t *testing.T, nodes, shards, replicas int) *testCluster {
	c := &testCluster{T: t, config: config.Default(), tuning: defaults, leads: map[*testLead]bool{}}
	c.bucket, c.pollEvery = new(testBucket), 200*time.Millisecond
	c.config.Shards = shards
	c.config.Replicas = replicas
	c.config.CacheMiB = 16
	for range nodes {
		c.addNode()
	}
	// Shard 0 is founded on the first nodes by URL.
	slices.SortFunc(c.nodes, func(a, b *testNode) int { return strings.Compare(a.url, b.url) })
	for _, n := range c.nodes {
		c.config.Founders = append(c.config.Founders, n.url)
	}
	return c
}

// shortLog makes any replica that misses a few commits need a rebuild.
func (c *testCluster) shortLog() {
	c.tuning.checkpointEntries = 5
	c.tuning.keptCheckpoints = 1
	c.bucket.eager.Store(true)
}

// coldRows makes every checkpoint move the rows to Pebble.
func (c *testCluster) coldRows() { c.tuning.freesMemory = true }

// allEnded lets the rows that tests write be cold.
var allEnded = engine.Ended{Tables: "knr", Is: func(_, _ []byte, _ time.Time) bool { return true }}

// makeCold leaves the rows of a running replica only in Pebble.
func (n *testNode) makeCold(id ids.Shard) {
	n.c.Helper()
	for range 2 { // the first checkpoint still has them
		n.c.must(n.engine.Load().running(id).rows.Checkpoint(rows.Plan{Pace: func(uint64) error { return nil }, FreeMemory: true}))
	}
}

// steadyLeaders is for tests that take an election for a failure. It keeps a busy machine's pauses
// from causing one. A leader that stops or hands over is replaced as quickly as ever.
func (c *testCluster) steadyLeaders() {
	c.tuning.silence = silenceBounds{shortest: 3 * time.Second, longest: 3 * time.Second}
	c.tuning.quorumTimeout = 6 * time.Second
	c.tuning.diskTimeout = hungLogTimeout
	c.tuning.commitTimeout = 30 * time.Second
	c.config.ShedWhenSlow = false
}

type connKey struct{}

func (c *testCluster) addNode() *testNode {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	c.must(err)
	n := &testNode{c: c, url: "http://" + listener.Addr().String(), dir: filepath.Join(c.TempDir(), "engine"), conns: map[net.Conn]bool{}}
	n.free.Store(1000)
	server := &http.Server{Handler: n, ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(ctx, connKey{}, conn)
	}}
	go server.Serve(listener)
	c.Cleanup(func() { n.stop(); server.Close() })
	c.nodes = append(c.nodes, n)
	return n
}

func (n *testNode) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	n.mu.Lock()
	deaf := n.deaf[gossip.CallerOf(r).URL] && strings.HasPrefix(r.URL.Path, n.path)
	n.conns[r.Context().Value(connKey{}).(net.Conn)] = true
	n.mu.Unlock()
	if e := n.engine.Load(); e != nil && !deaf {
		e.Handler().ServeHTTP(w, r)
	} else {
		http.Error(w, "down", http.StatusBadGateway)
	}
}

// isolate cuts the traffic under a path between some nodes and all the others.
// With no nodes, it heals the network.
func (c *testCluster) isolate(path string, side ...*testNode) {
	for _, n := range c.nodes {
		if slices.Contains(side, n) {
			n.ignore(path, c.others(side...))
		} else {
			n.ignore(path, side)
		}
	}
}

func (n *testNode) ignore(path string, others []*testNode) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.deaf = map[string]bool{}
	n.path = path
	for _, other := range others {
		n.deaf[other.url] = true
	}
	for conn := range n.conns {
		conn.Close()
	}
	clear(n.conns)
}

func (n *testNode) options() Options {
	cfg := n.c.config
	cfg.URL = n.url
	return Options{
		Config: cfg, Dir: n.dir, Repository: "test",
		Log:     slog.New(slog.NewTextHandler(n.c.Output(), nil)).With("at", n.url),
		Archive: n.archive(), Ended: allEnded, PollEvery: n.c.pollEvery,
	}
}

func (n *testNode) start() {
	c, tuning := n.c, n.c.tuning
	tuning.space = func(string) (uint64, uint64, error) { return n.free.Load() << 20, 1000 << 20, nil }
	e, err := open(n.options(), tuning)
	c.must(err)
	n.run(e)
}

func (n *testNode) run(e *Engine) {
	c := n.c
	ctx, cancel := context.WithCancel(context.Background())
	var run sync.WaitGroup
	run.Go(func() {
		if err := e.Run(ctx, n.lead); err != nil {
			c.Error(err)
		}
	})
	n.engine.Store(e)
	n.stopRun = func() { cancel(); run.Wait() }
}

func (n *testNode) lead(ctx context.Context, id ids.Shard, s engine.Shard) {
	c := n.c
	lead := &testLead{s, id, n}
	c.mu.Lock()
	for other := range c.leads {
		if other.id == id && other.node == n {
			c.Errorf("two calls of lead overlap for shard %d on %s", id, n.url)
		}
	}
	c.leads[lead] = true
	c.mu.Unlock()
	var shipping sync.WaitGroup
	defer shipping.Wait()
	shipping.Go(func() { n.keepShipping(ctx, s.(*shard)) })
	<-ctx.Done()
	c.mu.Lock()
	delete(c.leads, lead)
	c.mu.Unlock()
}

func (n *testNode) stop() {
	if n.engine.Swap(nil) != nil {
		n.stopRun()
	}
}

func (c *testCluster) start(nodes ...*testNode) {
	for _, n := range nodes {
		n.start()
	}
}

// stop stops the nodes at once, so that none outlives the others by an election.
func (c *testCluster) stop(nodes ...*testNode) {
	var stops sync.WaitGroup
	for _, n := range nodes {
		stops.Go(n.stop)
	}
	stops.Wait()
}

// backUp copies a stopped node's disk, and returns a function that puts it back.
func (n *testNode) backUp() (restore func()) {
	backup := n.c.TempDir()
	n.c.must(os.CopyFS(backup, os.DirFS(n.dir)))
	return func() {
		n.wipe()
		n.c.must(os.CopyFS(n.dir, os.DirFS(backup)))
	}
}

func (n *testNode) wipe() { n.c.must(os.RemoveAll(n.dir)) }

func (n *testNode) hosted(id ids.Shard) cluster.Replica { return n.engine.Load().report().Hosted[id] }

func (c *testCluster) up() []*testNode {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool { return n.engine.Load() == nil })
}

func (c *testCluster) others(but ...*testNode) []*testNode {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool { return slices.Contains(but, n) })
}

func (c *testCluster) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

// eventually waits for check to pass. Its limit only keeps a failure from hanging.
func (c *testCluster) eventually(check func() error) {
	c.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		if err := check(); err == nil {
			return
		} else if time.Now().After(deadline) {
			c.Fatal("gave up waiting: ", err)
		}
	}
}

// leading returns a node that has been told to lead a shard, or nil.
func (c *testCluster) leading(id ids.Shard) *testLead {
	c.mu.Lock()
	defer c.mu.Unlock()
	for lead := range c.leads {
		if lead.id == id {
			return lead
		}
	}
	return nil
}

// try begins an epoch on a shard's leader, as an arbiter would, and then calls use.
func (c *testCluster) try(id ids.Shard, use func(*testLead, engine.Guard) error) error {
	lead := c.leading(id)
	if lead == nil {
		return fmt.Errorf("shard %d has no leader", id)
	}
	epoch, err := lead.Begin(c.Context())
	if err != nil {
		return err
	}
	c.bucket.founded.Store(id, true)
	return use(lead, engine.Guard{Epoch: epoch})
}

func put(key, value string) *engine.Batch {
	batch := new(engine.Batch)
	batch.Add(engine.Put, []byte(key), []byte(value))
	return batch
}

// write commits a row, and returns the node that acknowledged it.
func (c *testCluster) write(id ids.Shard, key, value string) (by *testNode) {
	c.Helper()
	c.eventually(func() error {
		return c.try(id, func(lead *testLead, guard engine.Guard) error {
			by = lead.node
			return lead.Commit(guard, put(key, value))()
		})
	})
	return by
}

func (c *testCluster) read(id ids.Shard, key string) (value string) {
	c.Helper()
	c.eventually(func() error {
		return c.try(id, func(lead *testLead, _ engine.Guard) error {
			data, _, err := lead.Get([]byte(key))
			value = string(data)
			return err
		})
	})
	return value
}

func (c *testCluster) want(id ids.Shard, key, want string) {
	c.Helper()
	if got := c.read(id, key); got != want {
		c.Fatalf("shard %d has %s=%.40q, want %.40q", id, key, got, want)
	}
}

// awaitRow waits until a node's own replica of shard 0 has a row.
func (n *testNode) awaitRow(key, want string) {
	n.c.Helper()
	n.c.eventually(func() error {
		r := n.engine.Load().running(0)
		if r == nil {
			return fmt.Errorf("the replica on %s is %+v", n.url, n.hosted(0))
		}
		if value, _, err := r.rows.Get([]byte(key)); string(value) != want {
			return fmt.Errorf("%s has %s=%.40q (%v), want %.40q", n.url, key, value, err, want)
		}
		return nil
	})
}

// awaitBalance waits until every shard has this many voters, all up and ready, and
// replicas and leaders are even and known to all. A leader that can ship must have shipped the
// voters too, because a cold start counts those of the head (G2).
func (c *testCluster) awaitBalance(voters int) {
	c.Helper()
	c.eventually(func() error {
		up := c.up()
		replicas := make([]int, len(up))
		leaders := make([]int, len(up))
		for id := range ids.Shard(c.config.Shards) {
			lead := c.leading(id)
			ready := 0
			for i, n := range up {
				e := n.engine.Load()
				members := e.peers.Members()[id]
				if lead == nil || e.Leader(id) != lead.node.url || len(members.Voters) != voters || len(members.Learners) > 0 {
					return fmt.Errorf("on %s, shard %d has the leader %q and the members %+v", n.url, id, e.Leader(id), members)
				}
				if n.hosted(id).Ready && members.At(n.url) != 0 {
					replicas[i]++
					ready++
				}
				if lead.node == n {
					leaders[i]++
				}
			}
			if ready != voters {
				return fmt.Errorf("shard %d has %d ready replicas", id, ready)
			}
			if lead.node.archive().owesVoters(id, up[0].engine.Load().peers.Members()[id]) {
				return fmt.Errorf("shard %d's head has the voters %v", id, c.bucket.get(id).head.Members.Voters)
			}
		}
		if slices.Max(replicas)-slices.Min(replicas) > 1 || slices.Max(leaders)-slices.Min(leaders) > 1 {
			return fmt.Errorf("the nodes have %v replicas and lead %v", replicas, leaders)
		}
		return nil
	})
}

// wantStalled checks that the node's replica of shard 0 stays at the gate for
// this reason. It gives one only after longer than an election takes.
func (n *testNode) wantStalled(why string) {
	n.c.Helper()
	n.c.eventually(func() error {
		if lead := n.c.leading(0); lead != nil {
			n.c.Fatalf("%s leads a shard that should wait", lead.node.url)
		}
		if status := n.hosted(0); !strings.Contains(status.Why, why) {
			return fmt.Errorf("the replica is %+v, and should be waiting with %q", status, why)
		}
		return nil
	})
}
