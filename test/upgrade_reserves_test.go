package test

import (
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/storetap"
)

// The last release keeps a squashed snapshot's layer for its backup. That layer must stay until the other shard has a base too.
func TestAnUpgradeEndsReservesOnceEveryShardHasABase(t *testing.T) {
	t.Parallel()
	previous := localtest.FirstRelease(t)
	var baseless atomic.Pointer[string]
	serve := func(reply http.ResponseWriter, req *http.Request, store http.Handler) {
		if log := baseless.Load(); log != nil && strings.Contains(req.URL.Path, *log) && strings.Contains(req.URL.Path, ".part") {
			http.Error(reply, "slow down", http.StatusServiceUnavailable)
			return
		}
		store.ServeHTTP(reply, req)
	}
	w := enter(t, localtest.Start(t, local.Options{
		Nodes: 1, Shards: 2, NodeBinary: func(config.Node) string { return previous }, SaveNode: saveWithoutDefaults,
		Configure: func(i int, c *config.Node) {
			quickPasses(i, c)
			c.Stores[0].URL = startTap(t, &storetap.Tap{Request: serve}, c.Stores[0].URL)
		},
	}))
	hasLists := func() bool {
		paths, err := filepath.Glob(objectPath(w.store, "tidemark/*/deleting/*"))
		w.check(err)
		return len(paths) > 0
	}
	garbage := w.publish("", 1)
	w.delete(garbage)
	w.waitUntilGone(garbage.layers...)
	original := w.run(w.command(previous, "push", "--namespace", w.namespace(), "disk="+w.file([]byte("data"))), 0)
	layer := w.chain(original)[0]
	w.run(w.command(previous, "backup", "take"), 0)
	squashed := w.run(w.command(previous, "squash", original), 0)

	own := shardOf(original)
	baseless.Store(&[]string{"/log/1/", "/log/0/"}[own])
	node := w.cluster.Nodes()[0]
	node.Stop()
	node.Command[0] = localtest.Binary(t)
	w.restart(node)
	eventually(w, "the original's shard has a base", func() bool { return w.collector(own).Ownership.GetLog().GetBaseUnixMs() != 0 })
	eventually(w, "the other shard has long been without one", func() bool {
		return w.collector(1-own).Ownership.Problem.GetKind() == "log_awaits_base"
	})
	w.wantText(w.cli(0, "why", layer.Id), "reserve")
	w.expect(w.stored(layer) && hasLists(), "something to be deleted that the backup needs")

	baseless.Store(nil)
	w.waitUntilGone(layer)
	eventually(w, "the lists of deletions are gone", func() bool { return !hasLists() })
	size := w.chain(squashed)[0].Spec.Size
	eventually(w, "the namespace is charged only for the copy", func() bool {
		used := ask(w, w.sdk.Raw().GetNamespace, &api.GetNamespaceRequest{Namespace: w.namespace()}).Namespace.Usage
		return used.GetStoredBytes() == size && used.GetSnapshots() == 1
	})
	w.loseDisks(node)
	w.recover()
	w.cli(0, "fsck")
	w.wantFiles(squashed, map[string][]byte{"disk": []byte("data")})
}
