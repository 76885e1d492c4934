//go:build large

package test

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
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
				w.check(w.sdk.SetRetention(w.ctx, c.namespace, c.rule))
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
