package test

import (
	"bytes"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/storetap"
)

// In these tests a node cannot tell for a while whether data is intact. That may cost time, but must
// never become a final refusal or an alarm.

// A refusal is true. The store denies a layer that has been uploaded, once or for a while.
func TestAFalse404FailsNoPush(t *testing.T) {
	t.Parallel()
	w, l := startOwned(t, local.Options{Nodes: 1, Shards: 1})
	for _, lasting := range []time.Duration{0, 2 * time.Second, 12 * time.Second} {
		var mu sync.Mutex
		var uploaded string
		var denied time.Time
		l.deny(func(req *http.Request) bool {
			mu.Lock()
			defer mu.Unlock()
			if req.Method == http.MethodPut && strings.Contains(req.URL.Path, "/layers/") {
				uploaded = req.URL.Path
			}
			if req.Method == http.MethodPut || req.URL.Path != uploaded {
				return false
			}
			if denied.IsZero() {
				denied = time.Now()
				return true
			}
			return time.Since(denied) < lasting
		})
		output, err := w.command(localtest.Binary(w), "push", "disk="+w.file([]byte("data"))).CombinedOutput()
		mu.Lock()
		w.expect(!denied.IsZero(), "a push for which the node did not ask the store")
		mu.Unlock()
		if err != nil {
			t.Errorf("after a false 404 that lasted for %v, push ended with %v: %s", lasting, err, output)
		}
	}
}

// A store that lags has neither the new object nor its entry in the listing. Only the uploader knows better.
func TestAPublishOutlastsAStoreThatLags(t *testing.T) {
	t.Parallel()
	var denied, listings atomic.Int32
	var key atomic.Pointer[string]
	tap := &storetap.Tap{Request: func(reply http.ResponseWriter, r *http.Request, store http.Handler) {
		lagging := key.Load()
		hasCaughtUp := denied.Load() >= 4 && listings.Load() > 0 // Hedged HEADs may use up the denials first.
		switch {
		case lagging == nil || hasCaughtUp:
			store.ServeHTTP(reply, r)
		case r.Method == http.MethodHead && strings.HasSuffix(r.URL.Path, *lagging):
			denied.Add(1)
			http.NotFound(reply, r)
		case r.URL.Query().Get("prefix") == *lagging:
			listings.Add(1)
			_, _ = io.WriteString(reply, "<ListBucketResult></ListBucketResult>")
		default:
			store.ServeHTTP(reply, r)
		}
	}}
	t.Cleanup(tap.Close)
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Front: tap.Front}))
	draft := w.add("", randomLayers(1)...)
	key.Store(&draft.Layers()[0].Key)
	_, err := draft.Publish(w.ctx, w.namespace(), nil)
	w.check(err)
	w.expect(listings.Load() > 0, "a publish for which the node did not list the object")
	w.expect(len(w.listed()) == 1, w.listed())
}

// The store denies an object in every request and in its listing, for as long as it likes. A caller who says
// that the upload was confirmed gets no final refusal, and its token stays good.
func TestASealOutlastsAStoreThatHidesAnObject(t *testing.T) {
	t.Parallel()
	var key atomic.Pointer[string]
	tap := &storetap.Tap{Request: func(reply http.ResponseWriter, r *http.Request, store http.Handler) {
		switch hidden := key.Load(); {
		case hidden != nil && r.Method != http.MethodPut && strings.HasSuffix(r.URL.Path, *hidden):
			http.NotFound(reply, r)
		case hidden != nil && r.URL.Query().Get("prefix") == *hidden:
			_, _ = io.WriteString(reply, "<ListBucketResult></ListBucketResult>")
		default:
			store.ServeHTTP(reply, r)
		}
	}}
	t.Cleanup(tap.Close)
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Front: tap.Front}))
	draft := w.add("", randomLayers(1)...)
	w.check(draft.Upload(w.ctx))
	key.Store(&draft.Layers()[0].Key)
	_, err := w.sdk.Raw().Seal(w.within(2*time.Second), &api.SealRequest{Layer: draft.Head(), Uploaded: true})
	w.wantError(err, api.Unavailable)
	publish := &api.PublishRequest{Token: token(), Holder: w.host.ID(), Head: draft.Head(), Uploaded: true}
	_, err = w.sdk.Raw().Publish(w.within(2*time.Second), publish)
	w.wantError(err, api.Unavailable)
	w.wantError(draft.Seal(w.within(7*time.Second)), api.Unavailable)

	// Without that word, the layer is like one that was never uploaded.
	_, err = w.sdk.Raw().Seal(w.ctx, &api.SealRequest{Layer: draft.Head()})
	w.wantError(err, api.LayerNotSealed)

	key.Store(nil)
	publish.Uploaded = false
	_, err = w.sdk.Raw().Publish(w.ctx, publish)
	w.check(err)
}

// A laggard denies every HEAD and GET of one object, although it has that object and lists it.
type laggard struct {
	key    atomic.Pointer[string]
	denied atomic.Int32
}

func (l *laggard) start(t *testing.T) *world {
	tap := &storetap.Tap{Reply: func(r *http.Response) {
		key := l.key.Load()
		isRead := r.Request.Method == http.MethodHead || r.Request.Method == http.MethodGet
		if key != nil && isRead && strings.HasSuffix(r.Request.URL.Path, *key) {
			l.denied.Add(1)
			r.StatusCode = http.StatusNotFound
		}
	}}
	t.Cleanup(tap.Close)
	return enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Front: tap.Front, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Collector.ScrubLayers = 0
		c.Collector.ScrubMiB = 0
	}}))
}

// A caller need not say that its upload was confirmed. If the store lists the new object, the node sees that for itself.
func TestASealThatClaimsNoUploadOutlastsAStoreThatLags(t *testing.T) {
	t.Parallel()
	var store laggard
	w := store.start(t)
	draft := w.add("", randomLayers(1)...)
	w.check(draft.Upload(w.ctx))
	store.key.Store(&draft.Layers()[0].Key)
	outcome := make(chan error, 1)
	go func() { outcome <- failure(w.sdk.Raw().Seal(w.ctx, &api.SealRequest{Layer: draft.Head()})) }()
	const enough = 150 // a check gives up after 50 denials, and two may overlap
	lagging := w.within(20 * time.Second)
	for len(outcome) == 0 && store.denied.Load() < enough && lagging.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	store.key.Store(nil)
	w.check(<-outcome)
}

// The store lags for seconds behind the upload of a squash's copy.
func TestASquashOutlastsAStoreThatLags(t *testing.T) {
	t.Parallel()
	var store laggard
	w := store.start(t)
	original := w.pushText("", "hello")
	squashed, err := w.copyOf(original, nil)
	w.check(err)
	store.key.Store(&squashed.Head)
	defer time.AfterFunc(15*time.Second, func() { store.key.Store(nil) }).Stop()
	request := &api.DeleteSnapshotRequest{Snapshot: original.Id, ReplacedBy: squashed.Id}
	w.check(failure(w.sdk.Raw().DeleteSnapshot(w.ctx, request)))
	w.expect(store.denied.Load() > 0, "a replacement for which the node did not ask the store")
}

// An operator puts one of two lost objects back, and accepts the loss of the other while the store lags.
func TestAcceptLossOutlastsAStoreThatLags(t *testing.T) {
	t.Parallel()
	var store laggard
	w := store.start(t)
	mended := w.publish("", 1)
	lost := w.publish("", 1)
	putBack := w.takeAway(mended.layers[0])
	w.takeAway(lost.layers[0])
	w.wantText(w.cli(5, "fsck"), mended.layers[0].Id, lost.layers[0].Id)
	store.key.Store(&mended.layers[0].Key)
	putBack()
	_ = w.command(localtest.Binary(w), "gc", "accept-loss", "--yes", "--timeout", "15s").Run() // it may give up, but not the layer
	store.key.Store(nil)
	w.cli(0, "gc", "accept-loss", "--yes")
	w.cli(0, "gc", "resume")
	w.wantListed(mended.Id)
	w.restore(mended)
}

// The store denies a few requests while a node checks a squash's copy. A node sends a HEAD only once a GET has been denied.
func TestOneFalse404FailsNoSquash(t *testing.T) {
	t.Parallel()
	l := &liar{}
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Collector.ScrubLayers = 0 // so that only the check of the copy asks for it
		c.Collector.ScrubMiB = 0
		c.Stores[0].URL = l.front(t, c.Stores[0].URL)
	}}))
	for _, methods := range [][]string{{http.MethodGet}, {http.MethodGet, http.MethodHead}, {http.MethodGet, http.MethodHead, http.MethodGet}} {
		original := w.pushText("", "hello")
		squashed, err := w.copyOf(original, nil)
		w.check(err)
		var denied atomic.Int32
		l.deny(func(req *http.Request) bool {
			n := denied.Load()
			isNext := int(n) < len(methods) && req.Method == methods[n]
			return isNext && strings.HasSuffix(req.URL.Path, squashed.Head) && denied.CompareAndSwap(n, n+1)
		})
		request := &api.DeleteSnapshotRequest{Snapshot: original.Id, ReplacedBy: squashed.Id}
		w.check(failure(w.sdk.Raw().DeleteSnapshot(w.within(timeout), request)))
		w.expect(int(denied.Load()) == len(methods), "a replacement for which the node did not send "+strings.Join(methods, ", "))
	}
}

// No shard claims a loss that it has not had. A layer is published while a listing of the bucket is on
// its way, so the bucket scan asks the store about it, and the store denies that one HEAD.
func TestOneFalse404RaisesNoAlarm(t *testing.T) {
	t.Parallel()
	var slow, denied atomic.Bool
	var waiting atomic.Int32
	var head atomic.Value
	head.Store("none")
	published := make(chan struct{})
	tap := &storetap.Tap{Request: func(reply http.ResponseWriter, r *http.Request, store http.Handler) {
		switch {
		case slow.Load() && strings.HasPrefix(r.URL.Query().Get("prefix"), "layers/"):
			listing := httptest.NewRecorder()
			store.ServeHTTP(listing, r)
			waiting.Add(1)
			<-published
			maps.Copy(reply.Header(), listing.Header())
			reply.WriteHeader(listing.Code)
			_, _ = listing.Body.WriteTo(reply) // the node repeats a listing that breaks
		case r.Method == http.MethodHead && strings.HasSuffix(r.URL.Path, head.Load().(string)) && denied.CompareAndSwap(false, true):
			http.NotFound(reply, r)
		case denied.Load() && strings.HasSuffix(r.URL.Path, head.Load().(string)):
			time.Sleep(300 * time.Millisecond) // a right answer, from a store that is a little slow
			store.ServeHTTP(reply, r)
		default:
			store.ServeHTTP(reply, r)
		}
	}}
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Collector = config.Collector{TokenWindow: time.Hour, MarkRest: time.Second, ReconcileRest: 200 * time.Millisecond}
		c.Stores[0].URL = startTap(t, tap, c.Stores[0].URL)
	}}))
	draft := w.add("", randomLayers(1)...)
	time.Sleep(3 * time.Second) // a scan skips the layers that were added after it began

	slow.Store(true)
	eventually(w, "the bucket scan lists", func() bool { return waiting.Load() > 0 })
	time.Sleep(500 * time.Millisecond) // it lists many prefixes side by side
	_, err := draft.Publish(w.ctx, w.namespace(), nil)
	w.check(err)
	head.Store(draft.Head())
	slow.Store(false)
	close(published)
	eventually(w, "the bucket scan asks about the new layer", denied.Load)

	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		request := &api.ListSnapshotsRequest{Namespace: w.namespace(), OnlyIfIntact: true}
		if err := failure(w.sdk.Raw().ListSnapshots(w.within(timeout), request)); err != nil {
			t.Fatalf("after one false 404, the listing of prune was refused for good: %v", err)
		}
	}
}

// A snapshot is squashed under a new root key, and the leader stops before the other nodes have read
// the keyring again.
func TestANewRootKeyAndAFailoverFailNoSquash(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 3, 1, time.Hour))
	var slow [3]atomic.Bool // this node's reads of the keyring fail
	for i, node := range w.cluster.Nodes() {
		bucket := w.cluster.Buckets()[0]
		bucket.URL = startTap(t, &storetap.Tap{Request: func(reply http.ResponseWriter, r *http.Request, store http.Handler) {
			if slow[i].Load() && strings.HasSuffix(r.URL.Path, "/keyring.json") {
				reply.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			store.ServeHTTP(reply, r)
		}}, bucket.URL)
		w.restartWithStore(node, bucket)
		w.check(node.Ready(w.within(timeout)))
	}
	original := w.pushText("", "hello")

	var leader *local.Process
	url := w.leaderOf(0)
	for i, node := range w.cluster.Nodes() {
		slow[i].Store(node.URL != url)
		if node.URL == url {
			leader = node
		}
	}
	before := rootsIn(leader.Dir)
	w.cli(0, "keys", "add-root", "--config", leader.Config)
	eventually(w, "the leader has the new root key", func() bool { return !bytes.Equal(rootsIn(leader.Dir), before) })
	time.Sleep(200 * time.Millisecond)
	squashed, err := w.copyOf(original, nil)
	w.check(err)
	leader.Kill()

	time.AfterFunc(5*time.Second, func() {
		for i := range slow {
			slow[i].Store(false)
		}
	})
	request := &api.DeleteSnapshotRequest{Snapshot: original.Id, ReplacedBy: squashed.Id}
	if err := failure(w.sdk.Raw().DeleteSnapshot(w.within(timeout), request)); err != nil {
		eventually(w, "the same request succeeds", func() bool { return failure(w.sdk.Raw().DeleteSnapshot(w.ctx, request)) == nil })
		t.Fatalf("a request that succeeded a few seconds later was refused for good: %v", err)
	}
}

// The store fails all requests for layers until the scrub has listed one as unreadable. That proves no
// loss, so prune waits.
func TestPruneWaitsThroughAnOutageOfTheStore(t *testing.T) {
	t.Parallel()
	var down atomic.Bool
	tap := &storetap.Tap{Request: func(reply http.ResponseWriter, r *http.Request, store http.Handler) {
		if down.Load() && strings.Contains(r.URL.Path, "/layers/") {
			reply.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		store.ServeHTTP(reply, r)
	}}
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Collector.ReconcileRest = 200 * time.Millisecond
		c.Stores[0].URL = startTap(t, tap, c.Stores[0].URL)
	}}))
	w.pushText(w.pushText("", "1").Id, "2")

	down.Store(true)
	eventually(w, "a layer is listed as unreadable", func() bool { return len(w.collector(0).Problems) > 0 })
	time.AfterFunc(3*time.Second, func() { down.Store(false) })
	w.prune("--keep-last", "1")
	w.expect(len(w.listed()) == 1, w.listed())
}
