package raft

import (
	"os"
	"path/filepath"
	"testing"
)

// leaveOldDisksThatReachTheHead is leaveOneRealDisk with a head from before the old disks, so that they need no load.
func leaveOldDisksThatReachTheHead(c *testCluster) {
	c.start(c.nodes...)
	c.awaitBalance(3)
	c.writeShipped(0, "k", "old")
	stale := c.bucket.get(0)
	rollBackAllButOneDisk(c, 0)
	c.bucket.set(stale)
}

func TestADamagedReplicaOfAnotherGroupIsKept(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct {
		showsGroup bool
		// A load drops the replica from the shard's list. After a start from old disks it is still a member.
		loads  bool
		keptIn string
	}{
		"a member whose rows show its group":    {showsGroup: true, keptIn: "given-up-*"},
		"a member that shows no group":          {keptIn: "damaged-*"},
		"a dropped replica that shows no group": {loads: true, keptIn: "damaged-*"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 1, 3)
			latest := c.nodes[2]
			leaveOldDisksThatReachTheHead(c)
			latest.spoil(0, "log/*.log", flipFirstBit)
			if !tc.showsGroup {
				latest.spoil(0, "rows/checkpoint", flipFirstBit)
			}
			log, err := os.Stat(filepath.Join(latest.replicaPath(), "log"))
			c.must(err)

			if tc.loads {
				c.nodes[0].wipe()
				c.nodes[1].wipe()
			}
			c.start(c.others(latest)...)
			if loaded := c.recover(); loaded != tc.loads {
				t.Fatalf("whether the recovery has loaded the log is %v", loaded)
			}
			c.writeShipped(0, "k", "another history")
			latest.start()
			latest.awaitRow("k", "another history")

			kept, err := filepath.Glob(filepath.Join(latest.dir, "shard-0", tc.keptIn))
			c.must(err)
			if len(kept) != 1 {
				t.Fatalf("the only replica with an acknowledged commit should be in %s, which matches %v", tc.keptIn, kept)
			}
			if keptLog, err := os.Stat(filepath.Join(kept[0], "log")); err != nil || !os.SameFile(log, keptLog) {
				t.Errorf("%s lacks the replica's log (%v)", kept[0], err)
			}
			if _, _, known := LocateGivenUp(kept[0]); !known {
				t.Errorf("a salvage would not take %s for a replica", kept[0])
			}
		})
	}
}
