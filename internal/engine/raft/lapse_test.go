package raft

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark/tidemark/lab/knownbug"
)

// The first node's clock goes back, as it does with its memory. The node that has died may have the only other copy of a commit.
func TestANodeThatIsResumedFromItsMemoryVouchesForNoCommit(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.steadyLeaders()
	c.bucket.onlyTickets.Store(true)
	var lost atomic.Int64
	c.tuning.since = func(began time.Time) time.Duration { return time.Since(began) - time.Duration(lost.Load()) }
	c.start(c.nodes[0])
	c.tuning.since = time.Since
	c.start(c.nodes[1:]...)
	c.writeShipped(0, "k", "shipped")
	c.awaitKeepers()
	before, _ := c.begin()

	c.stop(c.nodes[2])
	lost.Store(int64(time.Minute))
	c.awaitColdStartAfter(before.ColdStart())
	c.want(0, "k", "shipped")
	for i, want := range []uint64{1, 0} {
		if got := c.nodes[i].engine.Load().peers.Lapses(); got != want {
			t.Errorf("node %d has found %d lapses, want %d", i, got, want)
		}
	}
}

// The first node is resumed from an old snapshot, and its clock is moved forward to agree with the second's. So both clocks leap together.
func TestAResumedNodeWhoseClockWasMovedForwardVouchesForNoCommit(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.steadyLeaders()
	c.bucket.onlyTickets.Store(true)
	var passed atomic.Int64
	c.tuning.since = func(began time.Time) time.Duration { return time.Since(began) + time.Duration(passed.Load()) }
	c.start(c.nodes...)
	c.writeShipped(0, "k", "shipped")
	c.awaitKeepers()
	before, _ := c.begin()

	c.stop(c.nodes[2])
	passed.Store(int64(time.Hour))
	c.awaitColdStartAfter(before.ColdStart())
	c.want(0, "k", "shipped")
}

// awaitColdStartAfter waits until the shard has started cold, and requires that nobody has vouched for its log.
func (c *testCluster) awaitColdStartAfter(before uint64) {
	c.eventually(func() error {
		after, _ := c.begin()
		if after.ColdStart() == before {
			return errors.New("the shard goes on as after a failover")
		}
		if after.KeptSince() != 0 {
			c.Fatal("the shard says that it has lost nothing")
		}
		return nil
	})
}

// A follower acknowledges a commit, and is then resumed from a snapshot that is seconds old, with its clock moved forward. All that is
// left of its lost time is that acknowledgement. So the test keeps the commit from the follower, and acknowledges it in its name.
func TestAResumedNodeWhoseClockShowsNoGapVouchesForNoCommit(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "resumed-with-no-gap")
	c := newCluster(t, 3, 1, 3)
	c.steadyLeaders()
	c.bucket.onlyTickets.Store(true)
	c.start(c.nodes...)
	c.writeShipped(0, "k", "shipped")
	c.awaitKeepers()
	shard, guard := c.begin()
	leader := shard.(*testLead).node
	from, to := c.others(leader)[0].engine.Load().running(0), leader.engine.Load().running(0)
	if from == nil || to == nil {
		return // A replica has restarted meanwhile, so this run cannot show the bug.
	}

	c.isolate(raftPath, leader)
	answer := make(chan error, 1)
	go func() { answer <- shard.Commit(guard, put("k", "acknowledged"))() }()
	for len(answer) == 0 {
		last := to.log.Status().Log
		to.receive(&pb.Message{Type: pb.MsgAppResp.Enum(), From: &from.id, To: &to.id, Term: &last.Term, Index: &last.Index})
		time.Sleep(100 * time.Microsecond)
	}
	acknowledged := <-answer == nil // The others may have replaced the leader first.
	c.stop(leader)

	after, _ := c.begin()
	lost := acknowledged && c.read(0, "k") != "acknowledged"
	if lost && after.ColdStart() == shard.ColdStart() {
		bug.Errorf("the shard has lost a commit, and goes on as after a failover")
	}
}
