package test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/storetap"
)

// These tests give a shard disks that lack only its last few commits. What was confirmed must keep
// its layers until an operator says otherwise (P1, P2, I15).

const endsThePause = "tidemark gc resume --unclean-stop"

// cannotClaim is what status says of a cold start while the store refuses the records.
const cannotClaim = "claiming the shard's head in the bucket"

// startRefusingRecords starts a cluster whose store refuses writes of the ownership records while
// refusing is set.
func startRefusingRecords(t *testing.T, o local.Options) (_ *world, refusing *atomic.Bool) {
	refusing = &atomic.Bool{}
	serve := func(reply http.ResponseWriter, req *http.Request, store http.Handler) {
		if refusing.Load() && req.Method == http.MethodPut && strings.Contains(req.URL.Path, "/owners/") {
			http.Error(reply, "slow down", http.StatusServiceUnavailable)
			return
		}
		store.ServeHTTP(reply, req)
	}
	also := o.Configure
	o.Configure = func(i int, c *config.Node) {
		c.CacheMiB = 32
		c.Stores[0].URL = startTap(t, &storetap.Tap{Request: serve}, c.Stores[0].URL)
		if also != nil {
			also(i, c)
		}
	}
	return enter(t, localtest.Start(t, o)), refusing
}

// copyRunningDirs copies the nodes' directories as a snapshot of their volumes would.
func (w *world) copyRunningDirs(suffix string) {
	for _, node := range w.cluster.Nodes() {
		node.Freeze()
		defer node.Thaw()
	}
	time.Sleep(300 * time.Millisecond) // A thread stops only when its system call is over.
	w.copyDirs(suffix)
}

// stopRecords makes the store refuse the records, and waits until the shards have noticed. All their
// disks then have the commits that the records name.
func (w *world) stopRecords(refusing *atomic.Bool) {
	refusing.Store(true)
	localtest.AskQuestion(w, w.cluster)
	for shard := range w.topology().Leaders {
		eventually(w, "the record cannot be written", func() bool { return w.collector(shard).Ownership.Problem.GetKind() == "record_unwritten" })
	}
}

func (w *world) rollBack(suffix string) {
	w.killAll()
	w.swapDirs(suffix)
	w.startAll()
}

func (w *world) pinOnce(snapshot string) error {
	_, err := w.sdk.Raw().Pin(w.within(2*time.Second), &api.PinRequest{Token: token(), Holder: w.host.ID(), Target: &api.PinRequest_Snapshot{Snapshot: snapshot}})
	return err
}

func (w *world) recordPath(shard string) string {
	w.Helper()
	paths, err := filepath.Glob(objectPath(w.store, "tidemark/*/owners/"+shard))
	w.expect(err == nil && len(paths) == 1, paths)
	return paths[0]
}

// With one visible copy, nothing is answered before the record names it. So old disks stop.
func TestSlightlyOldDisksDeleteNothing(t *testing.T) {
	t.Parallel()
	// confirm makes a hold and a snapshot. Its result ends their layers' earlier references, which is
	// harmless given what was confirmed, and requires that the shard stops instead.
	confirm := func(w *world, base saved, draft *client.Draft) (wantKept func()) {
		w.pin(base.Id)
		_, err := draft.Publish(w.ctx, w.namespace(), nil)
		w.check(err)
		return func() {
			w.waitForStatus(1, "tidemark recover")
			_, err := w.sdk.Raw().DeleteSnapshot(w.within(time.Second), &api.DeleteSnapshotRequest{Snapshot: base.Id})
			w.wantError(err, api.Unavailable)
			_, err = w.sdk.Raw().Release(w.within(time.Second), &api.ReleaseRequest{Hold: draft.ID()})
			w.wantError(err, api.Unavailable)
			outlastTheWait()
			w.wantStored(base, saved{layers: draft.Layers()})
		}
	}
	prepare := func(w *world) (saved, *client.Draft) {
		draft := w.add("", randomLayers(2)...)
		w.check(draft.Seal(w.ctx))
		return w.publish("", 2), draft
	}
	one := local.Options{Nodes: 1, Shards: 1}

	t.Run("CopiedWhileRunning", func(t *testing.T) {
		t.Parallel()
		w, _ := startRefusingRecords(t, one)
		base, draft := prepare(w)
		w.copyRunningDirs(".old")
		wantKept := confirm(w, base, draft)
		w.rollBack(".old")
		wantKept()
	})

	for name, stop := range map[string]func(*local.Process){"CopiedAfterACrash": (*local.Process).Kill, "CopiedAfterACleanStop": (*local.Process).Stop} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, refusing := startRefusingRecords(t, one)
			base, draft := prepare(w)
			stop(w.cluster.Nodes()[0])
			w.copyDirs(".old")
			refusing.Store(true)
			w.startAll()
			w.waitForStatus(1, cannotClaim)
			w.wantError(w.pinOnce(base.Id), api.Unavailable)
			refusing.Store(false)
			wantKept := confirm(w, base, draft)
			w.rollBack(".old")
			wantKept()
		})
	}

	// The node that confirmed the lost commits runs all along.
	t.Run("LaggingStandby", func(t *testing.T) {
		t.Parallel()
		w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Engine: config.EnginePostgres}))
		base, draft := prepare(w)
		time.Sleep(time.Second) // The standby then has what there is so far.
		servers := w.cluster.Databases()
		servers[2].Kill()
		wantKept := confirm(w, base, draft)
		for _, server := range servers[:2] {
			server.Kill()
			w.check(os.RemoveAll(server.Dir))
		}
		w.check(os.Rename(servers[2].Dir, servers[0].Dir))
		w.check(servers[0].Start())
		eventually(w, "the standby is promoted", func() bool {
			db, err := pgx.Connect(w.within(5*time.Second), w.cluster.DatabaseURL(servers[0]))
			if err != nil {
				return false
			}
			defer db.Close(w.ctx)
			_, err = db.Exec(w.ctx, "SELECT pg_promote()")
			return err == nil
		})
		w.check(servers[1].Start())
		w.check(servers[1].Ready(w.within(timeout)))
		wantKept()
	})
}

func TestOneCopyAnswersNothingWithoutItsRecord(t *testing.T) {
	t.Parallel()
	w, refusing := startRefusingRecords(t, local.Options{Nodes: 1, Shards: 1})
	kept := w.publish("", 1)
	refusing.Store(true)
	w.wantError(w.pinOnce(kept.Id), api.Unavailable)
	_, err := w.sdk.Raw().ListSnapshots(w.within(time.Second), &api.ListSnapshotsRequest{Namespace: w.namespace()})
	w.wantError(err, api.Unavailable)
	w.waitForStatus(1, "it answers no call and deletes nothing")
	// The pause takes effect, but old disks could forget it, so it is not confirmed.
	eventually(w, "the pause is in force", func() bool {
		w.cli(7, "gc", "pause", "--timeout", "2s")
		return w.collector(0).Paused != ""
	})
	refusing.Store(false)
	w.cli(0, "gc", "pause")
	w.restore(kept)

	store := w.cluster.Stores()[0]
	store.Kill()
	w.wantError(w.pinOnce(kept.Id), api.Unavailable)
	w.restart(store)
	w.restore(kept)

	eventually(w, "the shard misses its record", func() bool {
		paths, _ := filepath.Glob(objectPath(w.store, "tidemark/*/owners/0"))
		for _, path := range paths {
			_ = os.Remove(path) // A write may be on its way.
		}
		return w.collector(0).Ownership.State == api.OwnershipState_OWNERSHIP_STATE_MISSING
	})
	w.wantError(w.pinOnce(kept.Id), api.Unavailable)
	w.salvageDisks(w.cluster.Nodes()...)
	w.restore(kept)
}

// Three replicas grant while the record cannot be written, so their old disks win it, and are in doubt.
func TestThreeSlightlyOldDisksDeleteNothing(t *testing.T) {
	t.Parallel()
	w, refusing := startRefusingRecords(t, neverWaiting(t, local.Options{Nodes: 3, Shards: 1}))
	base := w.publish("", 2)
	w.waitForStatus(0, "All is well")
	w.stopRecords(refusing)
	w.copyRunningDirs(".old")
	w.pin(base.Id)
	w.killAll()
	w.upgradeAtNextStart()
	refusing.Store(false)
	w.rollBack(".old")

	w.delete(base)
	w.waitForStatus(1, "doubting", endsThePause)
	outlastTheWait()
	w.wantStored(base)
}

// A host that is told of its fence gives up its holds for lost. Old disks must not forget that fence.
func TestAHeartbeatTellsOfNoFenceThatTheRecordLacks(t *testing.T) {
	t.Parallel()
	w, refusing := startRefusingRecords(t, local.Options{Nodes: 1, Shards: 1})
	heartbeat := func() error {
		_, err := w.sdk.Raw().Heartbeat(w.within(2*time.Second), &api.HeartbeatRequest{Holder: w.host.ID()})
		return err
	}
	w.stopRecords(refusing)
	eventually(w, "a heartbeat needs no record", func() bool { return heartbeat() == nil })
	var err error
	eventually(w, "the fence is committed", func() bool {
		_, _ = w.sdk.Raw().FenceHost(w.within(time.Second), &api.FenceHostRequest{Holder: w.host.ID(), EvenIfAlive: true})
		err = heartbeat()
		return err != nil
	})
	w.wantError(err, api.Unavailable)
	refusing.Store(false)
	eventually(w, "the host is told", func() bool { return errors.Is(heartbeat(), api.HolderFenced) })
}

// A stop that takes a while is still clean.
func TestASlowStopPausesNoDeletion(t *testing.T) {
	t.Parallel()
	const holdUp = 4 * time.Second
	for name, slowDown := range map[string]func(w *world, storeIsSlow *atomic.Bool) (end func()){
		"the store is slow for one shard": func(_ *world, storeIsSlow *atomic.Bool) func() {
			storeIsSlow.Store(true)
			return func() { storeIsSlow.Store(false) }
		},
		"two nodes stand still": func(w *world, _ *atomic.Bool) func() {
			nodes := w.cluster.Nodes()
			nodes[1].Freeze()
			nodes[2].Freeze()
			time.AfterFunc(holdUp/2, nodes[1].Thaw)
			return nodes[2].Thaw
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var storeIsSlow atomic.Bool
			serve := func(reply http.ResponseWriter, req *http.Request, store http.Handler) {
				for storeIsSlow.Load() && strings.HasSuffix(req.URL.Path, "/owners/1") {
					time.Sleep(10 * time.Millisecond)
				}
				store.ServeHTTP(reply, req)
			}
			w := enter(t, localtest.Start(t, local.Options{Nodes: 3, Shards: 2, Configure: func(_ int, c *config.Node) {
				c.CacheMiB = 32
				c.Stores[0].URL = startTap(t, &storetap.Tap{Request: serve}, c.Stores[0].URL)
			}}))
			garbage := w.publishOnEveryShard()
			w.waitForStatus(0, "All is well")
			end := slowDown(w, &storeIsSlow)
			for _, node := range w.cluster.Nodes() {
				node.Terminate()
			}
			time.Sleep(holdUp)
			end()
			for _, node := range w.cluster.Nodes() {
				node.Stop()
			}
			w.startAll()
			for shard, s := range garbage {
				w.delete(s)
				w.expect(!w.collector(shard).UncleanStop, w.collector(shard))
				w.waitUntilGone(s.layers...)
			}
		})
	}
}

// A clean stop needs no operator. After a crash the shards answer nothing before they have replaced
// their records, and then grant, but delete nothing older until an operator vouches for the caller with no ticket.
func TestOnlyAnUncleanStopPausesDeletion(t *testing.T) {
	t.Parallel()
	w, refusing := startRefusingRecords(t, neverWaiting(t, local.Options{Nodes: 3, Shards: 2}))
	garbage := w.publishOnEveryShard()
	for _, node := range w.cluster.Nodes() {
		node.Stop()
	}
	for _, shard := range []string{"0", "1"} {
		text, err := os.ReadFile(w.recordPath(shard))
		w.expect(err == nil && strings.Contains(string(text), `"final":true`), string(text))
	}
	w.startAll()
	w.delete(garbage[0])
	w.waitUntilGone(garbage[0].layers...)
	w.waitForStatus(0, "All is well")

	w.killAll()
	w.upgradeAtNextStart()
	refusing.Store(true)
	w.startAll()
	w.waitForStatus(1, cannotClaim)
	w.wantError(w.pinOnce(garbage[1].Id), api.Unavailable)
	refusing.Store(false)
	w.delete(garbage[1])
	w.restore(w.publish("", 1))
	w.waitForStatus(1, "shard 0: it may have lost holds", "shard 1: it may have lost holds", endsThePause)
	eventually(w, "the alert has something to fire on", func() bool { return w.metrics()["tidemark_unclean_stop"] == 2 })
	outlastTheWait()
	w.wantStored(garbage[1])

	w.cli(0, "gc", "pause", "--reason", "maintenance")
	w.cli(0, "fsck")
	w.wantText(w.cli(2, "gc", "resume"), "unclean stop")
	w.wantText(w.cli(0, "gc", "resume", "--unclean-stop"), "paused: maintenance")
	w.wantStored(garbage[1])
	w.cli(0, "gc", "resume")
	w.waitUntilGone(garbage[1].layers...)
	w.waitForStatus(0, "All is well")
}

// One machine returns with a disk that is a moment old, and its shard has lost its half of a link. Its halves of a name
// and a fence were not acknowledged, since the bucket lacked them. Afterwards the name keeps its snapshot, the fence holds, and nothing leaks.
func TestShardsAgreeAgainAfterLostCommits(t *testing.T) {
	t.Parallel()
	w, refusing := startRefusingRecords(t, neverWaiting(t, local.Options{Nodes: 2, Shards: 2, Configure: func(_ int, c *config.Node) {
		c.Replicas = 1
		c.Collector.MarkRest = 200 * time.Millisecond
		c.Collector.ReconcileRest = time.Second
		c.Collector.RetentionRest = 200 * time.Millisecond
	}}))
	eventually(w, "each node has a shard", func() bool { return w.leaderOf(0) != w.leaderOf(1) })
	w.waitForStatus(0, "All is well")
	machine := w.leadingNode(1)
	family := w.popularOn(0)
	expiring := func() (s saved) {
		eventually(w, "a snapshot with a lifetime is on shard 1", func() bool {
			var err error
			s, err = w.trySave("", 1, client.PublishOptions{TTL: time.Hour})
			w.check(err)
			return shardOf(s.Id) == 1
		})
		return s
	}
	named := expiring()
	unnamed := expiring()
	other := w.publishOnShard(1)
	zombie := w.register("zombie", "first")
	_, err := zombie.Pin(w.ctx, other.Id)
	w.check(err)

	w.stopRecords(refusing)
	machine.Freeze()
	time.Sleep(300 * time.Millisecond) // A thread stops only when its system call is over.
	w.check(exec.Command("cp", "-a", machine.Dir, machine.Dir+".old").Run())
	machine.Thaw()
	_, err = w.sdk.SetName(w.within(2*time.Second), "keep:this", named.Id)
	w.wantError(err, api.Unavailable)
	w.wantError(w.sdk.Fence(w.within(2*time.Second), zombie.ID(), "powered off"), api.Unavailable)
	lost := w.addAbroad(family[0])
	w.check(lost.Upload(w.ctx))
	w.killAll()
	w.upgradeAtNextStart()
	refusing.Store(false)
	w.check(errors.Join(os.RemoveAll(machine.Dir), os.Rename(machine.Dir+".old", machine.Dir)))
	w.startAll()

	w.waitForStatus(1, "doubting", endsThePause)
	w.cli(0, "fsck")
	w.name("keep:this", named)
	w.setExpiry(named.Id, time.Second)
	w.setExpiry(unnamed.Id, 2*time.Second)
	w.cli(0, "gc", "resume", "--unclean-stop")
	w.delete(family...)
	w.waitUntilGone(slices.Concat(family[0].layers, unnamed.layers, lost.Layers())...)
	w.restore(named)
	_, err = w.sdk.Raw().Pin(w.ctx, &api.PinRequest{Token: token(), Holder: zombie.ID(), Target: &api.PinRequest_Snapshot{Snapshot: other.Id}})
	w.wantError(err, api.HolderFenced)
}

// Whenever status speaks of the ownership record, a salvage from the disks helps.
func TestADamagedRecordCanBeSalvaged(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func([]byte) []byte{
		"OneBit":  func(text []byte) []byte { return slices.Concat(text[:1], []byte{text[1] ^ 1}, text[2:]) },
		"NotText": func(text []byte) []byte { return slices.Concat(text[:10], []byte("\xff\n"), text[12:]) },
		"Empty":   func([]byte) []byte { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 1})
			kept := w.publish("", 1)
			w.cluster.Nodes()[0].Stop()
			text, err := os.ReadFile(w.recordPath("0"))
			w.check(err)
			w.check(os.WriteFile(w.recordPath("0"), damage(text), 0o600))
			w.startAll()
			w.waitForStatus(1, "is damaged", "salvage --disk")
			w.wantError(w.pinOnce(kept.Id), api.Unavailable)
			w.salvageDisks(w.cluster.Nodes()...)
			w.restore(kept)
		})
	}
}

// When the one machine that has both the node and the store is restored from its backup, an ID that
// a caller has kept must name nothing, and not somebody else's snapshot or holder.
func TestARollbackOfCatalogAndBucketIssuesNoIDAgain(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 1, time.Hour))
	w.publish("", 1)
	node := w.cluster.Nodes()[0]
	store := w.cluster.Stores()[0]
	whileOff := func(do func(dir string)) {
		node.Stop()
		store.Stop()
		do(filepath.Clean(node.Dir))
		do(filepath.Clean(store.Dir))
		w.restart(store)
		w.restart(node)
	}
	// A tenant makes many snapshots, because background work takes serials from the same counter.
	work := func(tenant string) (issued []string) {
		host := w.register(tenant+"-host", "first")
		draft, err := host.AddLayers(w.ctx, "", client.Bytes("disk", []byte(tenant+"'s data")))
		w.check(err)
		issued = []string{host.ID(), draft.ID(), draft.Layers()[0].Id}
		for i := range 100 {
			s, err := draft.Publish(w.ctx, tenant, map[string]string{"step": fmt.Sprint(i)})
			w.check(err)
			issued = append(issued, s.Id)
		}
		w.check(draft.Release(w.ctx))
		return issued
	}

	whileOff(func(dir string) { w.check(exec.Command("cp", "-a", dir, dir+".backup").Run()) })
	lost := work("alice")
	whileOff(func(dir string) { w.check(errors.Join(os.RemoveAll(dir), os.Rename(dir+".backup", dir))) })
	for _, id := range work("bob") {
		w.expect(!slices.Contains(lost, id), id+" to be issued twice")
	}
}
