package raft

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
)

// withMarks starts a shard on three nodes whose restarts are of the process only.
func withMarks(t *testing.T) *testCluster {
	c := newCluster(t, 3, 1, 3)
	c.keepMarks = true
	c.start(c.nodes...)
	c.awaitBalance(3)
	return c
}

func TestARestartBesideADeadNodeIsAColdStartThatGoesOn(t *testing.T) {
	t.Parallel()
	c := withMarks(t)
	c.nodes[2].stop()
	for _, restarted := range [][]*testNode{c.nodes[:1], c.nodes[1:2], c.nodes[:2]} {
		c.write(0, "k", restarted[0].url)
		before, _ := c.begin()
		coldStart := before.ColdStart()
		c.restart(restarted...)
		c.want(0, "k", restarted[0].url)
		if after, _ := c.begin(); after.ColdStart() == coldStart {
			t.Fatal("no majority ran, and yet the start was not cold")
		}
	}
	c.wantEra(false)
}

func TestARestartedFollowerKeepsItsLeader(t *testing.T) {
	t.Parallel()
	c := withMarks(t)
	follower := c.others(c.write(0, "k", "old"))[0]
	follower.stop()
	c.write(0, "k", "new")
	// The gate would have it ask the leader to step down.
	c.isolate(confirmQuorumPath, follower)
	follower.start()
	follower.awaitRow("k", "new")
	if floor := follower.engine.Load().running(0).log.Floor(); floor.Index > uint64(len(c.nodes)) {
		t.Errorf("it has mustered, and has the floor %v", floor)
	}
}

// wantTheGate has A and B commit while C is cut off. Then A dies, B goes back to
// before the commit, and C is in reach again. prepare returns how B goes back.
func wantTheGate(t *testing.T, prepare func(b *testNode) (goBack func())) {
	cl := withMarks(t)
	a := cl.nodes[0]
	b := cl.nodes[1]
	c := cl.nodes[2]
	cl.write(0, "k", "old")
	b.awaitRow("k", "old")
	b.stop()
	goBack := prepare(b)
	b.start()
	cl.awaitBalance(3)
	cl.isolate(raftPath, c)
	cl.write(0, "k", "acknowledged")
	cl.stop(a, b)
	goBack()
	cl.isolate("")
	b.start()
	b.wantHeld(a, "an old disk has resumed")
	a.start()
	cl.want(0, "k", "acknowledged")
}

func TestAnOldDiskDoesNotResume(t *testing.T) {
	t.Parallel()
	wantTheGate(t, (*testNode).backUp)
}

// The first machine still has the node's old disk, and marks that agree with it.
func TestANodeThatHasRunOnAnotherMachineDoesNotResume(t *testing.T) {
	t.Parallel()
	wantTheGate(t, func(b *testNode) func() {
		rollBack := b.backUp()
		firstMachine := b.memory
		b.reboot()
		return func() {
			rollBack()
			b.memory = firstMachine
		}
	})
}

// A backup of the whole machine has the tmpfs too, so its marks agree with its disk.
func TestMarksFromABackupDoNotResume(t *testing.T) {
	t.Parallel()
	wantTheGate(t, func(b *testNode) func() {
		rollBack := b.backUp()
		saved := t.TempDir()
		copyTree(t, b.memory, saved)
		return func() {
			rollBack()
			copyTree(t, saved, b.memory)
		}
	})
}

func copyTree(t *testing.T, from, to string) {
	t.Helper()
	output, err := exec.Command("cp", "-a", from+"/.", to).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, output)
	}
}

func TestAReplicaBelowItsFloorDoesNotResume(t *testing.T) {
	t.Parallel()
	cl, a, b, c := oneSurvivor(t)
	cl.keepMarks = true
	cl.isolate(raftPath, a)
	cl.start(a, b, c)
	b.awaitState(cluster.Running)
	c.awaitState(cluster.Running)
	cl.stop(a, b, c)
	cl.start(b, c)
	b.wantHeld(a, "it has resumed below its floor")
}

// wantHeld checks that the node's replica of shard 0 waits at the gate for another node.
func (n *testNode) wantHeld(absent *testNode, complaint string) {
	n.c.Helper()
	n.c.eventually(func() error {
		status := n.hosted(0)
		if status.State == cluster.Running {
			n.c.Fatal(complaint)
		}
		if !strings.Contains(status.Why, "waiting for "+absent.url) {
			return fmt.Errorf("the replica is %+v", status)
		}
		return nil
	})
}
