package retention

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
)

// keepsAfterLatePublish moves a sandbox to a host that confirms a checkpoint, and then lets the stale
// host publish. It reports whether a rule that keeps the last checkpoint keeps the confirmed one.
func keepsAfterLatePublish(c *testCluster, publishLate func()) bool {
	c.pass(10 * time.Second)
	confirmed := must(c.publish(c.nodes[0], "", 0, &api.PublishRequest{BeganUnixMs: c.now, Writer: "successor", Step: 1}))
	c.pass(time.Minute)
	publishLate()
	c.pass(time.Second)
	c.setRule(&api.RetentionRule{KeepLast: 1})
	c.retain(DefaultSizes)
	_, kept := c.live()[confirmed.Id]
	return kept
}

// An agent of the previous version names no writer. If its host thaws and goes on checkpointing, the
// checkpoint of the sandbox's new host must stay.
func TestAStaleAgentOfThePreviousVersionDisplacesNothing(t *testing.T) {
	c := newTestCluster(t, 1)
	first := must(c.publish(c.nodes[0], "", 0, &api.PublishRequest{}))
	goOn := func() { must(c.publish(c.nodes[0], first.Head, 0, &api.PublishRequest{})) }
	if !keepsAfterLatePublish(c, goOn) {
		t.Fatal("the rule deleted the new host's checkpoint")
	}
}

// A host whose clock is a minute fast opens a sandbox, and its first publish is more than a minute late.
// The checkpoint of the sandbox's new host must stay.
func TestALatePublishFromAFastClockDisplacesNothing(t *testing.T) {
	const fastBy = 60_000
	c := newTestCluster(t, 1)
	late := &api.PublishRequest{BeganUnixMs: c.now + fastBy, Writer: "stale", Step: 1}
	must(0, c.upload(c.nodes[0], "", fastBy, late))
	arrive := func() { must(c.nodes[0].Publish(t.Context(), late)) }
	if !keepsAfterLatePublish(c, arrive) {
		t.Fatal("the rule deleted the new host's checkpoint")
	}
}

// keepsLast reports whether a rule that keeps the last snapshot keeps this one.
func (c *testCluster) keepsLast(s *api.Snapshot) bool {
	c.pass(time.Minute)
	c.setRule(&api.RetentionRule{KeepLast: 1})
	c.retain(DefaultSizes)
	_, kept := c.live()[s.Id]
	return kept
}

// A caller whose clock is fast by less than a second begins just before another's publish.
func TestASlightlyFastClockDisplacesNothing(t *testing.T) {
	const fastBy = 900
	c := newTestCluster(t, 1)
	late := &api.PublishRequest{BeganUnixMs: c.now + fastBy}
	must(c.publish(c.nodes[0], "", 0, &api.PublishRequest{})) // the node's clock is confirmed
	must(0, c.upload(c.nodes[0], "", fastBy, late))
	c.pass(100 * time.Millisecond)
	confirmed := must(c.publish(c.nodes[0], "", 0, &api.PublishRequest{BeganUnixMs: c.now}))
	c.pass(time.Minute)
	must(c.nodes[0].Publish(t.Context(), late))
	if !c.keepsLast(confirmed) {
		t.Fatal("the rule deleted the new host's checkpoint")
	}
}

// A beginning that a node has confirmed is right already, so the lead of the host's clock is not taken off it.
func TestAFastHostWithAConfirmedBeginningDisplacesWhatCameBefore(t *testing.T) {
	c := newTestCluster(t, 1)
	earlier := must(c.publish(c.nodes[0], "", 0, &api.PublishRequest{}))
	c.pass(time.Second)
	must(c.publish(c.nodes[0], "", 60_000, &api.PublishRequest{BeganUnixMs: c.now, BeganConfirmed: true}))
	if c.keepsLast(earlier) {
		t.Fatal("the rule kept a snapshot from before the writer began")
	}
}

// A node of the previous version goes by the dates alone. It deletes nothing before it has asked about the
// snapshots that it keeps, so an upgraded shard does not answer that.
func TestARuleOnANodeOfThePreviousVersionIsRefused(t *testing.T) {
	c := newTestCluster(t, 1)
	late := must(c.publish(c.nodes[0], "", 0, &api.PublishRequest{}))
	if reply, err := c.CheckKept(t.Context(), &api.CheckKeptRequest{Snapshots: []string{late.Id}}); err == nil {
		t.Fatalf("the answer is %v", reply)
	}
}

// A stale writer opens the sandbox again, from the last checkpoint that it knows. Here it even has the holder of the new one.
func TestAStaleWriterThatOpensTheSandboxAgainDisplacesNothing(t *testing.T) {
	c := newTestCluster(t, 1)
	first := must(c.publish(c.nodes[0], "", 0, &api.PublishRequest{}))
	openAgain := func() {
		must(c.publish(c.nodes[0], first.Head, 0, &api.PublishRequest{BeganUnixMs: c.now, BeganConfirmed: true, Writer: "stale", Step: 1}))
	}
	if !keepsAfterLatePublish(c, openAgain) {
		t.Fatal("the rule deleted the new host's checkpoint")
	}
}

// An agent of the previous version has two volumes with the same labels. Each must keep its last checkpoint.
func TestTwoVolumesOfAnAgentOfThePreviousVersionAreTwoWriters(t *testing.T) {
	for _, forksACheckpoint := range []bool{false, true} {
		for first := range 2 {
			c := newTestCluster(t, 1)
			n := c.nodes[0]
			base := c.push()
			volumes := []*oldAgent{openWithOldAgent(c, "other host", 0, base)}
			if forksACheckpoint {
				base = volumes[0].checkpoint(n, false)
			}
			volumes = append(volumes, openWithOldAgent(c, "other host", 0, base))
			for round := range 3 {
				confirmed := volumes[first].checkpoint(n, false)
				volumes[1-first].checkpoint(n, round == 1)
				if !c.keepsLast(confirmed) || len(c.live()) != 2 {
					t.Fatalf("with a fork of a checkpoint: %v, and volume %d first: %v are left, want %s and one more",
						forksACheckpoint, first, slices.Collect(maps.Keys(c.live())), confirmed.Id)
				}
			}
		}
	}
}

// A stale agent of the previous version has lost its hold, or its holder too, and pins its base again.
func TestAnAgentOfThePreviousVersionDoesNotBeginAgainWithANewHold(t *testing.T) {
	for _, host := range []string{"stale", "registered again"} {
		for _, baseIsDeleted := range []bool{false, true} {
			c := newTestCluster(t, 1)
			n := c.nodes[0]
			ctx := t.Context()
			stale := openWithOldAgent(c, "stale", 0, c.push())
			base := stale.checkpoint(n, false)
			confirmed := openWithOldAgent(c, "successor", 0, base).checkpoint(n, false)
			if baseIsDeleted {
				must(n.DeleteSnapshot(ctx, &api.DeleteSnapshotRequest{Snapshot: base.Id}))
			}
			c.pass(time.Second)
			must(n.Release(ctx, &api.ReleaseRequest{Hold: stale.baseBy}))
			stale.holder = must(n.RegisterHost(ctx, &api.RegisterHostRequest{Host: host, BootId: "boot"})).Holder
			pin := &api.PinRequest{Token: c.token(0), Holder: stale.holder, Target: &api.PinRequest_Layer{Layer: stale.base}}
			stale.baseBy = must(n.Pin(ctx, pin)).Hold.Id
			stale.checkpoint(n, false)
			stale.checkpoint(n, false)
			if !c.keepsLast(confirmed) || len(c.live()) != 2 {
				t.Errorf("as the host %q, with its base deleted: %v: %v are left, want %s and one more", host, baseIsDeleted, slices.Collect(maps.Keys(c.live())), confirmed.Id)
			}
		}
	}
}

// An oldAgent has one volume, and makes the requests of an agent of the previous version. It says nothing
// about its writer, and releases the hold on its base once it has published the next one.
type oldAgent struct {
	c            *testCluster
	holder       string
	skew         int64
	base, baseBy string // a layer, and the hold on it

	beforePublish func() // if set, it runs between a checkpoint's upload and its publish
}

func openWithOldAgent(c *testCluster, host string, skew int64, snapshot *api.Snapshot) *oldAgent {
	c.pass(time.Second)
	ctx := c.t.Context()
	holder := must(c.nodes[0].RegisterHost(ctx, &api.RegisterHostRequest{Host: host, BootId: "boot"})).Holder
	pin := &api.PinRequest{Token: c.token(skew), Holder: holder, Target: &api.PinRequest_Snapshot{Snapshot: snapshot.Id}}
	hold := must(c.nodeOf(snapshot.Id).Pin(ctx, pin)).Hold
	return &oldAgent{c: c, holder: holder, skew: skew, base: hold.Layer, baseBy: hold.Id}
}

// checkpoint publishes a layer on a shard. After a merge, that does not descend from the base.
func (a *oldAgent) checkpoint(n *testNode, merged bool) *api.Snapshot {
	return a.checkpointAs(n, merged, &api.PublishRequest{})
}

// checkpointAs is checkpoint with a request that may describe its writer.
func (a *oldAgent) checkpointAs(n *testNode, merged bool, publish *api.PublishRequest) *api.Snapshot {
	c, ctx := a.c, a.c.t.Context()
	c.pass(time.Second)
	spec := &api.LayerSpec{Kind: "disk", Size: 1, Sha256: strings.Repeat("0", 64)}
	add := &api.AddLayersRequest{Token: c.token(a.skew), Holder: a.holder, Parent: a.base, Layers: []*api.LayerSpec{spec}}
	publish.Token = c.token(a.skew)
	publish.Holder = a.holder
	if merged {
		add.Parent = ""
		publish.Follows = a.base
	}
	hold := must(c.addLayers(n, add)).Hold
	publish.Head = hold.Layer
	if a.beforePublish != nil {
		a.beforePublish()
	}
	snapshot := must(n.Publish(ctx, publish)).Snapshot
	must(c.nodeOf(a.baseBy).Release(ctx, &api.ReleaseRequest{Hold: a.baseBy}))
	a.base = hold.Layer
	a.baseBy = hold.Id
	return snapshot
}

// Two agents of the previous version write one sandbox. Whatever the stale one does, each keeps its own last
// checkpoint, and no more. An agent that opens the sandbox after both displaces them, once the stale one is fenced.
func TestAgentsOfThePreviousVersionEachKeepTheirLastCheckpoint(t *testing.T) {
	for name, stale := range map[string]struct {
		skew                int64
		merges, movesShards bool
	}{
		"a plain chain":             {},
		"a fast clock":              {skew: 60_000},
		"merges":                    {merges: true},
		"parents on other shards":   {movesShards: true},
		"merges onto another shard": {merges: true, movesShards: true},
	} {
		for before := range 3 { // how many checkpoints the stale host has made when the sandbox moves
			c := newTestCluster(t, 2)
			wantLeft := func(when string, snapshots ...*api.Snapshot) {
				t.Helper()
				c.pass(2 * time.Minute)
				c.setRule(&api.RetentionRule{KeepLast: 1})
				c.retain(DefaultSizes)
				var want []string
				for _, s := range snapshots {
					want = append(want, s.Id)
				}
				slices.Sort(want)
				if left := slices.Sorted(maps.Keys(c.live())); !slices.Equal(left, want) {
					t.Fatalf("%s, with %d checkpoints before the move: %s, %v are left, want %v", name, before, when, left, want)
				}
			}
			last := c.push()
			old := openWithOldAgent(c, "stale", stale.skew, last)
			goOn := func() {
				n := c.nodeOf(old.base)
				if stale.movesShards {
					n = c.nodes[1-n.ID]
				}
				last = old.checkpoint(n, stale.merges)
			}
			for range before {
				goOn()
			}
			c.pass(time.Duration(stale.skew) * time.Millisecond)
			successor := openWithOldAgent(c, "successor", 0, last)
			successor.checkpoint(c.nodeOf(last.Id), false)
			confirmed := successor.checkpoint(c.nodeOf(last.Id), false)
			wantLeft("after the move", confirmed)
			for range 3 {
				goOn()
				c.pass(time.Duration(stale.skew) * time.Millisecond)
				wantLeft("after a stale checkpoint", confirmed, last)
			}
			third := openWithOldAgent(c, "third", 0, confirmed)
			confirmed = third.checkpoint(c.nodeOf(confirmed.Id), false)
			wantLeft("after another move", confirmed, last)
			c.fence(old.holder, "it is stale")
			wantLeft("after the fence", confirmed)
		}
	}
}
