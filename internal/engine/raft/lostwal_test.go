package raft

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
)

// crashAfterWrite leaves every node's disk as a power cut may: an acknowledged write
// is in the write-ahead log, and has not reached the replica's own files.
func crashAfterWrite(t *testing.T, replicas int) *testCluster {
	c := newCluster(t, replicas, 1, replicas)
	c.start(c.nodes...)
	c.write(0, "k", "old")
	c.awaitBalance(replicas)
	sizes := map[string]int64{}
	for _, n := range c.nodes {
		n.awaitRow("k", "old")
		n.awaitInSegments("old")
		for _, path := range n.segments() {
			info, err := os.Stat(path)
			c.must(err)
			sizes[path] = info.Size()
		}
		resume := n.hangLog()
		err := os.CopyFS(n.oldWAL(), os.DirFS(filepath.Join(n.dir, walDir)))
		resume()
		c.must(err)
	}
	c.write(0, "k", "acknowledged")
	c.crashAll()
	for path, size := range sizes {
		c.must(os.Truncate(path, size))
	}
	return c
}

func (c *testCluster) crashAll() {
	// The nodes run on for a moment after their disks are copied, and must ship nothing of that.
	wasDown := c.bucket.down.Swap(true)
	defer c.bucket.down.Store(wasDown)
	var resumes, restores []func()
	for _, n := range c.nodes {
		resumes = append(resumes, n.hangLog())
	}
	for _, n := range c.nodes {
		restores = append(restores, n.backUp())
	}
	for _, resume := range resumes {
		resume()
	}
	c.stop(c.nodes...)
	for _, restore := range restores {
		restore()
	}
}

func (n *testNode) segments() []string {
	paths, err := filepath.Glob(filepath.Join(n.dir, "shard-0", "replica-*", "log", "*.log"))
	n.c.must(err)
	return paths
}

func (n *testNode) awaitInSegments(text string) {
	n.c.eventually(func() error {
		for _, path := range n.segments() {
			data, err := os.ReadFile(path)
			if err == nil && bytes.Contains(data, []byte(text)) {
				return nil
			}
		}
		return fmt.Errorf("no segment has %q", text)
	})
}

func (n *testNode) deleteWAL() { n.c.must(os.RemoveAll(filepath.Join(n.dir, walDir))) }

// oldWAL is where crashAfterWrite leaves a copy of the write-ahead log from before the write.
func (n *testNode) oldWAL() string { return n.dir + "-old-wal" }

func (n *testNode) putBackOldWAL() {
	n.deleteWAL()
	n.c.must(os.Rename(n.oldWAL(), filepath.Join(n.dir, walDir)))
}

// flipBitInWAL damages the write, if the node has it, and makes its batch the last.
func (n *testNode) flipBitInWAL() {
	const blockSize = 4096
	paths, err := filepath.Glob(filepath.Join(n.dir, walDir, "[0-9a-f]*.wal"))
	n.c.must(err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		n.c.must(err)
		at := bytes.Index(data, []byte("acknowledged"))
		if at >= 0 {
			data[at] ^= 1
			n.c.must(os.WriteFile(path, data[:(at/blockSize+1)*blockSize], 0o600))
		}
	}
}

// The power cut has also lost the note of the last sync.
func (n *testNode) flipBitInWALAndLoseLastSync() {
	n.flipBitInWAL()
	n.c.must(os.Remove(filepath.Join(n.dir, lastSyncFile)))
}

var waysToLoseTheEnd = map[string]func(*testNode){
	"an old copy is put back":       (*testNode).putBackOldWAL,
	"a bit flips":                   (*testNode).flipBitInWAL,
	"a bit flips after a power cut": (*testNode).flipBitInWALAndLoseLastSync,
}

func TestOneWriteAheadLogOfThreeLosesItsEndAndNothingIsLost(t *testing.T) {
	t.Parallel()
	for name, fault := range waysToLoseTheEnd {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := crashAfterWrite(t, 3)
			fault(c.nodes[0])
			c.start(c.nodes...)
			c.want(0, "k", "acknowledged")
		})
	}
}

func TestWriteAheadLogsThatHaveLostTheirEndsWaitForAnOperator(t *testing.T) {
	t.Parallel()
	for name, fault := range waysToLoseTheEnd {
		for _, replicas := range []int{1, 3} {
			t.Run(fmt.Sprint(name, "/", replicas), func(t *testing.T) {
				t.Parallel()
				c := crashAfterWrite(t, replicas)
				for _, n := range c.nodes {
					fault(n)
				}
				c.start(c.nodes...)
				c.wantLoss()
			})
		}
	}
}

func TestAWriteThatOnlyTheWriteAheadLogHasIsKept(t *testing.T) {
	t.Parallel()
	c := crashAfterWrite(t, 1)
	c.start(c.nodes...)
	c.want(0, "k", "acknowledged")
}

func TestOneDeletedWriteAheadLogOfThreeLosesNothing(t *testing.T) {
	t.Parallel()
	c := crashAfterWrite(t, 3)
	c.nodes[0].deleteWAL()
	c.start(c.nodes...)
	c.want(0, "k", "acknowledged")
	c.awaitBalance(3)
	// Once it has caught up, it counts as a copy again.
	c.stop(c.nodes...)
	c.nodes[1].wipe()
	c.start(c.nodes...)
}

// The write is gone in each case, so the shard must not go on as if it had lost nothing.
func TestLogsWithoutTheirWriteAheadLogWaitForAnOperator(t *testing.T) {
	t.Parallel()
	for name, mistake := range map[string]func(*testNode){
		"the directory is deleted": (*testNode).deleteWAL,
		"its large files are deleted": func(n *testNode) {
			paths, err := filepath.Glob(filepath.Join(n.dir, walDir, "[0-9a-f]*.wal"))
			for _, path := range paths {
				err = errors.Join(err, os.Remove(path))
			}
			n.c.must(err)
		},
		"the shard is away during one start": func(n *testNode) {
			shard := filepath.Join(n.dir, "shard-0")
			away := filepath.Join(n.c.TempDir(), "away")
			n.c.must(os.Rename(shard, away))
			n.start()
			n.awaitState(cluster.Waiting)
			n.stop()
			n.c.must(errors.Join(os.RemoveAll(shard), os.Rename(away, shard)))
		},
		"a start in between gets no pass": func(n *testNode) {
			n.deleteWAL()
			n.free.Store(0)
			n.start()
			n.awaitState(cluster.Waiting)
			n.stop()
			n.free.Store(1000)
		},
	} {
		for _, replicas := range []int{1, 3} {
			t.Run(fmt.Sprint(name, "/", replicas), func(t *testing.T) {
				t.Parallel()
				c := crashAfterWrite(t, replicas)
				for _, n := range c.nodes {
					mistake(n)
				}
				c.start(c.nodes...)
				c.wantLoss()
			})
		}
	}
}

// A replica applies what the others have synced, so a crash can leave its rows ahead of its log.
func TestARecoveryBesideRowsAheadOfTheLogGivesAllTheSameRows(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.start(c.nodes...)
	c.write(0, "k", "old")
	c.awaitBalance(3)
	survivor := c.nodes[0]
	survivor.awaitRow("k", "old")
	release := survivor.hangLog()
	c.writeShipped(0, "k", "acknowledged")
	survivor.awaitRow("k", "acknowledged")
	c.must(survivor.engine.Load().running(0).rows.Flush())
	restore := survivor.backUp()
	release()
	c.stop(c.nodes...)
	restore()

	survivor.start()
	c.recover()
	c.want(0, "k", "acknowledged")
	c.restart(survivor)
	c.start(c.others(survivor)...)
	c.awaitBalance(3)
	leader := c.write(0, "later", "v")
	applied := leader.engine.Load().running(0).rows.Applied()
	for _, n := range c.nodes {
		c.eventually(func() error {
			if r := n.engine.Load().running(0); r == nil || r.rows.Applied() < applied {
				return fmt.Errorf("%s lags", n.url)
			}
			return nil
		})
		value, _, err := n.engine.Load().running(0).rows.Get([]byte("k"))
		if string(value) != "acknowledged" {
			t.Errorf("%s has k=%q (%v), unlike the survivor", n.url, value, err)
		}
	}
}
