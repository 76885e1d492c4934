package raft

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
)

// No start skips the gate, because a node cannot tell a restart of its process from the return of
// an old disk, or of an old machine. Here A and B commit while C is cut off. Then A dies, B goes
// back to before the commit, and C, which has run all along, is in reach again.
func TestAnOldDiskWaitsBesideADeadNode(t *testing.T) {
	t.Parallel()
	cl := newCluster(t, 3, 1, 3)
	a := cl.nodes[0]
	b := cl.nodes[1]
	c := cl.nodes[2]
	cl.start(a, b, c)
	cl.write(0, "k", "old")
	b.awaitRow("k", "old")
	b.stop()
	rollBack := b.backUp()
	b.start()
	cl.awaitBalance(3)
	cl.isolate(raftPath, c)
	cl.write(0, "k", "acknowledged")
	cl.stop(a, b)
	rollBack()
	cl.isolate("")
	b.start()
	b.wantHeld(a)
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
	if !strings.Contains(why, "empty dir") || !strings.Contains(why, "tidemark force-start") {
		t.Errorf("the reason names no way out: %q", why)
	}
	dead.wipe()
	dead.start()
	c.want(0, "k", "acknowledged")
	c.wantEra(false)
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
