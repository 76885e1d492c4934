package retention

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/shard"
)

func TestADeletionAfterAnUndeletionSucceedsUnderANewLeader(t *testing.T) {
	c, ctx := newTestCluster(t, 1), t.Context()
	n := c.nodes[0]
	id := must(c.publish(n, "", 0, &api.PublishRequest{})).Id
	must(n.DeleteSnapshot(ctx, &api.DeleteSnapshotRequest{Snapshot: id, TrashForMs: time.Hour.Milliseconds()}))
	back := must(n.UndeleteSnapshot(ctx, &api.UndeleteSnapshotRequest{Snapshot: id})).Snapshot
	n.begin()
	if _, err := n.DeleteSnapshot(ctx, &api.DeleteSnapshotRequest{Snapshot: id}); api.ReasonOf(shard.Explain(err)) != api.SnapshotUndeleted {
		t.Errorf("a deletion from before the undeletion got %v", err)
	}
	must(n.DeleteSnapshot(ctx, &api.DeleteSnapshotRequest{Snapshot: id, Undeletions: &back.Undeletions}))
}

func TestALateSwapFromAFastClockLeavesANameThatCameBack(t *testing.T) {
	const ahead = 30 * time.Second
	c, ctx := newTestCluster(t, 1), t.Context()
	n, names := c.nodes[0], []string{"base:1"}
	id, other := must(c.publish(n, "", 0, &api.PublishRequest{})).Id, must(c.publish(n, "", 0, &api.PublishRequest{})).Id
	must(n.SetName(ctx, &api.SetNameRequest{Token: c.token(0), Name: names[0], Snapshot: id}))
	late := &api.SetNameRequest{Token: c.token(ahead.Milliseconds()), Name: names[0], Snapshot: other, Expected: &id}
	must(n.DeleteSnapshot(ctx, &api.DeleteSnapshotRequest{Snapshot: id, Names: names, TrashForMs: time.Hour.Milliseconds()}))
	must(n.UndeleteSnapshot(ctx, &api.UndeleteSnapshotRequest{Snapshot: id, Names: names}))
	c.pass(ahead)
	_, err := n.SetName(ctx, late)
	if err == nil {
		t.Fatalf("a request from before the deletion has replaced the name")
	}
	if !api.Overtaken.In(shard.Explain(err)) {
		t.Errorf("the late request got %v", err)
	}
}

func TestALateRemovalLeavesANameThatCameBack(t *testing.T) {
	c, ctx := newTestCluster(t, 2), t.Context()
	n, names := c.nodes[1], []string{"base:1"}
	id := must(c.publish(n, "", 0, &api.PublishRequest{})).Id
	must(c.nodes[0].SetName(ctx, &api.SetNameRequest{Token: c.token(0), Name: names[0], Snapshot: id}))
	c.pass(time.Second)
	removal := &api.SetNameRequest{Token: c.token(0), Name: names[0], Expected: &id}
	must(n.DeleteSnapshot(ctx, &api.DeleteSnapshotRequest{Snapshot: id, Names: names, TrashForMs: time.Hour.Milliseconds()}))
	c.pass(time.Second)
	must(n.UndeleteSnapshot(ctx, &api.UndeleteSnapshotRequest{Snapshot: id, Names: names}))
	c.pass(time.Second)
	if _, err := c.nodes[0].SetName(ctx, removal); !api.Overtaken.In(shard.Explain(err)) {
		t.Errorf("a removal from before the undeletion got %v", err)
	}
	removal.Token = c.token(0)
	must(c.nodes[0].BeginChange(ctx, &api.BeginChangeRequest{Token: removal.Token}))
	if _, err := c.nodes[0].SetName(ctx, removal); err != nil {
		t.Errorf("a removal from after the undeletion got %v", err)
	}
}

func TestANameThatWentWithItsSnapshotFillsNoQuota(t *testing.T) {
	c, ctx := newTestCluster(t, 2), t.Context()
	n := c.nodes[1]
	old, next := must(c.publish(n, "", 0, &api.PublishRequest{})).Id, must(c.publish(n, "", 0, &api.PublishRequest{})).Id
	quota := &api.SetQuotaRequest{Token: c.token(0), Scope: &api.QuotaScope{Scope: &api.QuotaScope_Namespace{Namespace: "default"}}, Quota: &api.Quota{Names: new(int64(1))}}
	must(c.nodes[0].BeginChange(ctx, &api.BeginChangeRequest{Token: quota.Token}))
	must(c.nodes[0].Jobs().SetQuota(ctx, quota))
	c.nodes[0].report()
	must(c.nodes[0].SetName(ctx, &api.SetNameRequest{Token: c.token(0), Name: "base:1", Snapshot: old}))
	c.around = func(_ *testNode, name string, call func() error) error {
		if err := call(); name != "DeleteUnnamedSnapshot" {
			return err
		}
		return errDown
	}
	deletion := &api.DeleteSnapshotRequest{Snapshot: old, Names: []string{"base:1"}}
	if _, err := n.DeleteSnapshot(ctx, deletion); err == nil {
		t.Fatal("no reply was lost")
	}
	must(n.DeleteSnapshot(ctx, deletion))

	naming := &api.SetNameRequest{Token: c.token(0), Name: "base:2", Snapshot: next}
	if _, err := c.nodes[0].SetName(ctx, naming); err != nil && !api.ReasonOf(shard.Explain(err)).Retryable() {
		t.Fatalf("the only name is refused for good: %v", err)
	}
	c.around = nil
	must(0, c.nodes[0].UnchargeGoneNames(ctx, ""))
	must(c.nodes[0].SetName(ctx, naming))
}
