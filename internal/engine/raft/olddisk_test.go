package raft

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
)

// No start skips the gate, because a node cannot tell a restart of its process from the return of
// an old disk, or of an old machine. Here A and B commit while C is cut off. Then A dies, B goes
// back to before the commit, and C, which has run on, is in reach again. It makes no difference
// whether the peers could remember that B has run since the copy of its disk was made.
func TestAnOldDiskWaitsBesideADeadNode(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(stoppedPeer *testNode){
		"the peers have kept running": nil,
		"the peers have restarted":    func(*testNode) {},
		"the peers have new disks":    (*testNode).wipe,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cl := newCluster(t, 3, 1, 3)
			a := cl.nodes[0]
			b := cl.nodes[1]
			c := cl.nodes[2]
			cl.start(a, b, c)
			cl.write(0, "k", "old")
			cl.awaitBalance(3)
			b.awaitRow("k", "old")
			b.stop()
			rollBack := b.backUp()
			b.start()
			cl.awaitBalance(3)
			if meanwhile != nil {
				for _, peer := range cl.others(b) {
					peer.stop()
					meanwhile(peer)
					peer.start()
					cl.awaitBalance(3)
				}
			}
			cl.isolate(raftPath, c)
			cl.write(0, "k", "acknowledged")
			cl.stop(a, b)
			rollBack()
			cl.isolate("")
			b.start()
			b.wantHeld(a)
			cl.wantNoLeader()
			a.start()
			cl.want(0, "k", "acknowledged")
		})
	}
}

// B and C go back together to how they had once stopped, so each agrees with all that the other
// remembers. Only A knows better, and it is down.
func TestTwoOldDisksThatAgreeWaitForTheThird(t *testing.T) {
	t.Parallel()
	cl := newCluster(t, 3, 1, 3)
	a := cl.nodes[0]
	b := cl.nodes[1]
	c := cl.nodes[2]
	cl.start(a, b, c)
	cl.write(0, "k", "old")
	cl.awaitBalance(3)
	b.awaitRow("k", "old")
	c.awaitRow("k", "old")
	cl.stop(b, c)
	rollBackB := b.backUp()
	rollBackC := c.backUp()
	cl.start(b, c)
	cl.awaitBalance(3)
	cl.write(0, "k", "acknowledged")
	a.awaitRow("k", "acknowledged")
	cl.stop(a, b, c)
	rollBackB()
	rollBackC()
	cl.start(b, c)
	b.wantHeld(a)
	c.wantHeld(a)
	cl.wantNoLeader()
	a.start()
	cl.want(0, "k", "acknowledged")
}

// The disk is current here, which the replica cannot know. It says how to end the wait, and that
// loses nothing.
func TestARestartBesideADeadNodeWaitsUntilAnEmptyNodeTakesItsPlace(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	restarted := c.nodes[0]
	dead := c.nodes[2]
	c.start(c.nodes...)
	c.awaitBalance(3)
	dead.stop()
	c.write(0, "k", "acknowledged")
	before, _ := c.begin()
	coldStart := before.ColdStart()

	c.restart(restarted)
	restarted.wantHeld(dead)
	why := restarted.hosted(0).Why
	if !strings.Contains(why, "empty dir") || !strings.Contains(why, "tidemark recover") {
		t.Errorf("the reason names no way out: %q", why)
	}
	dead.wipe()
	dead.start()
	c.want(0, "k", "acknowledged")
	after, _ := c.begin()
	if after.ColdStart() == coldStart {
		t.Error("no majority ran, and yet the start was not cold")
	}
}

func TestAReplicaThatRestartsBelowItsFloorWaitsAgain(t *testing.T) {
	t.Parallel()
	cl, a, b, c := oneSurvivor(t)
	cl.isolate(raftPath, a)
	cl.start(a, b, c)
	b.awaitState(cluster.Running)
	c.awaitState(cluster.Running)
	cl.stop(a, b, c)
	cl.start(b, c)
	b.wantHeld(a)
}

// wantHeld checks that the node's replica of shard 0 waits at the gate for another node.
func (n *testNode) wantHeld(absent *testNode) {
	n.c.Helper()
	n.c.eventually(func() error {
		status := n.hosted(0)
		if status.State == cluster.Running {
			n.c.Fatalf("the replica runs, although %s may have writes that it has forgotten", absent.url)
		}
		if !strings.Contains(status.Why, "waiting for "+absent.url) {
			return fmt.Errorf("the replica is %+v", status)
		}
		return nil
	})
}

// The shard is recovered while the survivor has an old copy of its disk.
func TestTheSurvivorsRealDiskReturnsAfterARecovery(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*testCluster){
		"beside a leader": func(*testCluster) {},
		"in a cold start": func(c *testCluster) { c.restart(c.nodes[1:]...) },
		"with no log":     func(c *testCluster) { c.nodes[0].spoil(0, "log/*.log", flipFirstBit) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 1, 3)
			survivor := c.nodes[0]
			c.start(c.nodes...)
			c.write(0, "k", "old")
			survivor.awaitRow("k", "old")
			survivor.stop()
			rollBack := survivor.backUp()
			survivor.start()
			for i := range 100 {
				c.write(0, "k", fmt.Sprint(i))
			}
			survivor.awaitRow("k", "99")
			c.stop(c.nodes...)
			mount := survivor.backUp()
			rollBack()
			survivor.start()
			c.recover()
			c.write(0, "k", "recovered")
			c.start(c.others(survivor)...)
			c.awaitBalance(3)
			c.awaitShippedVoters(c.nodes...) // a cold start asks the head's voters (G2)

			survivor.stop()
			mount()
			prepare(c)
			survivor.start()
			survivor.wantRebuilt("recovered")
		})
	}
}

// wantRebuilt checks that a node whose disk is from an abandoned history gets the shard's
// value of k, and really has what it acknowledges from then on.
func (n *testNode) wantRebuilt(value string) {
	c := n.c
	c.Helper()
	n.awaitRow("k", value)
	c.awaitBalance(3)
	c.isolate(raftPath, c.others(n)[0])
	c.write(0, "later", "acknowledged")
	n.awaitRow("later", "acknowledged")
	c.isolate("")
}

// awaitWhy waits until the node's replica of shard 0 gives this reason for not running.
func (n *testNode) awaitWhy(why string) {
	n.c.Helper()
	n.c.eventually(func() error {
		if status := n.hosted(0); !strings.Contains(status.Why, why) {
			return fmt.Errorf("the replica is %+v, and should say %q", status, why)
		}
		return nil
	})
}

// A and B commit while C is down. Then A and B both go back to before that commit, or B is emptied.
// The three disks are then just as after a power cut that came before the commit.
func TestOldDisksBesideAReplicaThatLagsLoseNoCommit(t *testing.T) {
	t.Parallel()
	for name, emptied := range map[string]bool{"two old disks": false, "an old and an empty disk": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 1, 3)
			a := c.nodes[0]
			b := c.nodes[1]
			c.start(c.nodes...)
			c.write(0, "k", "old")
			for _, n := range c.nodes {
				n.awaitRow("k", "old")
			}
			c.awaitBalance(3)
			c.stop(c.nodes...)
			rollBackA := a.backUp()
			rollBackB := b.backUp()
			c.start(c.nodes...)
			c.awaitBalance(3)
			c.nodes[2].stop()
			c.writeShipped(0, "k", "acknowledged")
			before, _ := c.begin()
			coldStart := before.ColdStart()
			c.stop(a, b)
			rollBackA()
			rollBackB()
			if emptied {
				b.wipe()
			}
			c.start(c.nodes...)
			a.wantStalled("the bucket has entry")
			c.recover()
			after, _ := c.begin()
			if after.ColdStart() == coldStart {
				t.Error("the start was not cold, so the catalog would not check the bucket, and would go on deleting")
			}
			if got := c.read(0, "k"); got != "acknowledged" {
				t.Errorf("the shard serves k=%q", got)
			}
		})
	}
}

// The shard is recovered on A, and after A's death on the others, which have not heard of that. A's log
// is the longer, and its return must not undo the second recovery.
func TestTheLaterOfTwoRecoveriesHolds(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	a := c.nodes[0]
	c.foundAndBackUp()
	a.start()
	c.recover()
	c.writeShipped(0, "first", "acknowledged")
	c.writeMany("other")
	a.stop()
	c.start(c.others(a)...)
	c.recover()
	c.writeShipped(0, "k", "second")
	a.start()
	a.wantRebuilt("second")
	c.want(0, "first", "acknowledged")
}

// The head lacks the third voter's promotion, and one of its two voters loses its disk. The other is no
// majority of those, but it is one of the three, together with the new voter (G2).
func TestADiskThatIsLostBeforeAPromotionIsShippedNeedsNoOperator(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	lost, second, third := c.nodes[0], c.nodes[1], c.nodes[2]
	c.foundAndBackUp()
	lost.start()
	c.recover()
	second.start()
	c.awaitBalance(2)
	c.writeShipped(0, "k", "shipped")
	c.bucket.down.Store(true)
	third.start()
	c.awaitBalance(3)
	c.isolate(raftPath, second)
	c.write(0, "early", "acknowledged")
	third.awaitRow("early", "acknowledged")
	c.stop(c.nodes...)
	c.bucket.down.Store(false)
	c.awaitShippedVoters(lost, second)
	lost.wipe()
	c.isolate("")
	c.start(c.nodes...)
	c.want(0, "early", "acknowledged")
	lost.wantRebuilt("shipped")
}
