package test

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/testbed"
)

// TestUpgrade starts a cluster of the first and of the last release, fills it, and replaces its nodes
// under load. No request may fail, and nothing that was stored may change.
func TestUpgrade(t *testing.T) {
	forEachUpgrade(t, func(u *upgrade) {
		u.fillBeforeUpgrade()
		u.checkThatOneNodeIsNotUpgradedAlone()
		u.replaceNodesUnderLoad()
		u.checkWhatWasStored()
		u.checkRetention()
		u.rollBackOneNodeUnderLoad()
		u.checkThatARollbackIsRefused()
		u.checkCollection()
		u.checkTheOldBackup()
	})
}

// forEachUpgrade runs a test on a cluster of each release, with each engine.
func forEachUpgrade(t *testing.T, test func(*upgrade)) {
	t.Parallel()
	for format, release := range map[int]func(testing.TB) string{10: localtest.FirstRelease, 12: localtest.LastRelease} {
		for _, engine := range []string{config.EngineRaft, config.EnginePostgres} {
			t.Run(fmt.Sprintf("format-%d-%s", format, engine), func(t *testing.T) {
				t.Parallel()
				u := beginUpgrade(t, release(t), engine)
				u.format = format
				test(u)
			})
		}
	}
}

// beginUpgrade starts a cluster of an older program.
func beginUpgrade(t *testing.T, previous, engine string) *upgrade {
	return beginUpgradeWith(t, previous, local.Options{Engine: engine})
}

func beginUpgradeWith(t *testing.T, previous string, o local.Options) *upgrade {
	o.Nodes = 3
	o.Shards = 3
	o.Secure = true
	o.NodeBinary = func(config.Node) string { return previous }
	o.SaveNode = saveWithoutDefaults
	o.Configure = quickPasses
	return &upgrade{world: enter(t, localtest.Start(t, o)), previous: previous}
}

func quickPasses(_ int, c *config.Node) {
	c.CacheMiB = 32
	c.Collector.MarkRest = 200 * time.Millisecond
	c.Collector.ReconcileRest = time.Second
}

func buildPrevious(t *testing.T) string { return localtest.FirstRelease(t) }

var saveWithoutDefaults = testbed.SaveWithoutDefaults

// An upgrade remembers what the previous version has stored.
type upgrade struct {
	*world
	previous string // the program
	format   int    // of its rows

	tenant   *tenant
	listings []proto.Message // of the tenant's namespace, and of the fenced host

	linked []saved // a popular root, its children, and a last child on another shard
	files  string  // a snapshot that the previous version's command line has pushed
	disk   []byte  // its one file

	held      saved // it is deleted, so only the hold keeps its layers
	hold      *client.Hold
	draft     *client.Draft // its layers are still open
	granted   *client.Host  // it cites a hold that was made under a grant
	grantedOn saved
	fenced    *client.Host

	pinRequest *api.PinRequest // it is repeated after the upgrade
	pinned     *api.Hold

	checkpoints []string // of one sandbox, by the previous version's command line

	since11 storedSince11
	backup  string
}

func (u *upgrade) previousCLI(args ...string) string {
	u.Helper()
	return u.run(u.command(u.previous, args...), 0)
}

// fillBeforeUpgrade has the previous version store every kind of thing that users can make.
func (u *upgrade) fillBeforeUpgrade() {
	u.linked = u.popularOn(1)
	u.linked = append(u.linked, u.publishOn(2, u.linked[0].Head))

	u.disk = append(noise(5000), bytes.Repeat([]byte("a sample stays small"), 15_000)...)
	base := u.previousCLI("push", "disk="+u.file(u.disk))
	copy(u.disk[100_000:], noise(5000))
	u.files = u.previousCLI("push", "--parent", base, "disk="+u.file(u.disk))

	u.checkpoints = []string{u.pushCheckpoint(u.previous), u.pushCheckpoint(u.previous)}

	u.held = u.publish("", 2)
	u.hold = u.pin(u.held.Id)
	u.delete(u.held)
	u.draft = u.add("", randomLayers(2)...)

	u.pinRequest = &api.PinRequest{Token: token(), Holder: u.host.ID(), Target: &api.PinRequest_Snapshot{Snapshot: u.files}}
	reply, err := u.sdk.Raw().Pin(u.ctx, u.pinRequest)
	u.check(err)
	u.pinned = reply.Hold

	u.fenced = u.register("fenced-host", "first")
	u.check(u.sdk.Fence(u.ctx, u.fenced.ID(), "it was powered off"))

	const century = 100 * 365 * 24 * time.Hour // nothing in a sample may expire
	u.tenant = u.newTenantWith(clientWithUnboundKey, "--valid", century.String())
	u.grantedOn, err = u.checkpoint(u.tenant.host, "", client.PublishOptions{Labels: map[string]string{"sandbox": "42"}, TTL: century})
	u.check(err)
	u.previousCLI("name", "set", u.tenant.namespace+"/template:latest", u.grantedOn.Id)
	_, u.granted = u.schedule(u.tenant, u.newMachine(), u.grantedOn)
	u.previousCLI("quota", "set", "--namespace", u.tenant.namespace, "--bytes", "1GiB", "--snapshots", "77")
	u.previousCLI("retention", "set", u.tenant.namespace, "--keep-last", "5", "--per-label", "sandbox", "--yes")

	if u.format >= 11 {
		u.since11 = u.fillSince11()
	}

	u.listings = u.list()
	u.backup = u.previousCLI("backup", "take")
}

// list returns what the cluster says about things that the load does not touch.
func (u *upgrade) list() []proto.Message {
	namespace, err := u.sdk.Raw().GetNamespace(u.ctx, &api.GetNamespaceRequest{Namespace: u.tenant.namespace, Fresh: true})
	u.check(err)
	return slices.Concat(
		[]proto.Message{namespace.Namespace},
		exactlyOne(u.world, u.sdk.Snapshots(u.ctx, u.tenant.namespace)),
		exactlyOne(u.world, u.sdk.Names(u.ctx, u.tenant.namespace, "")),
		exactlyOne(u.world, u.sdk.Holders(u.ctx, "fenced-host")),
		exactlyOne(u.world, u.granted.Holds(u.ctx)),
	)
}

func exactlyOne[T proto.Message](w *world, listing iter.Seq2[T, error]) (all []proto.Message) {
	w.Helper()
	for item, err := range listing {
		w.check(err)
		all = append(all, item)
	}
	w.expect(len(all) == 1, all)
	return all
}

func (u *upgrade) checkThatOneNodeIsNotUpgradedAlone() {
	node := u.cluster.Nodes()[0]
	node.Stop()
	u.wantText(u.cli(1, "serve", "--config", node.Config), "nothing was changed", "stop all nodes")
	u.restart(node)
}

// upgradeAll stops all nodes, and then starts today's program on each.
func (u *upgrade) upgradeAll() {
	u.switchTo(localtest.Binary(u), u.cluster.Nodes()...)
	for _, node := range u.cluster.Nodes() {
		u.check(node.Ready(u.within(timeout)))
	}
}

func (u *upgrade) replaceNodesUnderLoad() {
	var l load
	stop := l.start(u.world, u.publishOnEveryShard())
	l.waitForProgress(u.world, "before the upgrade")
	u.upgradeAll()
	l.waitForProgress(u.world, "after the upgrade")
	stop()
	for _, s := range l.kept {
		u.restore(s)
	}
}

func (u *upgrade) checkWhatWasStored() {
	u.waitForMarks()
	for i, now := range u.list() {
		if snapshot, ok := now.(*api.Snapshot); ok && u.format < 11 {
			snapshot.Marks = nil // the first release does not show them
		}
		if !proto.Equal(now, u.listings[i]) {
			u.Fatalf("the upgrade has changed {%v} to {%v}", u.listings[i], now)
		}
	}
	for _, s := range u.linked {
		u.restore(s)
	}
	u.wantFiles(u.files, map[string][]byte{"disk": u.disk})
	u.check(readAll(u.ctx, u.hold))

	reply, err := u.sdk.Raw().Pin(u.ctx, u.pinRequest)
	u.check(err)
	u.expect(proto.Equal(reply.Hold, u.pinned), fmt.Sprint("a retry to get another hold: ", reply.Hold))
	_, err = u.fenced.Pin(u.ctx, u.files)
	u.wantError(err, api.HolderFenced)

	// Work that began before the upgrade can be finished, and old keys and grants still count.
	snapshot, err := u.draft.Publish(u.ctx, u.namespace(), nil)
	u.check(err)
	u.restore(saved{snapshot, u.draft.Layers()})
	u.publishAs(u.tenant)
	_, err = u.checkpoint(u.granted, u.grantedOn.Head, client.PublishOptions{})
	u.check(err)

	u.checkSince11(u.since11)

	// Hosts may be upgraded later than the nodes.
	dir := u.TempDir()
	u.previousCLI("restore", u.files, dir)
	u.wantDir(dir, map[string][]byte{"disk": u.disk})
	u.cli(0, "fsck")
}

// pushCheckpoint pushes with one version's command line, into a namespace that has nothing else.
func (u *upgrade) pushCheckpoint(program string) string {
	return u.run(u.command(program, "push", "--namespace", "sandbox", "disk="+u.file(noise(100))), 0)
}

// checkRetention wants the pushes of both versions to displace each other in their order.
func (u *upgrade) checkRetention() {
	pruneLeaves := func(want ...string) {
		u.Helper()
		u.cli(0, "prune", "--yes", "--namespace", "sandbox", "--keep-last", "1")
		var left []string
		for s, err := range u.sdk.Snapshots(u.ctx, "sandbox") {
			u.check(err)
			left = append(left, s.Id)
		}
		slices.Sort(left)
		slices.Sort(want)
		u.expect(slices.Equal(left, want), fmt.Sprint("the snapshots ", left, " instead of ", want))
	}
	pruneLeaves(u.checkpoints[1])
	pruneLeaves(u.pushCheckpoint(u.previous)) // its host has not been upgraded yet
	last := u.pushCheckpoint(localtest.Binary(u))
	if u.format < 11 {
		refusal, err := u.command(u.previous, "prune", "--yes", "--namespace", "sandbox", "--keep-last", "1").CombinedOutput()
		u.expect(err != nil, "the previous version's keep-last to run")
		u.wantText(string(refusal), "upgrade it")
	} else {
		u.previousCLI("prune", "--yes", "--namespace", "sandbox", "--keep-last", "1")
	}
	u.previousCLI("prune", "--yes", "--namespace", "sandbox", "--older-than", "1d")
	pruneLeaves(last)
}

// checkCollection ends references that the previous version made, and waits for their layers to go.
func (u *upgrade) checkCollection() {
	u.check(u.hold.Release(u.ctx))
	u.waitUntilGone(u.held.layers...)
	u.delete(u.linked...)
	for _, s := range u.linked {
		u.waitUntilGone(s.layers...)
	}
}

func (u *upgrade) checkTheOldBackup() {
	u.restoreFrom(u.backup)
	u.host = u.register(u.Name(), "after the restore")
	u.wantFiles(u.files, map[string][]byte{"disk": u.disk})
}
