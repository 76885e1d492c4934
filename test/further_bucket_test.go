package test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/storetap"
)

// startWithAFurtherBucket starts a cluster of one shard and two buckets, and returns the way to the one that lacks the log.
func startWithAFurtherBucket(t *testing.T, nodes int, settings ...func(int, *config.Node)) (*world, *ailingStore) {
	further := new(ailingStore)
	return enter(t, localtest.Start(t, local.Options{Nodes: nodes, Shards: 1, Stores: 2, Configure: func(i int, c *config.Node) {
		c.CacheMiB = 32
		c.Stores[1].URL = startTap(t, &storetap.Tap{Request: further.serve}, c.Stores[1].URL)
		for _, set := range settings {
			set(i, c)
		}
	}})), further
}

// If such a write hangs, then so do all the answers that wait for the head.
func TestAFurtherBucketThatTakesNoWritesIsSentNoMoreRecords(t *testing.T) {
	t.Parallel()
	w, further := startWithAFurtherBucket(t, 1)
	kept, doomed := w.publish("", 1), w.publish("", 1)
	var refused, readsSince atomic.Int32
	further.fail(http.StatusServiceUnavailable, func(r *http.Request) bool {
		switch {
		case !strings.Contains(r.URL.Path, "/owners/"):
		case r.Method == http.MethodPut:
			readsSince.Store(0)
			refused.Add(1)
		default:
			readsSince.Add(1)
		}
		return r.Method == http.MethodPut
	})
	defer further.heal()
	w.delete(doomed)
	eventually(w, "the shard only watches the bucket", func() bool { return refused.Load() > 0 && readsSince.Load() > 7 })
	ask(w, w.sdk.Raw().Pin, w.barePin(kept.Id))

	further.heal()
	w.waitUntilGone(doomed.layers...)
	w.restore(w.publish("", 2))
}

func TestARollingRestartWhileABucketIsDownLeavesTheOtherBucketsShardServing(t *testing.T) {
	t.Parallel()
	for down := range 2 {
		t.Run(fmt.Sprint("store ", down+1), func(t *testing.T) {
			t.Parallel()
			ailing := new(ailingStore)
			w := enter(t, localtest.Start(t, local.Options{Nodes: 3, Shards: 2, Stores: 2, Configure: func(_ int, c *config.Node) {
				c.CacheMiB = 32
				c.Stores[down].URL = startTap(t, &storetap.Tap{Request: ailing.serve}, c.Stores[down].URL)
			}}))
			kept := w.publishOnEveryShard()[1-down]
			ailing.fail(http.StatusServiceUnavailable, anyRequest)
			defer ailing.heal()
			for _, node := range w.cluster.Nodes() {
				node.Stop()
				w.restart(node)
				ask(w, w.sdk.Raw().Pin, w.barePin(kept.Id))
			}

			ailing.heal()
			w.restore(w.publish("", 2))
		})
	}
}
