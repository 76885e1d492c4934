package raft

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
)

// ticketsOnly returns a running cluster whose heads have a clear flag for others.
func ticketsOnly(t *testing.T, nodes int) *testCluster {
	c := newCluster(t, nodes, 1, nodes)
	c.bucket.onlyTickets.Store(true)
	c.start(c.nodes...)
	c.awaitBalance(nodes)
	c.writeShipped(0, "k", "shipped")
	return c
}

func TestARestartBesideADeadNodeRegroupsAndLosesNoCommit(t *testing.T) {
	t.Parallel()
	c := ticketsOnly(t, 3)
	restarted, lagging, dead := c.nodes[0], c.nodes[1], c.nodes[2]
	c.isolate(raftPath, lagging)
	c.write(0, "k", "early")
	c.stop(restarted, dead)
	c.isolate("")
	c.bucket.losesReply.Store(true)
	restarted.start()
	c.want(0, "k", "early")
	if lead, _ := c.begin(); lead.KeptSince() != 0 {
		t.Error("a process that has restarted vouches for its log")
	}
	c.write(0, "later", "v")
	dead.start()
	dead.awaitRow("later", "v")
	if refill := dead.hosted(0).Refill; cluster.Group(refill.Term) == dead.hosted(0).Group {
		t.Error("a replica that had no other commits than its shard's was rebuilt")
	}
}

func TestAFinalHeadLetsAMajorityStartDespiteOthers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.foundAndBackUp()
	final := c.bucket.get(0)
	final.head.Final = true
	c.bucket.set(final)
	c.start(c.nodes[:2]...)
	c.want(0, "k", "old")
}

func TestAnEmptyDiskBesideADeadNodeWaitsEvenWithAClearFlag(t *testing.T) {
	t.Parallel()
	c := ticketsOnly(t, 3)
	emptied, lagging, dead := c.nodes[0], c.nodes[1], c.nodes[2]
	lagging.awaitRow("k", "shipped")
	c.bucket.down.Store(true)
	c.isolate(raftPath, lagging)
	c.write(0, "k", "early")
	c.stop(emptied, dead)
	c.isolate("")
	c.bucket.down.Store(false)
	emptied.wipe()
	emptied.start()
	emptied.wantHeld(dead)
	dead.start()
	c.want(0, "k", "early")
}

// oldBesideDead has two nodes write k=new while the third is cut off. Then one dies, and the other
// restarts on a disk from before the write.
func oldBesideDead(c *testCluster, shipped bool) (old, dead *testNode) {
	old, dead = c.nodes[0], c.nodes[2]
	rollBack := c.backUpRunning(old)
	c.writeShipped(0, "last", "shipped")
	c.bucket.down.Store(!shipped)
	c.write(0, "last", "everywhere")
	c.nodes[1].awaitRow("last", "everywhere")
	c.isolate(raftPath, c.nodes[1])
	for range 5 {
		c.write(0, "k", "new")
	}
	if shipped {
		c.writeShipped(0, "k", "new")
	}
	dead.awaitRow("k", "new")
	c.stop(old, dead)
	c.isolate("")
	c.bucket.down.Store(false)
	rollBack()
	old.start()
	return old, dead
}

func TestAnOldDiskBesideADeadNodeLosesNothingThatIsShipped(t *testing.T) {
	t.Parallel()
	c := ticketsOnly(t, 3)
	old, dead := oldBesideDead(c, true)
	old.wantHeld(dead)
	c.wantNoLeader()
	dead.start()
	c.want(0, "k", "new")
}

// The new group's log grows past the dead node's, so only the terms tell the two apart.
func TestAReplicaWithCommitsThatItsShardGaveUpIsRebuilt(t *testing.T) {
	t.Parallel()
	c := ticketsOnly(t, 3)
	_, dead := oldBesideDead(c, false)
	c.want(0, "k", "shipped")
	c.writeMany("other")
	dead.start()
	c.eventually(func() error {
		if failure := dead.engine.Load().supervisor(0).failure.Load(); failure != nil {
			t.Fatalf("it has followed the new leader on its old files: %v", *failure)
		}
		if status := dead.hosted(0); cluster.Group(status.Refill.Term) != status.Group || status.Group < 2 {
			return fmt.Errorf("it has not dropped its files: %+v", status)
		}
		return nil
	})
	dead.wantRebuilt("shipped")
}

func TestAReplicaTakesNothingFromAnotherGroup(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.steadyLeaders()
	c.start(c.nodes...)
	c.awaitBalance(3)
	r := c.nodes[0].engine.Load().running(0)
	term, from := cluster.FirstTerm(r.group+1)+1, c.nodes[1].hosted(0).ID
	r.receiveHeartbeat(heartbeat{from: from, to: r.id, term: term, fromLeader: true}, nil)
	r.receive(&pb.Message{Type: pb.MsgApp.Enum(), From: &from, To: &r.id, Term: &term})
	if now := r.log.Status().Term; now >= term {
		t.Errorf("it has entered term %d without a pass", now)
	}
}

// The copy has the same addresses as its original, on another network. It is made from the latest
// disk, and the original is idle, so only the question can tell the two apart.
func TestACopyDoesNotDeposeItsOriginal(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 1)
	original := c.nodes[0]
	original.start()
	c.writeShipped(0, "k", "original")
	copied := &testNode{c: c, url: original.url, dir: filepath.Join(t.TempDir(), "engine")}
	c.eventually(func() error {
		defer original.hangLog()()
		copied.wipe()
		return os.CopyFS(copied.dir, os.DirFS(original.dir))
	})
	c.pollEvery = time.Second
	copied.free.Store(1000)
	copied.start()
	defer copied.stop()
	c.eventually(func() error {
		if c.bucket.claims.Load() > 0 {
			t.Fatal("the copy has claimed the head")
		}
		if status := copied.hosted(0); !status.Stuck {
			return fmt.Errorf("the copy is %+v", status)
		}
		return nil
	})
	c.writeShipped(0, "k", "still the original")
}

// The node that made the claim has gone before it could tell anybody.
func TestALeaderWhoseHeadWasClaimedRegroups(t *testing.T) {
	t.Parallel()
	c := ticketsOnly(t, 3)
	c.write(0, "k", "early")
	var claimed testHead
	c.eventually(func() error {
		claimed = c.bucket.get(0)
		claimed.head.Group++
		return c.bucket.replace(0, claimed)
	})
	c.writeShipped(0, "later", "v")
	c.want(0, "k", "early")
	if lead, _ := c.begin(); c.bucket.get(0).head.Group <= claimed.head.Group || lead.KeptSince() != 0 {
		t.Errorf("the head is %+v, and KeptSince is %d", c.bucket.get(0).head, lead.KeptSince())
	}
}

func TestVotersChangeOnlyOnceWhileTheBucketIsDown(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.start(c.nodes...)
	c.awaitBalance(3)
	c.writeShipped(0, "k", "old")
	c.bucket.down.Store(true)

	// A restart and a drain hold up no commit meanwhile.
	c.restart(c.nodes[1])
	c.awaitBalance(3)
	joiner := c.addNode()
	joiner.start()
	c.nodes[0].drain()
	c.awaitBalance(4)
	time.Sleep(4 * planEvery)
	c.write(0, "k", "new")
	if voters := joiner.engine.Load().peers.Members()[0].Voters; len(voters) != 4 {
		t.Fatalf("the voters are %v, and the head has %v", voters, c.bucket.get(0).head.Members.Voters)
	}

	c.bucket.down.Store(false)
	c.awaitShippedVoters(c.others(c.nodes[0])...)
	c.want(0, "k", "new")
}

// The shard needs the new voter for a majority, and the head does not have it.
func TestACrashBeforeAPromotionIsShippedNeedsNoOperator(t *testing.T) {
	t.Parallel()
	for name, founders := range map[string]int{"the only replica moves": 1, "a dead replica is replaced": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := ticketsOnly(t, founders)
			c.bucket.down.Store(true)
			joiner := c.addNode()
			joiner.start()
			c.nodes[0].drain()
			c.awaitBalance(founders + 1)
			c.write(0, "k", "early")
			c.stop(c.nodes...)
			c.bucket.down.Store(false)
			c.awaitShippedVoters(c.others(joiner)...)
			c.start(c.nodes[founders/3:]...)
			c.want(0, "k", "early")
			c.writeShipped(0, "k", "later")
		})
	}
}

// The flag for others is set, and the head still has the voter that is gone. Of those that remain, one never
// stops but lacks the last commit, and one comes back on a disk from before the removal.
func TestACrashBeforeARemovalIsShippedNeedsNoOperator(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 1, 4)
	lagging, old, sound, removed := c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[3]
	c.start(c.nodes...)
	c.awaitBalance(4)
	rollBack := c.backUpRunning(old)
	c.writeShipped(0, "k", "shipped")
	c.bucket.down.Store(true)
	removed.drain()
	c.eventually(func() error {
		if members := sound.engine.Load().peers.Members()[0]; members.At(removed.url) != 0 {
			return fmt.Errorf("the members are %+v", members)
		}
		return nil
	})
	removed.stop()
	c.awaitBalance(3)
	c.isolate(raftPath, lagging)
	c.write(0, "k", "early")
	c.stop(old, sound)
	c.isolate("")
	c.bucket.down.Store(false)
	c.awaitShippedVoters(c.nodes...)

	rollBack()
	c.start(old, sound)
	c.want(0, "k", "early")
	c.awaitShippedVoters(lagging, old, sound)

	removed.start()
	c.eventually(func() error {
		if status := removed.hosted(0); status.ID != 0 {
			return fmt.Errorf("the removed replica is %+v", status)
		}
		return nil
	})
	c.writeShipped(0, "later", "v")
	c.want(0, "k", "early")
}

// Each disk is as a crash leaves it after one step of a rebuild. The power then fails everywhere.
func TestACrashDuringARebuildLosesNothing(t *testing.T) {
	t.Parallel()
	for name, dir := range map[string]string{"partly sent": "rows.partial", "whole": "rows.whole", "in place, before the log": "rows"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := ticketsOnly(t, 3)
			rebuilt, lagging, source := c.nodes[0], c.nodes[1], c.nodes[2]
			rollBack := c.backUpRunning(rebuilt)
			c.bucket.down.Store(true)
			c.write(0, "last", "everywhere")
			lagging.awaitRow("last", "everywhere")
			c.isolate(raftPath, lagging)
			c.write(0, "k", "early")
			source.awaitRow("k", "early")
			c.stop(c.nodes...)
			c.isolate("")
			c.bucket.down.Store(false)
			rollBack()
			c.must(os.RemoveAll(filepath.Join(rebuilt.replicaPath(), dir)))
			c.must(os.CopyFS(filepath.Join(rebuilt.replicaPath(), dir), os.DirFS(filepath.Join(source.replicaPath(), "rows"))))
			if dir == "rows.partial" {
				c.start(rebuilt, source)
				c.want(0, "k", "early")
				lagging.start()
			} else { // its rows have a commit that no log in reach has
				c.start(rebuilt, lagging)
				rebuilt.wantHeld(source)
				source.start()
			}
			c.want(0, "k", "early")
			rebuilt.wantRebuilt("early")
		})
	}
}

func (n *testNode) replicaPath() string {
	paths, err := filepath.Glob(filepath.Join(n.dir, "shard-0", "replica-*"))
	if err != nil || len(paths) != 1 {
		n.c.Fatalf("%s has the replicas %v (%v)", n.url, paths, err)
	}
	return paths[0]
}
