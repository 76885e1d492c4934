package retention

import (
	"context"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/shard"
	"github.com/tidemark/tidemark/lab/knownbug"
)

// An age that is too long would let the repeat of a deletion undo the undeletion.
func TestAnUndeletionsAgeIsNeverTooLong(t *testing.T) {
	c, ctx := newTestCluster(t, 1), t.Context()
	n := c.nodes[0]
	id := must(c.publish(n, "", 0, &api.PublishRequest{})).Id
	c.now += time.Minute.Milliseconds() // with no leader
	n.begin()
	c.pass(time.Minute)
	must(n.DeleteSnapshot(ctx, &api.DeleteSnapshotRequest{Snapshot: id, TrashForMs: time.Hour.Milliseconds()}))
	must(n.UndeleteSnapshot(ctx, &api.UndeleteSnapshotRequest{Snapshot: id}))
	undeleted := c.now
	wantAtLeast := func(least int64) {
		t.Helper()
		age := must(n.GetSnapshot(ctx, &api.GetSnapshotRequest{Snapshot: id, OrTrashed: true})).UndeletedAgoMs
		if age < least || age > c.now-undeleted {
			t.Errorf("%d ms after the undeletion, its age is %d", c.now-undeleted, age)
		}
	}
	wantAtLeast(0)
	c.pass(50 * time.Millisecond)
	wantAtLeast(49)
	n.skew = time.Hour.Milliseconds()
	wantAtLeast(49)
	n.begin()
	c.pass(time.Second)
	wantAtLeast(999)
}

// slowCommits takes a second over each commit.
type slowCommits struct{ *testNode }

func (n slowCommits) Do(ctx context.Context, priority arbiter.Priority, decide func(*catalog.Tx)) error {
	defer func() { n.cluster.now += 1000 }()
	return n.testNode.Do(ctx, priority, decide)
}

// A caller compares the age with the time at which the reply arrives.
func TestAnUndeletionsAgeIncludesTheWaitForItsRead(t *testing.T) {
	c, ctx := newTestCluster(t, 1), t.Context()
	n := c.nodes[0]
	id := must(c.publish(n, "", 0, &api.PublishRequest{})).Id
	must(n.DeleteSnapshot(ctx, &api.DeleteSnapshotRequest{Snapshot: id, TrashForMs: time.Hour.Milliseconds()}))
	must(n.UndeleteSnapshot(ctx, &api.UndeleteSnapshotRequest{Snapshot: id}))
	n.Arbiter, n.Shard.Monotonic = slowCommits{n}, n.Monotonic
	if age := must(n.GetSnapshot(ctx, &api.GetSnapshotRequest{Snapshot: id, OrTrashed: true})).UndeletedAgoMs; age != 1000 {
		t.Errorf("1000 ms after the undeletion, its age is %d", age)
	}
}

// The store's clock says nothing here, as if it were behind the nodes'.
func TestAnUndeletionKeepsItsAgeUnderANewLeader(t *testing.T) {
	bug := knownbug.Open(t, "new-leader-forgets-an-undeletions-age")
	c, ctx := newTestCluster(t, 1), t.Context()
	n := c.nodes[0]
	id := must(c.publish(n, "", 0, &api.PublishRequest{})).Id
	c.now += time.Minute.Milliseconds() // with no leader
	n.begin()
	must(n.DeleteSnapshot(ctx, &api.DeleteSnapshotRequest{Snapshot: id, TrashForMs: time.Hour.Milliseconds()}))
	must(n.UndeleteSnapshot(ctx, &api.UndeleteSnapshotRequest{Snapshot: id}))
	c.pass(time.Second)
	n.begin()
	if must(n.GetSnapshot(ctx, &api.GetSnapshotRequest{Snapshot: id, OrTrashed: true})).UndeletedAgoMs == 0 {
		bug.Errorf("a second after an undeletion, its age is 0")
	}
}

// At the moment of its arrival, this request has the same bytes as the fresh one that TestANameThatCameBackCanBeSwappedAtOnce sends.
func TestALateSwapFromAFastClockLeavesANameThatCameBack(t *testing.T) {
	bug := knownbug.Open(t, "late-swap-of-a-restored-name")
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
		bug.Fatalf("a request from before the deletion has replaced the name")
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
	must(c.nodes[0].SetQuota(ctx, quota))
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
