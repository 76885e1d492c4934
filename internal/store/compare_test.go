package store

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/beacon"
	"github.com/tidemark/tidemark/internal/store/probe"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// A comparingCluster has the nodes a, b and c, unless a test gives it other names, and two buckets that begin with the same objects.
type comparingCluster struct {
	t              *testing.T
	names          []string
	zones          map[string]string // by name
	questions      atomic.Int64      // to witnesses
	layerQuestions atomic.Int64      // those of them that are about no beacon
	repository     ids.Repository
	original, twin *memoryBucket
	running        sync.Map      // name → *comparingNode
	serials        atomic.Uint64 // of the layers that have been uploaded
}

func onComparingCluster(t *testing.T, test func(*testing.T, *comparingCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &comparingCluster{t: t, names: []string{"a", "b", "c"}, original: newMemoryBucket(), twin: newMemoryBucket()}
		c.repository = found(t, c.original)
		c.twin.objects = maps.Clone(c.original.objects)
		test(t, c)
		time.Sleep(lateAnswers) // Frozen witnesses are still being listened to.
	})
}

type comparingNode struct {
	*testNode
	*Comparison
	cluster        *comparingCluster
	name           string
	frozen         atomic.Bool  // it does not answer as a witness
	unheard        atomic.Bool  // its heartbeats have stopped too
	busy           atomic.Bool  // it refuses to be one
	dropped        atomic.Bool  // its connection is closed during the next call
	delay          atomic.Int64 // how long it takes to look, as a time.Duration
	delayForLayers atomic.Int64 // what it adds to that unless it looks for a beacon
	leads          atomic.Bool
	chaired        atomic.Int64 // how many objects it has been asked to vouch for
	cutFrom        sync.Map     // the names of the witnesses that it cannot reach
}

func (n *comparingNode) Self() string { return n.name }

func (n *comparingNode) Others() []string {
	own := slices.Index(n.cluster.names, n.name)
	return slices.Concat(n.cluster.names[own+1:], n.cluster.names[:own])
}

func (n *comparingNode) Zones() (string, map[string]string) {
	return n.cluster.zones[n.name], n.cluster.zones
}

func (n *comparingNode) AnswerProbe(ctx context.Context, name, probe string) (ProbeAnswer, error) {
	peer, running := n.cluster.running.Load(name)
	if !running {
		return ProbeAnswer{}, errDown
	}
	return peer.(*comparingNode).Layers.AnswerProbe(ctx, probe)
}

func (n *comparingNode) IsSilent(name string) bool {
	peer, running := n.cluster.running.Load(name)
	return !running || peer.(*comparingNode).unheard.Load()
}

// setStopped stops or continues the whole process, as SIGSTOP and SIGCONT do.
func (n *comparingNode) setStopped(stopped bool) {
	n.frozen.Store(stopped)
	n.unheard.Store(stopped)
}

func (n *comparingNode) Burden(name string) beacon.Burden {
	peer, running := n.cluster.running.Load(name)
	if running && peer.(*comparingNode).leads.Load() {
		return beacon.Leads
	}
	return beacon.Free
}

func (n *comparingNode) Witness(ctx context.Context, name string, sought Sought) (bool, error) {
	if len(sought.Buckets) == 0 {
		n.cluster.layerQuestions.Add(1)
	}
	peer, err := n.reach(ctx, name)
	if err != nil {
		return false, err
	}
	if len(sought.Buckets) == 0 {
		clock.Sleep(ctx, time.Duration(peer.delayForLayers.Load()))
	}
	found, err := peer.Layers.Witness(ctx, sought)
	return found, cmp.Or(ctx.Err(), err) // An answer that is too late does not arrive.
}

func (n *comparingNode) Chair(ctx context.Context, name string, keys []string) (Vouched, error) {
	n.cluster.layerQuestions.Add(1)
	peer, err := n.reach(ctx, name)
	if err != nil {
		return Vouched{}, err
	}
	peer.chaired.Add(int64(len(keys)))
	vouched, err := peer.Layers.Chair(ctx, keys)
	return vouched, cmp.Or(ctx.Err(), err)
}

// reach applies the faults of a peer, and of the way to it.
func (n *comparingNode) reach(ctx context.Context, name string) (*comparingNode, error) {
	n.cluster.questions.Add(1)
	known, _ := n.cluster.running.Load(name)
	peer, running := known.(*comparingNode)
	switch _, cut := n.cutFrom.Load(name); {
	case cut, !running, peer.dropped.Swap(false):
		return nil, errDown
	case peer.frozen.Load():
		<-ctx.Done()
		return nil, ctx.Err()
	case peer.busy.Load():
		return nil, ErrBusy
	}
	if delay := peer.delay.Load(); delay > 0 {
		clock.Sleep(ctx, time.Duration(delay))
	}
	return peer, nil
}

// start starts a node, or restarts it, and gives all nodes time to compare.
func (c *comparingCluster) start(name string, bucket s3.Bucket) *comparingNode {
	return c.startMoved(name, bucket, false)
}

// startMoved is start for a node that may have had other buckets before.
func (c *comparingCluster) startMoved(name string, bucket s3.Bucket, moved bool) *comparingNode {
	return c.join(name, startNode(c.t, c.repository, bucket), moved)
}

func (c *comparingCluster) join(name string, started *testNode, moved bool) *comparingNode {
	n := &comparingNode{testNode: started, cluster: c, name: name}
	n.Comparison = n.CompareWith(n, &n.health)
	n.Moved = moved
	c.running.Store(name, n)
	go task.Run(c.t.Context(), slog.New(slog.DiscardHandler), []task.Task{n.Task()})
	time.Sleep(3 * pollEvery)
	return n
}

func (c *comparingCluster) wantWriting(names string) {
	c.t.Helper()
	for name, value := range c.running.Range {
		n := value.(*comparingNode)
		want := strings.Contains(names, name.(string))
		for _, err := range []error{n.advance(), n.claimSerials(), n.allowUpload(1), n.deleteFrom(0)} {
			if (err == nil) != want {
				c.t.Errorf("node %s got %v, and the nodes that should write are %q", name, err, names)
			}
		}
	}
}

// A fedReplica has every object that is in its source, but its own writes do not go there.
type fedReplica struct {
	*memoryBucket
	source *memoryBucket
}

func (r fedReplica) Read(ctx context.Context, key string) ([]byte, string, error) {
	data, _, err := r.source.Read(ctx, key)
	if err == nil {
		r.with(func() { r.objects[key] = data })
	}
	return r.memoryBucket.Read(ctx, key)
}

// A redirected bucket is an address that can be made to lead elsewhere, as through DNS.
type redirected struct {
	*memoryBucket
	target *atomic.Pointer[memoryBucket]
}

func newRedirected(first *memoryBucket) redirected {
	address := redirected{first, &atomic.Pointer[memoryBucket]{}}
	address.target.Store(first)
	return address
}

func (r redirected) Create(ctx context.Context, key string, data []byte) error {
	return r.target.Load().Create(ctx, key, data)
}

func (r redirected) Read(ctx context.Context, key string) ([]byte, string, error) {
	return r.target.Load().Read(ctx, key)
}

func (r redirected) Head(ctx context.Context, key string) (s3.Head, error) {
	return r.target.Load().Head(ctx, key)
}

func (r redirected) List(ctx context.Context, prefix, after string) ([]s3.Object, bool, error) {
	return r.target.Load().List(ctx, prefix, after)
}

func (r redirected) Replace(ctx context.Context, key string, data []byte, version string) (string, error) {
	return r.target.Load().Replace(ctx, key, data, version)
}

// redirectOne starts all three nodes, and then makes the address of a lead to the copy.
func (c *comparingCluster) redirectOne() *comparingNode {
	address := newRedirected(c.original)
	n := c.start("a", address)
	c.start("b", c.original)
	c.start("c", c.original)
	c.wantWriting("abc")
	address.target.Store(c.twin)
	return n
}

func TestNodesCompareTheirBuckets(t *testing.T) {
	for name, test := range map[string]func(*testing.T, *comparingCluster){
		"TheFirstToStartDoesNotDecide": func(t *testing.T, c *comparingCluster) {
			forgotten := c.start("a", c.twin)
			c.start("b", c.original)
			c.wantWriting("")
			c.start("c", c.original)
			c.wantWriting("bc")
			forgotten.wantProblems("bucket_differs")
			forgotten.wantUsable(false)
			if forgotten.Credentials().Revoke(t.Context(), "key", "admin") == nil {
				t.Error("a revocation went to the copy")
			}
		},
		"NodesThatAreMovedOneByOneWaitForTheLast": func(_ *testing.T, c *comparingCluster) {
			for _, name := range []string{"a", "b", "c"} {
				c.start(name, c.original)
			}
			first := c.start("a", c.twin)
			c.start("b", c.twin)
			c.wantWriting("c")
			c.start("c", c.twin)
			c.wantWriting("abc")
			first.wantProblems()
		},
		"AReplicaThatIsFedDoesNotPass": func(_ *testing.T, c *comparingCluster) {
			c.start("a", fedReplica{c.twin, c.original})
			c.start("b", c.original)
			c.wantWriting("")
		},
		"ALoneLeaderGoesOnAndIsNotDisplaced": func(t *testing.T, c *comparingCluster) {
			c.start("a", c.original).Lead(t.Context())
			c.wantWriting("a")
			c.start("b", c.twin)
			c.start("c", c.twin)
			c.wantWriting("a")
		},
		"ALoneLeaderYieldsOnceItReachesTheOthers": func(t *testing.T, c *comparingCluster) {
			b := c.start("b", c.original)
			other := c.start("c", c.original)
			c.running.Clear()
			c.start("a", c.twin).Lead(t.Context())
			c.running.Store("b", b)
			c.running.Store("c", other)
			time.Sleep(2 * pollEvery)
			c.wantWriting("bc")
		},
		"ANodeThatHasFailedDoesNotPassByBeingCutOff": func(t *testing.T, c *comparingCluster) {
			c.start("b", c.original)
			c.start("c", c.original)
			c.start("a", c.twin).Lead(t.Context())
			c.running.Delete("b")
			c.running.Delete("c")
			time.Sleep(3 * pollEvery)
			c.wantWriting("")
		},
		"ADeadPeersObjectionDoesNotOutweighAPeerAtWork": func(t *testing.T, c *comparingCluster) {
			dying := newRedirected(c.original)
			c.start("a", dying)
			c.start("b", c.original)
			dying.target.Store(c.twin)
			restarted := c.start("c", c.original)
			restarted.wantProblems("bucket_differs")
			c.running.Delete("a")
			time.Sleep(3 * pollEvery)
			c.wantWriting("bc")
			restarted.wantProblems()
		},
		"NodesWithAStaleBucketHaveNoVote": func(t *testing.T, c *comparingCluster) {
			stale := []*comparingNode{c.start("a", c.twin), c.start("b", c.twin)}
			c.start("c", c.original).Lead(t.Context())
			for _, n := range stale {
				read, err := n.ReadRecords(t.Context(), 0)
				wantError(t, "read", err, nil)
				n.NoteStale(0, read)
			}
			time.Sleep(3 * pollEvery)
			c.wantWriting("c")
		},
		"NodesThatHaveMovedWaitForOneThatIsCutOff": func(t *testing.T, c *comparingCluster) {
			c.startMoved("a", c.twin, true).Lead(t.Context())
			b := c.startMoved("b", c.twin, true)
			c.wantWriting("")
			b.wantProblems("bucket_differs")
			c.startMoved("c", c.twin, true)
			c.wantWriting("abc")
		},
		"APeerAtWorkVouchesForANewAddress": func(t *testing.T, c *comparingCluster) {
			c.start("a", c.original).Lead(t.Context())
			c.startMoved("b", c.original, true)
			c.wantWriting("ab")
		},
		"AnAddressThatComesToLeadToACopyIsNoticed": func(_ *testing.T, c *comparingCluster) {
			c.redirectOne()
			time.Sleep(2 * recheckEvery)
			c.wantWriting("bc")
		},
		"OfTwoNodesThatComeToDifferOneStops": func(t *testing.T, c *comparingCluster) {
			a := c.redirectOne()
			c.running.Delete("c")
			time.Sleep(3 * recheckEvery)
			b, _ := c.running.Load("b")
			if a.allowUpload(1) == nil && b.(*comparingNode).allowUpload(1) == nil {
				t.Error("the nodes go on storing layers in different buckets")
			}
		},
		"LastingFalse404sStopNoNode": func(t *testing.T, c *comparingCluster) {
			lying := &deniesProbes{memoryBucket: c.original}
			c.start("a", lying)
			b := c.start("b", c.original)
			lying.left.Store(math.MaxInt32)
			for range 3 * recheckEvery / pollEvery {
				time.Sleep(pollEvery)
				b.wantProblems()
			}
			c.start("c", c.original)
			c.wantWriting("abc")
		},
		"AFalse404IsNoDifference": func(t *testing.T, c *comparingCluster) {
			c.start("a", c.original)
			lying := &deniesProbes{memoryBucket: c.original}
			lying.left.Store(1)
			c.start("b", lying)
			n := c.start("c", c.original)
			c.wantWriting("abc")
			n.wantProblems()
		},
	} {
		t.Run(name, func(t *testing.T) {
			onComparingCluster(t, test)
		})
	}
}

// deniesProbes answers the next reads of probes from peers with a 404.
type deniesProbes struct {
	*memoryBucket
	left atomic.Int32
}

func (b *deniesProbes) Read(ctx context.Context, key string) ([]byte, string, error) {
	data, version, err := b.memoryBucket.Read(ctx, key)
	if key != probe.Prefix+string(data) {
		return data, version, err
	}
	left := b.left.Add(-1)
	if left >= 0 {
		err = s3.ErrMissing
	}
	return data, version, err
}
