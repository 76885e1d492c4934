package raft

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/ids"
)

func TestJoinReplaceAndAddShards(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 2, 3)
	c.shortLog()
	c.config.ReplaceAfter = 2 * time.Second
	c.start(c.nodes...)
	for id := range ids.Shard(2) {
		c.write(id, "k", "v")
	}
	c.addNode().start()
	c.awaitBalance(3)

	c.nodes[0].stop()
	c.awaitBalance(3)

	// The replicas that joined restart, and new shards do without the lost founder.
	rest := c.up()
	c.awaitShippedVoters(rest...) // a cold start asks the head's voters (G2)
	c.stop(rest...)
	c.config.Shards = 3
	c.start(rest...)
	c.write(2, "k", "v")
	c.awaitBalance(3)
	for id := range ids.Shard(3) {
		c.want(id, "k", "v")
	}
}

func TestOneReplicaMovesToANewNode(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2, 1)
	c.start(c.nodes...)
	c.write(0, "k", "v")
	c.write(1, "k", "v")
	c.addNode().start()
	c.awaitBalance(1)
	c.stop(c.nodes...)
	c.start(c.nodes...)
	c.want(0, "k", "v")
	c.want(1, "k", "v")
}

func TestARebuildThatIsCutShortStartsOver(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	value := noise(200 << 10)
	c.shortLog()
	c.tuning.rebuildRate = 1 << 20
	c.start(c.nodes...)
	n := c.others(c.write(0, "first", "v"))[0]
	n.awaitRow("first", "v")
	n.stop()
	for i := range 15 {
		c.write(0, fmt.Sprint("k", i), value)
		time.Sleep(tick / 2) // lets the log be cut
	}
	n.start()
	n.awaitRebuild()
	n.stop()
	n.start()
	// The others write all the while, and would cut the log under the rebuild.
	for i := 0; !n.hosted(0).Ready; i++ {
		c.write(0, "busy", fmt.Sprint(i))
		if i == 3000 {
			t.Fatal("the replica never catches up")
		}
		time.Sleep(tick / 5)
	}
	n.awaitRow("k14", value)
	n.awaitRow("first", "v")
}

func TestTheLogIsBounded(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 1)
	value := noise(100 << 10)
	c.tuning.checkpointBytes = 200 << 10
	c.bucket.eager.Store(true)
	c.start(c.nodes...)
	n := c.write(0, "first", "v")
	c.eventually(func() error {
		c.write(0, "k", value)
		first, err := n.engine.Load().running(0).log.FirstIndex()
		c.must(err)
		if first < 20 {
			return fmt.Errorf("the log has the entries from %d on", first)
		}
		if oldest, _ := filepath.Glob(filepath.Join(n.dir, "shard-0", "*", "log", "0000000000000000.log")); len(oldest) > 0 {
			return fmt.Errorf("%s is still there", oldest)
		}
		return nil
	})
	n.stop()
	n.start()
	c.want(0, "first", "v")
}

func TestTheLastFounderIsRemoved(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2, 1)
	founder := c.nodes[0]
	transferTarget := c.addNode()
	c.start(founder)
	c.write(0, "k", "v")
	c.write(1, "k", "v")
	if _, err := founder.engine.Load().SetNodeState(t.Context(), founder.url, cluster.Draining); err == nil {
		t.Error("the only node may drain")
	}
	transferTarget.start()
	c.eventually(func() error {
		shards, err := transferTarget.engine.Load().SetNodeState(t.Context(), founder.url, cluster.Removed)
		if leader := transferTarget.engine.Load().Leader(0); leader != transferTarget.url || len(shards) > 0 {
			return fmt.Errorf("%q leads, and the founder has %v: %v", leader, shards, err)
		}
		return err
	})

	// The order outlasts a restart, and reaches a node that never met the founder.
	c.stop(founder, transferTarget)
	transferTarget.start()
	c.config.Join = []string{transferTarget.url}
	late := c.addNode()
	late.start()
	c.awaitBalance(1)
	if nodes := late.engine.Load().Nodes(); len(nodes) != 2 || slices.Contains(nodes, founder.url) {
		t.Errorf("the nodes are %v", nodes)
	}
	c.want(0, "k", "v")
	c.want(1, "k", "v")
}

// The operator deletes a node's dir once its removal is complete. The node that is asked here has
// been cut off, and has not heard that its own replica was rebuilt on the one that is to be removed.
func TestANodeThatIsCutOffConfirmsNoRemoval(t *testing.T) {
	t.Parallel()
	c := withASpare(t)
	cutOff := c.nodes[2]
	spare := c.nodes[3]
	c.isolate("/", cutOff)
	cutOff.awaitReplacement()
	left, err := cutOff.engine.Load().SetNodeState(t.Context(), spare.url, cluster.Removed)
	if err == nil && len(left) == 0 {
		t.Fatal("the removal is reported as complete, and the node is one of the shard's three voters")
	}
}

// A rolling restart goes on when a node says that it is back. This one is not among the founders of
// the only shard, so until it hears from a peer, it knows of no replica of its own.
func TestANodeWithANewDiskIsNotBackBeforeItHasHeardOfItsReplica(t *testing.T) {
	t.Parallel()
	c := withASpare(t)
	c.nodes[2].stop()
	n := c.nodes[3]
	n.awaitRow("k", "v")
	c.awaitBalance(3)
	n.stop()
	n.wipe()
	c.isolate("/", n)
	n.start()
	if n.engine.Load().Rejoined() == nil {
		t.Fatal("the node says that its replicas are back, and its replica is empty")
	}
	c.isolate("")
	c.eventually(n.engine.Load().Rejoined)
	if n.hosted(0).Log.Index == 0 {
		t.Error("the node is back with an empty replica")
	}
}

// A recovery leaves such a node: dead, no founder, and on no shard's list.
func TestANewNodeHearsOfADeadOne(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 1)
	founder := c.nodes[0]
	dead := c.addNode()
	late := c.addNode()
	c.start(founder, dead)
	c.awaitBalance(1)
	dead.stop()
	c.eventually(func() error {
		if founder.engine.Load().View().Nodes[dead.url].Silent == 0 {
			return errors.New("the founder has not missed it")
		}
		return nil
	})
	late.start()
	c.eventually(func() error {
		_, err := late.engine.Load().SetNodeState(t.Context(), dead.url, cluster.Removed)
		return err
	})
	c.awaitForgotten(dead)
}

func TestNodesDoNotRemindEachOtherOfADeadOneForEver(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 1)
	c.config.ReplaceAfter = 3 * time.Second
	dead := c.addNode()
	c.start(c.nodes...)
	c.awaitBalance(1)
	dead.stop()
	time.Sleep(c.config.ReplaceAfter / 2)
	c.addNode().start()
	c.awaitForgotten(dead)
}

func (c *testCluster) awaitForgotten(dead *testNode) {
	c.Helper()
	c.eventually(func() error {
		for _, n := range c.up() {
			if _, known := n.engine.Load().View().Nodes[dead.url]; known {
				return fmt.Errorf("%s still knows the dead node", n.url)
			}
		}
		return nil
	})
}

func TestNoHandoverToAReplicaThatHasFallenSilent(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.start(c.nodes...)
	c.awaitBalance(3)
	leader := c.write(0, "k", "v")
	transferTarget := c.others(leader)[0]
	c.isolate(raftPath, transferTarget) // by gossip it stays alive
	time.Sleep(2 * targetHeard)
	st := leaderController{replica: leader.engine.Load().running(0)}
	if st.handOver(&shard{}, transferTarget.url, resignRetry, "a test") {
		t.Error("the lead was offered to it")
	}
}

func TestALeaderThatIsElectedAgainDoesNotRepeatItsHandoverForBalance(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.start(c.nodes...)
	c.awaitBalance(3)
	var st leaderController
	// Each call is made as if in a new term of the present leader.
	balance := func() bool {
		leader := c.write(0, "k", "v")
		st.replica = leader.engine.Load().running(0)
		return st.balance(&shard{began: time.Now()}, c.others(leader)[0].url)
	}
	c.eventually(func() error {
		handingOver := balance()
		if !handingOver {
			return errors.New("the first handover has not begun")
		}
		return nil
	})
	first := st.handedOver
	for range 20 {
		balance()
		if gap := st.handedOver.Sub(first); gap > 0 && gap < balanceRetry {
			t.Fatalf("it handed over again after %v", gap)
		}
	}
}

func TestTheLeaderDiesAsARemovalCommits(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.start(c.nodes...)
	c.awaitBalance(3)
	leaving := c.others(c.write(0, "k", "v"))[0]
	c.addNode().start()
	// Only gossip gets out, unless the next heartbeat beats the cut.
	cut := make(chan *testNode, 1)
	var first sync.Once
	for _, n := range c.others(leaving) {
		e := n.engine.Load()
		go func() {
			for t.Context().Err() == nil {
				changed := e.peers.Changed()
				if members := e.peers.Members()[0]; members.Version > 0 && members.At(leaving.url) == 0 {
					if r := e.running(0); r != nil && r.leading.Load() != nil {
						first.Do(func() { r.stopRaft(); cut <- n })
						return
					}
				}
				pause(t.Context(), changed)
			}
		}()
	}
	c.eventually(func() error {
		shards, err := leaving.engine.Load().SetNodeState(t.Context(), leaving.url, cluster.Draining)
		if len(shards) > 0 || len(cut) == 0 {
			return fmt.Errorf("the node still has %v (%v)", shards, err)
		}
		return nil
	})
	(<-cut).stop()
	c.want(0, "k", "v")
}
