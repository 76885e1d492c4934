package retention

import (
	"context"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
)

// push publishes a root on shard 0, as a writer that publishes only once.
func (c *testCluster) push() *api.Snapshot { return c.pushWith(nil) }

func (c *testCluster) pushWith(labels map[string]string) *api.Snapshot {
	c.pass(time.Second)
	return must(c.publish(c.nodes[0], "", 0, &api.PublishRequest{BeganUnixMs: c.now, BeganConfirmed: true, Labels: labels}))
}

func (c *testCluster) remove(s *api.Snapshot) {
	must(c.nodeOf(s.Id).DeleteSnapshot(c.t.Context(), &api.DeleteSnapshotRequest{Snapshot: s.Id}))
}

func (c *testCluster) release(hold string) {
	must(c.nodeOf(hold).Release(c.t.Context(), &api.ReleaseRequest{Hold: hold}))
}

func (c *testCluster) RefuseHolder(ctx context.Context, req *api.RefuseHolderRequest) (*api.RefuseHolderResponse, error) {
	return c.nodes[req.Shard].RefuseHolder(ctx, req)
}

// fence fences a holder, and ends its holds.
func (c *testCluster) fence(holder string, rebooted bool) {
	c.pass(time.Second)
	must(c.nodes[0].FenceHost(c.t.Context(), &api.FenceHostRequest{Holder: holder, Rebooted: rebooted}))
	for _, n := range c.nodes {
		n.do(func(tx *catalog.Tx) { tx.Drain(1000) })
	}
}

// squash replaces a snapshot by a copy on a shard.
func (c *testCluster) squash(original *api.Snapshot, to int) *api.Snapshot {
	copied := must(c.publish(c.nodes[to], "", 0, &api.PublishRequest{CopyOf: original.Id, Labels: original.Labels}))
	must(c.nodeOf(original.Id).DeleteSnapshot(c.t.Context(), &api.DeleteSnapshotRequest{Snapshot: original.Id, ReplacedBy: copied.Id}))
	return copied
}

// wantLeftBy applies a rule, and wants exactly some snapshots to be left.
func (c *testCluster) wantLeftBy(rule *api.RetentionRule, want ...*api.Snapshot) {
	c.t.Helper()
	c.pass(time.Minute)
	c.setRule(rule)
	c.retain(DefaultSizes)
	c.wantLeft(want...)
}

func (c *testCluster) wantLeft(want ...*api.Snapshot) {
	c.t.Helper()
	var wantIDs []string
	for _, s := range want {
		wantIDs = append(wantIDs, s.Id)
	}
	slices.Sort(wantIDs)
	if left := slices.Sorted(maps.Keys(c.live())); !slices.Equal(left, wantIDs) {
		c.t.Fatalf("%v are left, want %v", left, wantIDs)
	}
}

// An agent is a way to describe a volume's checkpoints.
type agent string

const (
	sendsMarks  agent = "SendsMarks"
	namesWriter agent = "NamesWriter"
	saysNothing agent = "SaysNothing" // as a script with curl may
)

// A testVolume makes the requests of an agent's volume. It releases the hold on its base once it has published the next one.
type testVolume struct {
	c            *testCluster
	agent        agent
	holder, name string
	skew         int64
	began, step  int64
	marks        []*api.Mark
	fork         bool
	ttl          time.Duration
	labels       map[string]string
	base, baseBy string // a layer, and the hold on it
}

func (c *testCluster) openWith(agent agent, host string, skew int64, snapshot *api.Snapshot) *testVolume {
	c.pass(time.Second)
	ctx := c.t.Context()
	holder := must(c.nodes[0].Jobs().RegisterHost(ctx, &api.RegisterHostRequest{Host: host, BootId: "boot"})).Holder
	pin := &api.PinRequest{Token: c.token(skew), Holder: holder, Target: &api.PinRequest_Snapshot{Snapshot: snapshot.Id}}
	pinned := must(c.nodeOf(snapshot.Id).Pin(ctx, pin))
	return &testVolume{
		c: c, agent: agent, holder: holder, name: pin.Token, skew: skew, began: c.now,
		marks: pinned.Marks, labels: snapshot.Labels, base: pinned.Hold.Layer, baseBy: pinned.Hold.Id,
	}
}

// save publishes a checkpoint on the shard of the volume's base.
func (v *testVolume) save() *api.Snapshot { return v.saveOn(v.c.nodeOf(v.base), false) }

// saveOn publishes a layer on a shard. After a merge, that does not descend from the base.
func (v *testVolume) saveOn(n *testNode, merged bool) *api.Snapshot {
	c, ctx := v.c, v.c.t.Context()
	c.pass(time.Second)
	spec := &api.LayerSpec{Kind: "disk", Size: 1, Sha256: strings.Repeat("0", 64)}
	add := &api.AddLayersRequest{Token: c.token(v.skew), Holder: v.holder, Parent: v.base, Layers: []*api.LayerSpec{spec}}
	publish := v.describe()
	if merged {
		add.Parent = ""
		publish.Follows = v.base
	}
	hold := must(c.addLayers(n, add)).Hold
	publish.Head = hold.Layer
	snapshot := must(n.Publish(ctx, publish)).Snapshot
	c.release(v.baseBy)
	v.base = hold.Layer
	v.baseBy = hold.Id
	return snapshot
}

func (v *testVolume) describe() *api.PublishRequest {
	publish := &api.PublishRequest{Token: v.c.token(v.skew), Holder: v.holder, Labels: v.labels, Fork: v.fork, TtlMs: v.ttl.Milliseconds()}
	if v.agent == saysNothing {
		return publish
	}
	v.step++
	publish.BeganUnixMs = v.began
	publish.BeganConfirmed = true
	publish.Writer = v.name
	publish.Step = v.step
	if v.agent == sendsMarks && !v.fork {
		publish.Marks = v.marks
	}
	return publish
}

func (v *testVolume) close() {
	v.c.pass(time.Second)
	v.c.release(v.baseBy)
}

// pinBase takes another hold on a volume's last layer, as an agent does that has lost one.
func (v *testVolume) pinBase() {
	pin := &api.PinRequest{Token: v.c.token(0), Holder: v.holder, Target: &api.PinRequest_Layer{Layer: v.base}}
	v.baseBy = must(v.c.nodeOf(v.base).Pin(v.c.t.Context(), pin)).Hold.Id
}

// A movedSandbox has a named snapshot to go back to. Host B has opened that, and has confirmed a checkpoint on shard 1.
type movedSandbox struct {
	*testCluster
	agent    agent
	first, x *api.Snapshot
	b        *testVolume
}

func moveSandbox(t *testing.T, agent agent) *movedSandbox {
	s := &movedSandbox{testCluster: newTestCluster(t, 3), agent: agent}
	s.first = s.push()
	must(s.nodes[0].SetName(t.Context(), &api.SetNameRequest{Token: s.token(0), Name: "sandbox:first", Snapshot: s.first.Id, Expected: new("")}))
	s.b = s.open("b", s.first)
	s.x = s.b.saveOn(s.nodes[1], false)
	return s
}

func (s *movedSandbox) open(host string, from *api.Snapshot) *testVolume {
	return s.openWith(s.agent, host, 0, from)
}

// wantLast wants a rule that keeps the last n to leave exactly these, beside the snapshot that has a name.
func (s *movedSandbox) wantLast(n int32, want ...*api.Snapshot) {
	s.t.Helper()
	s.wantLeftBy(&api.RetentionRule{KeepLast: n}, append(want, s.first)...)
}

func withAgents(t *testing.T, agents []agent, cases map[string]func(s *movedSandbox)) {
	for name, play := range cases {
		for _, agent := range agents {
			t.Run(name+"/"+string(agent), func(t *testing.T) { play(moveSandbox(t, agent)) })
		}
	}
}

// cutOff is the peers of a shard that cannot ask the others about a publish.
type cutOff struct{ *testCluster }

func (cutOff) LookUpAge(context.Context, *api.LookUpAgeRequest) (*api.Snapshot, error) {
	return nil, errDown
}
