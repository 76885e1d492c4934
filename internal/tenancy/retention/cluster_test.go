package retention

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/catalogtest"
	"github.com/tidemark/tidemark/internal/catalog/names"
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/catalog/tenants"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/shard"
	"github.com/tidemark/tidemark/internal/store/s3"
)

const window = time.Hour

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A testCluster runs real shards in one goroutine, on a clock that only the test moves.
type testCluster struct {
	api.PeerServiceClient
	t      testing.TB
	now    int64 // the true time
	nodes  []*testNode
	holder string
	tokens uint64
	// around, if set, makes each call to a shard, or fails it.
	around func(to *testNode, name string, call func() error) error
}

// A testNode leads one shard.
type testNode struct {
	*shard.Shard
	shard.Names
	shard.Deletions
	shard.Fences
	shard.Sandboxes
	cluster  *testCluster
	rows     *memory.Shard
	order    *arbiter.Order
	reporter *tenants.Reporter
	skew     int64
}

func (n *testNode) Wall() time.Time              { return time.UnixMilli(n.cluster.now + n.skew) }
func (n *testNode) Monotonic() time.Duration     { return time.Duration(n.cluster.now) * time.Millisecond }
func (n *testNode) Committed() catalog.Committed { return n.order.Committed() }

func (n *testNode) Do(_ context.Context, _ arbiter.Priority, decide func(*catalog.Tx)) (err error) {
	n.order.Decide(decide, func(answer error) { err = answer })
	group := n.order.Cut()
	n.order.Complete(group, group.Wait())
	return err
}

func (n *testNode) do(decide func(*catalog.Tx)) {
	must(0, n.Do(context.Background(), arbiter.Grant, decide))
}

// begin takes a new epoch, as after a failover.
func (n *testNode) begin() {
	n.order = must(arbiter.Begin(context.Background(), n.rows, arbiter.Settings{Shard: n.ID, Clock: n, TokenWindow: window}))
	n.reporter = tenants.NewReporter(tenants.ReportPage)
	n.do(catalogtest.Own)
}

// salvage starts the shard from old rows, and no operator resumes it.
func (n *testNode) salvage(old *memory.Shard, coldStart uint64) {
	n.rows = old.Copy()
	n.begin()
	n.do(func(tx *catalog.Tx) {
		recovery.NoteColdStart(tx, coldStart, 0)
		recovery.MarkSalvaged(tx)
	})
	n.begin()
}

// report is a whole sweep of usage and policies.
func (n *testNode) report() {
	for more := true; more; {
		var round *tenants.Round
		n.do(func(tx *catalog.Tx) { round = n.reporter.Prepare(tx.Tenants(), nil, true) })
		reply := must(n.cluster.nodes[0].Jobs().ReportUsage(context.Background(), round.Report))
		n.do(func(tx *catalog.Tx) { more = must(n.reporter.Accept(tx.Tenants(), round, reply)).More })
	}
}

// fullStore has every object.
type fullStore struct{ shard.Store }

func (fullStore) Repository() ids.Repository { return "repository" }

func (fullStore) PresignGet(schema.Layer) ([]s3.Transfer, error) { return nil, nil }

func (s fullStore) ReadTails(ctx context.Context, layers []schema.Layer) (catalog.Verdicts, error) {
	return s.Verify(ctx, layers)
}

func (s fullStore) ReadAll(ctx context.Context, layers []schema.Layer) (catalog.Verdicts, error) {
	return s.Verify(ctx, layers)
}

func (fullStore) Verify(_ context.Context, layers []schema.Layer) (catalog.Verdicts, error) {
	verdicts := catalog.Verdicts{}
	for _, l := range layers {
		verdicts[l.ID] = true
	}
	return verdicts, nil
}

func newTestCluster(t testing.TB, shards int) *testCluster {
	c := &testCluster{t: t, now: 1 << 41}
	for id := range shards {
		n := &testNode{cluster: c, rows: memory.New()}
		n.Shard = &shard.Shard{ID: ids.Shard(id), Arbiter: n, Store: fullStore{}, Peers: c}
		n.Names, n.Deletions, n.Fences = n.Shard.Names(), n.Shard.Deletions(), n.Shard.Fences()
		n.Sandboxes = n.Shard.Sandboxes()
		n.begin()
		n.do(func(tx *catalog.Tx) { registry.Join(tx, "secret", shards, c.now-window.Milliseconds()) })
		c.nodes = append(c.nodes, n)
	}
	c.holder = must(c.nodes[0].Jobs().RegisterHost(t.Context(), &api.RegisterHostRequest{Host: "host", BootId: "boot"})).Holder
	return c
}

// token is from a caller whose clock is off by skew.
func (c *testCluster) token(skew int64) string {
	c.tokens++
	return ids.TokenAt(c.now+skew, 0, c.tokens).String()
}

func (c *testCluster) pass(d time.Duration) {
	c.now += d.Milliseconds()
	for _, n := range c.nodes {
		n.do((*catalog.Tx).AdvanceHorizon)
	}
}

func (c *testCluster) nodeOf(id string) *testNode {
	shard, _ := ids.ShardOf(id)
	return c.nodes[shard]
}

// publish puts a layer on any parent on a shard, publishes it, and releases it.
func (c *testCluster) publish(n *testNode, parent string, skew int64, req *api.PublishRequest) (*api.Snapshot, error) {
	snapshot, err := c.publishAndHold(n, parent, skew, req)
	if err == nil {
		hold, _ := policy.OldestHold(n.Committed().View, must(ids.ParseHolder(c.holder)).Number, must(ids.ParseLayer(req.Head)))
		c.release(hold.ID.String())
	}
	return snapshot, err
}

func (c *testCluster) publishAndHold(n *testNode, parent string, skew int64, req *api.PublishRequest) (*api.Snapshot, error) {
	if err := c.upload(n, parent, skew, req); err != nil {
		return nil, err
	}
	reply, err := n.Publish(c.t.Context(), req)
	return reply.GetSnapshot(), err
}

// upload is the first half of publish. It completes the request, and does not send it.
func (c *testCluster) upload(n *testNode, parent string, skew int64, req *api.PublishRequest) error {
	spec := &api.LayerSpec{Kind: "disk", Size: 1, Sha256: strings.Repeat("0", 64)}
	add := &api.AddLayersRequest{Token: c.token(skew), Holder: c.holder, Parent: parent, Layers: []*api.LayerSpec{spec}}
	added, err := c.addLayers(n, add)
	if err != nil {
		return err
	}
	req.Token = c.token(skew)
	req.Holder = c.holder
	req.Head = added.Hold.Layer
	return nil
}

func (c *testCluster) addLayers(n *testNode, add *api.AddLayersRequest) (*api.AddLayersResponse, error) {
	if add.Parent == "" || c.nodeOf(add.Parent) == n {
		return n.AddLayers(c.t.Context(), add)
	}
	return n.AddForwarded(c.t.Context(), &api.AddForwardedRequest{Request: add})
}

// live lists the snapshots of the default namespace, behind the back of any fault.
func (c *testCluster) live() map[string]schema.Snapshot {
	all := map[string]schema.Snapshot{}
	for _, n := range c.nodes {
		found, _ := names.FindSnapshots(n.Committed().View, names.Query{Namespace: tenants.DefaultNamespace, Limit: 1 << 30})
		for _, s := range found {
			all[s.ID.String()] = s
		}
	}
	return all
}

var errDown = errors.New("the shard is down")

func send[Req, Reply any](n *testNode, name string, method func(*shard.Shard, context.Context, *Req) (*Reply, error), req *Req) (*Reply, error) {
	var reply *Reply
	call := func() (err error) {
		reply, err = method(n.Shard, context.Background(), req)
		return shard.Explain(err)
	}
	var err error
	if around := n.cluster.around; around != nil {
		err = around(n, name, call)
	} else {
		err = call()
	}
	if err != nil {
		return nil, err
	}
	return reply, nil
}

func (c *testCluster) ReadRetention(_ context.Context, req *api.ReadRetentionRequest) (*api.ReadRetentionResponse, error) {
	return send(c.nodes[0], "ReadRetention", of((*shard.Shard).Jobs, shard.Jobs.ReadRetention), req)
}

func (c *testCluster) ListShardSnapshots(_ context.Context, req *api.ListShardSnapshotsRequest) (*api.ListSnapshotsResponse, error) {
	return send(c.nodes[req.Shard], "ListShardSnapshots", of((*shard.Shard).Jobs, shard.Jobs.ListShardSnapshots), req)
}

func (c *testCluster) CheckKept(_ context.Context, req *api.CheckKeptRequest) (*api.CheckKeptResponse, error) {
	return send(c.nodes[req.Shard], "CheckKept", of((*shard.Shard).Jobs, shard.Jobs.CheckKept), req)
}

func (c *testCluster) ConfirmSuccessors(_ context.Context, req *api.ConfirmSuccessorsRequest) (*api.ConfirmSuccessorsResponse, error) {
	return send(c.nodes[req.Shard], "ConfirmSuccessors", of((*shard.Shard).Jobs, shard.Jobs.ConfirmSuccessors), req)
}

func (c *testCluster) DeleteDue(_ context.Context, req *api.DeleteDueRequest) (*api.DeleteDueResponse, error) {
	return send(c.nodes[req.Shard], "DeleteDue", of((*shard.Shard).Jobs, shard.Jobs.DeleteDue), req)
}

func (c *testCluster) ClearSnapshots(_ context.Context, req *api.ClearSnapshotsRequest) (*api.ClearSnapshotsResponse, error) {
	return send(c.nodes[0], "ClearSnapshots", of((*shard.Shard).Jobs, shard.Jobs.ClearSnapshots), req)
}

// The users' own calls between shards meet no faults.

func (c *testCluster) PinForLink(ctx context.Context, req *api.PinForLinkRequest) (*api.PinResponse, error) {
	reply, err := c.nodeOf(req.Layer).Links().PinForLink(ctx, req)
	return reply, shard.Explain(err)
}

func (c *testCluster) LookUpAge(ctx context.Context, req *api.LookUpAgeRequest) (*api.Snapshot, error) {
	reply, err := c.nodeOf(req.Id).Jobs().LookUpAge(ctx, req)
	return reply, shard.Explain(err)
}

func (c *testCluster) ReportLosses(_ context.Context, req *api.ReportLossesRequest) (*api.ReportLossesResponse, error) {
	return send(c.nodes[req.Shard], "ReportLosses", of((*shard.Shard).Jobs, shard.Jobs.ReportLosses), req)
}

func (c *testCluster) ConfirmLosses(_ context.Context, req *api.ConfirmLossesRequest) (*api.ConfirmLossesResponse, error) {
	return send(c.nodes[req.Shard], "ConfirmLosses", of((*shard.Shard).Jobs, shard.Jobs.ConfirmLosses), req)
}

func (c *testCluster) CheckCopy(ctx context.Context, req *api.CheckCopyRequest) (*api.Snapshot, error) {
	reply, err := c.nodeOf(req.Snapshot).Jobs().CheckCopy(ctx, req)
	return reply, shard.Explain(err)
}

func (c *testCluster) PrepareSnapshot(ctx context.Context, req *api.Intent) (*api.IntentResponse, error) {
	reply, err := c.nodeOf(req.Snapshot).PrepareSnapshot(ctx, req)
	return reply, shard.Explain(err)
}

func (c *testCluster) ClearSnapshot(ctx context.Context, req *api.Intent) (*api.IntentResponse, error) {
	reply, err := c.nodes[0].ClearSnapshot(ctx, req)
	return reply, shard.Explain(err)
}

func (c *testCluster) worker(n *testNode, sizes Sizes) *Worker {
	urls := []string{"0", "1", "2"}[:min(3, len(c.nodes))]
	clockOf := func(url string) int64 { return c.nodes[url[0]-'0'].Wall().UnixMilli() }
	self := urls[int(n.ID)%len(urls)]
	clocks := Clocks{
		Self: self, Own: func() int64 { return clockOf(self) }, Nodes: func() []string { return urls },
		Remote: func(_ context.Context, url string) (int64, error) { return clockOf(url), nil },
	}
	return &Worker{Shard: n.ID, Arbiter: n, Cluster: c, Now: clocks.Now, Sizes: sizes, TokenWindow: window}
}

// of makes a method of one of a shard's jobs look like the shard's own.
func of[Job, Req, Reply any](job func(*shard.Shard) Job, call func(Job, context.Context, Req) (Reply, error)) func(*shard.Shard, context.Context, Req) (Reply, error) {
	return func(s *shard.Shard, ctx context.Context, req Req) (Reply, error) { return call(job(s), ctx, req) }
}
