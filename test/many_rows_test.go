package test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

func TestATenantThatFillsTheRowsIsStoppedAlone(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Configure: func(_ int, c *config.Node) { c.RowsMiB = 8 }}))
	source := w.publish("", 1)
	labels := map[string]string{}
	for i := range 32 {
		labels[fmt.Sprint("label", i)] = strings.Repeat("x", 1000)
	}
	var filling errgroup.Group
	for range 8 {
		filling.Go(func() (err error) {
			for err == nil {
				_, err = w.sdk.Raw().Publish(w.ctx, &api.PublishRequest{Token: token(), Holder: w.host.ID(), Head: source.Head, Namespace: "greedy", Labels: labels})
			}
			return err
		})
	}
	w.wantError(filling.Wait(), api.QuotaExceeded)

	_, created := w.sdk.Raw().CreateSandbox(w.ctx, &api.CreateSandboxRequest{Token: token(), Name: "greedy/box", Source: source.Id})
	_, published := w.trySave("", 1, client.PublishOptions{Namespace: "greedy"})
	if created == nil && errors.Is(published, api.QuotaExceeded) {
		t.Errorf("a sandbox is created, although a save gets: %v", published)
	}
	if _, err := w.trySave("", 1, client.PublishOptions{Namespace: "other"}); err != nil {
		t.Errorf("another namespace's first save: %v", err)
	}
	w.check(w.sdk.SetRetention(w.ctx, "other", &api.RetentionRule{KeepLast: 1}))
}

func TestKeepLastDeletesOverAThousandThatOneSnapshotDisplaces(t *testing.T) {
	t.Parallel()
	const due = 1001
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Configure: func(_ int, c *config.Node) { c.Collector.RetentionRest = time.Second }}))
	head := w.publish("", 1).Head
	checkpoint := func(step int64) error {
		return failure(w.sdk.Raw().Publish(w.ctx, &api.PublishRequest{
			Token: token(), Holder: w.host.ID(), Head: head, Namespace: "team", Writer: "vm", Step: step, Fork: true,
		}))
	}
	var saving errgroup.Group
	saving.SetLimit(32)
	for step := range int64(due) {
		saving.Go(func() error { return checkpoint(step + 1) })
	}
	w.check(saving.Wait())
	w.check(checkpoint(due + 1))
	w.cli(0, "retention", "set", "team", "--keep-last", "1", "--now", "--yes")
	if !comesTrueWithin(15*time.Second, func() bool { return w.usageOf("team").Snapshots <= due }) {
		t.Errorf("none of %d due snapshots is deleted", due)
	}
}
