package test

import (
	"fmt"
	"hash/crc32"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/storetap"
)

// These tests are about I13 to I15: a catalog that is a copy, or has forgotten
// something, or is lied to by the store, must delete nothing that is live.

// recordEvery makes the wait after a cold start three seconds.
const recordEvery = time.Second

// disksAreOld is what status says of a shard whose disks lack what the bucket has.
const disksAreOld = "the disks in reach are old"

// A liar is a proxy that tells the nodes that some objects do not exist.
type liar struct {
	denies atomic.Pointer[func(*http.Request) bool]
}

func (l *liar) deny(which func(*http.Request) bool) { l.denies.Store(&which) }
func (l *liar) stop()                               { l.denies.Store(nil) }

func (l *liar) front(t *testing.T, store string) string {
	return startTap(t, &storetap.Tap{Request: l.serve}, store)
}

func (l *liar) serve(w http.ResponseWriter, req *http.Request, store http.Handler) {
	if denies := l.denies.Load(); denies != nil && (*denies)(req) {
		http.NotFound(w, req)
		return
	}
	store.ServeHTTP(w, req)
}

func startOwned(t *testing.T, o local.Options) (*world, *liar) {
	l := &liar{}
	also := o.Configure
	o.Configure = func(i int, c *config.Node) {
		c.CacheMiB = 32
		c.Collector = config.Collector{TokenWindow: time.Hour, MarkRest: 200 * time.Millisecond, ReconcileRest: 200 * time.Millisecond}
		c.Testing.RecordEvery = recordEvery
		c.Stores[0].URL = l.front(t, c.Stores[0].URL)
		if also != nil {
			also(i, c)
		}
	}
	return enter(t, localtest.Start(t, o)), l
}

func alwaysWaitForStore(_ int, c *config.Node) { c.WaitForStore = config.WaitAlways }

func (w *world) startAll() {
	for _, node := range w.cluster.Nodes() {
		w.start(node)
	}
}

func (w *world) killAll() {
	for _, node := range w.cluster.Nodes() {
		node.Kill()
	}
}

// copyDirs copies the nodes' directories while no node runs.
func (w *world) copyDirs(suffix string) {
	for _, node := range w.cluster.Nodes() {
		w.check(exec.Command("cp", "-a", node.Dir, node.Dir+suffix).Run())
	}
}

// swapDirs exchanges the nodes' directories with their copies.
func (w *world) swapDirs(suffix string) {
	for _, node := range w.cluster.Nodes() {
		w.check(os.Rename(node.Dir, node.Dir+".aside"))
		w.check(os.Rename(node.Dir+suffix, node.Dir))
		w.check(os.Rename(node.Dir+".aside", node.Dir+suffix))
	}
}

func (w *world) waitForOwnership(state api.OwnershipState) {
	w.Helper()
	for shard := range w.topology().Leaders {
		eventually(w, fmt.Sprint("shard ", shard, " is ", state), func() bool { return w.collector(shard).Ownership.State == state })
	}
}

func (w *world) publishMany(n int) (all []saved) {
	for range n {
		all = append(all, w.publish("", 1))
	}
	return all
}

// outlastTheWait gives a shard that has started cold time to do its worst.
func outlastTheWait() { time.Sleep(6 * recordEvery) }

func TestACopyOfTheCatalogDeletesNothing(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 3, Shards: 2, Configure: alwaysWaitForStore})
	w.runACopyOfTheCatalog(func() {}) // The original needs no operator afterwards.
}

func TestACopyOfACatalogThatDoesNotWaitDeletesNothing(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 3, Shards: 2})
	w.runACopyOfTheCatalog(func() {
		w.waitForOwnership(api.OwnershipState_OWNERSHIP_STATE_OWNER)
	})
}

// runACopyOfTheCatalog runs a copy in the original's place, and then the original again. It calls
// afterCrash whenever the original has started.
func (w *world) runACopyOfTheCatalog(afterCrash func()) {
	held := w.publishOnEveryShard()
	w.killAll()
	w.copyDirs(".copy")
	w.startAll()
	afterCrash()
	// In the copy these have no hold, and the others no row.
	for _, s := range held {
		w.pin(s.Id)
	}
	later := w.publishMany(20)
	w.waitForOwnership(api.OwnershipState_OWNERSHIP_STATE_OWNER)

	w.killAll()
	w.swapDirs(".copy")
	w.startAll()
	w.waitForStatus(1, disksAreOld, "tidemark recover")
	eventually(w, "the alert about a shard with no leader has something to fire on", func() bool {
		leading, exported := w.metrics()["tidemark_shard_leading"]
		return exported && leading == 0
	})
	w.wantError(w.sdk.DeleteSnapshot(w.within(time.Second), held[0].Id), api.Unavailable)
	_, err := w.sdk.Raw().Pin(w.within(time.Second), &api.PinRequest{Token: token(), Holder: w.host.ID(), Target: &api.PinRequest_Snapshot{Snapshot: held[1].Id}})
	w.wantError(err, api.Unavailable)
	outlastTheWait()
	w.wantStored(slices.Concat(held, later)...)

	w.killAll()
	w.swapDirs(".copy")
	w.startAll()
	afterCrash()
	w.waitForStatus(0, "All is well")
	w.delete(later[0])
	w.waitUntilGone(later[0].layers...)
	for _, s := range later[1:] {
		w.restore(s)
	}
}

func TestOldDisksAreRecoveredOnlyOnAnOperatorsWord(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 2})
	kept := w.publishOnEveryShard()
	deleted := w.publish("", 2)
	w.killAll()
	w.copyDirs(".old")
	w.startAll()
	later := w.publishMany(10)
	laterHold := w.pin(kept[0].Id)
	newcomer := w.register("newcomer", "first")
	w.delete(deleted)
	w.waitUntilGone(deleted.layers...)
	w.waitForOwnership(api.OwnershipState_OWNERSHIP_STATE_OWNER)
	w.killAll()
	w.swapDirs(".old")
	w.startAll()
	w.waitForStatus(1, disksAreOld)
	w.wantText(w.cli(1, "recover"), "are recovered", "nothing was changed")
	w.recover()

	w.cli(0, "fsck")
	w.wantError(w.pinAs(w.host.ID(), deleted.Id), api.SnapshotDeleted)
	w.expect(slices.Contains(w.holds(w.host), laterHold.ID()), "a hold to be lost, although it had waited for the store")

	// No ID is issued twice.
	w.expect(w.register("another", "first").ID() != newcomer.ID(), "two hosts to have one ID")
	for _, s := range w.publishMany(20) {
		w.expect(!slices.ContainsFunc(later, func(l saved) bool { return l.Id == s.Id || l.Head == s.Head }), s)
		w.expect(w.pin(kept[0].Id).ID() != laterHold.ID(), "a hold's ID to be issued twice")
	}

	w.waitForStatus(0, "All is well")
	w.waitForMarks()
	for _, s := range append(kept, later...) {
		w.restore(s)
	}
}

func TestTheLossOfAMajorityOfDisksDeletesNothing(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, neverWaiting(t, local.Options{Nodes: 3, Shards: 2}))
	kept := w.publishOnEveryShard()
	nodes := w.cluster.Nodes()
	time.Sleep(time.Second) // so that the first node has them
	nodes[0].Kill()
	forgotten := w.publishMany(20)
	for _, node := range nodes[1:] {
		node.Kill()
		w.check(os.RemoveAll(node.Dir))
	}
	w.upgradeAtNextStart()
	w.startAll()
	const lost = ": most replicas have lost their logs"
	w.waitForStatus(1, "shard 0 on "+nodes[0].URL+lost, "shard 1 on "+nodes[0].URL+lost, "run `tidemark recover`")
	w.recover()
	w.waitForStatus(1, endsThePause)
	w.cli(0, "fsck")
	w.cli(0, "gc", "resume", "--unclean-stop")
	w.waitForMarks()
	outlastTheWait()
	w.waitForStatus(0, "All is well")
	for _, s := range append(kept, forgotten...) {
		w.restore(s)
	}
}

func TestEmptyDisksAndFalse404sFoundNothing(t *testing.T) {
	t.Parallel()
	w, store := startOwned(t, local.Options{Nodes: 1, Shards: 2})
	all := w.publishMany(20)
	node := w.cluster.Nodes()[0]
	node.Kill()
	w.check(os.RemoveAll(node.Dir))
	store.deny(func(req *http.Request) bool {
		return req.Method == http.MethodGet && strings.Contains(req.URL.Path, "/owners/")
	})
	w.check(node.Start())
	w.waitForStatus(1, "reading the shard's head in the bucket")
	outlastTheWait()
	store.stop()
	w.waitForStatus(1, "most replicas have lost their logs")
	w.wantStored(all...)
	w.recover()
	for _, s := range all {
		w.restore(s)
	}
}

func TestOnlyOneOfTwinFoundersServes(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 1})
	all := w.publishMany(10)

	// The twin has the same file, but for where it listens, and reads the bucket as
	// it was before the first had created its record, its mark and its claims.
	var founding atomic.Bool
	founding.Store(true)
	earlier := func(reply http.ResponseWriter, req *http.Request, store http.Handler) {
		if strings.Contains(req.URL.Path, "/owners/") && req.Method == http.MethodPut {
			founding.Store(false)
		}
		switch {
		case founding.Load() && strings.Contains(req.URL.Path, "/owners/"), founding.Load() && strings.Contains(req.URL.Path, "/served/"):
			http.NotFound(reply, req)
		case founding.Load() && strings.Contains(req.URL.Query().Get("prefix"), "/owners/"), founding.Load() && strings.Contains(req.URL.Query().Get("prefix"), "/serials/"):
			fmt.Fprint(reply, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>")
		default:
			store.ServeHTTP(reply, req)
		}
	}
	twin, err := config.Load(w.cluster.Nodes()[0].Config)
	w.check(err)
	free := httptest.NewServer(nil)
	free.Close()
	twin.Listen = free.Listener.Addr().String()
	twin.Dir = t.TempDir()
	twin.Stores[0].URL = startTap(t, &storetap.Tap{Request: earlier}, w.store.URL)
	file := filepath.Join(t.TempDir(), "twin.toml")
	w.check(twin.Save(file))
	serve := w.command(localtest.LabBinary(t), "serve", "--config", file)
	w.check(serve.Start())
	defer serve.Wait()
	defer serve.Process.Kill()

	admin := api.NewAdminServiceClient(http.DefaultClient, free.URL)
	eventually(w, "the twin has stopped", func() bool {
		status, _ := admin.GetCollector(w.ctx, &api.GetCollectorRequest{})
		return status.GetOwnership().GetState() == api.OwnershipState_OWNERSHIP_STATE_FOREIGN
	})
	outlastTheWait()
	for _, s := range all {
		w.restore(s)
	}
	w.waitForStatus(0, "All is well")
}

func TestFalse404sDuringARecoveryLoseNothing(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 3, Shards: 1})
	all := w.publishMany(100)
	w.killAll()
	w.check(os.WriteFile(w.recordPath("0"), nil, 0o600))
	w.startAll()
	w.waitForStatus(1, "is damaged")
	hidden := all[:75] // Their listing and their HEAD are both false.
	move := func(from, to string) {
		for _, s := range hidden {
			w.check(os.Rename(objectPath(w.store, s.layers[0].Key)+from, objectPath(w.store, s.layers[0].Key)+to))
		}
	}
	move("", ".hidden")
	w.salvageDisks(w.cluster.Nodes()...)
	eventually(w, "some layers seem to be missing", func() bool { return w.collector(0).Losses.MissingLayers == int64(len(hidden)) })
	move(".hidden", "")
	w.cli(0, "fsck")
	w.resumeSalvaged()
	w.waitForMarks()
	for _, s := range all {
		w.restore(s)
	}
}

func TestADeletedRecordStopsDeletionUntilASalvage(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 3, Shards: 1, Configure: withoutLease})
	w.check(w.host.TakeTicket(w.ctx))
	kept := w.publish("", 1)
	garbage := w.publish("", 1)
	last := w.pin(garbage.Id)
	w.delete(garbage)
	records, err := filepath.Glob(objectPath(w.store, "tidemark/*/owners/0"))
	w.expect(err == nil && len(records) == 1, records)
	eventually(w, "the shard misses its record", func() bool {
		_ = os.Remove(records[0]) // a write may be on its way
		return w.collector(0).Ownership.State == api.OwnershipState_OWNERSHIP_STATE_MISSING
	})
	w.check(last.Release(w.ctx))
	w.waitForStatus(1, "its ownership record is gone")
	w.wantError(w.sdk.DeleteSnapshot(w.within(time.Second), kept.Id), api.Unavailable)
	w.restore(kept)
	w.wantStored(garbage)
	w.wantText(w.cli(1, "recover", "--yes"), "tidemark salvage")
	w.salvageDisks(w.cluster.Nodes()...)
	w.cli(0, "fsck")
	w.resumeSalvaged()
	w.waitUntilGone(garbage.layers...)
	w.restore(kept)
}

// Each layer of a chain used to start its wait when its child had gone.
func TestGarbageIsAsOldAsItsChainsLastReference(t *testing.T) {
	t.Parallel()
	w, store := startOwned(t, local.Options{Nodes: 1, Shards: 1})
	chain := w.publish("", 3)
	w.cli(0, "gc", "pause")
	w.delete(chain)
	deleted := time.Now()
	time.Sleep(2 * time.Second)
	var batches atomic.Int32
	store.deny(func(req *http.Request) bool { return req.URL.Query().Has("delete") && batches.Add(1) > 1 })
	w.cli(0, "gc", "resume")
	w.waitUntilGone(chain.layers[2])
	waited := time.Since(deleted)
	w.expect(w.collector(0).OldestGarbageMs >= waited.Milliseconds()-1, w.collector(0))
}

func TestTheFilesOfAnUnreleasedVersionAreRefused(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 1})
	node := w.cluster.Nodes()[0]
	name := w.topology().Repository
	node.Stop()
	w.check(os.WriteFile(filepath.Join(node.Dir, "repository"), fmt.Appendf(nil, "%s %08x\n", name, crc32.ChecksumIEEE([]byte(name))), 0o600))
	w.wantText(w.cli(1, "serve", "--config", node.Config), "cannot be upgraded", "keep its bucket", "backup take", "salvage import")

	w.check(os.RemoveAll(node.Dir))
	marker := objectPath(w.store, "tidemark/repository.json")
	text, err := os.ReadFile(marker)
	w.check(err)
	w.check(os.WriteFile(marker, []byte(strings.Replace(string(text), `"format":2,`, `"former":2,`, 1)), 0o600))
	w.wantText(w.cli(1, "serve", "--config", node.Config), "reads only format 2", "keep its bucket", "backup take", "salvage import")
}
