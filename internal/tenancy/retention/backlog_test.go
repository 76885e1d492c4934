package retention

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/expiry"
)

// In each of these tests a job has ten times its batch, and one item that it can never finish.

var backlogSizes = Sizes{Page: 50, Batch: 8, Memory: 1 << 20}

func (n *testNode) step(job string, times int) (failures int) {
	tasks := n.Tasks(backlogSizes.Batch)
	step := tasks[slices.IndexFunc(tasks, func(t task.Task) bool { return t.Name == job })].Step
	for range times {
		if _, err := step(n.cluster.t.Context()); err != nil {
			failures++
		}
	}
	return failures
}

func (c *testCluster) giveNames(snapshot string, count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprint(snapshot, ":", i))
		must(c.nodes[0].SetName(c.t.Context(), &api.SetNameRequest{Token: c.token(0), Name: names[i], Snapshot: snapshot}))
	}
	return names
}

func TestARuleWorksOffABacklogBesideADamagedSnapshot(t *testing.T) {
	c := newTestCluster(t, 1)
	bucket := &readStore{}
	c.nodes[0].Store = bucket
	save := func(vm string, steps int) (last *api.Snapshot) {
		for step := range int64(steps) {
			last = must(c.publish(c.nodes[0], "", 0, &api.PublishRequest{Writer: vm, Step: step + 1, Fork: true}))
			c.now++
		}
		return last
	}
	bucket.damaged = save("damaged", 2).Head
	save("busy", 10*DefaultSizes.Batch)
	c.setRule(&api.RetentionRule{KeepLast: 1})
	if err := c.worker(c.nodes[0], DefaultSizes).ApplyRules(t.Context()); err == nil || len(c.live()) != 3 {
		t.Errorf("the pass has left %d snapshots, and reports %v", len(c.live()), err)
	}
}

func TestExpiryWorksOffABacklogBesideASnapshotThatNeedsShard0(t *testing.T) {
	c := newTestCluster(t, 2)
	n := c.nodes[1]
	for i := range 10 * backlogSizes.Batch {
		if s := must(c.publish(n, "", 0, &api.PublishRequest{TtlMs: 1000})); i == 0 {
			c.giveNames(s.Id, 1)
		}
	}
	c.pass(2 * window)
	c.around = func(to *testNode, _ string, call func() error) error {
		if to != n {
			return errDown
		}
		return call()
	}
	if _, err := c.worker(n, backlogSizes).Expire(t.Context(), expiry.Position{}); err == nil || len(c.live()) != 1 {
		t.Errorf("expiry has left %d snapshots, and reports %v", len(c.live()), err)
	}
}

// Emptying asks nobody else, so the item that stays is one whose time has not come.
func TestTheTrashWorksOffABacklog(t *testing.T) {
	c := newTestCluster(t, 1)
	n := c.nodes[0]
	head := must(c.publish(n, "", 0, &api.PublishRequest{})).Head
	stay := 24 * time.Hour
	for range 10*DefaultSizes.Batch + 1 {
		s := must(n.Publish(t.Context(), &api.PublishRequest{Token: c.token(0), Holder: c.holder, Head: head})).Snapshot
		must(n.DeleteSnapshot(t.Context(), &api.DeleteSnapshotRequest{Snapshot: s.Id, TrashForMs: stay.Milliseconds()}))
		stay = time.Second
	}
	c.pass(time.Minute)
	n.step("empty the trash", 10)
	if left := catalog.DueTrash(n.Committed().View, 2*c.now, 100); len(left) != 1 {
		t.Errorf("%d snapshots are left in the trash", len(left))
	}
}

// peersThatFail never get an answer about one name, or about the deletion of one snapshot.
type peersThatFail struct {
	*testCluster
	about string
}

func (p peersThatFail) GiveNameBack(ctx context.Context, req *api.SetNameRequest) (*api.SetNameResponse, error) {
	if req.Name == p.about {
		return nil, errDown
	}
	return p.testCluster.GiveNameBack(ctx, req)
}

func (p peersThatFail) DeleteUnnamedSnapshot(ctx context.Context, req *api.DeleteUnnamedSnapshotRequest) (*api.DeleteSnapshotResponse, error) {
	if req.Request.Snapshot == p.about {
		return nil, errDown
	}
	return p.testCluster.DeleteUnnamedSnapshot(ctx, req)
}

func (c *testCluster) lose(calls string) {
	c.around = func(_ *testNode, name string, call func() error) error {
		if name == calls {
			return errDown
		}
		return call()
	}
}

func TestNamesComeBackBesideOneThatNeverDoes(t *testing.T) {
	const snapshots, namesOfFirst = 5, 320
	c, ctx := newTestCluster(t, 2), t.Context()
	n := c.nodes[1]
	var all []string
	for count := namesOfFirst; len(all) < namesOfFirst+snapshots; count = 1 {
		id := must(c.publish(n, "", 0, &api.PublishRequest{})).Id
		names := c.giveNames(id, count)
		all = append(all, names...)
		must(n.DeleteSnapshot(ctx, &api.DeleteSnapshotRequest{Snapshot: id, Names: names, TrashForMs: time.Hour.Milliseconds()}))
		c.lose("GiveNameBack")
		_, _ = n.UndeleteSnapshot(ctx, &api.UndeleteSnapshotRequest{Snapshot: id, Names: names}) // It stops half way.
		c.around = nil
	}
	n.Peers = peersThatFail{c, all[0]}
	failures := n.step("give names back", 3)
	if back := must(c.nodes[0].ListNames(ctx, &api.ListNamesRequest{PageSize: 1000})).Names; len(back) != len(all)-1 || failures == 0 {
		t.Errorf("%d of %d names are back, and %d steps have failed", len(back), len(all), failures)
	}
}

func TestDeletionsWithNamesAreFinishedBesideOneThatNeverIs(t *testing.T) {
	c := newTestCluster(t, 2)
	n := c.nodes[1]
	for i := range 10 {
		id := must(c.publish(n, "", 0, &api.PublishRequest{})).Id
		names := c.giveNames(id, 1)
		c.lose("DeleteUnnamedSnapshot")
		_, _ = n.DeleteSnapshot(t.Context(), &api.DeleteSnapshotRequest{Snapshot: id, Names: names}) // It stops half way.
		c.around = nil
		if i == 0 {
			c.nodes[0].Peers = peersThatFail{c, id}
		}
	}
	failures := c.nodes[0].step("drive deletions", 4)
	if left := c.nodes[0].Committed().Unnamings(100); len(left) != 1 || failures == 0 {
		t.Errorf("%d deletions are left, and %d steps have failed", len(left), failures)
	}
}
