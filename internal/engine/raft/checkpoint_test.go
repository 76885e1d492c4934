package raft

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/engine/raft/raftlog"
)

func TestWhenACheckpointIsDue(t *testing.T) {
	const gib = 1 << 30
	grown := func(bytes uint64) raftlog.Size { return raftlog.Size{Bytes: bytes, Entries: 1} }
	for name, test := range map[string]struct {
		need
		age time.Duration
		due bool
	}{
		"nothing has changed":        {need{size: 1}, 2 * renewAfter, false},
		"a small one, soon":          {need{grown: grown(flushBytes), size: 1 << 20}, flushEvery, true},
		"a small one, too soon":      {need{grown: grown(flushBytes), size: 1 << 20}, time.Second, false},
		"a large one, a short log":   {need{grown: grown(gib), size: 4 * gib}, time.Hour, false},
		"a large one, a long log":    {need{grown: grown(4 * gib), size: 4 * gib}, time.Second, true},
		"a large one that is old":    {need{grown: grown(1), size: 4 * gib}, 2 * renewAfter, true},
		"the disk is filling":        {need{grown: grown(gib), size: 4 * gib, shortOfDisk: true}, time.Second, true},
		"memory is filling":          {need{grown: grown(gib), size: 4 * gib, percentOfMemory: 80}, time.Second, true},
		"memory is low, but idle":    {need{grown: grown(1), size: 4 * gib, percentOfMemory: 80}, time.Hour, false},
		"tombstones may block users": {need{grown: grown(1), size: 4 * gib, refusesLayers: true}, time.Hour, true},
	} {
		s := schedule{flushedAt: time.Unix(0, 0), chance: 0.5}
		if got := s.isDue(s.flushedAt.Add(test.age), test.need, defaults); got != test.due {
			t.Errorf("%s: due is %v", name, got)
		}
	}
}

// The log must then be kept, however short it should be.
func TestADiskWithNoRoomForACheckpointSaysSoAndLosesNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 1)
	c.shortLog()
	n := c.nodes[0]
	start := func() {
		tuning := c.tuning
		tuning.space = func(string) (uint64, uint64, error) { return n.free.Load() << 20, 10 << 20, nil }
		e, err := open(n.options(), tuning)
		c.must(err)
		n.run(e)
	}
	n.free.Store(2)
	start()
	c.writeMiB(engine.Put, 3)
	n.awaitProblem("disk_full")
	for i := range 20 {
		c.write(0, "k", fmt.Sprint(i))
	}
	n.stop()
	start()
	c.want(0, "k", "19")
	n.free.Store(10)
	rows := n.engine.Load().running(0).rows
	applied := rows.Applied()
	c.eventually(func() error {
		if rows.Durable() < applied {
			return fmt.Errorf("the checkpoint is at %d, and the rows were at %d", rows.Durable(), applied)
		}
		return nil
	})
}

// Loading large rows takes longer than a regrouping waits for its election.
func TestAReplicaThatGoesBackToTheGateKeepsItsRowsInMemory(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 1)
	c.tuning.smallCheckpoint = 0
	n := c.nodes[0]
	n.start()
	c.write(0, "large", noise(10<<10))
	c.must(n.engine.Load().running(0).rows.Flush())
	c.write(0, "k", "v")
	n.spoil(0, "rows/checkpoint", flipBit) // so a load would fail
	n.free.Store(0)
	n.awaitState(cluster.Waiting)
	n.free.Store(1000)
	c.want(0, "k", "v")
}
