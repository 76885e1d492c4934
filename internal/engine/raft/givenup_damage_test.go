package raft

import (
	"path/filepath"
	"testing"
)

func TestADamagedReplicaOfAnotherGroupIsKept(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	latest := c.nodes[2]
	c.bucket.set(leaveOneRealDisk(c, 0))
	latest.spoil(0, "log/*.log", flipFirstBit)
	c.start(c.others(latest)...)
	c.recover()
	c.writeShipped(0, "k", "recovered")
	latest.start()
	latest.awaitRow("k", "recovered")

	logs, err := filepath.Glob(filepath.Join(latest.dir, "shard-0/*/log"))
	c.must(err)
	for _, log := range logs {
		if _, _, kept := LocateGivenUp(filepath.Dir(log)); kept {
			return
		}
	}
	t.Fatalf("the only replica with an acknowledged commit was erased; the node has %v", logs)
}
