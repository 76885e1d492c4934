package raft

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/enginetest"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster/gossip"
	"github.com/tidemark/tidemark/internal/ids"
)

func TestConformance(t *testing.T) {
	for _, nodes := range []int{1, 3} {
		t.Run(fmt.Sprint(nodes, "nodes"), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, nodes, 12, 3)
			c.steadyLeaders()
			c.start(c.nodes...)
			next := ids.Shard(0)
			open := func(*testing.T) engine.Shard {
				c.awaitBalance(nodes) // An election on any shard is followed by handovers on others.
				next++
				return c.leading(next - 1).Shard
			}
			enginetest.Run(t, open)
			enginetest.RunLog(t, open)
		})
	}
}

func TestALoneNodeRestarts(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2, 3)
	c.shortLog()
	for round := range 3 {
		c.start(c.nodes...)
		for i := range 20 {
			c.write(1, fmt.Sprint(round, "-", i), "kept")
		}
		c.want(1, "0-0", "kept")
		c.stop(c.nodes...)
	}
}

func TestLeadersSpreadFailOverAndDriftBack(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, 5, 3)
	c.steadyLeaders()
	c.start(c.nodes...)
	c.awaitBalance(3)
	victim := c.write(2, "a", "1")
	victim.stop()
	c.want(2, "a", "1")
	victim.start()
	c.awaitBalance(3)

	terms := func() (sum uint64) {
		for id := range ids.Shard(5) {
			_, term := c.nodes[0].engine.Load().peers.View().Leader(id)
			sum += term
		}
		return sum
	}
	c.eventually(func() error {
		before := terms()
		time.Sleep(3 * awaitBalance)
		if after := terms(); after != before {
			return fmt.Errorf("leaders keep changing: the terms add up to %d, then to %d", before, after)
		}
		return nil
	})
}

func TestALeaderThatIsCutOffStopsLeading(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.steadyLeaders()
	c.start(c.nodes...)
	c.awaitBalance(3)
	old := c.leading(0)
	epoch, err := old.Begin(t.Context())
	c.must(err)
	c.isolate("/", old.node)
	if err := old.Commit(engine.Guard{Epoch: epoch}, put("a", "lost"))(); err == nil {
		t.Fatal("a leader with no followers committed")
	}
	c.eventually(func() error {
		if old.node.hosted(0).Leads {
			return fmt.Errorf("%s still leads", old.node.url)
		}
		return nil
	})
	c.want(0, "a", "")
}

func TestStrangersAreRefused(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 1)
	n := c.nodes[0]
	n.start()
	c.write(0, "a", "1")
	wantError := func(err error, want string) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got the error %v, want %q", err, want)
		}
	}
	stranger := gossip.Caller{URL: "http://127.0.0.1:1", Repository: "other"}
	wantError(stranger.Call(t.Context(), http.MethodGet, n.url+gossip.Path, new(any)), "another repository")
	if nodes := n.engine.Load().Nodes(); len(nodes) != 1 {
		t.Errorf("the nodes are %v", nodes)
	}
	_, err := Open(n.options())
	wantError(err, "in use")
	n.stop()
	opts := n.options()
	opts.Repository = "other"
	_, err = Open(opts)
	wantError(err, "belongs to")
}
