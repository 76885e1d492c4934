package test

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/store/probe"
	"github.com/tidemark/tidemark/internal/store/s3"
	"github.com/tidemark/tidemark/lab/storetap"
)

// comesTrueWithin is like eventually, for something that a known bug may keep from happening.
func comesTrueWithin(d time.Duration, holds func() bool) bool {
	for deadline := time.Now().Add(d); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// An ailingStore passes requests on to the store until it is given a fault.
type ailingStore struct{ fault atomic.Pointer[storetap.Hook] }

func (a *ailingStore) set(fault storetap.Hook) { a.fault.Store(&fault) }
func (a *ailingStore) heal()                   { a.fault.Store(nil) }

func (a *ailingStore) serve(reply http.ResponseWriter, r *http.Request, bucket http.Handler) {
	if fault := a.fault.Load(); fault != nil {
		(*fault)(reply, r, bucket)
		return
	}
	bucket.ServeHTTP(reply, r)
}

func (a *ailingStore) fail(status int, matches func(*http.Request) bool) {
	a.set(func(reply http.ResponseWriter, r *http.Request, bucket http.Handler) {
		if matches(r) {
			reply.WriteHeader(status)
			return
		}
		bucket.ServeHTTP(reply, r)
	})
}

// startWithAilingStores starts a cluster of one shard, in which each node has its own way to the store.
func startWithAilingStores(t *testing.T, nodes int, settings ...func(int, *config.Node)) (*world, []ailingStore) {
	ways := make([]ailingStore, nodes)
	return enter(t, localtest.Start(t, local.Options{Nodes: nodes, Shards: 1, Configure: func(i int, c *config.Node) {
		c.CacheMiB = 32
		c.Collector.MarkRest, c.Collector.ReconcileRest = time.Second, time.Second
		c.Stores[0].URL = startTap(t, &storetap.Tap{Request: ways[i].serve}, c.Stores[0].URL)
		for _, set := range settings {
			set(i, c)
		}
	}})), ways
}

func TestALeaderThatCanOnlyReadTheBucketHandsOver(t *testing.T) {
	t.Parallel()
	w, ways := startWithAilingStores(t, 3)
	s := w.publish("", 1)
	way := &ways[slices.Index(w.cluster.Nodes(), w.leadingNode(0))]
	way.fail(http.StatusServiceUnavailable, func(r *http.Request) bool { return r.Method == http.MethodPut })
	defer way.heal()
	if err := w.sdk.DeleteSnapshot(w.within(30*time.Second), s.Id); err != nil {
		t.Errorf("two nodes are well, and a deletion gets: %v", err)
	}
}

func TestAStoreThatTakesSecondsForEachRequestStillConfirms(t *testing.T) {
	t.Parallel()
	w, ways := startWithAilingStores(t, 1)
	s := w.publish("", 1)
	var stalled atomic.Bool
	ways[0].set(func(reply http.ResponseWriter, r *http.Request, bucket http.Handler) {
		delay := 2700 * time.Millisecond
		if r.Method == http.MethodPut && !stalled.Load() { // After one write has timed out, each round also reads.
			delay *= 3
			defer stalled.Store(true)
		}
		if clock.Sleep(r.Context(), delay) {
			bucket.ServeHTTP(reply, r)
		}
	})
	defer ways[0].heal()
	if err := w.sdk.DeleteSnapshot(w.within(30*time.Second), s.Id); err != nil {
		t.Errorf("the store answers every request, and a deletion gets: %v", err)
	}
}

func TestAKeyThatFailsItsWholeDeleteRequestKeepsNoOtherLayer(t *testing.T) {
	t.Parallel()
	w, ways := startWithAilingStores(t, 1)
	var roots []*api.Layer
	for range 10 {
		draft := w.add("", randomLayers(1)...)
		w.check(draft.Upload(w.ctx))
		roots = append(roots, draft.Layers()...)
	}
	bad := roots[5]
	others := slices.Delete(roots, 5, 6)
	ways[0].fail(http.StatusInternalServerError, func(r *http.Request) bool {
		if !r.URL.Query().Has("delete") {
			return false
		}
		body, _ := io.ReadAll(r.Body) // The store refuses a body that is cut short.
		r.Body = io.NopCloser(bytes.NewReader(body))
		return bytes.Contains(body, []byte(bad.Key))
	})
	defer ways[0].heal()
	w.check(w.sdk.Fence(w.ctx, w.host.ID(), "it is off"))
	if !comesTrueWithin(15*time.Second, func() bool { return !slices.ContainsFunc(others, w.stored) }) {
		t.Errorf("layers that have nothing to do with the bad key stay")
	}
}

func TestAStrayObjectThatCannotBeReadDoesNotStopTheScan(t *testing.T) {
	t.Parallel()
	w, ways := startWithAilingStores(t, 1)
	s := w.publish("", 2)
	w.delete(s)
	w.waitUntilGone(s.layers...)
	slices.SortFunc(s.layers, func(a, b *api.Layer) int { return strings.Compare(a.Key, b.Key) })
	bad, other := s.layers[0], s.layers[1]
	ways[0].fail(http.StatusInternalServerError, func(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, bad.Key) })
	defer ways[0].heal()
	bucket, err := s3.New(w.store.Store)
	w.check(err)
	for _, late := range s.layers {
		w.check(bucket.Create(w.ctx, late.Key, []byte("a late upload")))
	}
	if !comesTrueWithin(15*time.Second, func() bool { return !w.stored(other) }) {
		t.Errorf("a stray object stays, because the store fails to answer for another")
	}
}

func TestDoctorFailsAStoreThatIgnoresIfMatchOnAMissingKey(t *testing.T) {
	t.Parallel()
	sound := localtest.Start(t, local.Options{StoresOnly: true}).File().Store
	flawed := sound.Store
	flawed.URL = startTap(t, &storetap.Tap{Reply: func(reply *http.Response) {
		_, err := os.Stat(filepath.Join(sound.Dir, reply.Request.URL.Path))
		if reply.Request.Method == http.MethodPut && reply.Request.Header.Get("If-Match") != "" && err != nil {
			reply.StatusCode = http.StatusOK
			reply.Header.Set("ETag", `"written"`)
		}
	}}, sound.URL)
	if !slices.ContainsFunc(store.Examine(t.Context(), flawed, nil), func(f store.Finding) bool { return f.Err != nil }) {
		t.Errorf("the store passes every check")
	}
}

func TestARestartedNodeRemembersThatTwoConditionalWritesWon(t *testing.T) {
	t.Parallel()
	w, ways := startWithAilingStores(t, 1)
	s := w.publish("", 1)
	var writers sync.Map   // path → *atomic.Int32
	var lucky atomic.Int32 // how many of the next races go well
	node := w.cluster.Nodes()[0]
	node.Stop()
	ways[0].set(func(reply http.ResponseWriter, r *http.Request, bucket http.Handler) {
		if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "probe") {
			entry, _ := writers.LoadOrStore(r.URL.Path, new(atomic.Int32))
			count := entry.(*atomic.Int32)
			overlaps := count.Add(1) > 1
			time.Sleep(100 * time.Millisecond)
			count.Add(-1)
			if overlaps && lucky.Add(-1) < 0 {
				reply.Header().Set("ETag", `"won"`)
				return
			}
		}
		bucket.ServeHTTP(reply, r)
	})
	w.start(node)
	eventually(w, "the node has found the store's fault", func() bool {
		status, _ := w.command(localtest.Binary(w), "status", "--json").Output() // It fails if there is a problem.
		return bytes.Contains(status, []byte("bucket_ignores_conditions"))
	})

	node.Kill()
	lucky.Store(2 * probe.RacesInRoutine)
	w.start(node)
	if w.sdk.DeleteSnapshot(w.within(20*time.Second), s.Id) == nil {
		t.Errorf("after a restart, the node relies on the store again")
	}
	ways[0].heal()
	w.publish("", 1)
}
