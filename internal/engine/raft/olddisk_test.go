package raft

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/lab/knownbug"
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
			cl.wantEra(false)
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
	cl.wantEra(false)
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

// A disk from before a forced start has commits of another history. If it ran, it would acknowledge
// entries up to its own commit index without having them.
func TestDisksThatReturnAfterAForcedStartAreKeptAndRebuilt(t *testing.T) {
	t.Parallel()
	for _, returning := range []int{1, 2} {
		t.Run(fmt.Sprint(returning, "disks"), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 1, 3)
			mounts := bootWithoutVolumes(c, 100)
			c.forceStart()
			c.write(0, "k", "forced")
			c.awaitBalance(3)
			c.stop(c.nodes[:returning]...)
			for _, mount := range mounts[:returning] {
				mount()
			}
			c.start(c.nodes[:returning]...)
			if returning == 2 { // the new history has lost two disks in its turn
				c.nodes[0].awaitWhy(errLogsLost.Error())
				c.forceStart()
			}
			for _, n := range c.nodes[:returning] {
				n.wantRebuiltAndKept("forced")
			}
		})
	}
}

// The start is forced from an old copy of the survivor's disk. Its real disk has the same replica.
func TestTheSurvivorsRealDiskReturnsAfterAForcedStart(t *testing.T) {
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
			c.forceStart()
			c.write(0, "k", "forced")
			c.start(c.others(survivor)...)
			c.awaitBalance(3)

			survivor.stop()
			mount()
			prepare(c)
			survivor.start()
			survivor.wantRebuiltAndKept("forced")
		})
	}
}

// forceTwice forces the start from A, and after A's death from B, which has not heard of that. A's
// log is the longer, so its member list has the higher version. A is down at the end. The first
// starts, as many as unclaimed says, are made as by an earlier version.
func forceTwice(c *testCluster, unclaimed int) (a *testNode) {
	a = c.nodes[0]
	c.start(c.nodes...)
	c.write(0, "k", "old")
	c.awaitBalance(3)
	c.stop(c.nodes...)
	rollBackB := c.nodes[1].backUp()
	rollBackC := c.nodes[2].backUp()
	c.start(c.nodes...)
	for i := range 200 {
		c.write(0, "k", fmt.Sprint(i))
	}
	a.awaitRow("k", "199")
	c.stop(c.others(a)...)
	c.noClaims.Store(unclaimed > 0)
	c.forceStart()
	c.write(0, "k", "first")
	a.stop()

	rollBackB()
	rollBackC()
	c.start(c.others(a)...)
	c.noClaims.Store(unclaimed > 1)
	c.forceStart()
	c.write(0, "k", "second")
	return a
}

// The second forced start has given up A, so A's return must not undo it.
func TestTheLaterOfTwoForcedStartsHolds(t *testing.T) {
	t.Parallel()
	for name, unclaimed := range map[string]int{"both are claimed": 0, "an earlier version made the first": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 1, 3)
			a := forceTwice(c, unclaimed)
			a.start()
			c.awaitBalance(3)
			c.want(0, "k", "second")
			a.wantRebuiltAndKept("second")
		})
	}
}

// Only the bucket can tell whether an absent node was forced to start before.
func TestNoStartIsForcedWithoutTheBucket(t *testing.T) {
	t.Parallel()
	c, _, b, _ := oneSurvivor(t)
	c.bucketDown.Store(true)
	b.start()
	b.wantStalled("waiting for")
	c.eventually(func() error {
		status, err := StatusOf(c.Context(), nil, b.url)
		if err != nil || len(status.Stalled) == 0 {
			return fmt.Errorf("the status is %+v, %v", status, err)
		}
		err = Force(c.Context(), nil, status.Repository, status.Stalled[0])
		if err == nil {
			t.Fatal("the start was forced with no claim")
		}
		if !strings.Contains(err.Error(), "bucket") {
			return err
		}
		return nil
	})
	c.wantNoLeader()
	c.bucketDown.Store(false)
	c.forceStart()
	c.want(0, "k", "old")
}

// Nothing tells which of these came later. Either history may win, but the files of the other must be kept.
func TestTwoForcedStartsByAnEarlierVersionDeleteNoHistory(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	a := forceTwice(c, 2)
	a.start()
	c.awaitBalance(3)
	for _, n := range c.nodes {
		kept, _ := filepath.Glob(filepath.Join(n.dir, "shard-0", "given-up-*"))
		for _, dir := range kept {
			var term uint64
			_, err := fmt.Sscanf(filepath.Base(dir), "given-up-%d", &term)
			c.must(err)
			if cluster.Forced(term) > 0 {
				return
			}
		}
	}
	t.Errorf("the shard has k=%q, and no node has kept the other history", c.read(0, "k"))
}

// wantRebuiltAndKept checks that a node whose disk is from an abandoned history gets the shard's
// value of k, really has what it acknowledges from then on, and keeps its old files.
func (n *testNode) wantRebuiltAndKept(value string) {
	c := n.c
	c.Helper()
	n.awaitRow("k", value)
	c.awaitBalance(3)
	c.isolate(raftPath, c.others(n)[0])
	c.write(0, "later", "acknowledged")
	n.awaitRow("later", "acknowledged")
	c.isolate("")
	kept, _ := filepath.Glob(filepath.Join(n.dir, "shard-0", "given-up-*", "rows"))
	if len(kept) != 1 {
		c.Errorf("%s has kept %v of the writes that were given up", n.url, kept)
	}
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
			bug := knownbug.Open(t, "all-disks-old")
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
			c.write(0, "k", "acknowledged")
			before, _ := c.begin()
			coldStart := before.ColdStart()
			c.stop(a, b)
			rollBackA()
			rollBackB()
			if emptied {
				b.wipe()
			}
			c.start(c.nodes...)
			after, _ := c.begin()
			if after.ColdStart() == coldStart {
				t.Error("the start was not cold, so the catalog would not check the bucket, and would go on deleting")
			}
			if got := c.read(0, "k"); got != "acknowledged" {
				bug.Errorf("the shard serves k=%q", got)
			}
		})
	}
}
