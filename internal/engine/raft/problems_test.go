package raft

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"
)

func (n *testNode) awaitProblem(kind string) {
	n.c.Helper()
	n.c.eventually(func() error {
		problems := n.engine.Load().opts.Health.Problems()
		if len(problems) != 1 || problems[0].Kind != kind {
			return fmt.Errorf("the problems are %+v, want %s", problems, kind)
		}
		return nil
	})
}

// awaitReplacement waits until shard 0 has three ready voters, none of them on this node.
func (n *testNode) awaitReplacement() {
	n.c.Helper()
	n.c.eventually(func() error {
		for _, other := range n.c.others(n) {
			members := other.engine.Load().peers.Members()[0]
			if members.At(n.url) != 0 || len(members.Voters) != 3 || !other.hosted(0).Ready {
				return fmt.Errorf("the members are %+v", members)
			}
		}
		return nil
	})
}

// withASpare starts one shard on the first three of four nodes.
func withASpare(t *testing.T) *testCluster {
	c := newCluster(t, 4, 1, 3)
	c.config.ReplaceAfter = 3 * time.Second
	c.start(c.nodes...)
	c.awaitBalance(3)
	c.write(0, "k", "v")
	return c
}

func TestAReplicaOnAFullDiskIsRebuiltElsewhere(t *testing.T) {
	t.Parallel()
	c := withASpare(t)
	full := c.nodes[0]
	full.free.Store(0)
	full.awaitProblem("disk_full")
	c.eventually(func() error {
		if why := full.hosted(0).Why; !strings.Contains(why, "disk is full") {
			return fmt.Errorf("the reason is %q", why)
		}
		return nil
	})
	full.awaitReplacement()
	c.nodes[3].awaitRow("k", "v")
	full.awaitProblem("disk_full")
}

func TestAReplicaThatCannotOpenItsFilesIsRebuiltElsewhere(t *testing.T) {
	t.Parallel()
	c := withASpare(t)
	broken := c.nodes[0]
	broken.stop()
	// With a file in the place of its directory, it cannot even be rebuilt in place.
	dir := filepath.Join(broken.dir, "shard-0")
	c.must(os.RemoveAll(dir))
	e, err := open(broken.options(), c.tuning)
	c.must(err)
	c.must(os.WriteFile(dir, nil, 0o644))
	broken.run(e)
	broken.awaitProblem("replica_failed")
	broken.awaitReplacement()
	c.nodes[3].awaitRow("k", "v")
}

func TestAReplicaWhoseDiskHangsIsRebuiltElsewhere(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 1, 3)
	c.config.ReplaceAfter = 3 * time.Second
	c.tuning.hangAfter = 2 * time.Second
	c.start(c.nodes...)
	c.awaitBalance(3)
	hung := c.others(c.write(0, "k", "old"), c.nodes[3])[0]
	release := hung.blockRows()
	c.write(0, "k", "v")
	hung.awaitProblem("replica_failed")
	hung.awaitReplacement()
	c.nodes[3].awaitRow("k", "v")
	release()
}

// Its replacement would start no faster, so the shard would never get its third replica.
func TestAReplicaThatIsSlowToStartIsKept(t *testing.T) {
	t.Parallel()
	c := withASpare(t)
	spare := c.nodes[3]
	resume := sync.OnceFunc(spare.engine.Load().wal.Pause())
	defer resume()
	c.nodes[0].stop()
	var first uint64
	c.eventually(func() error {
		status := spare.hosted(0)
		first = status.ID
		if status.Stopped < 2*c.config.ReplaceAfter {
			return fmt.Errorf("the new replica is %+v", status)
		}
		return nil
	})
	resume()
	c.awaitBalance(3)
	if id := spare.hosted(0).ID; id != first {
		t.Errorf("replica %d was dropped for replica %d", first, id)
	}
	spare.awaitRow("k", "v")
}
