package raft

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark/tidemark/internal/engine/raft/breaker"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/engine/raft/raftlog"
	"github.com/tidemark/tidemark/internal/engine/raft/wal"
)

// fillDisks stops the nodes' replicas of shard 0 as a full disk does, until free is called.
func (c *testCluster) fillDisks(nodes ...*testNode) (free func()) {
	c.Helper()
	probe := func(n *testNode) string { return filepath.Join(n.dir, fmt.Sprintf(probeFile, 0)) }
	for _, n := range nodes {
		c.must(os.MkdirAll(filepath.Join(probe(n), "in the way"), 0o700))
		n.engine.Load().supervisor(0).failure.Store(nil) // or an earlier probe's would pass for the next one's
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

// awaitKeepers waits until every replica runs in the same group and has reached its floor. One that
// has not yet heard of the others' group still has the gate before it.
func (c *testCluster) awaitKeepers() {
	c.Helper()
	c.eventually(func() error {
		group := c.nodes[0].hosted(0).Group
		for _, n := range c.nodes {
			if r := n.hosted(0); r.State != cluster.Running || r.Group != group || r.KeptSince == 0 {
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
		// A busy machine can make a claim fail. The next one must not vouch (G11), and the event is then repeated.
		c.eventually(func() error {
			c.writeShipped(0, "k", "shipped")
			c.write(0, "k", event.name)
			c.awaitKeepers()
			before, _ := c.begin()
			claims := c.bucket.claims.Load()
			event.do()
			c.awaitKeepers() // A replica that passes the gate later could depose the leader in its first epoch.
			after, _ := c.begin()
			claims = c.bucket.claims.Load() - claims
			want := uint64(0)
			if event.kept && claims == 1 {
				want = before.ColdStart()
			}
			if after.ColdStart() == before.ColdStart() || after.KeptSince() != want {
				t.Fatalf("after %s, cold start %d follows %d, and KeptSince is %d", event.name, after.ColdStart(), before.ColdStart(), after.KeptSince())
			}
			if event.kept && claims != 1 {
				return fmt.Errorf("after %s, the shard has needed %d claims", event.name, claims)
			}
			return nil
		})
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
		if log := n.hosted(0).Log; cluster.Group(log.Term) == first.KeptSince {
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

// backUpRunning restarts a node to copy its disk, which is no cold start.
func (c *testCluster) backUpRunning(n *testNode) (restore func()) {
	n.stop()
	restore = n.backUp()
	n.start()
	c.awaitBalance(len(c.nodes))
	return restore
}

// Two disks that had a commit go back, one after the other. The first has started again meanwhile, but
// gets to its floor only by the entries of a leader that lacks the commit.
func TestAProcessThatCatchesUpAfterALossVouchesForNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.steadyLeaders()
	c.start(c.nodes...)
	c.write(0, "k", "first")
	c.awaitBalance(3)
	lagging := c.nodes[0]
	first := c.nodes[1]
	second := c.nodes[2]
	restoreFirst := c.backUpRunning(first)
	restoreSecond := c.backUpRunning(second)
	c.write(0, "k", "old")
	lagging.awaitRow("k", "old") // so it will have the best log, and lead
	c.isolate(raftPath, lagging)
	c.write(0, "k", "new")

	first.stop()
	restoreFirst()
	for _, n := range c.nodes {
		n.ignore(raftPath, c.others(n))
	}
	first.start()
	c.eventually(func() error {
		if r := first.hosted(0); r.State != cluster.Running || !r.BelowFloor {
			return fmt.Errorf("the first has %+v", r)
		}
		return nil
	})

	second.stop()
	restoreSecond()
	first.ignore("", nil)
	second.ignore("/", []*testNode{first}) // or the first would see that no log reaches its floor
	lagging.ignore(raftPath, []*testNode{first})
	second.start()
	c.eventually(func() error {
		if lead := c.leading(0); lead == nil || lead.node != lagging {
			return errors.New("the replica that lagged does not lead")
		}
		return nil
	})
	lagging.ignore("", nil)
	first.awaitRow("k", "old")
	after, _ := c.begin()
	c.want(0, "k", "old")
	if after.KeptSince() != 0 {
		t.Error("the shard has lost a commit, and vouches that it has not")
	}
}

// The entries with which a log reaches its floor may be the last copy of a commit, and a full disk
// may drop them.
func TestALogThatReachedItsFloorOnlyInMemoryIsNotKept(t *testing.T) {
	t.Parallel()
	c := testCluster{T: t}
	dir := t.TempDir()
	quiet := slog.New(slog.DiscardHandler)
	writer, err := wal.Open(wal.Options{Dir: filepath.Join(dir, walDir), LastSync: filepath.Join(dir, lastSyncFile), Log: quiet})
	c.must(err)
	defer writer.Close()
	open := func() *raftlog.Log {
		log, err := raftlog.Open(raftlog.Options{
			Dir: dir, ID: 1, WAL: writer, Segment: defaults.segment(), Breaker: breaker.New(), Log: quiet, Learn: func(cluster.Members) {},
		})
		c.must(err)
		return log
	}
	log := open()
	c.must(log.Found(cluster.Members{Version: 1, Voters: map[uint64]string{1: "a"}}))
	term := cluster.FirstTerm(1)
	floor := cluster.Position{Term: term, Index: log.Status().Log.Index + 1}
	c.must(log.Admit(cluster.Pass{Term: term, Floor: floor}))
	var kept keptLog
	resume := writer.Pause()
	_, err = log.Append(&pb.Message{Entries: []*pb.Entry{{Term: &floor.Term, Index: &floor.Index}}})
	durable := log.Durable()
	kept.note(log)
	resume()
	c.must(errors.Join(err, log.Close()))
	if kept.since.Load() == 0 {
		t.Fatal("the log has not reached its floor")
	}
	// Leave only what was durable at the time.
	segments, err := filepath.Glob(filepath.Join(raftlog.StreamDir(dir), "*.log"))
	c.must(err)
	c.must(os.Truncate(segments[0], int64(durable)))
	log = open()
	defer log.Close()
	kept.check(log)
	if kept.since.Load() != 0 {
		t.Errorf("a log that ends at %+v, below its floor, counts as kept", log.Status().Log)
	}
}

// A new replica reaches its floor before its log names it as a learner. No poll takes a floor from
// a learner's log, so that log counts as kept only once it says that its replica votes.
func TestALogIsKeptOnlyOnceItsReplicaVotes(t *testing.T) {
	t.Parallel()
	c := testCluster{T: t}
	dir := t.TempDir()
	quiet := slog.New(slog.DiscardHandler)
	writer, err := wal.Open(wal.Options{Dir: filepath.Join(dir, walDir), LastSync: filepath.Join(dir, lastSyncFile), Log: quiet})
	c.must(err)
	defer writer.Close()
	log, err := raftlog.Open(raftlog.Options{
		Dir: dir, ID: 2, WAL: writer, Segment: defaults.segment(), Breaker: breaker.New(), Log: quiet, Learn: func(cluster.Members) {},
	})
	c.must(err)
	defer log.Close()
	c.must(log.Found(cluster.Members{Version: 1, Voters: map[uint64]string{1: "a"}}))
	term := cluster.FirstTerm(1)
	c.must(log.Admit(cluster.Pass{Term: term, Floor: cluster.Position{Term: term}}))
	var kept keptLog
	keptAfter := func(entry *pb.Entry) bool {
		entry.Term = &term
		entry.Index = new(log.Status().Log.Index + 1)
		_, err := log.Append(&pb.Message{Term: &term, Commit: entry.Index, Entries: []*pb.Entry{entry}})
		c.must(err)
		kept.note(log)
		return kept.since.Load() != 0
	}
	change := func(action cluster.Action) *pb.Entry {
		return raftlog.ChangeEntry(log.Members().Version, cluster.Change{Action: action, ID: 2, URL: "b"})
	}
	if keptAfter(&pb.Entry{}) || keptAfter(change(cluster.Add)) {
		t.Error("the log of a replica that does not vote counts as kept")
	}
	if !keptAfter(change(cluster.Promote)) {
		t.Error("the log of a voter does not count as kept")
	}
}
