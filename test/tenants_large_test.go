//go:build large

package test

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
)

// TestRetentionPace logs how fast retention deletes a backlog. Three million snapshots a day are 35 a second.
func TestRetentionPace(t *testing.T) {
	const snapshots, sandboxes = 40_000, 4000
	for _, engine := range []string{config.EngineRaft, config.EnginePostgres} {
		t.Run(engine, func(t *testing.T) {
			w := enter(t, startTenants(t, local.Options{Nodes: 3, Shards: 4, Engine: engine}))
			heads := w.publishOnEveryShard()
			for _, c := range []struct {
				namespace string
				ttlMs     int64
				rule      *api.RetentionRule
				left      int64
			}{
				{"expiry", 1, nil, 0},
				{"age", 0, &api.RetentionRule{OlderThanMs: 1}, 0},
				{"last-of-each", 0, &api.RetentionRule{KeepLast: 2, PerLabel: "sandbox"}, 2 * sandboxes},
			} {
				w.cli(0, "gc", "pause", "--reason", "to build a backlog")
				var group errgroup.Group
				group.SetLimit(256)
				for i := range snapshots {
					req := &api.PublishRequest{
						Token: token(), Holder: w.host.ID(), Head: heads[i/sandboxes%len(heads)].Head,
						Namespace: c.namespace, Labels: map[string]string{"sandbox": fmt.Sprint(i % sandboxes)}, TtlMs: c.ttlMs,
					}
					group.Go(func() error {
						_, err := w.sdk.Raw().Publish(w.ctx, req)
						return err
					})
				}
				w.check(group.Wait())
				w.check(w.sdk.SetRetentionNow(w.ctx, c.namespace, c.rule))
				time.Sleep(3 * time.Second) // for the horizon to pass them all
				began := time.Now()
				plan, err := w.sdk.PlanRetention(w.ctx, c.namespace, nil)
				w.check(err)
				planned := time.Since(began)
				w.expect(plan.ByRule+plan.ByExpiry == snapshots-c.left, plan.ByRule+plan.ByExpiry)

				began = time.Now()
				w.cli(0, "gc", "resume")
				eventually(w, "the backlog is gone", func() bool { return w.usageOf(c.namespace).Snapshots == c.left })
				t.Logf("%s: %.0f deletions a second; the dry run examined %.0f a second",
					c.namespace, float64(snapshots-c.left)/time.Since(began).Seconds(), snapshots/planned.Seconds())
			}
			w.cli(0, "fsck")
		})
	}
}

// TestManyTenantsOnManyShards logs how long the calls that reach every shard or namespace take.
func TestManyTenantsOnManyShards(t *testing.T) {
	const shards, namespaces, each = 180, 20_000, 3
	w := enter(t, startTenants(t, local.Options{Nodes: 1, Shards: shards, Configure: func(_ int, c *config.Node) { c.CacheMiB = 512 }}))
	timed := func(what string, do func()) {
		began := time.Now()
		do()
		t.Logf("%s: %v", what, time.Since(began).Round(time.Millisecond))
	}
	heads := w.publishOnEveryShard()
	timed("setting a default quota", func() { w.setQuota(client.NamespaceDefaults(), &api.Quota{Snapshots: new(int64(100_000))}) })
	timed("publishing", func() {
		var group errgroup.Group
		group.SetLimit(128)
		for i := range namespaces * each {
			req := &api.PublishRequest{Token: token(), Holder: w.host.ID(), Head: heads[i%shards].Head, Namespace: fmt.Sprint("tenant-", i/each)}
			group.Go(func() error { return failure(w.sdk.Raw().Publish(w.ctx, req)) })
		}
		w.check(group.Wait())
	})
	wantAll := func() {
		listed := 0
		for n, err := range w.sdk.Namespaces(w.ctx, "tenant-") {
			w.check(err)
			w.expect(n.Usage.Snapshots == each, n)
			listed++
		}
		w.expect(listed == namespaces, listed)
	}
	timed("fresh usage", func() { w.usageOf("") })
	timed("listing all", wantAll)
	timed("the metrics", func() { w.expect(w.metrics()["tidemark_namespaces"] > namespaces, "too few namespaces") })

	node := w.cluster.Nodes()[0]
	node.Stop()
	w.restart(node)
	timed("fresh usage after a cold start", func() { w.usageOf("") })
	wantAll()
	timed("setting a rule", func() { w.check(w.sdk.SetRetentionNow(w.ctx, "tenant-7", &api.RetentionRule{OlderThanMs: 1})) })
	eventually(w, "the rule has run", func() bool { return w.usageOf("tenant-7").Snapshots == 0 })
}
