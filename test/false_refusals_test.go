package test

import (
	"errors"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

func TestAParentThatWasNotYetSealedIsNotCalledCondemned(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 2, time.Hour))
	source := w.publish("", 1)
	parent := w.add("", randomLayers(1)...)
	var elsewhere string
	eventually(w, "a sandbox is on another shard than the parent", func() bool {
		elsewhere = ask(w, w.sdk.Raw().CreateSandbox, &api.CreateSandboxRequest{Token: token(), Name: w.namespace() + "/" + token(), Source: source.Id}).Sandbox.Id
		return shardOf(elsewhere) != shardOf(parent.ID())
	})
	addChild := func() error {
		layer := parent.Layers()[0]
		return failure(w.sdk.Raw().AddLayers(w.ctx, &api.AddLayersRequest{
			Token: token(), Holder: w.host.ID(), Parent: layer.Id, Beside: elsewhere, Layers: []*api.LayerSpec{layer.Spec},
		}))
	}

	w.cli(0, "gc", "pause", "--reason", "maintenance")
	if err := addChild(); !errors.Is(err, api.LayerNotSealed) {
		t.Errorf("while the parent is open and held: %v", err)
	}
	w.check(failure(parent.Publish(w.ctx, w.namespace(), nil)))
	err := addChild()
	if errors.Is(err, api.LayerCondemned) {
		t.Fatalf("after the parent is published: %v", err)
	}
	w.check(err)
}

func TestATenantMayRepeatADeletionThatIsForgotten(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Secure: true, Configure: func(_ int, c *config.Node) {
		c.Collector.TokenWindow, c.Collector.KeepDeletions = 15*time.Second, time.Second
	}}))
	owner := w.newTenant()
	s := w.publishAs(owner)
	w.check(owner.sdk.DeleteSnapshot(w.ctx, s.Id))

	eventually(w, "the deletion is forgotten", func() bool {
		return errors.Is(failure(w.sdk.Raw().GetSnapshot(w.ctx, &api.GetSnapshotRequest{Snapshot: s.Id})), api.NotFound)
	})
	err := owner.sdk.DeleteSnapshot(w.ctx, s.Id)
	if errors.Is(err, api.NotFound) {
		t.Fatalf("the repeat of a deletion that succeeded: %v", err)
	}
	w.check(err)
}

func TestRmDoesNotCallASnapshotDeletedThatItsKeyCannotRead(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Secure: true}))
	s, other := w.publishAs(w.newTenant()), w.newTenant()
	rm := func(flags ...string) string {
		cmd := w.command(localtest.Binary(t), append([]string{"rm", s.Id, "--yes"}, flags...)...)
		cmd.Env = append(cmd.Env, "TIDEMARK_CREDENTIAL=", "TIDEMARK_API_KEY="+other.secret, "TIDEMARK_AUTHORITY="+w.authorityFile())
		return w.run(cmd, 0)
	}
	w.wantText(rm(), "nothing to delete")
	w.wantText(rm("--json"), `"unknown":true`)
}
