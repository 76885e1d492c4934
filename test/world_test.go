package test

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/clusterfile"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/storetap"
)

// timeout bounds every wait for something that should happen.
const timeout = time.Minute

// A world is one test's view of a cluster, with a holder of its own. Its
// methods end the test on an error.
type world struct {
	*testing.T
	ctx     context.Context
	cluster *local.Cluster
	store   clusterfile.Store
	sdk     *client.Client
	host    *client.Host
}

// startCluster starts a cluster whose background passes run all the time.
func startCluster(t *testing.T, nodes, shards int, tokenWindow time.Duration) *local.Cluster {
	return localtest.Start(t, local.Options{Nodes: nodes, Shards: shards, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Collector = config.Collector{TokenWindow: tokenWindow, MarkRest: 200 * time.Millisecond, ReconcileRest: time.Second}
	}})
}

func enter(t *testing.T, cluster *local.Cluster) *world {
	ctx, cancel := context.WithTimeout(context.Background(), 4*timeout)
	w := &world{T: t, ctx: ctx, cluster: cluster, store: cluster.File().Store}
	var err error
	w.sdk, err = client.New(client.Config{Nodes: cluster.File().URLs(), Credential: cluster.Admin()})
	w.check(err)
	t.Cleanup(func() {
		defer cancel()
		if err := w.sdk.Close(w.within(timeout)); err != nil {
			t.Error(err)
		}
	})
	w.host = w.register(t.Name(), "first")
	return w
}

func (w *world) within(d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(w.ctx, d)
	w.Cleanup(cancel)
	return ctx
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (w *world) check(err error) {
	w.Helper()
	check(w.T, err)
}

func (w *world) wantError(err, want error) {
	w.Helper()
	if !errors.Is(err, want) {
		w.Fatalf("got error %v, want %v", err, want)
	}
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited in vain until %s", what)
		}
	}
}

// startTap starts a proxy for a store until the test ends, and returns its URL.
func startTap(t testing.TB, tap *storetap.Tap, storeURL string) string {
	t.Helper()
	proxyURL, err := tap.Start(storeURL)
	check(t, err)
	t.Cleanup(tap.Close)
	return proxyURL
}

func token() string { return ids.NewToken().String() }

func randomLayers(n int) (sources []client.Source) {
	for range n {
		sources = append(sources, client.Bytes("disk", []byte(rand.Text())))
	}
	return sources
}

func shardOf(id string) int {
	shard, _ := ids.ShardOf(id)
	return int(shard)
}

func (w *world) register(host, bootID string) *client.Host {
	w.Helper()
	h, err := w.sdk.Register(w.ctx, host, bootID)
	w.check(err)
	return h
}

func (w *world) add(parent string, sources ...client.Source) *client.Draft {
	w.Helper()
	draft, err := w.host.AddLayers(w.ctx, parent, sources...)
	w.check(err)
	return draft
}

// A saved is a snapshot, with the layers that it added.
type saved struct {
	*api.Snapshot
	layers []*api.Layer
}

// publish makes a snapshot of n new layers, in a namespace of this test's own.
func (w *world) publish(parent string, n int) saved {
	w.Helper()
	draft := w.add(parent, randomLayers(n)...)
	snapshot, err := draft.Publish(w.ctx, w.namespace(), nil)
	w.check(errors.Join(err, draft.Release(w.ctx)))
	return saved{snapshot, draft.Layers()}
}

func (w *world) namespace() string { return w.host.ID() }

// publishOnEveryShard returns a snapshot for each shard, in order. On a busy machine no shard counts as idle, and
// the holder's shard may forward no root until it has twice the other's layers (policy.ChooseShard). So the
// surplus snapshots are deleted only at the end.
func (w *world) publishOnEveryShard() []saved {
	w.Helper()
	all := make([]saved, len(w.topology().Leaders))
	var surplus []saved
	eventually(w, "every shard has had a new root", func() bool {
		s := w.publish("", 1)
		if shard := shardOf(s.Id); all[shard].Snapshot == nil {
			all[shard] = s
		} else {
			surplus = append(surplus, s)
		}
		return !slices.ContainsFunc(all, func(s saved) bool { return s.Snapshot == nil })
	})
	w.delete(surplus...)
	return all
}

func (w *world) topology() *api.GetTopologyResponse {
	w.Helper()
	topology, err := w.sdk.Raw().GetTopology(w.ctx, &api.GetTopologyRequest{})
	w.check(err)
	return topology
}

func (w *world) delete(snapshots ...saved) {
	w.Helper()
	for _, s := range snapshots {
		w.check(w.sdk.DeleteSnapshot(w.ctx, s.Id))
	}
}

func (w *world) pin(snapshot string) *client.Hold {
	w.Helper()
	hold, err := w.host.Pin(w.ctx, snapshot)
	w.check(err)
	return hold
}

// readAll verifies every byte of a hold's chain.
func readAll(ctx context.Context, hold *client.Hold) error {
	for i := range hold.Chain() {
		if _, err := hold.Read(ctx, i); err != nil {
			return err
		}
	}
	return nil
}

// restore checks that a snapshot ends in the layers it was made of, and reads its chain.
func (w *world) restore(s saved) {
	w.Helper()
	hold := w.pin(s.Id)
	chain := hold.Chain()
	same := func(a, b *api.Layer) bool { return a.Id == b.Id && a.Spec.Sha256 == b.Spec.Sha256 }
	if !slices.EqualFunc(chain[max(0, len(chain)-len(s.layers)):], s.layers, same) || chain[0].Parent != "" {
		w.Fatalf("%s has the chain %v, and was made of %v", s.Id, chain, s.layers)
	}
	w.check(errors.Join(readAll(w.ctx, hold), hold.Release(w.ctx)))
}

func (w *world) holds(host *client.Host) (ids []string) {
	w.Helper()
	for hold, err := range host.Holds(w.ctx) {
		w.check(err)
		ids = append(ids, hold.Id)
	}
	return ids
}

func (w *world) collector(shard int) *api.GetCollectorResponse {
	w.Helper()
	status, err := w.sdk.Raw().GetCollector(w.ctx, &api.GetCollectorRequest{Shard: uint32(shard)})
	w.check(err)
	return status
}

// waitForMarks returns once every shard has run a whole mark that began after
// the call, so that what is still there is not there by luck.
func (w *world) waitForMarks() {
	w.Helper()
	var before []int64
	for shard := range w.topology().Leaders {
		before = append(before, w.collector(shard).FullMarks)
	}
	for shard, marks := range before {
		eventually(w, "a full mark has run", func() bool { return w.collector(shard).FullMarks >= marks+2 })
	}
}

// The store's disk is the judge of what exists.
func objectPath(store clusterfile.Store, key string) string {
	return filepath.Join(store.Dir, store.Bucket, key)
}

func (w *world) stored(l *api.Layer) bool {
	_, err := os.Stat(objectPath(w.store, l.Key))
	return err == nil
}

func (w *world) waitUntilGone(layers ...*api.Layer) {
	w.Helper()
	areGone := false
	defer func() {
		if !areGone {
			w.logWhyKept(layers)
		}
	}()
	eventually(w, "the objects are gone", func() bool { return !slices.ContainsFunc(layers, w.stored) })
	areGone = true
	for _, l := range layers {
		eventually(w, l.Id+" is deleted in the catalog", func() bool {
			resp, err := w.sdk.Raw().GetLayer(w.ctx, &api.GetLayerRequest{Layer: l.Id})
			return errors.Is(err, api.NotFound) || resp.GetLayer().GetState() == api.LayerState_LAYER_STATE_DELETED
		})
	}
}

func (w *world) logWhyKept(layers []*api.Layer) {
	for _, args := range [][]string{{"why", layers[len(layers)-1].Id}, {"status"}, {"gc", "status"}} {
		output, err := w.command(localtest.Binary(w), args...).CombinedOutput()
		w.Logf("tidemark %v: %v\n%s", args, err, output)
	}
}

// waitUntilEmpty is for a cluster in which nothing should be left at all.
func (w *world) waitUntilEmpty() {
	w.Helper()
	for shard := range w.topology().Leaders {
		eventually(w, "the shard is empty", func() bool {
			c := w.collector(shard)
			return c.Layers == 0 && c.Bytes == 0 && c.Snapshots == 0 && c.Holds == 0 && c.Links == 0
		})
	}
	eventually(w, "the bucket has no layer", func() bool {
		return filepath.WalkDir(objectPath(w.store, "layers"), func(_ string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				return fs.ErrExist
			}
			return err
		}) == nil
	})
}

func (w *world) start(p *local.Process) {
	w.Helper()
	w.check(p.Start())
}

func (w *world) restart(p *local.Process) {
	w.Helper()
	w.start(p)
	w.check(p.Ready(w.within(timeout)))
}
