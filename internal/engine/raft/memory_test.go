package raft

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
)

// startWithMemory starts a node whose system gives it some MiB. Its rows may take nine sixteenths of them.
func (n *testNode) startWithMemory(mib uint64) {
	usual := n.c.tuning.memoryRoom
	n.c.tuning.memoryRoom = func() uint64 { return mib << 20 }
	n.start()
	n.c.tuning.memoryRoom = usual
}

// writeMiB puts or deletes rows that take about so much memory.
func (c *testCluster) writeMiB(op engine.Op, mib float64) {
	c.Helper()
	const rowsPerCommit = 256 // Under the race detector, one commit of them all can outlast an election.
	value := make([]byte, 1000)
	for first, rows := 0, int(mib*1024); first < rows; first += rowsPerCommit {
		var batch engine.Batch
		for i := first; i < min(first+rowsPerCommit, rows); i++ {
			batch.Add(op, fmt.Appendf(nil, "f%06d", i), value)
		}
		c.eventually(func() error {
			return c.try(0, func(lead *testLead, guard engine.Guard) error { return lead.Commit(guard, &batch)() })
		})
	}
}

func (c *testCluster) awaitCrowding(want cluster.Crowding) {
	c.Helper()
	c.eventually(func() error {
		for _, n := range c.up() {
			if r := n.engine.Load().running(0); r == nil || (&shard{r: r}).Crowding().Level != want {
				return fmt.Errorf("%s does not have the crowding %d", n.url, want)
			}
		}
		return nil
	})
}

func TestTheSmallestNodeSaysHowCrowdedAShardIs(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	small := c.nodes[0]
	small.startWithMemory(16)
	c.start(c.others(small)...)
	c.writeMiB(engine.Put, 7)
	small.awaitProblem("memory_low")
	c.awaitCrowding(cluster.Warned)
	c.writeMiB(engine.Put, 8)
	small.awaitProblem("memory_full")
	c.awaitCrowding(cluster.Full)
	c.writeMiB(engine.Delete, 8)
	c.awaitCrowding(cluster.Roomy)
	c.writeMiB(engine.Put, 9)
	c.awaitCrowding(cluster.Exhausted)
	small.stop()
	c.awaitCrowding(cluster.Roomy)
}

func TestANodeLoadsNoRowsThatDoNotFit(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.shortLog()
	c.start(c.nodes...)
	c.writeMiB(engine.Put, 4)
	for i := range 20 {
		c.write(0, "k", fmt.Sprint(i))
	}
	n := c.nodes[0]
	n.awaitRow("k", "19")
	c.eventually(func() error {
		for _, other := range c.nodes {
			r := other.engine.Load().running(0)
			if r == nil {
				return fmt.Errorf("%s has no replica", other.url)
			}
			if first, _ := r.log.FirstIndex(); first == 1 {
				return fmt.Errorf("%s still has its whole log", other.url)
			}
		}
		return nil
	})
	wantRefusal := func(why string) {
		t.Helper()
		n.startWithMemory(4)
		c.eventually(func() error {
			if got := n.hosted(0).Why; !strings.Contains(got, why) {
				return fmt.Errorf("the replica says %q", got)
			}
			return nil
		})
		if used, _ := n.engine.Load().RowsMemory(); used > 1<<20 {
			t.Errorf("the rows take %d bytes", used)
		}
		n.stop()
	}
	n.stop()
	wantRefusal("MiB of memory")
	restore := n.backUp()
	n.wipe()
	wantRefusal("memory has no room")
	restore()
	n.start()
	n.awaitRow("k", "19")
}
