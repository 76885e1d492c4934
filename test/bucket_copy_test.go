package test

import (
	"io"
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/store/s3"
	"github.com/tidemark/tidemark/lab/storetap"
)

// copyBucket starts a second store with a copy of the bucket, and returns the way
// to reach it once the shards have written later records to the original.
func (w *world) copyBucket() config.Store {
	other := w.startCopyOfStore()
	time.Sleep(3 * recordEvery)
	return other.Buckets()[0]
}

// startCopyOfStore starts a second store with what the first has now.
func (w *world) startCopyOfStore() *local.Cluster {
	other := localtest.Start(w.T, local.Options{StoresOnly: true})
	from := w.cluster.Stores()[0]
	to := other.Stores()[0]
	to.Kill()
	from.Freeze()
	w.check(exec.Command("rm", "-r", to.Dir).Run())
	w.check(exec.Command("cp", "-a", from.Dir, filepath.Clean(to.Dir)).Run())
	from.Thaw()
	w.restart(to)
	return other
}

func (w *world) restartWithStore(node *local.Process, bucket config.Store) {
	node.Stop()
	w.reconfigure(node, func(c *config.Node) { c.Stores = []config.Store{bucket} })
	w.start(node)
}

func TestANodeWithACopyOfTheBucketStoresNothingThere(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 3, Shards: 3})
	node := w.cluster.Nodes()[2]
	w.restartWithStore(node, w.copyBucket())
	w.waitForStatus(1, "it is a copy")

	eventually(w, "the node has handed its shards over", func() bool { return !slices.Contains(w.topology().Leaders, node.URL) })
	published := w.publishOnEveryShard()
	w.wantStored(published...)

	w.restartWithStore(node, w.cluster.Buckets()[0])
	w.waitForStatus(0, "All is well")
	for _, s := range published {
		w.restore(s)
	}
}

func TestAStaleBucketIsUsedOnlyOnAnOperatorsWord(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 2})
	copied := w.publishOnEveryShard()
	stale := w.copyBucket()
	late := w.publish("", 1)
	w.restartWithStore(w.cluster.Nodes()[0], stale)
	w.waitForOwnership(api.OwnershipState_OWNERSHIP_STATE_STALE)
	w.waitForStatus(1, "that bucket is a copy")
	_, err := w.host.AddLayers(w.within(time.Second), late.Head, client.Bytes("disk", []byte("x")))
	w.wantError(err, api.Unavailable)

	w.salvageDisks(w.cluster.Nodes()...)
	w.wantText(w.cli(5, "fsck"), late.Head)
	w.cli(0, "gc", "accept-loss", "--yes")
	w.resumeSalvaged()
	w.waitForStatus(0, "All is well")
	for _, s := range append(copied, w.publish(copied[0].Head, 1)) {
		w.restore(s)
	}
	// The refused request is seen through while the copy's store still runs, since answers wait for it.
	w.check(w.sdk.Close(w.ctx))
}

// After a move to another store, both buckets have the latest ownership records. A node whose file
// was missed must still confirm no snapshot that is only in the old one.
func TestANodeThatIsLeftWithTheOldBucketStoresNothingThere(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 3, 3, time.Hour))
	w.publishOnEveryShard()
	nodes := w.cluster.Nodes()
	for _, node := range nodes {
		node.Stop()
	}
	other := w.startCopyOfStore()
	for _, node := range nodes[:2] {
		w.reconfigure(node, func(c *config.Node) { c.Stores = other.Buckets() })
	}
	w.startAll()

	publish := func() {
		for _, s := range w.publishOnEveryShard() {
			_, chain, err := w.sdk.Snapshot(w.ctx, s.Id)
			w.check(err)
			_, err = os.Stat(objectPath(other.File().Store, chain[0].Key))
			w.check(err)
		}
	}
	publish()
	w.waitForStatus(1, "not the one that other nodes have")
	eventually(w, "the node has handed its shards over", func() bool { return !slices.Contains(w.topology().Leaders, nodes[2].URL) })
	publish()

	w.restartWithStore(nodes[2], other.Buckets()[0])
	w.waitForStatus(0, "All is well")
}

// Each node has a shard of its own, and they never hear from each other. The one whose file was changed
// cannot know that the other is not writing to the old bucket, so it waits, also after a restart.
func TestANodeThatHasMovedAloneStoresNothing(t *testing.T) {
	t.Parallel()
	oneReplica := func(_ int, c *config.Node) { c.Replicas = 1 }
	w := enter(t, localtest.Start(t, local.Options{Nodes: 2, Shards: 2, Configure: oneReplica}))
	eventually(w, "each node has a shard", func() bool { return w.leaderOf(0) != w.leaderOf(1) })
	parent := w.publishOnEveryShard()[0]
	node := w.leadingNode(0)
	for _, each := range w.cluster.Nodes() {
		each.Stop()
	}
	other := w.startCopyOfStore()
	w.reconfigure(node, func(c *config.Node) { c.Stores = other.Buckets() })
	for range 2 {
		w.check(node.Start())
		w.waitForStatus(1, "has been given other buckets")
		_, err := w.sdk.Raw().AddLayers(w.within(time.Second), &api.AddLayersRequest{
			Token: token(), Holder: w.host.ID(), Parent: parent.Head,
			Layers: []*api.LayerSpec{{Kind: "disk", Size: 1, Sha256: strings.Repeat("0", 64)}},
		})
		w.wantError(err, api.Unavailable)
		node.Stop()
	}

	// The operator says that the other node is gone for good.
	w.check(os.Remove(filepath.Join(node.Dir, "shared-stores")))
	w.check(node.Start())
	w.publish(parent.Head, 1)
}

// An unfinished copy has the marker, but no ownership record that would show it to be stale.
func TestACopyOfTheBucketWithoutRecordsGetsNoLayers(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 3, Shards: 3})
	earlier := w.publishOnEveryShard()
	other := w.startCopyOfStore()
	records, err := filepath.Glob(objectPath(other.File().Store, "tidemark/*/owners/*"))
	w.expect(err == nil && len(records) == 3, records)
	for _, path := range records {
		w.check(os.Remove(path))
	}
	node := w.cluster.Nodes()[2]
	w.restartWithStore(node, other.Buckets()[0])

	w.waitForStatus(1, "not the one that other nodes have")
	for range 10 {
		w.wantStored(w.publishOnEveryShard()...)
	}
	eventually(w, "the node has handed its shards over", func() bool { return !slices.Contains(w.topology().Leaders, node.URL) })
	for _, s := range earlier {
		w.restore(s)
	}
}

// A redirectable is the nodes' addresses for the store, one of which comes to lead to a copy.
type redirectable struct {
	mu     sync.RWMutex // requests to the store hold it for reading
	node   int
	toCopy *httputil.ReverseProxy
}

func (r *redirectable) addressOf(node int) *storetap.Tap {
	return &storetap.Tap{Request: func(reply http.ResponseWriter, req *http.Request, store http.Handler) {
		r.mu.RLock()
		defer r.mu.RUnlock()
		if r.toCopy != nil && r.node == node {
			store = r.toCopy
		}
		store.ServeHTTP(reply, req)
	}}
}

// redirectLeader makes the address of shard 0's leader lead to a copy that has the shard's latest record.
func (r *redirectable) redirectLeader(w *world) (leader *local.Process) {
	original := w.cluster.Buckets()[0]
	other := w.startCopyOfStore()
	server := other.Stores()[0]
	server.Stop()
	settings, err := config.LoadLocalStore(server.Config)
	w.check(err)
	settings.AccessKey = original.AccessKey
	settings.SecretKey = original.SecretKey
	w.check(settings.Save(server.Config))
	w.restart(server)
	copied := original
	copied.URL = server.URL
	buckets, err := s3.OpenAll([]config.Store{original, copied})
	w.check(err)
	target, err := url.Parse(server.URL)
	w.check(err)
	key := "tidemark/" + w.topology().Repository + "/owners/0"

	w.waitForStatus(0, "All is well")
	leader = w.leadingNode(0)
	r.mu.Lock()
	defer r.mu.Unlock()
	record, _, err := buckets[0].Read(w.ctx, key)
	w.check(err)
	_, version, err := buckets[1].Read(w.ctx, key)
	w.check(err)
	_, err = buckets[1].Replace(w.ctx, key, record, version)
	w.check(err)
	r.node = slices.Index(w.cluster.Nodes(), leader)
	r.toCopy = httputil.NewSingleHostReverseProxy(target)
	r.toCopy.ErrorLog = log.New(io.Discard, "", 0) // The copy stops before the nodes do.
	return leader
}

// A leader's address comes to lead to a copy, as through DNS, and so do the URLs that it gives to hosts.
// It confirms no snapshot there, and the other nodes go on with the real bucket without an operator.
func TestALeaderWhoseAddressComesToLeadToACopyConfirmsNothingThere(t *testing.T) {
	t.Parallel()
	for name, publishes := range map[string]bool{"AHostPublishes": true, "ItWritesOnlyRecords": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var addresses redirectable
			w := enter(t, localtest.Start(t, local.Options{Nodes: 3, Shards: 1, Configure: func(node int, c *config.Node) {
				c.CacheMiB = 32
				c.Stores[0].URL = startTap(t, addresses.addressOf(node), c.Stores[0].URL)
			}}))
			first := w.publish("", 1)
			leader := addresses.redirectLeader(w)
			if publishes {
				w.wantStoredIfPublished(first.Head)
			}
			w.waitForStatus(1, "not the one that other nodes have")
			eventually(w, "the node has handed its shard over", func() bool { return w.leadingNode(0) != leader })
			w.wantStored(w.publish(first.Head, 1))
		})
	}
}

// wantStoredIfPublished tries for a while to publish a new child of a layer.
func (w *world) wantStoredIfPublished(parent string) {
	ctx := w.within(5 * time.Second)
	draft, err := w.host.AddLayers(ctx, parent, randomLayers(1)...)
	if err != nil {
		return
	}
	snapshot, err := draft.Publish(ctx, w.namespace(), nil)
	if err == nil {
		w.wantStored(saved{snapshot, draft.Layers()})
	}
}
