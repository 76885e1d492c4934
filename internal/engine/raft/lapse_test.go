package raft

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"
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
	c.eventually(func() error {
		after, _ := c.begin()
		if after.ColdStart() == before.ColdStart() {
			return errors.New("the shard goes on as after a failover")
		}
		if after.KeptSince() != 0 {
			t.Fatal("the shard says that it has lost nothing")
		}
		return nil
	})
	c.want(0, "k", "shipped")
	for i, want := range []uint64{1, 0} {
		if got := c.nodes[i].engine.Load().peers.Lapses(); got != want {
			t.Errorf("node %d has found %d lapses, want %d", i, got, want)
		}
	}
}
