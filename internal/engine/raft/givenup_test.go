package raft

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/engine/raft/breaker"
	"github.com/tidemark/tidemark/internal/engine/raft/rows"
)

// wantGivenUp checks the value of k in each replica of shard 0 that the node has kept, oldest first.
func (n *testNode) wantGivenUp(want ...string) {
	c := n.c
	c.Helper()
	kept, err := filepath.Glob(filepath.Join(n.dir, "shard-0", "given-up-*"))
	c.must(err)
	var got []string
	for _, dir := range kept {
		fuse := breaker.New()
		defer fuse.Close()
		copied := c.TempDir()
		c.must(os.CopyFS(copied, os.DirFS(dir)))
		r, err := rows.Open(rows.Options{Dir: copied, Cache: n.engine.Load().cache, Breaker: fuse, Log: n.options().Log})
		c.must(err)
		value, _, err := r.Get([]byte("k"))
		c.must(err)
		got = append(got, string(value))
		c.must(r.Close())
	}
	if !slices.Equal(got, want) {
		c.Fatalf("%s has kept replicas with k=%q, want %q", n.url, got, want)
	}
}

// leaveOneRealDisk leaves all nodes stopped, and only the last with k=acknowledged, which was committed
// after some cold starts. It returns the head from before those.
func leaveOneRealDisk(c *testCluster, coldStarts int) (stale testHead) {
	c.start(c.nodes...)
	c.awaitBalance(3)
	c.writeShipped(0, "k", "old")
	return rollBackAllButOneDisk(c, coldStarts)
}

// rollBackAllButOneDisk is leaveOneRealDisk for nodes that are running with k=old.
func rollBackAllButOneDisk(c *testCluster, coldStarts int) (stale testHead) {
	latest := c.nodes[2]
	var rollBacks []func()
	for _, n := range c.others(latest) {
		n.awaitRow("k", "old")
		n.stop()
		rollBacks = append(rollBacks, n.backUp())
		n.start()
		c.awaitBalance(3)
	}
	stale = c.bucket.get(0)
	for range coldStarts {
		c.restart(c.nodes...)
		c.writeShipped(0, "k", "old")
	}
	c.writeShipped(0, "k", "acknowledged")
	latest.awaitRow("k", "acknowledged")
	c.stop(c.nodes...)
	for _, rollBack := range rollBacks {
		rollBack()
	}
	return stale
}

func TestARealDiskIsKeptAfterALoadOfAnOldHead(t *testing.T) {
	t.Parallel()
	for coldStarts := range 3 {
		t.Run(fmt.Sprint(coldStarts, " cold starts behind"), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 1, 3)
			latest := c.nodes[2]
			c.bucket.set(leaveOneRealDisk(c, coldStarts))
			c.nodes[0].wipe()
			c.nodes[0].start()
			c.recover()
			c.writeShipped(0, "k", "recovered")
			latest.start()
			latest.awaitRow("k", "recovered")
			latest.wantGivenUp("acknowledged")
			c.nodes[0].wantGivenUp()
		})
	}
}

func TestOnlyTheLatestReplicasThatLoadsHaveReplacedAreKept(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.foundAndBackUp()
	survivor := c.nodes[0]
	shard := filepath.Join(survivor.dir, "shard-0")
	for i := range maxGivenUp {
		c.must(os.CopyFS(filepath.Join(shard, fmt.Sprintf(givenUpDir, 9+i)), os.DirFS(survivor.replicaPath())))
	}
	survivor.start()
	c.recover()
	survivor.wantGivenUp(slices.Repeat([]string{"old"}, maxGivenUp)...)
	if kept, err := numbered(shard, givenUpDir); err != nil || slices.Min(kept) != 10 {
		t.Errorf("the node has kept %v (%v), and should have deleted only the oldest", kept, err)
	}
}

// Nothing but the bucket's count of groups is left to show that the first start has happened.
func TestAGroupsNumberIsNotUsedAgainAfterTheHeadHasGoneBack(t *testing.T) {
	t.Parallel()
	for name, loads := range map[string]bool{"cold starts": false, "recoveries": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1, 1, 1)
			n := c.nodes[0]
			rollBack := c.foundAndBackUp()
			stale := c.bucket.get(0)
			var last uint64
			for range 2 {
				rollBack()
				c.bucket.set(stale)
				if loads {
					n.wipe()
				}
				n.start()
				if loads {
					c.recover()
				}
				c.writeShipped(0, "k", "new")
				n.stop()
				group := c.bucket.get(0).head.Group
				if group <= last {
					t.Fatalf("group %d follows group %d", group, last)
				}
				last = group
			}
			rollBack()
			c.bucket.set(testHead{})
			n.start()
			n.wantStalled("has started again since")
		})
	}
}
