package raft

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
)

// oneSurvivor sets up the loss that plain Raft suffers: A and B commit while C
// is down, then both stop, and B's disk goes back to before the commit.
func oneSurvivor(t *testing.T) (cl *testCluster, a, b, c *testNode) {
	cl = newCluster(t, 3, 1, 3)
	a = cl.nodes[0]
	b = cl.nodes[1]
	c = cl.nodes[2]
	cl.start(a, b, c)
	cl.write(0, "k", "old")
	b.awaitRow("k", "old")
	c.awaitRow("k", "old")
	b.stop()
	rollBack := b.backUp()
	b.start()
	b.awaitRow("k", "old")
	cl.awaitBalance(3)         // until B has reached its floor, A and B are no majority
	cl.bucket.down.Store(true) // so that only the disks have the write
	cl.write(0, "last", "everywhere")
	c.awaitRow("last", "everywhere")
	c.stop()
	cl.write(0, "k", "acknowledged")
	cl.stop(a, b)
	cl.bucket.down.Store(false)
	rollBack()
	return cl, a, b, c
}

func TestTwoOldDisksWaitForTheThird(t *testing.T) {
	t.Parallel()
	cl, a, b, c := oneSurvivor(t)
	cl.start(b, c)
	b.wantStalled("waiting for " + a.url)
	a.start()
	cl.want(0, "k", "acknowledged")
}

// Here all three start, but the one with the write cannot take part in the
// election.
func TestTwoOldDisksDoNotOutvoteTheThird(t *testing.T) {
	t.Parallel()
	cl, a, b, c := oneSurvivor(t)
	cl.isolate(raftPath, a)
	cl.start(a, b, c)
	b.awaitState(cluster.Running)
	c.awaitState(cluster.Running)
	cl.wantNoLeader()
	cl.isolate("")
	cl.want(0, "k", "acknowledged")
}

func (n *testNode) awaitState(want cluster.State) {
	n.c.Helper()
	n.c.eventually(func() error {
		if status := n.hosted(0); status.State != want {
			return fmt.Errorf("the replica on %s is %+v, want %s", n.url, status, want)
		}
		return nil
	})
}

// wantNoLeader watches shard 0 for the time of several elections.
func (c *testCluster) wantNoLeader() {
	c.Helper()
	for range 30 {
		time.Sleep(tick)
		if c.leading(0) != nil {
			c.Fatalf("a leader was elected, and has k=%q", c.read(0, "k"))
		}
	}
}

// The third disk has everything, but nobody can know that.
func TestTwoEmptyDisksAreRebuiltFromTheThird(t *testing.T) {
	t.Parallel()
	cl, a, b, c := oneSurvivor(t)
	b.wipe()
	c.wipe()
	cl.start(b, c)
	b.wantStalled("waiting for " + a.url)
	a.start()
	cl.wantLogsLost()
	cl.recover()
	b.awaitRow("k", "acknowledged")
	c.awaitRow("k", "acknowledged")
}

func TestEmptyDisksDoNotFoundAShardAgain(t *testing.T) {
	t.Parallel()
	for why, headless := range map[string]bool{"have lost their logs": false, "has served before": true} {
		c := newCluster(t, 1, 1, 1)
		c.bucket.headless.Store(headless)
		n := c.nodes[0]
		n.start()
		c.writeShipped(0, "k", "v")
		n.stop()
		restore := n.backUp()
		n.wipe()
		n.start()
		n.wantStalled(why)
		n.stop()
		restore()
		n.start()
		c.want(0, "k", "v")
	}
}

func TestAnOldOrEmptyDiskCatchesUpBesideALeader(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.shortLog()
	c.start(c.nodes...)
	n := c.others(c.write(0, "k", "first"))[0]
	n.awaitRow("k", "first")
	n.stop()
	rollBack := n.backUp()
	for round, spoil := range []func(){func() {}, rollBack, n.wipe} {
		for i := range 10 {
			c.write(0, "k", fmt.Sprint(round, i))
			time.Sleep(tick / 2) // lets the log be cut
		}
		spoil()
		n.start()
		n.awaitRow("k", fmt.Sprint(round, 9))
		n.stop()
	}
}

// After growing from three to five, two disks from before are a majority of
// the list that they know.
func TestDisksFromBeforeAChangeOfMembers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, 1, 3)
	old := c.nodes[:2]
	informed := c.nodes[2]
	joiners := c.nodes[3:]
	c.start(c.nodes...)
	c.write(0, "k", "old")
	c.stop(c.nodes...)
	rollBacks := []func(){old[0].backUp(), old[1].backUp()}
	c.config.Replicas = 5
	c.start(c.nodes...)
	c.awaitBalance(5)
	informed.stop()
	c.write(0, "k", "acknowledged")
	c.stop(c.nodes...)
	for _, rollBack := range rollBacks {
		rollBack()
	}
	c.start(old...)
	old[0].wantStalled("waiting for " + informed.url)
	// All of the outdated list is here now, and none of it has the write.
	informed.start()
	old[0].wantStalled("waiting for " + joiners[0].url)
	c.start(joiners...)
	c.want(0, "k", "acknowledged")
	old[0].awaitRow("k", "acknowledged")
}

// One of five is out of reach, so nobody knows in which terms it has stood for
// election, or whether the replica with the empty disk once voted for it.
func TestForgottenVotesWithFiveReplicas(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, 1, 5)
	c.start(c.nodes...)
	c.awaitBalance(5)
	followers := c.others(c.write(0, "k", "v"))
	absent := followers[0]
	forgetful := followers[1]
	absent.awaitRow("k", "v")
	c.isolate("/", absent)
	candidate := absent.hosted(0)
	forgetful.stop()
	forgetful.wipe()
	forgetful.start()
	forgetful.awaitState(cluster.Running)
	if term := forgetful.hosted(0).Term; term <= candidate.Term {
		t.Errorf("it started in term %d, and may have voted in %d", term, candidate.Term)
	}
	request := pb.Message{Type: pb.MsgVote.Enum(), To: new(forgetful.hosted(0).ID), Term: new(candidate.Term + 1000), LogTerm: &candidate.Log.Term, Index: &candidate.Log.Index}
	if forgetful.engine.Load().running(0).allow(&request) {
		t.Error("it would hear a candidate from before its restart")
	}
	forgetful.awaitRow("k", "v")
}

// A removed replica may not know it, and may hold a vote or an acknowledgement
// that another has forgotten. The model has the whole story (removedIsHeard).
func TestARemovedReplicaGetsNoAnswer(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.start(c.nodes...)
	c.awaitBalance(3)
	n := c.nodes[0]
	gone := c.nodes[2]
	e := n.engine.Load()
	id := gone.hosted(0).ID
	members := e.peers.Members()[0]
	answered := func(id uint64) bool { return e.running(0).allow(&pb.Message{Type: pb.MsgVoteResp.Enum(), To: &id}) }
	if !answered(id) || !answered(members.NextID()) {
		t.Error("a member gets no answer, or one that has joined since the last news")
	}
	members.Version = members.Version + 10
	members.Voters = maps.Clone(members.Voters)
	delete(members.Voters, id)
	e.peers.Learn(0, members)
	if answered(id) || n.hosted(0).Heard != members.Version {
		t.Error("it would still vote for a replica that it knows to be removed")
	}
}

// The best log has an entry that was never committed, and is lost before the election.
func TestAFloorFallsWhenItsLogIsLost(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.steadyLeaders()
	c.start(c.nodes...)
	best := c.write(0, "k", "v")
	others := c.others(best)
	others[0].awaitRow("k", "v")
	c.eventually(func() error {
		return c.try(0, func(lead *testLead, guard engine.Guard) error {
			best, others = lead.node, c.others(lead.node)
			c.isolate(raftPath, best)
			lead.Commit(guard, put("k", "never committed"))
			c.stop(others...)
			return nil
		})
	})
	best.stop()
	c.start(c.nodes...)
	for _, n := range others {
		n.awaitState(cluster.Running)
		if floor := n.engine.Load().running(0).log.Floor(); !n.hosted(0).Log.Before(floor) {
			t.Fatalf("%+v is not below its floor %v", n.hosted(0), floor)
		}
	}
	best.stop()
	best.wipe()
	c.isolate("")
	best.start()
	c.want(0, "k", "v")
}

// A replica that is the only voter of its outdated list needs no message to win.
func TestAnOldDiskDoesNotElectItself(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 1)
	c.start(c.nodes...)
	n := c.write(0, "k", "old")
	n.stop()
	rollBack := n.backUp()
	c.config.Replicas = 3
	n.start()
	c.awaitBalance(3)
	c.write(0, "k", "acknowledged")
	n.stop()
	rollBack()
	c.isolate(raftPath, n)
	n.start()
	n.awaitState(cluster.Running)
	old := n.hosted(0)
	// It is given the time of many elections, and is asked to stand as well.
	r := n.engine.Load().running(0)
	for range 30 {
		time.Sleep(tick)
		r.drive(r.stand)
		r.receive(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), To: &old.ID, Term: &old.Term})
		if status := n.hosted(0); old.Log.Before(status.Log) || old.Term < status.Term {
			t.Fatalf("it has elected itself: %+v", status)
		}
	}
	c.isolate("")
	n.awaitRow("k", "acknowledged")
}

// Five replicas survive a restart beside a dead node. On these disks, two commits and the handover
// between them take longer than confirmQuorumTimeout.
func TestARestartOnSlowDisksGetsInBesideADeadNode(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, 1, 5)
	c.start(c.nodes...)
	c.awaitBalance(5)
	witness := c.write(0, "k", "v")
	dead := c.others(witness)[0]
	restarted := c.others(witness)[1]
	c.stop(dead, restarted)
	for _, n := range c.up() {
		defer n.slowLog(350 * time.Millisecond)()
	}
	ctx, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	load.Go(func() { c.count(ctx, 0) })
	time.Sleep(3 * time.Second) // for the leader to learn how slow its followers are

	restarted.start()
	restarted.awaitState(cluster.Running)
}
