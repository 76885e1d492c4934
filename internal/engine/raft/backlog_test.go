package raft

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/engine"
)

// blockRows keeps the node's replica of shard 0 from applying entries, as a disk that hangs would.
func (n *testNode) blockRows() (release func()) {
	release = sync.OnceFunc(n.engine.Load().running(0).rows.Pause())
	n.c.Cleanup(release)
	return release
}

func TestAFollowerThatCannotApplyStopsTakingEntries(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.tuning.checkpointBytes = 256 << 10
	c.steadyLeaders()
	c.start(c.nodes...)
	c.awaitBalance(3)
	slow := c.others(c.write(0, "k", "v"))[0]
	release := slow.blockRows()
	r := slow.engine.Load().running(0)
	write := func(lead *testLead, guard engine.Guard) error {
		return lead.Commit(guard, put("k", noise(100<<10)))()
	}
	c.eventually(func() error {
		if err := c.try(0, write); err != nil || r.backlog.full.Load() {
			return err
		}
		return fmt.Errorf("its log has taken %d bytes", r.log.Written())
	})
	time.Sleep(tick) // for entries that it had already let in
	before := r.log.Written()
	for range 30 {
		c.eventually(func() error { return c.try(0, write) })
	}
	if grown := r.log.Written() - before; grown > 1<<20 {
		t.Errorf("its log has grown by another %d bytes", grown)
	}
	c.write(0, "k", "last")
	release()
	slow.awaitRow("k", "last")
}
