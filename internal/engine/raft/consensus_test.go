package raft

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
)

// hangLog keeps the node from finishing any write to its log.
func (n *testNode) hangLog() (release func()) {
	release = sync.OnceFunc(n.engine.Load().wal.Pause())
	n.c.Cleanup(release)
	return release
}

func TestALeaderWhoseDiskHangsCommitsAndHandsOver(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.start(c.nodes...)
	c.awaitBalance(3)
	var hung *testNode
	release := func() {}
	// On a starved machine, it may hand over before the commit is through.
	c.eventually(func() error {
		release()
		return c.try(0, func(lead *testLead, guard engine.Guard) error {
			hung = lead.node
			release = hung.hangLog()
			return lead.Commit(guard, put("k", "v"))()
		})
	})
	c.eventually(func() error {
		if lead := c.leading(0); lead == nil || lead.node == hung {
			return errors.New("no other node leads")
		}
		return nil
	})
	c.want(0, "k", "v")
}

func TestALeaderThatIsElectedAgainStaysOnASlowDiskButNotOnAHungOne(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.start(c.nodes...)
	c.awaitBalance(3)
	hung := c.others(c.write(0, "k", "v"))[0]
	hung.hangLog()
	c.write(0, "k", "later")
	st := leaderController{replica: hung.engine.Load().running(0), leftDisk: time.Now()}
	laterTerm := &shard{began: st.leftDisk.Add(time.Millisecond)}
	c.eventually(func() error {
		hangs := st.diskHangs(laterTerm)
		if !hangs {
			return errors.New("it stays on a disk that hangs")
		}
		return nil
	})
	if takes := hung.engine.Load().wal.WriteTakes(); takes < hungLogTimeout {
		t.Errorf("it left again after only %v", takes)
	}
}

// slowLog has the node's log finish one write in each period, until stop is called.
func (n *testNode) slowLog(period time.Duration) (stop func()) {
	log := n.engine.Load().wal
	ctx, cancel := context.WithCancel(n.c.Context())
	var pauses sync.WaitGroup
	pauses.Go(func() {
		for ctx.Err() == nil {
			resume := log.Pause()
			time.Sleep(period)
			resume()
		}
	})
	return func() {
		cancel()
		pauses.Wait()
	}
}

func TestDisksThatAreSlowerThanTheElectionTimeoutElectALeader(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.start(c.nodes...)
	c.awaitBalance(3)
	leader := c.write(0, "k", "v")
	for _, n := range c.others(leader) {
		defer n.slowLog(2 * electionTimeout)()
	}
	leader.stop()
	c.write(0, "k", "later")
}

// The new leader says nothing until its vote is on disk. If the old one took that for a failure and
// appended more, the new one would lose its election, and the next handover would go the same way.
func TestAHandoverSucceedsOnSlowDisks(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.start(c.nodes...)
	c.awaitBalance(3)
	for _, n := range c.nodes {
		defer n.slowLog(2 * targetHeard)()
	}
	ctx, stop := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stop()
	writer.Go(func() { c.count(ctx, 0) })

	const wanted = 4
	inARow := 0
	c.eventually(func() error {
		time.Sleep(8 * targetHeard) // for a few commits
		lead := c.leading(0)
		if lead == nil {
			return errors.New("the shard has no leader")
		}
		target := c.others(lead.node)[0]
		r := lead.node.engine.Load().running(0)
		r.transfer(target.hosted(0).ID)
		next := lead
		for began := time.Now(); (next == nil || next == lead) && time.Since(began) < 5*time.Second; time.Sleep(tick) {
			next = c.leading(0)
		}
		inARow++
		if next == nil || next.node != target {
			inARow = 0
		}
		t.Logf("%d handovers in a row have succeeded", inARow)
		if inARow < wanted {
			return errors.New("handovers fail")
		}
		return nil
	})
}

// A voter acknowledges at once an entry that it is sent again, which says nothing of its disk.
func TestAHandoverOnSlowDisksOutlastsOneQuickAcknowledgement(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.start(c.nodes...)
	c.awaitBalance(3)
	for _, n := range c.nodes {
		defer n.slowLog(2 * targetHeard)()
	}
	c.eventually(func() error {
		leader := c.write(0, "k", "v")
		r := leader.engine.Load().running(0)
		target := c.others(leader)[0].hosted(0).ID
		var abandoned bool
		r.drive(func() {
			now := time.Now()
			p := r.progress(target)
			p.answered.Store(&now)
			p.acks.Done(math.MaxUint64, now)
			p.acks.Start(0, now)
			p.acks.Done(0, now)
			r.handover = &handover{to: target, began: now}
			r.checkHandover(now.Add(handoverTimeout))
			abandoned = r.handover == nil
			r.handover = nil
		})
		if abandoned {
			return errors.New("the handover is abandoned with no time for the voter's disk")
		}
		return nil
	})
}

func TestNoCommitCountsAWriteThatIsNotDurable(t *testing.T) {
	t.Parallel()
	for _, withLeader := range []bool{true, false} {
		c := newCluster(t, 3, 1, 3)
		c.start(c.nodes...)
		c.awaitBalance(3)
		c.eventually(func() error {
			return c.try(0, func(lead *testLead, guard engine.Guard) error {
				hung := c.others(lead.node)
				if withLeader {
					hung[0] = lead.node
				}
				for _, n := range hung {
					defer n.hangLog()()
				}
				if lead.Commit(guard, put("k", "v"))() == nil {
					t.Error("a commit was acknowledged that only one disk has")
				}
				return nil
			})
		})
		c.write(0, "k", "later")
		c.stop(c.nodes...)
	}
}

// Two of three would be a majority, if the one with the hung disk could vote. Each follower has its
// turn, because the one that stands first asks for a vote and gives none.
func TestNoVoteIsGivenBeforeItIsDurable(t *testing.T) {
	t.Parallel()
	for follower := range 2 {
		t.Run(fmt.Sprint("follower", follower), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 1, 3)
			c.steadyLeaders()
			c.start(c.nodes...)
			c.awaitBalance(3)
			leader := c.write(0, "k", "v")
			hung := c.others(leader)[follower]
			for _, n := range c.nodes {
				n.awaitRow("k", "v")
			}
			time.Sleep(tick) // if the hung log had a write to finish, it would hold up even a pre-vote
			release := hung.hangLog()
			leader.stop()
			c.wantNoLeader()
			release()
			c.want(0, "k", "v")
		})
	}
}

// The others would elect it, but after a crash it would not know that it had led in that term.
func TestNoVoteIsAskedForBeforeTheTermIsDurable(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.steadyLeaders()
	c.start(c.nodes...)
	c.awaitBalance(3)
	c.eventually(func() error {
		leader := c.write(0, "k", "v")
		transferTarget := c.others(leader)[0]
		transferTarget.awaitRow("k", "v")
		before := transferTarget.hosted(0)
		defer transferTarget.hangLog()()
		leader.engine.Load().running(0).transfer(before.ID)
		for range 10 {
			time.Sleep(tick)
			if r := transferTarget.engine.Load().running(0); r.leadsIn() > before.Term {
				t.Fatal("it leads in a term that its disk does not know")
			}
		}
		if transferTarget.hosted(0).Term == before.Term {
			return errors.New("it has not stood")
		}
		return nil
	})
}

func TestARestartedLeaderServesItsWholeLog(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.tuning.checkpointEntries = 5
	c.tuning.keptCheckpoints = 1000
	c.start(c.nodes...)
	c.awaitBalance(3)
	behind := c.others(c.write(0, "k", "first"))[0]
	behind.awaitRow("k", "first")
	behind.stop()
	for i := range 40 {
		c.write(0, "k", fmt.Sprint(i))
	}
	for _, n := range c.others(behind) {
		n.awaitRow("k", "39")
	}
	c.restart(c.others(behind)...)
	c.isolate(raftPath, behind) // it is needed at the gate, and gets no entries yet
	behind.start()
	c.write(0, "k", "last")
	c.isolate("")
	behind.awaitRow("k", "last")
	if behind.engine.Load().running(0).rebuildFrom.Load() != 0 {
		t.Error("the follower was rebuilt")
	}
}

// crash stops a node, and leaves its disk as a kill would have.
func (n *testNode) crash() {
	resume := n.engine.Load().wal.Pause()
	restore := n.backUp()
	resume()
	n.stop()
	restore()
}

func TestOneShardsDirectoryCanBeRemovedOrPutBackAfterACrash(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3, 3)
	c.start(c.nodes...)
	c.awaitBalance(3)
	n := c.nodes[0]
	shard := func(id int) string { return filepath.Join(n.dir, fmt.Sprintf(shardDir, id)) }
	n.stop()
	backup := t.TempDir()
	c.must(os.CopyFS(backup, os.DirFS(shard(1))))
	n.start()
	c.awaitBalance(3)
	c.write(0, "k", "v")
	c.write(1, "k", "v")
	c.write(2, "k", "v")
	n.awaitRow("k", "v")
	before := n.engine.Load().report().Hosted
	n.crash()
	c.must(errors.Join(os.RemoveAll(shard(1)), os.CopyFS(shard(1), os.DirFS(backup)), os.RemoveAll(shard(2))))

	c.isolate("/", n)
	n.start()
	c.eventually(func() error {
		now := n.engine.Load().report().Hosted
		if now[0].State != cluster.Waiting || now[1].State != cluster.Waiting || now[2].State != cluster.Waiting {
			return fmt.Errorf("the replicas are %+v", now)
		}
		if now[0].Log.Index < before[0].Commit-1 || !now[1].Log.Before(before[1].Log) || now[2].Log.Index != 0 {
			t.Fatalf("the replicas were %+v, and are %+v", before, now)
		}
		return nil
	})
	c.isolate("")
	c.awaitBalance(3)
	c.want(1, "k", "v")
	c.want(2, "k", "v")
}

func TestAHandoverThatFailsOnlyDelaysCommits(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.start(c.nodes...)
	c.awaitBalance(3)
	gone := c.others(c.write(0, "k", "v"))[0]
	id := gone.hosted(0).ID
	gone.stop()
	c.eventually(func() error {
		return c.try(0, func(lead *testLead, guard engine.Guard) error {
			r := lead.node.engine.Load().running(0)
			term := r.leadsIn()
			r.transfer(id)
			first := lead.Commit(guard, put("k", "first"))
			guard.Seq++
			second := lead.Commit(guard, put("k", "second"))
			err := errors.Join(first(), second())
			if err != nil && r.leadsIn() == term {
				t.Fatal("the leader has stayed, and yet its commits failed: ", err)
			}
			return err
		})
	})
	c.want(0, "k", "second")
}
