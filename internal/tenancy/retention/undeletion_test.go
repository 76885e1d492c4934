package retention

import (
	"context"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/shard"
)

func (c *testCluster) GiveNameBack(_ context.Context, req *api.SetNameRequest) (*api.SetNameResponse, error) {
	return send(c.nodes[0], "GiveNameBack", of((*shard.Shard).Names, shard.Names.GiveNameBack), req)
}

func (c *testCluster) DeleteNamedSnapshot(_ context.Context, req *api.DeleteSnapshotRequest) (*api.DeleteSnapshotResponse, error) {
	return send(c.nodes[0], "DeleteNamedSnapshot", of((*shard.Shard).Deletions, shard.Deletions.DeleteNamedSnapshot), req)
}

func (c *testCluster) DeleteUnnamedSnapshot(_ context.Context, req *api.DeleteUnnamedSnapshotRequest) (*api.DeleteSnapshotResponse, error) {
	return send(c.nodeOf(req.Request.Snapshot), "DeleteUnnamedSnapshot", of((*shard.Shard).Deletions, shard.Deletions.DeleteUnnamedSnapshot), req)
}

// The caller dies once the snapshot is back, and shard 0 is out of reach for longer than a token or the hour of grace lasts.
func TestAnInterruptedUndeletionGetsItsNamesBack(t *testing.T) {
	c := newTestCluster(t, 2)
	ctx := t.Context()
	n := c.nodes[1]
	s := must(c.publish(n, "", 0, &api.PublishRequest{}))
	names := []string{"base:1"}
	must(c.nodes[0].SetName(ctx, &api.SetNameRequest{Token: c.token(0), Name: names[0], Snapshot: s.Id}))
	must(n.DeleteSnapshot(ctx, &api.DeleteSnapshotRequest{Snapshot: s.Id, Names: names, TrashForMs: time.Hour.Milliseconds()}))
	c.around = func(_ *testNode, name string, call func() error) error {
		if name == "GiveNameBack" {
			return api.Errorf(api.Unavailable, "cut off")
		}
		return call()
	}
	if _, err := n.UndeleteSnapshot(ctx, &api.UndeleteSnapshotRequest{Snapshot: s.Id, Names: names}); err == nil {
		t.Error("the undeletion was confirmed without its name")
	}
	c.pass(48 * time.Hour)
	c.setRule(&api.RetentionRule{OlderThanMs: 1000})
	c.retain(DefaultSizes)

	c.around = nil
	for range 2 { // The first finds that the tokens have expired.
		_, _ = n.DriveRenamings(ctx)
	}
	c.retain(DefaultSizes)
	if _, kept := c.live()[s.Id]; !kept {
		t.Fatal("the rule deleted a snapshot that was to get its name back")
	}
	must(c.nodes[0].SetName(ctx, &api.SetNameRequest{Token: c.nodes[0].begun(c.token(0)), Name: names[0], Expected: &s.Id}))
	c.retain(DefaultSizes)
	if _, kept := c.live()[s.Id]; kept {
		t.Fatal("the rule still spares the snapshot, although its name has been removed")
	}
}

// Each SDK begins an undeletion with this read, and reports success if the snapshot is back already.
func TestARepeatedUndeletionWaitsForTheNames(t *testing.T) {
	c := newTestCluster(t, 2)
	ctx := t.Context()
	n := c.nodes[1]
	s := must(c.publish(n, "", 0, &api.PublishRequest{}))
	names := []string{"base:1"}
	must(c.nodes[0].SetName(ctx, &api.SetNameRequest{Token: c.token(0), Name: names[0], Snapshot: s.Id}))
	must(n.DeleteSnapshot(ctx, &api.DeleteSnapshotRequest{Snapshot: s.Id, Names: names, TrashForMs: time.Hour.Milliseconds()}))
	c.around = func(_ *testNode, name string, call func() error) error {
		if name == "GiveNameBack" {
			return api.Errorf(api.Unavailable, "cut off")
		}
		return call()
	}
	_, _ = n.UndeleteSnapshot(ctx, &api.UndeleteSnapshotRequest{Snapshot: s.Id, Names: names})
	read := &api.GetSnapshotRequest{Snapshot: s.Id, OrTrashed: true}
	if _, err := n.GetSnapshot(ctx, read); err == nil || api.ReasonOf(shard.Explain(err)) != api.Unavailable {
		t.Errorf("while the name was owed, the read gave %v", err)
	}
	must(n.GetSnapshot(ctx, &api.GetSnapshotRequest{Snapshot: s.Id}))

	c.around = nil
	must(n.GetSnapshot(ctx, read))
	if named, err := c.nodes[0].GetName(ctx, &api.GetNameRequest{Name: names[0]}); named.GetSnapshot() != s.Id {
		t.Errorf("after the read, the name gave %v (%v)", named, err)
	}
}

// The request that was undone comes again, long after retention has stopped sparing the snapshot.
func TestADeletionWithNoCountNeverUndoesAnUndeletion(t *testing.T) {
	c := newTestCluster(t, 1)
	ctx := t.Context()
	n := c.nodes[0]
	s := must(c.publish(n, "", 0, &api.PublishRequest{}))
	bare := &api.DeleteSnapshotRequest{Snapshot: s.Id, TrashForMs: time.Hour.Milliseconds()}
	must(n.DeleteSnapshot(ctx, bare))
	must(n.UndeleteSnapshot(ctx, &api.UndeleteSnapshotRequest{Snapshot: s.Id}))
	wantRefusal := func(req *api.DeleteSnapshotRequest) {
		t.Helper()
		if _, err := n.DeleteSnapshot(ctx, req); api.ReasonOf(shard.Explain(err)) != api.SnapshotUndeleted {
			t.Fatalf("{%v} gave %v", req, err)
		}
	}
	pruning := &api.DeleteSnapshotRequest{Snapshot: s.Id, Pruning: true, Undeletions: new(uint64(1))}
	wantRefusal(pruning)
	c.pass(48 * time.Hour)
	wantRefusal(bare)
	must(n.DeleteSnapshot(ctx, pruning))
}

// The worker of the last release knows no trash, but stops if shard 0 says that retention is paused.
func TestAWorkerWithNoTrashAppliesNoNewRule(t *testing.T) {
	c := newTestCluster(t, 1)
	n := c.nodes[0]
	must(n.Jobs().SetRetention(t.Context(), &api.SetRetentionRequest{Token: n.begun(c.token(0)), Rule: &api.RetentionRule{KeepLast: 1}}))
	isPaused := func(hasTrash bool) bool {
		return must(n.Jobs().ReadRetention(t.Context(), &api.ReadRetentionRequest{HasTrash: hasTrash})).Paused != ""
	}
	if !isPaused(false) || isPaused(true) {
		t.Error("a new rule should be paused for just the workers with no trash")
	}
	c.pass(48 * time.Hour)
	if !isPaused(false) {
		t.Error("such a worker may make a rule's first deletions")
	}
	c.setRule(&api.RetentionRule{KeepLast: 1})
	if isPaused(false) {
		t.Error("a rule with no trial is paused")
	}
}
