package raft

import (
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

// withShortHangs starts a shard on three nodes, which soon notice a replica that gets nothing done.
func withShortHangs(t *testing.T) *testCluster {
	c := newCluster(t, 3, 1, 3)
	c.tuning.hangAfter = 2 * time.Second
	c.steadyLeaders()
	c.tuning.commitTimeout = commitTimeout
	c.start(c.nodes...)
	c.awaitBalance(3)
	return c
}

func (n *testNode) awaitStallProblem() {
	n.c.Helper()
	n.c.eventually(func() error {
		problems := n.engine.Load().opts.Health.Problems()
		for _, p := range problems {
			if p.Kind == "replica_stalled" {
				return nil
			}
		}
		return fmt.Errorf("the problems of %s are %+v", n.url, problems)
	})
}

// A leader that cannot do its job makes way, if the others can do better. Its heartbeats still
// arrive in each case.
func TestALeaderThatGetsNothingDoneMakesWay(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(c *testCluster, leader *testNode){
		"no message gets through": func(c *testCluster, leader *testNode) { c.isolate(messagesPath, leader) },
		"its own messages are lost": func(c *testCluster, leader *testNode) {
			for _, n := range c.others(leader) {
				n.ignore(messagesPath, []*testNode{leader})
			}
		},
		"its rows hang": func(_ *testCluster, leader *testNode) { leader.blockRows() },
		"its rows hang beside a dead node": func(c *testCluster, leader *testNode) {
			c.others(leader)[0].stop()
			leader.blockRows()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := withShortHangs(t)
			faulty := c.write(0, "k", "v")
			fault(c, faulty)
			if c.write(0, "k", "later") == faulty {
				t.Fatal("the faulty node has committed")
			}
			faulty.awaitStallProblem()
			if !faulty.hosted(0).Demoted {
				t.Error("the faulty node may be given the shard again at once")
			}
		})
	}
}

// Its writes go on, so its rows move. But an arbiter that waits for a read answers nobody.
func TestALeaderWhoseReadsHangMakesWay(t *testing.T) {
	t.Parallel()
	disk := mountFailingDisk(t)
	c := newCluster(t, 3, 1, 3)
	faulty := c.nodes[0]
	faulty.dir = filepath.Join(disk.dir, "engine")
	c.tuning.hangAfter = 2 * time.Second
	c.steadyLeaders()
	c.config.CacheMiB = 1 // so that the digests must read from the disk
	c.start(c.nodes...)
	value := make([]byte, 256<<10)
	for i := range 16 {
		rand.Read(value)
		c.write(0, fmt.Sprint("k", i), string(value))
	}
	c.awaitBalance(3)
	faulty.makeCold(0)
	c.eventually(func() error {
		leader := c.write(0, "k", "v")
		if leader == faulty {
			return nil
		}
		leader.engine.Load().running(0).transfer(faulty.hosted(0).ID)
		return errors.New("another node leads")
	})

	disk.reads.Lock()
	defer disk.reads.Unlock()
	c.eventually(func() error {
		if status := faulty.hosted(0); status.Leads || status.Ready {
			return fmt.Errorf("the replica is %+v", status)
		}
		return nil
	})
	c.want(0, "k", "v")
}

// It has the longest log, and can still ask for votes, but it lets the others go first.
func TestADemotedReplicaStandsOnlyIfNoOtherWins(t *testing.T) {
	t.Parallel()
	c := withShortHangs(t)
	demoted := c.write(0, "k", "v")
	release := demoted.blockRows()
	leader := c.write(0, "k", "later")
	release()
	lagging := c.others(demoted, leader)[0]
	c.isolate(messagesPath, lagging)
	c.write(0, "k", "last")
	leader.stop()
	c.isolate("")
	c.want(0, "k", "last")
}

// Nobody can do better here, so the leaders must not take turns, and the fault must show.
func TestAFaultOfAllReplicasMovesNoLeaderAbout(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*testNode) (release func()){
		"all rows hang": (*testNode).blockRows,
		"all logs hang": (*testNode).hangLog,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := withShortHangs(t)
			leader := c.write(0, "k", "v")
			var releases []func()
			for _, n := range append(c.others(leader), leader) {
				releases = append(releases, fault(n))
			}
			leader.awaitStallProblem()
			time.Sleep(2 * (c.tuning.hangAfter + stallGrace))
			if slices.ContainsFunc(c.nodes, func(n *testNode) bool { return n.hosted(0).Demoted }) {
				t.Error("a leader has made way for replicas that have the same fault")
			}
			for _, release := range releases {
				release()
			}
			c.write(0, "k", "later")
			c.awaitBalance(3)
		})
	}
}

func TestAFollowerThatGetsOnlyHeartbeatsIsNotReady(t *testing.T) {
	t.Parallel()
	c := withShortHangs(t)
	follower := c.others(c.write(0, "k", "v"))[0]
	c.isolate(messagesPath, follower)
	follower.awaitStallProblem()
	c.eventually(func() error {
		if status := follower.hosted(0); status.Ready {
			return fmt.Errorf("the replica is %+v", status)
		}
		return nil
	})
	c.isolate("")
	c.awaitBalance(3)
}
