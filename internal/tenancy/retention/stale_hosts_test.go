package retention

import (
	"maps"
	"slices"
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

// A script names no writer. If its host thaws and goes on checkpointing, the
// checkpoint of the sandbox's new host must stay.
func TestAStaleScriptDisplacesNothing(t *testing.T) {
	c := newTestCluster(t, 1)
	first := must(c.publishAndHold(c.nodes[0], "", 0, &api.PublishRequest{}))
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

// The previous version's rules and prune delete what they do not find to be open, and no listing says that any more.
func TestTheKeepLastOfThePreviousVersionIsRefused(t *testing.T) {
	c := newTestCluster(t, 1)
	for req, want := range map[*api.ListSnapshotsRequest]api.Reason{
		{KnowsWriters: true, WithMissing: true}:               api.InvalidArgument,
		{KnowsWriters: true, Sizes: true, OnlyIfIntact: true}: api.InvalidArgument,
		{KnowsWriters: true, Sizes: true}:                     "", // prune --older-than
		{KnowsWriters: true, OnlyIfIntact: true}:              "", // the Go SDK
	} {
		if _, err := c.ListShardSnapshots(t.Context(), &api.ListShardSnapshotsRequest{Request: req}); api.ReasonOf(err) != want {
			t.Errorf("%v is answered with %v", req, err)
		}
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

// A script has two volumes with the same labels. Each must keep its last checkpoint.
func TestTwoVolumesOfAScriptAreTwoWriters(t *testing.T) {
	for _, forksACheckpoint := range []bool{false, true} {
		for first := range 2 {
			c := newTestCluster(t, 1)
			n := c.nodes[0]
			base := c.push()
			volumes := []*testVolume{c.openWith(saysNothing, "other host", 0, base)}
			if forksACheckpoint {
				base = volumes[0].saveOn(n, false)
			}
			volumes = append(volumes, c.openWith(saysNothing, "other host", 0, base))
			for round := range 3 {
				confirmed := volumes[first].saveOn(n, false)
				volumes[1-first].saveOn(n, round == 1)
				if !c.keepsLast(confirmed) || len(c.live()) != 2 {
					t.Fatalf("with a fork of a checkpoint: %v, and volume %d first: %v are left, want %s and one more",
						forksACheckpoint, first, slices.Collect(maps.Keys(c.live())), confirmed.Id)
				}
			}
		}
	}
}

// A stale script has lost its hold, or its holder too, and pins its base again.
func TestAScriptDoesNotBeginAgainWithANewHold(t *testing.T) {
	for _, host := range []string{"stale", "registered again"} {
		for _, baseIsDeleted := range []bool{false, true} {
			c := newTestCluster(t, 1)
			n := c.nodes[0]
			ctx := t.Context()
			stale := c.openWith(saysNothing, "stale", 0, c.push())
			base := stale.saveOn(n, false)
			confirmed := c.openWith(saysNothing, "successor", 0, base).saveOn(n, false)
			if baseIsDeleted {
				must(n.DeleteSnapshot(ctx, &api.DeleteSnapshotRequest{Snapshot: base.Id}))
			}
			c.pass(time.Second)
			must(n.Release(ctx, &api.ReleaseRequest{Hold: stale.baseBy}))
			stale.holder = must(n.Jobs().RegisterHost(ctx, &api.RegisterHostRequest{Host: host, BootId: "boot"})).Holder
			pin := &api.PinRequest{Token: c.token(0), Holder: stale.holder, Target: &api.PinRequest_Layer{Layer: stale.base}}
			stale.baseBy = must(n.Pin(ctx, pin)).Hold.Id
			stale.saveOn(n, false)
			stale.saveOn(n, false)
			if !c.keepsLast(confirmed) || len(c.live()) != 2 {
				t.Errorf("as the host %q, with its base deleted: %v: %v are left, want %s and one more", host, baseIsDeleted, slices.Collect(maps.Keys(c.live())), confirmed.Id)
			}
		}
	}
}

// Two scripts that name no writer write one sandbox. Whatever the stale one does, each keeps its own last
// checkpoint, and no more. One that opens the sandbox after the stale one is fenced displaces both.
func TestScriptsEachKeepTheirLastCheckpoint(t *testing.T) {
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
			old := c.openWith(saysNothing, "stale", stale.skew, last)
			goOn := func() {
				n := c.nodeOf(old.base)
				if stale.movesShards {
					n = c.nodes[1-n.ID]
				}
				last = old.saveOn(n, stale.merges)
			}
			for range before {
				goOn()
			}
			c.pass(time.Duration(stale.skew) * time.Millisecond)
			successor := c.openWith(saysNothing, "successor", 0, last)
			successor.saveOn(c.nodeOf(last.Id), false)
			confirmed := successor.saveOn(c.nodeOf(last.Id), false)
			wantLeft("after the move", confirmed)
			for range 3 {
				goOn()
				c.pass(time.Duration(stale.skew) * time.Millisecond)
				wantLeft("after a stale checkpoint", confirmed, last)
			}
			third := c.openWith(saysNothing, "third", 0, confirmed)
			confirmed = third.saveOn(c.nodeOf(confirmed.Id), false)
			wantLeft("after another move", confirmed, last)
			c.fence(old.holder, false)
			wantLeft("after the fence", confirmed, last)
			confirmed = c.openWith(saysNothing, "fourth", 0, confirmed).saveOn(c.nodeOf(confirmed.Id), false)
			wantLeft("after a move that follows the fence", confirmed)
		}
	}
}

// A stale script opens an earlier snapshot while the rightful one runs. The rightful one's last checkpoint
// must stay after that has ended, and so must a copy of it, until a push begins after that end.
func TestAScriptKeepsItsLastCheckpointOnceItHasEnded(t *testing.T) {
	for _, end := range []string{"a release", "a reboot", "a release and a squash", "the release of a second hold"} {
		c := newTestCluster(t, 1)
		n := c.nodes[0]
		base := c.push()
		rightful := c.openWith(saysNothing, "rightful", 0, base)
		confirmed := rightful.saveOn(n, false)
		hold := rightful.baseBy
		if end == "the release of a second hold" {
			hold = must(n.Pin(t.Context(), &api.PinRequest{Token: c.token(0), Holder: rightful.holder, Target: &api.PinRequest_Layer{Layer: confirmed.Head}})).Hold.Id
			c.release(rightful.baseBy)
		}
		c.pass(time.Minute)
		c.openWith(saysNothing, "stale", 0, base).saveOn(n, false)
		c.pass(time.Minute)
		if end == "a reboot" {
			c.fence(rightful.holder, true)
		} else {
			c.release(hold)
		}
		if end == "a release and a squash" {
			original := confirmed
			confirmed = must(c.publish(n, "", 0, &api.PublishRequest{CopyOf: original.Id, Labels: original.Labels}))
			must(n.DeleteSnapshot(t.Context(), &api.DeleteSnapshotRequest{Snapshot: original.Id}))
		}
		if !c.keepsLast(confirmed) {
			t.Errorf("after %s, the rule deleted the rightful host's last checkpoint", end)
		}
		c.push()
		if c.keepsLast(confirmed) {
			t.Errorf("after %s, a later push does not displace the checkpoint", end)
		}
	}
}
