package raft

import (
	"errors"
	"fmt"
	"maps"
	"testing"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/enginetest"
)

// shipSome returns a copy of shard 0, and waits until every running replica knows that it is shipped.
func (c *testCluster) shipSome() (shipped *enginetest.Copy) {
	c.Helper()
	c.eventually(func() error {
		return c.try(0, func(lead *testLead, _ engine.Guard) (err error) {
			log := lead.Shard
			if shipped, err = enginetest.CopyOf(log); err == nil {
				log.MarkShipped(shipped.At)
			}
			return err
		})
	})
	for _, n := range c.up() {
		c.eventually(func() error {
			if got := n.hosted(0).Shipped; got != shipped.At {
				return fmt.Errorf("%s takes %v for shipped, want %v", n.url, got, shipped.At)
			}
			return nil
		})
	}
	return shipped
}

func (c *testCluster) writeMany(prefix string) {
	for i := range 40 {
		c.write(0, fmt.Sprint(prefix, i), "value")
	}
}

// awaitTrimmed waits until a node's log of shard 0 has dropped the entry with an index.
func (n *testNode) awaitTrimmed(index uint64) {
	n.c.Helper()
	n.c.eventually(func() error {
		if first, _ := n.engine.Load().running(0).log.FirstIndex(); first <= index {
			return fmt.Errorf("the log on %s begins at %d", n.url, first)
		}
		return nil
	})
}

func TestEveryReplicaKeepsTheUnshippedEntriesEvenARebuiltOne(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.shortLog()
	c.bucket.headless.Store(true) // the test ships by hand
	c.start(c.nodes...)
	c.awaitBalance(3)
	c.writeMany("shipped")
	shipped := c.shipSome()
	c.writeMany("unshipped")
	for _, n := range c.nodes {
		n.awaitTrimmed(10)
	}
	rebuilt := c.nodes[2]
	rebuilt.stop()
	rebuilt.wipe()
	rebuilt.start()
	c.write(0, "last", "value")
	for _, n := range c.nodes {
		n.awaitRow("last", "value")
		replayed := enginetest.Copy{Point: shipped.Point, Rows: maps.Clone(shipped.Rows)}
		c.eventually(func() error {
			err := replayed.CatchUp(&shard{r: n.engine.Load().running(0)}, 1<<20)
			if errors.Is(err, engine.ErrHole) {
				t.Fatalf("%s: %v", n.url, err)
			}
			if len(replayed.Rows) != 81 || len(replayed.Members.Voters) != 3 {
				return fmt.Errorf("the log on %s gives %d rows and the members %v: %v", n.url, len(replayed.Rows), replayed.Members, err)
			}
			return nil
		})
	}
}

func TestTooMuchUnshippedLogLeavesAHoleThatAViewCovers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 1)
	c.shortLog()
	c.tuning.checkpointBytes = 500
	c.bucket.headless.Store(true)
	c.tuning.maxUnshipped = 1000
	c.start(c.nodes...)
	shipped := c.shipSome()
	c.writeMany("unshipped")
	c.nodes[0].awaitTrimmed(shipped.At.Index + 1)
	log := c.leading(0).Shard
	if err := shipped.CatchUp(log, 1<<20); !errors.Is(err, engine.ErrHole) {
		t.Fatalf("reading dropped entries gave %v", err)
	}
	covered := c.shipSome()
	c.write(0, "last", "value")
	c.must(covered.CatchUp(log, 1<<20))
	if len(covered.Rows) != 41 {
		t.Fatalf("the copy has %d rows, want 41", len(covered.Rows))
	}
}
