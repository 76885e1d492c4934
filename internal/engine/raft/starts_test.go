package raft

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/enginetest"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/ids"
)

// begin returns the leader of shard 0, in a new epoch.
func (c *testCluster) begin() (shard engine.Shard, guard engine.Guard) {
	c.Helper()
	c.eventually(func() error {
		return c.try(0, func(lead *testLead, g engine.Guard) error {
			shard = lead
			guard = g
			return nil
		})
	})
	return shard, guard
}

// wantLogsLost checks that shard 0 waits for an operator, and says why.
func (c *testCluster) wantLogsLost() {
	c.Helper()
	c.eventually(func() error {
		if lead := c.leading(0); lead != nil {
			c.Fatalf("%s leads a shard that has lost most of its logs", lead.node.url)
		}
		if !slices.ContainsFunc(c.up(), (*testNode).saysLogsAreLost) {
			return errors.New("no replica says that the logs are lost")
		}
		return nil
	})
}

// saysLogsAreLost reports whether the node blames logs that are missing, or that lack a committed entry.
func (n *testNode) saysLogsAreLost() bool {
	status := n.hosted(0)
	blamesLogs := status.Why == cluster.ErrLogsLost.Error() || strings.Contains(status.Why, "the best usable log ends")
	return status.Stuck && blamesLogs
}

// wantLoss checks that shard 0 goes on only on an operator's order, and then has all that is shipped.
func (c *testCluster) wantLoss() {
	c.Helper()
	c.wantLogsLost()
	shipped := cmp.Or(c.bucket.get(0).rows.Rows["k"], "old")
	c.recover()
	c.want(0, "k", shipped)
}

func (c *testCluster) restart(nodes ...*testNode) {
	c.stop(nodes...)
	c.start(nodes...)
}

func TestStarts(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas, "replicas"), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, replicas, 1, replicas)
			c.start(c.nodes...)
			begin := func() (engine.Shard, engine.Guard) {
				c.awaitBalance(replicas)
				return c.begin()
			}
			var rollBacks []func()
			rollBackAll := func() {
				c.writeShipped(0, "k", "v")
				c.stop(c.nodes...)
				for _, rollBack := range rollBacks {
					rollBack()
				}
				c.start(c.nodes...)
				c.recover()
			}
			enginetest.RunStarts(t, begin, []enginetest.Event{
				{Name: "a failover", Do: func() {
					leader := c.write(0, "k", "v")
					leader.stop()
					c.write(0, "k", "v")
					leader.start()
				}},
				{Name: "a restart of a minority, the leader among it", Do: func() {
					leader := c.write(0, "k", "v")
					c.restart(append(c.others(leader)[:replicas/2-1], leader)...)
				}},
				{Name: "the loss of one disk", Do: func() {
					c.nodes[0].stop()
					c.nodes[0].wipe()
					c.nodes[0].start()
				}},
				{Name: "a restart of a majority beside a leader that ran all along", Cold: true, Do: func() {
					c.restart(c.others(c.write(0, "k", "v"))[:replicas/2+1]...)
				}},
				{Name: "a power cut", Cold: true, Do: func() {
					c.stop(c.nodes...)
					for _, n := range c.nodes {
						rollBacks = append(rollBacks, n.backUp())
					}
					c.start(c.nodes...)
				}},
				{Name: "a start from copies of the disks", Cold: true, Do: rollBackAll},
			})
		})
	}
}

func TestEveryStartOfALoneReplicaIsCold(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 1)
	n := c.nodes[0]
	n.start()
	enginetest.RunStarts(t, c.begin, []enginetest.Event{
		{Name: "a new epoch", Do: func() {}},
		{Name: "a restart", Cold: true, Do: func() { c.restart(n) }},
		{Name: "a second founding, as in a restore", Cold: true, Do: func() {
			n.stop()
			n.wipe()
			c.bucket = new(testBucket)
			n.start()
		}},
	})
}

func TestTwoLostDisksWaitForAnOperator(t *testing.T) {
	t.Parallel()
	cl, a, b, _ := oneSurvivor(t)
	a.wipe()
	b.wipe()
	cl.start(cl.nodes...)
	cl.wantLoss()
	cl.awaitBalance(3)
	cl.restart(cl.nodes...)
	cl.begin()
}

// The nodes boot before their volumes are attached, which loses nothing.
func TestTwoMissingVolumesLoseNoCommit(t *testing.T) {
	t.Parallel()
	cl := newCluster(t, 3, 1, 3)
	mounts := bootWithoutVolumes(cl, 1)
	cl.stop(cl.nodes[:2]...)
	for _, mount := range mounts {
		mount()
	}
	cl.start(cl.nodes[:2]...)
	cl.want(0, "k", "acknowledged")
}

// bootWithoutVolumes has the first two nodes acknowledge writes that the third misses, and then
// starts them on empty disks. It returns the functions that put their real disks back.
func bootWithoutVolumes(c *testCluster, missed int) (mounts []func()) {
	c.start(c.nodes...)
	c.write(0, "k", "old")
	c.awaitBalance(3)
	c.nodes[2].awaitRow("k", "old")
	c.isolate(raftPath, c.nodes[2])
	for range missed {
		c.write(0, "k", "acknowledged")
	}
	c.stop(c.nodes...)
	c.isolate("")
	for _, n := range c.nodes[:2] {
		mounts = append(mounts, n.backUp())
		n.wipe()
	}
	c.start(c.nodes...)
	c.wantLogsLost()
	return mounts
}

// loseTheSecondDisk lets B in with an empty disk while only A has the write. B gets none
// of it before A is stopped and wiped too. C runs on, and never had the write.
func loseTheSecondDisk(t *testing.T) (cl *testCluster, a *testNode) {
	cl, a, b, c := oneSurvivor(t)
	b.wipe()
	cl.isolate(raftPath, a)
	cl.start(a, b, c)
	b.awaitState(cluster.Running)
	c.awaitState(cluster.Running)
	a.stop()
	a.wipe()
	return cl, a
}

func TestADiskLostBeforeTheLastWasRefilledWaitsForAnOperator(t *testing.T) {
	t.Parallel()
	cl, a := loseTheSecondDisk(t)
	cl.isolate("")
	a.start()
	cl.wantLoss()
}

// A's full disk keeps it at the gate, so B and C alone must see what has happened.
func TestALostFloorIsNotForgottenBesideAnEmptyDisk(t *testing.T) {
	t.Parallel()
	cl, a := loseTheSecondDisk(t)
	a.free.Store(0)
	a.start()
	cl.wantLoss()
}

// foundAlone leaves the first entries on one node's disk, and nothing on the others'.
func foundAlone(t *testing.T) *testCluster {
	c := newCluster(t, 3, 1, 3)
	c.isolate(raftPath, c.nodes[0])
	c.nodes[1].free.Store(0)
	c.nodes[2].free.Store(0)
	c.start(c.nodes...)
	c.nodes[0].awaitState(cluster.Running)
	c.stop(c.nodes...)
	c.isolate("")
	for _, n := range c.nodes {
		n.free.Store(1000)
	}
	return c
}

func TestAnInterruptedFoundingNeedsNoOperator(t *testing.T) {
	t.Parallel()
	c := foundAlone(t)
	c.start(c.nodes...)
	c.awaitBalance(3)
}

func TestALogFromTheFoundingIsNoFoundingOnceTheShardHasServed(t *testing.T) {
	t.Parallel()
	c := foundAlone(t)
	c.bucket.founded.Store(ids.Shard(0), true)
	c.start(c.nodes...)
	c.wantLogsLost()
	c.wantRefusal(Order{}, "tidemark salvage")
}

func TestLeave(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 2, 3)
	c.tuning.leaveTimeout = time.Minute // a node that is down refuses at once
	c.start(c.nodes...)
	c.awaitBalance(3)
	both := []ids.Shard{0, 1}
	if lost := c.nodes[0].engine.Load().Leave(t.Context()); len(lost) > 0 {
		t.Errorf("the first node to stop takes %v with it", lost)
	}
	c.nodes[0].stop()
	if lost := c.nodes[1].engine.Load().Leave(t.Context()); !slices.Equal(lost, both) {
		t.Errorf("the second takes %v", lost)
	}
	c.nodes[1].stop()
	if lost := c.nodes[2].engine.Load().Leave(t.Context()); len(lost) > 0 {
		t.Errorf("the third takes %v", lost)
	}

	// All at once: those that report nothing go, and the rest can still commit.
	c.nodes[2].stop()
	c.start(c.nodes...)
	c.awaitBalance(3)
	var leaves sync.WaitGroup
	for _, n := range c.nodes {
		leaves.Go(func() {
			if !slices.Equal(n.engine.Load().Leave(t.Context()), both) {
				n.stop()
			}
		})
	}
	leaves.Wait()
	c.write(0, "k", "final")
	c.write(1, "k", "final")
}

func TestAStoppingNodeHandsOverFirst(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3, 3)
	c.start(c.nodes...)
	c.awaitBalance(3)
	leaving := c.nodes[0].engine.Load()
	// On a starved machine, one call may run out of timeout.
	c.eventually(func() error {
		leaving.Leave(t.Context())
		for id := range ids.Shard(3) {
			if lead := c.leading(id); lead == nil || lead.node == c.nodes[0] {
				return fmt.Errorf("no other node leads shard %d", id)
			}
		}
		return nil
	})
}
