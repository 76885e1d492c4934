package raft

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/ids"
)

// drain orders a drain of the node, and returns the shards that it still has.
func (n *testNode) drain() (left []ids.Shard) {
	n.c.eventually(func() (err error) {
		left, err = n.engine.Load().SetNodeState(n.c.Context(), n.url, cluster.Draining)
		return err
	})
	return left
}

// moveTo starts a new node, and moves this node's replica there.
func (n *testNode) moveTo(to *testNode) {
	to.start()
	n.c.eventually(func() error {
		if left := n.drain(); len(left) > 0 {
			return fmt.Errorf("%s still has the shards %v", n.url, left)
		}
		return nil
	})
}

// foundAndBackUp commits k=old on all nodes, and copies their disks. It leaves them stopped.
func (c *testCluster) foundAndBackUp() (rollBack func()) {
	c.start(c.nodes...)
	c.awaitBalance(len(c.nodes))
	c.writeShipped(0, "k", "old")
	for _, n := range c.nodes {
		n.awaitRow("k", "old")
	}
	c.stop(c.nodes...)
	var restores []func()
	for _, n := range c.nodes {
		restores = append(restores, n.backUp())
	}
	return func() {
		for _, restore := range restores {
			restore()
		}
	}
}

// outdateMemberList moves the shard from as many founders as moved says to new nodes, and commits
// k=acknowledged. Then all nodes stop, and the founders get disks from before they had heard of the
// new nodes. To those disks, the next start is a plain restart.
func outdateMemberList(c *testCluster, moved int) (founders, joiners []*testNode) {
	founders = slices.Clone(c.nodes)
	rollBack := c.foundAndBackUp()
	c.start(founders...)
	for _, founder := range founders[:moved] {
		joiner := c.addNode()
		founder.moveTo(joiner)
		joiners = append(joiners, joiner)
	}
	c.write(0, "k", "acknowledged")
	for _, joiner := range joiners {
		joiner.awaitRow("k", "acknowledged")
	}
	c.stop(c.nodes...)
	rollBack()
	return founders, joiners
}

func TestAnOutdatedMemberListStartsNoSecondHistory(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		replicas, moved, emptied int
	}{
		"the only replica has moved": {replicas: 1, moved: 1},
		"one of three has moved":     {replicas: 3, moved: 1},
		"two of three have moved":    {replicas: 3, moved: 2},
		"all three have moved":       {replicas: 3, moved: 3},
		"one former disk is empty":   {replicas: 3, moved: 2, emptied: 1},
		"two former disks are empty": {replicas: 3, moved: 2, emptied: 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, test.replicas, 1, test.replicas)
			founders, joiners := outdateMemberList(c, test.moved)
			for _, n := range founders[:test.emptied] {
				n.wipe()
			}
			c.start(founders...)
			founders[len(founders)-1].wantStalled(joiners[len(joiners)-1].url)
			c.wantSilent(joiners)
			c.wantNoLeader()
			c.start(joiners...)
			c.want(0, "k", "acknowledged")
		})
	}
}

// The new node answers, but its volume is not mounted, so it knows no better than the old disk.
func TestAnOutdatedMemberListWaitsForTheNewNodesDisks(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 1)
	_, joiners := outdateMemberList(c, 1)
	mount := joiners[0].backUp()
	joiners[0].wipe()
	c.start(c.nodes...)
	joiners[0].wantStalled("have lost their logs")
	joiners[0].stop()
	mount()
	joiners[0].start()
	c.want(0, "k", "acknowledged")
}

// The disks that a recovery left out return while the survivor is down.
func TestDisksFromBeforeARecoveryDoNotStartAlone(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	rollBack := c.foundAndBackUp()
	survivor := c.nodes[0]
	survivor.start()
	c.recover()
	c.writeShipped(0, "k", "recovered")
	survivor.stop()
	mount := survivor.backUp()
	rollBack()
	c.start(c.nodes...)
	survivor.wantStalled("have lost their logs")
	survivor.stop()
	mount()
	survivor.start()
	c.want(0, "k", "recovered")
}

func TestAColdStartNeedsOneVoterThatReachesTheBucket(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.foundAndBackUp()
	for _, n := range c.nodes {
		n.noBucket.Store(true)
	}
	c.start(c.nodes...)
	c.nodes[0].wantStalled("head in the bucket")
	c.nodes[2].noBucket.Store(false)
	c.want(0, "k", "old")
}

// An earlier version has moved the shard, so the bucket has no list, but it has an ownership record.
func TestOldDisksWaitUnderARecordThatTheyCannotHaveWritten(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{1, 3} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, replicas, 1, replicas)
			founders, joiners := outdateMemberList(c, 1)
			c.bucket.set(testHead{})
			c.bucket.recorded.Store(new("acknowledged"))
			c.start(founders...)
			founders[0].wantStalled("ownership record")
			c.wantNoLeader()
			c.start(joiners...)
			c.want(0, "k", "acknowledged")
		})
	}
}

// Two of the three voters lack the recorded commit, and the third has it only in its log.
func TestOneLogWithTheRecordedCommitLetsAShardStart(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.bucket.headless.Store(true)
	c.steadyLeaders()
	c.start(c.nodes...)
	c.write(0, "k", "old")
	c.awaitBalance(3)
	// The entry reaches no other replica, which leaves the logs as a crash just after a commit may.
	shard, guard := c.begin()
	lead := shard.(*testLead)
	c.isolate(raftPath, lead.node)
	lead.Commit(guard, put("k", "recorded"))
	c.stop(c.others(lead.node)...)
	lead.node.stop()
	c.bucket.recorded.Store(new("recorded"))
	c.isolate("")
	c.start(c.nodes...)
	c.want(0, "k", "recorded")
}

func TestRowsWithTheRecordedCommitLetAShardStart(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 1)
	c.bucket.headless.Store(true)
	c.shortLog()
	c.start(c.nodes...)
	c.write(0, "k", "recorded")
	for i := range 50 {
		c.write(0, "other", fmt.Sprint(i))
	}
	c.bucket.recorded.Store(new("recorded"))
	c.restart(c.nodes...)
	c.want(0, "k", "recorded")
}

// An earlier version has moved the shard while the bucket was down. So the bucket has no list, and its
// ownership record is from before the move.
func TestOldDisksStartNoSecondHistoryWithoutAStoredList(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 1)
	a := c.nodes[0]
	a.start()
	c.write(0, "k", "old")
	a.stop()
	rollBack := a.backUp()
	a.start()
	a.moveTo(c.addNode())
	c.write(0, "k", "acknowledged")
	c.stop(c.nodes...)
	rollBack()
	c.bucket.set(testHead{})
	c.bucket.recorded.Store(new("old"))
	c.bucket.unlisted.Store(true)

	a.start()
	a.wantStalled("may have moved")
	c.wantNoLeader()
}

// wantSilent checks that a recovery would ask the operator about exactly these nodes.
func (c *testCluster) wantSilent(nodes []*testNode) {
	c.Helper()
	plan, err := Operator{Node: c.up()[0].url, Repository: "test"}.Plan(c.Context(), Order{})
	if err != nil || len(plan) != 1 || !slices.Equal(plan[0].Silent, urlsOf(nodes)) {
		c.Fatalf("the plan is %+v (%v), and should name %v", plan, err, urlsOf(nodes))
	}
}

// A leader whose disk is nearly full can ship nothing, and its shard must still be able to move.
func TestAShardMovesFromAFullDiskThatCannotShip(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 1)
	a := c.nodes[0]
	a.start()
	c.writeShipped(0, "k", "old")
	a.noBucket.Store(true)
	a.free.Store(50)
	a.moveTo(c.addNode())
	c.want(0, "k", "old")
	c.writeShipped(0, "k", "on the new disk")
}

// The head lacks the promotion, so its only voter could start alone without the other's word.
func TestAVoterThatHasGoneBackFollowsANewOneThatHasNot(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 1)
	voter := c.nodes[0]
	voter.start()
	c.writeShipped(0, "k", "old")
	c.bucket.down.Store(true)
	resume := voter.hangLog()
	rollBack := voter.backUp()
	resume()
	joiner := c.addNode()
	joiner.start()
	voter.drain()
	c.awaitBalance(2)
	c.write(0, "k", "early")
	c.stop(voter, joiner)
	c.bucket.down.Store(false)
	rollBack()

	joiner.start()
	c.config.Join = []string{joiner.url}
	joiner.awaitState(cluster.Waiting)
	voter.start()
	c.want(0, "k", "early")
	voter.awaitRow("k", "early")
}

// removeWhileDown has a voter commit k=acknowledged, and then be replaced while it is down. All nodes
// are left stopped, and the second has a disk from before that write.
func removeWhileDown(c *testCluster) (removed, old, joiner *testNode) {
	removed = c.nodes[0]
	old = c.nodes[1]
	c.start(c.nodes...)
	c.write(0, "k", "old")
	old.awaitRow("k", "old")
	old.stop()
	rollBack := old.backUp()
	old.start()
	c.awaitBalance(3)
	c.write(0, "k", "acknowledged")
	removed.awaitRow("k", "acknowledged")
	removed.stop()
	joiner = c.addNode()
	joiner.start()
	c.eventually(func() error {
		_, err := old.engine.Load().SetNodeState(c.Context(), removed.url, cluster.Removed)
		return err
	})
	c.awaitBalance(3)
	c.awaitShippedVoters(c.others(removed)...)
	c.stop(c.nodes...)
	rollBack()
	return removed, old, joiner
}

func TestARemovedReplicaGoesOnceTheShardHasALeader(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	removed, old, joiner := removeWhileDown(c)
	c.start(old, joiner, removed)
	removed.wantStalled("was removed")
	c.nodes[2].start()
	c.want(0, "k", "acknowledged")
	c.eventually(func() error {
		if left, _ := filepath.Glob(filepath.Join(removed.dir, "shard-0", "*")); len(left) > 0 {
			return fmt.Errorf("%v is left", left)
		}
		return nil
	})
}
