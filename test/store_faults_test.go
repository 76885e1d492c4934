package test

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/storetap"
)

// In these tests a bucket answers a node's polls as usual, and yet has a fault that status must show.

// One node's requests for layers all fail, as when its role has lost that prefix, while its others succeed.
func TestALeaderThatCannotSealHandsOver(t *testing.T) {
	t.Parallel()
	var failing [3]atomic.Bool
	w := enter(t, localtest.Start(t, local.Options{Nodes: 3, Shards: 1, Configure: func(i int, c *config.Node) {
		c.CacheMiB = 32
		c.Stores[0].URL = startTap(t, &storetap.Tap{Request: func(reply http.ResponseWriter, req *http.Request, store http.Handler) {
			if failing[i].Load() && req.Method == http.MethodHead && strings.Contains(req.URL.Path, "/layers/") {
				reply.WriteHeader(http.StatusForbidden)
				return
			}
			store.ServeHTTP(reply, req)
		}}, c.Stores[0].URL)
	}}))
	draft := w.add("", randomLayers(1)...)
	leader := w.leaderOf(0)
	for i, node := range w.cluster.Nodes() {
		failing[i].Store(node.URL == leader)
	}

	_, err := draft.Publish(w.within(timeout), w.namespace(), nil)
	w.check(err)
	w.waitForStatus(1, "403")
	for i := range failing {
		failing[i].Store(false)
	}
	w.waitForStatus(0)
}

// One node's role loses the right to delete layers, and another node must then delete them.
func TestALeaderThatCannotDeleteHandsOver(t *testing.T) {
	t.Parallel()
	var denied [3]atomic.Bool
	w := enter(t, localtest.Start(t, local.Options{Nodes: 3, Shards: 1, Configure: func(i int, c *config.Node) {
		c.CacheMiB = 32
		c.Stores[0].URL = startTap(t, &storetap.Tap{Request: func(reply http.ResponseWriter, req *http.Request, store http.Handler) {
			body, _ := io.ReadAll(req.Body)
			req.Body = io.NopCloser(bytes.NewReader(body))
			if denied[i].Load() && req.URL.Query().Has("delete") && bytes.Contains(body, []byte("layers/")) {
				http.Error(reply, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
				return
			}
			store.ServeHTTP(reply, req)
		}}, c.Stores[0].URL)
	}}))
	snapshot := w.publish("", 1)
	leader := w.leaderOf(0)
	for i, node := range w.cluster.Nodes() {
		denied[i].Store(node.URL == leader)
	}
	w.delete(snapshot)
	w.waitUntilGone(snapshot.layers...)
	for i := range denied {
		denied[i].Store(false)
	}
	w.waitForStatus(0)
}

// Somebody gives the bucket a lifecycle rule that expires everything under layers/.
func TestStatusReportsARuleThatWillExpireLayers(t *testing.T) {
	t.Parallel()
	const rule = `<LifecycleConfiguration><Rule><ID>save-money</ID><Status>Enabled</Status><Filter><Prefix>layers/</Prefix></Filter>
		<Expiration><Days>30</Days></Expiration></Rule></LifecycleConfiguration>`
	var ruled atomic.Bool
	tap := &storetap.Tap{Request: func(reply http.ResponseWriter, req *http.Request, store http.Handler) {
		if ruled.Load() && req.Method == http.MethodGet && req.URL.Query().Has("lifecycle") {
			_, _ = io.WriteString(reply, rule)
			return
		}
		store.ServeHTTP(reply, req)
	}}
	t.Cleanup(tap.Close)
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Front: tap.Front}))
	w.publish("", 1)
	w.waitForStatus(0)

	ruled.Store(true)
	// A node reads the rules once a minute.
	for deadline := time.Now().Add(2 * timeout); time.Now().Before(deadline); time.Sleep(time.Second) {
		output, err := w.command(localtest.Binary(w), "status").CombinedOutput()
		if err != nil && strings.Contains(string(output), "save-money") {
			return
		}
	}
	t.Fatal("status does not name the rule that will delete every layer")
}
