package raft

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/ids"
)

// awaitSleep lets the present leaders sleep, and waits until every replica does.
func (c *testCluster) awaitSleep() {
	c.Helper()
	c.eventually(func() error {
		for id := range ids.Shard(c.config.Shards) {
			if lead := c.leading(id); lead != nil {
				lead.Shard.(engine.Sleeper).SleepWhile(func() bool { return true })
			}
		}
		for id := range ids.Shard(c.config.Shards) {
			for _, n := range c.nodes {
				if r := n.engine.Load().running(id); r == nil || !r.asleep() {
					return fmt.Errorf("shard %d's replica on %s is %+v", id, n.url, n.hosted(id))
				}
			}
		}
		return nil
	})
}

// lockAsleep returns shard 0's leader at a moment when it sleeps, and keeps it from doing anything more.
func (c *testCluster) lockAsleep() (n *testNode, r *replica, unlock func()) {
	c.eventually(func() error {
		c.awaitSleep()
		lead := c.leading(0)
		if lead == nil {
			return errNotLeading
		}
		n, r = lead.node, lead.Shard.(*shard).r
		r.mu.Lock()
		if nap := r.sleep.nap.Load(); nap == nil || !nap.leads {
			r.mu.Unlock()
			return errors.New("the leader has woken")
		}
		return nil
	})
	return n, r, sync.OnceFunc(r.mu.Unlock)
}

// Nobody calls the shard, so only its followers can notice. The leader's node has another shard, for which it goes on pulsing.
func TestAShardThatSleepsFailsOverByItself(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(n *testNode, r *replica, unlock func()){
		"its node stops":      func(n *testNode, _ *replica, unlock func()) { unlock(); n.stop() },
		"its node is cut off": func(n *testNode, _ *replica, unlock func()) { n.c.isolate("/", n); unlock() },
		"its node freezes":    func(_ *testNode, r *replica, _ func()) { r.sleep.owesAnswer.Store(true) }, // The timer then waits for the lock.
		"its replica fails":   func(_ *testNode, r *replica, unlock func()) { r.breaker.Trip(errHung); unlock() },
		"it steps down": func(_ *testNode, r *replica, unlock func()) {
			r.stepDown()
			r.advance()
			r.detector.postpone(time.Now().Add(time.Hour))
			unlock()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 6, 3)
			c.start(c.nodes...)
			c.write(0, "k", "v")
			c.awaitBalance(3)
			old, r, unlock := c.lockAsleep()
			defer unlock()
			_, term := r.follows()
			began := time.Now()
			fault(old, r, unlock)
			c.eventually(func() error {
				for _, n := range c.others(old) {
					if status := n.hosted(0); status.Leads && status.Term > term {
						return nil
					}
				}
				return errors.New("no other node leads")
			})
			t.Log("the failover took", time.Since(began))
			unlock()
			c.want(0, "k", "v")
		})
	}
}

func TestASleepingLeaderThatIsCutOffStepsDown(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.start(c.nodes...)
	for _, n := range c.nodes {
		n.free.Store(50) // Too little room for a digest, which would wake the leader.
	}
	old, _, unlock := c.lockAsleep()
	c.isolate("/", old)
	unlock()
	c.eventually(func() error {
		if old.hosted(0).Leads {
			return errors.New("it still leads")
		}
		return nil
	})
}

func TestAShardWakesForEachWriteAndSleepsAgain(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{1, 3} {
		c := newCluster(t, replicas, 1, replicas)
		c.steadyLeaders()
		c.start(c.nodes...)
		c.awaitSleep()
		term := c.nodes[0].hosted(0).Term
		for i := range 5 {
			c.write(0, "k", fmt.Sprint(i))
			for _, n := range c.nodes {
				n.awaitRow("k", fmt.Sprint(i))
			}
			c.awaitSleep()
		}
		if now := c.nodes[0].hosted(0).Term; now != term {
			t.Errorf("sleep has caused %d elections", now-term)
		}
	}
}

func TestALatePulseIsNoticedAsSoonAsAMissingHeartbeat(t *testing.T) {
	now := time.Now()
	var heard pulses
	pulseFor := func(d time.Duration, generation uint64) (p *pulse) {
		for until := now.Add(d); now.Before(until); {
			now = now.Add(pulseEvery)
			p = heard.hear(now, "leader", heartbeat{term: generation, fromLeader: true}, defaults.silence, new(jitter))
		}
		return p
	}
	asleep := func(generation uint64) *detector {
		p := pulseFor(time.Second, generation)
		d := newDetector(now, 7, defaults.silence, new(jitter))
		d.heard(now, 1, 7)
		d.countOn(p, 7)
		pulseFor(time.Minute, generation)
		return d
	}
	d := asleep(1)
	if waited := standsAfter(d, now, 7); waited != pulseEvery+shortestSilence {
		t.Errorf("it stands after a silence of %v", waited)
	}
	d = asleep(1)
	d.hangUp(1)
	if waited := standsAfter(d, now, 7); waited != 0 {
		t.Errorf("it waits %v for the pulse of a node that has hung up", waited)
	}
	d = asleep(2)
	pulseFor(pulseEvery+shortestSilence, 3)
	if waited := standsAfter(d, now, 7); waited != 0 {
		t.Errorf("another generation's pulses keep it waiting for %v", waited)
	}
}
