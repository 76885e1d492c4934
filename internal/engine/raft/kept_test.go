package raft

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
)

// fillDisks stops the nodes' replicas of shard 0 as a full disk does, until free is called.
func (c *testCluster) fillDisks(nodes ...*testNode) (free func()) {
	c.Helper()
	probe := func(n *testNode) string { return filepath.Join(n.dir, fmt.Sprintf(probeFile, 0)) }
	for _, n := range nodes {
		c.must(os.MkdirAll(filepath.Join(probe(n), "in the way"), 0o700))
		n.engine.Load().running(0).breaker.Trip(syscall.ENOSPC)
	}
	for _, n := range nodes {
		c.eventually(func() error {
			// The probe comes after the replica's files are closed.
			if err := n.engine.Load().supervisor(0).failure.Load(); err == nil || errors.Is(*err, syscall.ENOSPC) {
				return errors.New("the replica has not stopped")
			}
			return nil
		})
	}
	return func() {
		for _, n := range nodes {
			c.must(os.RemoveAll(probe(n)))
		}
	}
}

// awaitKeepers waits until every replica runs and has reached its floor.
func (c *testCluster) awaitKeepers() {
	c.Helper()
	c.eventually(func() error {
		for _, n := range c.nodes {
			if r := n.hosted(0); r.State != cluster.Running || r.KeptSince == 0 {
				return fmt.Errorf("%s has %+v", n.url, r)
			}
		}
		return nil
	})
}

// Replicas that a full disk has stopped make a cold start, but their processes know that no commit
// was lost. A new process does not.
func TestProcessesVouchForTheLogsThatTheyHaveKept(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.steadyLeaders()
	c.start(c.nodes...)
	for _, event := range []struct {
		name string
		kept bool
		do   func()
	}{
		{"all disks were full", true, func() { c.fillDisks(c.nodes...)() }},
		{"two disks were full", true, func() { c.fillDisks(c.nodes[1:]...)() }},
		{"two processes started again", false, func() { c.restart(c.nodes[1:]...) }},
		{"their disks were full later", true, func() { c.fillDisks(c.nodes[1:]...)() }},
		{"all processes started again while the disks were full", false, func() {
			free := c.fillDisks(c.nodes...)
			c.stop(c.nodes...)
			free()
			c.start(c.nodes...)
		}},
	} {
		c.write(0, "k", event.name)
		c.awaitKeepers()
		before, _ := c.begin()
		event.do()
		after, _ := c.begin()
		want := uint64(0)
		if event.kept {
			want = before.ColdStart()
		}
		if after.ColdStart() == before.ColdStart() || after.KeptSince() != want {
			t.Fatalf("after %s, cold start %d follows %d, and KeptSince is %d", event.name, after.ColdStart(), before.ColdStart(), after.KeptSince())
		}
		c.want(0, "k", event.name)
	}
}

// An operator may answer a full disk with a larger one that is made from an old copy.
func TestAProcessDoesNotVouchForALogThatHasGoneBack(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.start(c.nodes...)
	c.write(0, "k", "old")
	c.awaitKeepers()
	n := c.nodes[0]
	first := n.hosted(0)
	dir := n.engine.Load().supervisor(0).replicaDir(first.ID)
	old := t.TempDir()
	free := c.fillDisks(n)
	c.must(os.CopyFS(old, os.DirFS(dir)))
	free()
	c.awaitKeepers()

	// A cold start raises the count, so that a replica which begins again can be told apart.
	c.restart(c.nodes[1:]...)
	c.write(0, "k", "new")
	c.awaitKeepers()
	if now := n.hosted(0); now.KeptSince != first.KeptSince {
		t.Fatalf("a log that has lost nothing is kept since %d, and was since %d", now.KeptSince, first.KeptSince)
	}
	c.eventually(func() error {
		if log := n.hosted(0).Log; cluster.ColdStarts(log.Term) == first.KeptSince {
			return fmt.Errorf("its log ends at %+v", log)
		}
		return nil
	})
	free = c.fillDisks(n)
	c.must(os.RemoveAll(dir))
	c.must(os.CopyFS(dir, os.DirFS(old)))
	free()
	c.awaitKeepers()
	if now := n.hosted(0); now.KeptSince <= first.KeptSince {
		t.Errorf("a log that has gone back is still kept since %d", now.KeptSince)
	}
	c.want(0, "k", "new")
}
