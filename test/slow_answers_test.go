package test

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/transport/mux"
	"github.com/tidemark/tidemark/lab/storetap"
)

// startWithSlowAnswers starts a lone node. Once slow is set, each of its answers waits three seconds
// for the ownership record. That is slow, but within the time that a record's write may take.
func startWithSlowAnswers(t *testing.T) (_ *world, slow *atomic.Bool) {
	slow = &atomic.Bool{}
	serve := func(reply http.ResponseWriter, req *http.Request, store http.Handler) {
		if slow.Load() && req.Method == http.MethodPut && strings.Contains(req.URL.Path, "/owners/") {
			time.Sleep(3 * time.Second)
		}
		store.ServeHTTP(reply, req)
	}
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Stores[0].URL = startTap(t, &storetap.Tap{Request: serve}, c.Stores[0].URL)
	}}))
	t.Cleanup(func() { slow.Store(false) })
	return w, slow
}

// insist repeats a call until it succeeds. Unlike the SDK, it gives each try as long as the node does.
func (w *world) insist(call func(context.Context) error) {
	w.Helper()
	ctx := w.within(3 * timeout)
	var last error
	for ctx.Err() == nil {
		err := call(ctx)
		if err == nil {
			return
		}
		if ctx.Err() == nil {
			last = err
			time.Sleep(100 * time.Millisecond)
		}
	}
	w.Fatalf("no try has succeeded, and the last gave: %v", last)
}

// A try that the node cuts short begins again from its first step. So the node's limits must leave
// time for all the steps of a squash, for as long as the shard answers at all.
func TestASquashFinishesThoughEveryAnswerIsSlow(t *testing.T) {
	t.Parallel()
	t.Run("PublishingTheCopy", func(t *testing.T) {
		t.Parallel()
		w, slow := startWithSlowAnswers(t)
		original := w.checkpointWith(0, nil)
		draft, err := w.draftIn(w.namespace(), "", 1)
		w.check(err)
		slow.Store(true)
		_, err = draft.PublishWith(w.within(3*timeout), client.PublishOptions{Namespace: w.namespace(), CopyOf: original.Id})
		w.check(err)
	})
	t.Run("DeletingTheOriginal", func(t *testing.T) {
		t.Parallel()
		w, slow := startWithSlowAnswers(t)
		original := w.checkpointWith(0, nil)
		copied, err := w.trySave("", 1, client.PublishOptions{Namespace: w.namespace(), CopyOf: original.Id})
		w.check(err)
		w.name("moved:name", original) // A snapshot that has had a name takes the most steps.
		w.name("moved:name", copied)
		node := mux.NewClient(w.cluster.Nodes()[0].URL, http.DefaultClient)
		defer node.Close()
		slow.Store(true)
		w.insist(func(ctx context.Context) error {
			_, err := node.DeleteSnapshot(ctx, &api.DeleteSnapshotRequest{Snapshot: original.Id, ReplacedBy: copied.Id})
			return err
		})
		slow.Store(false)
		w.wantListed(copied.Id)
	})
}
