package raft

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
)

// forceFrom waits until a forced start would begin from this node's log, and carries it out.
func (c *testCluster) forceFrom(survivor *testNode) {
	c.Helper()
	c.eventually(func() error {
		status, err := StatusOf(c.Context(), nil, c.up()[0].url)
		if err != nil || len(status.Stalled) == 0 || status.Stalled[0].Survivor != survivor.url {
			return fmt.Errorf("the operator is offered %+v (%v), want a start from %s", status.Stalled, err, survivor.url)
		}
		return Force(c.Context(), nil, status.Repository, status.Stalled[0])
	})
}

// outageWithLearner commits k=acknowledged while the first of three voters is down. Its replacement
// catches up, and gets no vote because the bucket is down. Then the other two voters are lost.
func outageWithLearner(c *testCluster) (lagging, learner *testNode) {
	lagging = c.nodes[0]
	voters := c.others(lagging)
	c.start(c.nodes...)
	c.write(0, "k", "old")
	c.awaitBalance(3)
	lagging.awaitRow("k", "old")
	lagging.stop()
	for i := range 20 {
		c.write(0, "other", fmt.Sprint(i))
	}
	c.bucketDown.Store(true)
	learner = c.addNode()
	learner.start()
	c.eventually(func() error {
		_, err := voters[0].engine.Load().SetNodeState(c.Context(), lagging.url, cluster.Removed)
		return err
	})
	learner.awaitLearner()
	c.write(0, "k", "acknowledged")
	learner.awaitRow("k", "acknowledged")
	c.stop(voters...)
	c.bucketDown.Store(false)
	return lagging, learner
}

func TestAForcedStartCanBeginFromALearner(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ alone, restarted, rebuilt bool }{
		"beside a voter that lags": {},
		"alone":                    {alone: true},
		"after a restart":          {restarted: true},
		"that was sent the rows":   {rebuilt: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 1, 3)
			if test.rebuilt {
				c.shortLog()
			}
			lagging, learner := outageWithLearner(c)
			if test.restarted {
				c.restart(learner)
			}
			if !test.alone {
				lagging.start()
			}
			c.forceFrom(learner)
			c.want(0, "k", "acknowledged")
			c.wantEra(true)

			c.restart(learner)
			c.write(0, "later", "v")
			for _, n := range c.nodes[1:3] {
				n.start()
				n.awaitGivenUp()
				n.awaitRow("later", "v")
				n.awaitRow("k", "acknowledged")
			}
		})
	}
}

func TestAForcedStartNamesALearnerThatIsAbsent(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	lagging, learner := outageWithLearner(c)
	informed := c.nodes[1]
	learner.stop()
	c.start(lagging, informed)
	c.eventually(func() error {
		o, _ := informed.engine.Load().View().Override(0)
		if !slices.Contains(o.Absent, learner.url) {
			return fmt.Errorf("the operator is offered %+v", o)
		}
		return nil
	})
}

// All voters are there, so without the learner's word the shard would start by itself.
func TestAVoterThatHasGoneBackWaitsBesideALearnerThatHasNot(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 1)
	voter := c.nodes[0]
	voter.start()
	c.write(0, "k", "old")
	c.awaitStored(voter)
	c.lists.unowned.Store(true) // no learner is promoted
	learner := c.addNode()
	learner.start()
	voter.drain()
	learner.awaitLearner()
	voter.stop()
	rollBack := voter.backUp()
	voter.start()
	c.write(0, "k", "acknowledged")
	learner.awaitRow("k", "acknowledged")
	voter.stop()
	rollBack()

	voter.start()
	voter.wantStalled("was committed")
	c.forceFrom(learner)
	c.want(0, "k", "acknowledged")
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
	c.awaitStored(c.others(removed)...)
	c.stop(c.nodes...)
	rollBack()
	return removed, old, joiner
}

func TestAForcedStartCanBeginFromAReplicaThatWasRemoved(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	removed, old, joiner := removeWhileDown(c)
	c.must(os.RemoveAll(filepath.Join(joiner.dir, "shard-0"))) // the node still knows the member list
	c.start(old, joiner, removed)
	removed.wantStalled("was removed")
	c.restart(removed)
	c.forceFrom(removed)
	c.want(0, "k", "acknowledged")
	old.awaitGivenUp()
	old.awaitRow("k", "acknowledged")
}

// All the present voters are lost, just after one has told the former voter of its removal.
func TestAForcedStartCanBeginFromARemovedReplicaAlone(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	removed, _, joiner := removeWhileDown(c)
	// The removed node has never heard of the joiner, which asks for it once and then forgets it.
	removed.start()
	joiner.start()
	removed.wantStalled("was removed")
	joiner.stop()
	c.forceFrom(removed)
	c.want(0, "k", "acknowledged")
}

func TestARemovedReplicaGoesOnceTheShardHasALeader(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	removed, old, joiner := removeWhileDown(c)
	c.start(old, joiner, removed)
	removed.wantStalled("was removed")
	c.nodes[2].start()
	c.want(0, "k", "acknowledged")
	c.wantEra(false)
	c.eventually(func() error {
		if left, _ := filepath.Glob(filepath.Join(removed.dir, "shard-0", "*")); len(left) > 0 {
			return fmt.Errorf("%v is left", left)
		}
		return nil
	})
}

// An earlier version set a removed replica aside at once, and so does a node that has been given another.
func TestFilesThatWereSetAsideOutliveAForcedStart(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	removed, old, joiner := removeWhileDown(c)
	c.must(os.Rename(removed.replicaPath(), filepath.Join(removed.dir, "shard-0", "aside")))
	c.must(os.RemoveAll(filepath.Join(joiner.dir, "shard-0")))
	c.start(old, joiner)
	c.forceFrom(old)
	c.want(0, "k", "old")
	removed.start()
	removed.awaitGivenUp()
}

// Files whose log is no later than the survivor's do not stop the start, so their node may run all along.
func TestFilesThatWereSetAsideOutliveAForcedStartThatTheirNodeSees(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	removed, old, joiner := removeWhileDown(c)
	c.must(os.RemoveAll(removed.replicaPath()))
	c.must(os.CopyFS(filepath.Join(removed.dir, "shard-0", "aside"), os.DirFS(old.replicaPath())))
	c.must(os.RemoveAll(filepath.Join(joiner.dir, "shard-0")))
	c.start(old, joiner, removed)
	c.forceFrom(old)
	c.want(0, "k", "old")
	removed.awaitGivenUp()
}

// replicaPath returns the directory of a stopped node's replica of shard 0.
func (n *testNode) replicaPath() string {
	n.c.Helper()
	found, _ := filepath.Glob(filepath.Join(n.dir, "shard-0", "replica-*"))
	if len(found) != 1 {
		n.c.Fatalf("%s has the replicas %v", n.url, found)
	}
	return found[0]
}

func TestARemovedReplicaThatCannotBeOpenedMayStillBeRepaired(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	removed, old, joiner := removeWhileDown(c)
	c.must(os.RemoveAll(filepath.Join(joiner.dir, "shard-0")))
	rows := filepath.Join(removed.replicaPath(), "rows")
	intact := filepath.Join(c.TempDir(), "rows")
	c.must(os.Rename(rows, intact))
	c.must(os.WriteFile(rows, nil, 0o600))
	c.start(old, joiner, removed)
	removed.wantStalled("was removed")

	removed.stop()
	c.must(os.Remove(rows))
	c.must(os.Rename(intact, rows))
	removed.start()
	c.forceFrom(removed)
	c.want(0, "k", "acknowledged")
}

func TestFilesThatAreSetAsideAfterAForcedStartAreDeleted(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	_, learner := outageWithLearner(c)
	c.forceFrom(learner)
	c.want(0, "k", "acknowledged")
	c.start(c.nodes[1:3]...)
	c.awaitBalance(3)
	learner.moveTo(c.addNode())
	c.eventually(func() error {
		if left, _ := filepath.Glob(filepath.Join(learner.dir, "shard-0", "*")); len(left) > 0 {
			return fmt.Errorf("%v is left", left)
		}
		return nil
	})
}

// awaitRefusal waits until a forced start is refused because of what this node has set aside, and returns the reason.
func (c *testCluster) awaitRefusal(keeper *testNode) (refusal error) {
	c.Helper()
	c.eventually(func() error {
		status, err := PlanOf(c.Context(), nil, keeper.url)
		if err != nil || len(status.Stalled) == 0 {
			return fmt.Errorf("the operator is offered %+v (%v)", status.Stalled, err)
		}
		o := status.Stalled[0]
		refusal = o.CheckSetAside()
		if o.Survivor != "" { // the survivor must refuse too, since the command may be of an earlier version
			if refusal = Force(c.Context(), nil, status.Repository, o); refusal == nil {
				c.Fatalf("the shard was forced to start, and has k=%q", c.read(0, "k"))
			}
		}
		if !strings.Contains(fmt.Sprint(refusal), keeper.url+" has set aside") {
			return fmt.Errorf("the operator is told: %v", refusal)
		}
		return nil
	})
	return refusal
}

// bringBack does what a refusal says.
func (n *testNode) bringBack(refusal error) {
	n.c.Helper()
	names := regexp.MustCompile(`rename (\S+) to (\S+),`).FindStringSubmatch(refusal.Error())
	if !strings.Contains(refusal.Error(), "confirm only a start from that node") {
		n.c.Errorf("an operator could force the start before the node is back: %v", refusal)
	}
	n.stop()
	n.c.must(os.Rename(names[1], names[2]))
	n.start()
}

// Files that were set aside may have the best log that is left.
func TestAForcedStartCanBeginFromFilesThatWereSetAside(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		dir   string
		alone bool
	}{
		"beside an older log":  {dir: "aside"},
		"with no other log":    {dir: "aside", alone: true},
		"that were given up":   {dir: "given-up-0-0-1"},
		"that have a lower ID": {dir: "replica-50"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 1, 3)
			removed, old, joiner := removeWhileDown(c)
			c.must(os.Rename(removed.replicaPath(), filepath.Join(removed.dir, "shard-0", test.dir)))
			if test.dir == "replica-50" {
				c.must(os.Mkdir(filepath.Join(removed.dir, "shard-0", "replica-51"), 0o700))
			}
			c.must(os.RemoveAll(filepath.Join(joiner.dir, "shard-0")))
			if test.alone {
				c.must(os.RemoveAll(filepath.Join(old.dir, "shard-0")))
			}
			c.start(old, joiner, removed)
			removed.bringBack(c.awaitRefusal(removed))
			c.forceFrom(removed)
			c.want(0, "k", "acknowledged")
			c.wantEra(true)

			c.restart(removed)
			c.write(0, "later", "v")
			for _, n := range []*testNode{old, joiner} {
				n.awaitRow("later", "v")
				n.awaitRow("k", "acknowledged")
			}
		})
	}
}

// returnWithOldVolume has a replaced voter's node run without its volume, and get another replica.
// All nodes then stop, the volume is mounted again, and the joiner's replica is lost.
func returnWithOldVolume(c *testCluster) (removed, old, joiner *testNode) {
	removed, old, joiner = removeWhileDown(c)
	rollBackOld, mount := old.backUp(), removed.backUp()
	c.must(os.RemoveAll(filepath.Join(removed.dir, "shard-0")))
	third := c.nodes[2]
	c.start(c.nodes...)
	order := func(n *testNode, state cluster.NodeState) {
		c.eventually(func() error {
			_, err := joiner.engine.Load().SetNodeState(c.Context(), n.url, state)
			return err
		})
	}
	order(removed, cluster.InService) // until then, there are too few nodes to remove another
	order(third, cluster.Removed)
	removed.awaitRow("k", "acknowledged")
	c.awaitBalance(3)
	c.awaitStored(removed, old, joiner)
	c.stop(c.nodes...)
	rollBackOld()
	mount()
	c.must(os.RemoveAll(filepath.Join(joiner.dir, "shard-0")))
	return removed, old, joiner
}

func TestFilesCanBeBroughtBackOnANodeThatWasGivenAnotherReplica(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	removed, old, joiner := returnWithOldVolume(c)
	c.start(old, joiner, removed)
	c.eventually(func() error {
		_, err := os.Stat(filepath.Join(removed.dir, "shard-0", "aside"))
		return err
	})
	removed.bringBack(c.awaitRefusal(removed))
	c.forceFrom(removed)
	c.want(0, "k", "acknowledged")
	old.awaitRow("k", "acknowledged")
	removed.awaitGivenUp()
	removed.stop()
	removed.replicaPath() // there is only one
}

// The shard's own disks return in the middle of the procedure.
func TestFilesThatWereBroughtBackGoOnceTheShardHasALeader(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	removed, old, joiner := removeWhileDown(c)
	c.must(os.Rename(removed.replicaPath(), filepath.Join(removed.dir, "shard-0", "aside")))
	c.start(old, removed)
	removed.bringBack(c.awaitRefusal(removed))
	c.start(joiner, c.nodes[2])
	c.want(0, "k", "acknowledged")
	c.wantEra(false)
	c.eventually(func() error {
		if left, _ := filepath.Glob(filepath.Join(removed.dir, "shard-0", "replica-*")); len(left) > 0 {
			return fmt.Errorf("%v is left", left)
		}
		return nil
	})
}

func TestFilesThatAreSetAsideDisplaceNoneWhileTheShardHasNoLeader(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	removed, old, joiner := returnWithOldVolume(c)
	present := removed.replicaPath()
	c.must(os.Rename(present, filepath.Join(removed.dir, "shard-0", "aside")))
	c.must(os.Mkdir(present, 0o700))
	c.start(old, joiner, removed)
	removed.awaitGivenUp()
	removed.bringBack(c.awaitRefusal(removed))
	c.forceFrom(removed)
	c.want(0, "k", "acknowledged")
}
