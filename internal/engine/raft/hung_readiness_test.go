package raft

import (
	"errors"
	"testing"
)

// `node may-stop` counts on the replicas that say that they are ready.
func TestAReplicaWhoseLogHangsIsNotReady(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.start(c.nodes...)
	c.awaitBalance(3)
	hung := c.others(c.write(0, "k", "old"))[0]
	defer hung.hangLog()()
	c.write(0, "k", "new")
	c.eventually(func() error {
		if hung.engine.Load().wal.WriteTakes() <= c.tuning.diskTimeout {
			return errors.New("the node does not yet know that its disk hangs")
		}
		return nil
	})
	if hung.hosted(0).Ready {
		t.Errorf("a replica that can acknowledge nothing says that it is ready")
	}
}
