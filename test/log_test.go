package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/engine/bucketlog/logtest"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/security/keyring"
	"github.com/tidemark/tidemark/internal/shipper"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/store/s3"
	"github.com/tidemark/tidemark/lab/storetap"
)

// A churner publishes and deletes snapshots, and remembers what it has been told.
type churner struct {
	*world
	stop func()
	// usedUp counts the lineages of each shard that founders began before they lost the lead.
	usedUp map[ids.Shard]uint64

	mu       sync.Mutex
	kept     []saved // nobody ever deletes these
	deleted  []saved
	answered int
}

func (w *world) startChurn() *churner {
	c := &churner{world: w}
	var stopping atomic.Bool
	var workers sync.WaitGroup
	for _, root := range slices.Repeat(w.publishOnEveryShard(), 2) {
		workers.Go(func() {
			for keep := false; !stopping.Load(); keep = !keep {
				if err := c.step(root, keep); err != nil {
					w.Error("under load:", err)
					return
				}
			}
		})
	}
	c.stop = func() {
		stopping.Store(true)
		workers.Wait()
	}
	w.Cleanup(c.stop)
	return c
}

func (c *churner) step(root saved, keep bool) error {
	draft, err := c.host.AddLayers(c.ctx, root.Head, randomLayers(1)...)
	if err != nil {
		return err
	}
	snapshot, err := draft.Publish(c.ctx, c.namespace(), nil)
	list := &c.kept
	if err == nil && !keep {
		list, err = &c.deleted, c.sdk.DeleteSnapshot(c.ctx, snapshot.Id)
	}
	if err != nil {
		return err
	}
	c.mu.Lock()
	*list = append(*list, saved{snapshot, draft.Layers()})
	c.answered++
	c.mu.Unlock()
	return draft.Release(c.ctx)
}

func (c *churner) told() (kept, deleted []saved, answered int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.kept, c.deleted, c.answered
}

// awaitProgress calls meanwhile again and again, until there have been some more answers.
func (c *churner) awaitProgress(meanwhile func()) {
	c.Helper()
	_, _, before := c.told()
	eventually(c, "the load has made progress", func() bool {
		meanwhile()
		_, _, now := c.told()
		return now >= before+30
	})
}

// archives returns the shards' logs, as somebody reads them who has only the buckets and the master key.
func (w *world) archives() (all []bucketlog.Archive) {
	w.Helper()
	direct := slices.Clone(w.cluster.Buckets())
	for i, process := range w.cluster.Stores() {
		direct[i].URL = "http://" + process.Listen
	}
	buckets, err := s3.OpenAll(direct)
	w.check(err)
	layers, _, err := store.Find(w.ctx, buckets)
	w.check(err)
	ring, err := keyring.Read(w.ctx, layers, w.cluster.MasterKey())
	w.check(err)
	for shard := range w.topology().Leaders {
		all = append(all, layers.Archive(ids.Shard(shard), shipper.KeysOf(ring)))
	}
	return all
}

// replay returns the rows that a shard's log gives now. Each base is a replica's own rows, so the
// log must lead to the same rows from all of them.
func (w *world) replay(archive bucketlog.Archive) (bucketlog.Head, *schema.View) {
	w.Helper()
	for {
		head, _, err := archive.ReadHead(w.ctx)
		w.check(err)
		rows, err := replayEachBase(w.ctx, archive, head)
		if errors.Is(err, bucketlog.ErrMissing) {
			if later, _, _ := archive.ReadHead(w.ctx); len(later.Bases) > 0 && later.Bases[0].Name != head.Bases[0].Name {
				continue // it was trimmed meanwhile
			}
		}
		w.check(err)
		var batch engine.Batch
		for key, value := range rows {
			batch.Add(engine.Put, []byte(key), []byte(value))
		}
		shard := memory.New()
		w.check(shard.Commit(engine.Guard{}, &batch)())
		return head, schema.NewView(archive.Shard, shard)
	}
}

func replayEachBase(ctx context.Context, archive bucketlog.Archive, head bucketlog.Head) (logtest.Rows, error) {
	newest := logtest.Rows{}
	if _, err := archive.Load(ctx, head, newest.Apply); err != nil {
		return nil, err
	}
	for _, base := range head.Bases[:len(head.Bases)-1] {
		rows := logtest.Rows{}
		point, err := archive.LoadBase(ctx, base, rows.Apply)
		if err == nil {
			_, err = archive.Replay(ctx, head, point, rows.Apply)
		}
		if err != nil {
			return nil, err
		}
		if !maps.Equal(rows, newest) {
			return nil, fmt.Errorf("shard %d: the log leads from %s to other rows than from the newest base", archive.Shard, base.Name)
		}
	}
	return newest, nil
}

// wantInBucket fails unless the logs have every publish and deletion that has been acknowledged, and have never had a hole.
func (c *churner) wantInBucket(archives []bucketlog.Archive) {
	c.Helper()
	for _, archive := range archives {
		kept, deleted, _ := c.told()
		head, view := c.replay(archive)
		if head.Lineage != 1+c.usedUp[archive.Shard] {
			c.Fatalf("the log of shard %d has begun anew", archive.Shard)
		}
		for i, s := range slices.Concat(kept, deleted) {
			id, _ := ids.ParseSnapshot(s.Id)
			if id.Shard != archive.Shard {
				continue
			}
			if _, err := view.Snapshot(id); (err == nil) != (i < len(kept)) {
				c.Fatalf("%s was kept: %v, but the bucket's log at %v says: %v", s.Id, i < len(kept), head.End, err)
			}
		}
	}
}

// A lateStore fails some of the logs' PUTs and DELETEs, and carries them out later all the same.
type lateStore struct {
	on            atomic.Bool
	puts, deletes atomic.Int64
	pending       sync.WaitGroup
}

func (l *lateStore) serve(w http.ResponseWriter, req *http.Request, store http.Handler) {
	body, _ := io.ReadAll(req.Body)
	req.Body = io.NopCloser(bytes.NewReader(body))
	ofLog := strings.Contains(req.URL.Path, "/owners/") || strings.Contains(req.URL.Path, "/log/")
	var count *atomic.Int64
	switch {
	case !l.on.Load():
	case req.Method == http.MethodPut && ofLog && rand.N(15) == 0:
		count = &l.puts
	case req.URL.Query().Has("delete") && bytes.Contains(body, []byte("/log/")) && rand.N(2) == 0:
		count = &l.deletes
	}
	if count == nil {
		store.ServeHTTP(w, req)
		return
	}
	late := req.Clone(context.Background())
	l.pending.Go(func() {
		time.Sleep(rand.N(2 * time.Second >> rand.N(10)))
		store.ServeHTTP(httptest.NewRecorder(), late)
		count.Add(1)
	})
	w.WriteHeader(http.StatusServiceUnavailable)
}

func TestTheBucketAlwaysHasEveryAcknowledgedDecision(t *testing.T) {
	t.Parallel()
	for _, engine := range []string{config.EngineRaft, config.EnginePostgres} {
		t.Run(engine, func(t *testing.T) {
			t.Parallel()
			late := new(lateStore)
			tap := &storetap.Tap{Request: late.serve}
			t.Cleanup(late.pending.Wait)
			t.Cleanup(tap.Close)
			w := enter(t, localtest.Start(t, local.Options{Nodes: 3, Shards: 3, Stores: 2, Engine: engine, Front: tap.Front, Configure: func(_ int, c *config.Node) {
				c.CacheMiB = 32
				c.Log = config.Log{BaseEvery: 2 * time.Second, Keep: time.Second}
			}}))
			archives := w.archives()
			usedUp := map[ids.Shard]uint64{}
			for _, archive := range archives {
				eventually(w, "the shard is founded", func() bool {
					head, _, err := archive.ReadHead(w.ctx)
					usedUp[archive.Shard] = head.Lineage - 1
					if err != nil || len(head.Bases) == 0 {
						return false
					}
					// Only a founder that loses the lead may use a lineage up.
					terms := head.Start.Term - cluster.FirstTerm(cluster.Group(head.Start.Term))
					if engine == config.EnginePostgres {
						terms++ // Unlike Raft, it leads in the first term of a group too.
					}
					if head.Lineage > terms {
						t.Fatalf("shard %d began its lineage %d after only %d terms", archive.Shard, head.Lineage, terms)
					}
					return true
				})
			}
			for _, node := range w.cluster.Nodes() {
				if strings.Contains(w.logOf(node), "the log in the bucket begins anew") {
					t.Fatalf("%s found a hole in a new shard's log", node.Name)
				}
			}
			churn := w.startChurn()
			churn.usedUp = usedUp
			look := func() { churn.wantInBucket(archives) }
			late.on.Store(true)
			for _, node := range w.cluster.Nodes() {
				node.Freeze()
				churn.awaitProgress(look)
				node.Thaw()
				churn.awaitProgress(look)
				node.Kill()
				churn.awaitProgress(look)
				w.restart(node)
			}
			eventually(w, "PUTs and DELETEs have landed late", func() bool { return late.puts.Load() > 10 && late.deletes.Load() > 2 })
			churn.stop()
			late.on.Store(false)
			look()
			for _, archive := range archives {
				eventually(w, "the shard reports its log", func() bool {
					log := w.collector(int(archive.Shard)).Ownership.Log
					return log.LagMs == 0 && log.HeadPuts > 0 && time.Since(time.UnixMilli(log.BaseUnixMs)) < timeout
				})
			}
		})
	}
}

// A large shard's first base takes minutes. Here it takes until the test lets the store have it.
func TestAnUpgradedShardConfirmsNothingBeforeItsFirstBase(t *testing.T) {
	t.Parallel()
	previous := localtest.FirstRelease(t)
	for _, engine := range []string{config.EngineRaft, config.EnginePostgres} {
		t.Run(engine, func(t *testing.T) {
			t.Parallel()
			basesMayLand := make(chan struct{})
			tap := &storetap.Tap{Request: func(w http.ResponseWriter, req *http.Request, store http.Handler) {
				if req.Method == http.MethodPut && strings.Contains(req.URL.Path, ".part") {
					select {
					case <-basesMayLand:
					case <-t.Context().Done():
					}
				}
				store.ServeHTTP(w, req)
			}}
			t.Cleanup(tap.Close)
			front := func(name, listen string) (string, error) {
				if strings.HasPrefix(name, "node") {
					return "https://" + listen, nil
				}
				return tap.Front(name, listen)
			}
			u := beginUpgradeWith(t, previous, local.Options{Engine: engine, Stores: 2, Front: front})
			archives := u.archives()
			kept := u.publishOnEveryShard()
			draft := u.add("", randomLayers(1)...)
			u.switchTo(localtest.Binary(u), u.cluster.Nodes()...)
			for shard := range archives {
				eventually(u, "status says what the shard waits for", func() bool {
					reply, _ := u.sdk.Raw().GetCollector(u.within(time.Second), &api.GetCollectorRequest{Shard: uint32(shard)})
					return reply.GetOwnership().GetProblem().GetKind() == "log_awaits_base"
				})
			}
			_, err := draft.Publish(u.within(2*time.Second), u.namespace(), nil)
			u.expect(err != nil, "a publish that no recovery could bring back")
			close(basesMayLand)
			snapshot, err := draft.Publish(u.ctx, u.namespace(), nil)
			u.check(err)
			churn := u.startChurn()
			u.waitForStatus(0)
			churn.awaitProgress(func() { churn.wantInBucket(archives) })
			churn.stop()

			u.loseTheCatalogAndRecover(engine)
			for _, s := range append(kept, saved{snapshot, draft.Layers()}) {
				u.restore(s)
			}
		})
	}
}
