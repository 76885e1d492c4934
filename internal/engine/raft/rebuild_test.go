package raft

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster/gossip"
	"github.com/tidemark/tidemark/internal/ids"
)

// At this rate the rows of fill take longer than any test waits.
const crawl = 128 << 10

func newCrawlingCluster(t *testing.T) *testCluster {
	c := newCluster(t, 3, 1, 3)
	c.shortLog()
	c.tuning.rebuildRate = crawl
	c.steadyLeaders()
	c.start(c.nodes...)
	return c
}

// fill writes 12 MB, and leaves the log too short for whoever missed them.
func (c *testCluster) fill() (leader *testNode) {
	for i := range 30 {
		leader = c.write(0, fmt.Sprint("k", i), noise(400<<10))
		time.Sleep(tick / 2) // lets the log be cut
	}
	return leader
}

func (n *testNode) awaitRebuild() {
	n.c.eventually(func() error {
		if paths, _ := filepath.Glob(filepath.Join(n.dir, "*", "*", "rows.partial")); len(paths) == 0 {
			return fs.ErrNotExist
		}
		return nil
	})
}

func pace(limit rate.Limit, nodes ...*testNode) {
	for _, n := range nodes {
		n.engine.Load().rebuilds.SetLimit(limit)
	}
}

func TestARebuildEndsWhenAnotherLeads(t *testing.T) {
	t.Parallel()
	c := newCrawlingCluster(t)
	n := c.others(c.write(0, "first", "v"))[0]
	n.awaitRow("first", "v")
	n.stop()
	c.fill()
	n.start()
	n.awaitRebuild()

	old := c.write(0, "last", "v")
	pace(rate.Inf, c.others(old)...)
	c.eventually(func() error {
		if c.write(0, "last", "v") != old {
			return nil
		}
		_, err := old.engine.Load().running(0).confirmQuorum(0, old.hosted(0).Term)
		return errors.Join(errors.New("the old leader still leads"), err)
	})
	n.awaitRow("last", "v")
}

// The learner has had one rebuild, and fell behind again before it was promoted.
func TestALearnerThatIsBeingRebuiltGetsNoVote(t *testing.T) {
	t.Parallel()
	c := newCrawlingCluster(t)
	c.awaitBalance(3)
	leader := c.fill()
	learner := c.addNode()
	learner.start()
	c.eventually(func() error {
		_, err := leader.engine.Load().SetNodeState(t.Context(), c.others(leader)[0].url, cluster.Draining)
		return err
	})
	learner.awaitRebuild()
	c.isolate(gossip.Path, learner)
	pace(rate.Inf, c.nodes...)
	c.write(0, "first", "v")
	learner.awaitRow("first", "v")

	c.isolate("/", learner)
	pace(crawl, c.nodes...)
	for _, n := range c.nodes {
		if r := n.engine.Load().running(0); r != nil {
			r.retention.lastSent.Store(nil) // as if rebuildGrace had passed
		}
	}
	c.fill()
	c.isolate("")
	learner.awaitRebuild()
	for range 3 * readyAfter / tick {
		time.Sleep(tick)
		if members := leader.engine.Load().peers.Members()[0]; len(members.Learners) == 0 {
			t.Fatalf("the members are %+v, and the learner is %+v", members, learner.hosted(0))
		}
	}
	if learner.hosted(0).Ready {
		t.Error("the learner calls itself ready")
	}
	c.others(c.write(0, "last", "v"))[0].stop()
	c.write(0, "last", "w")
}

func TestOnlyAReplicasFirstRunNeedsNoChangeOfLeader(t *testing.T) {
	t.Parallel()
	c := newCrawlingCluster(t)
	c.awaitBalance(3)
	leader := c.fill()
	learner := c.addNode()
	learner.start()
	c.eventually(func() error {
		_, err := leader.engine.Load().SetNodeState(t.Context(), c.others(leader)[0].url, cluster.Draining)
		return err
	})
	learner.awaitRebuild()
	added := learner.engine.Load().peers.Members()[0].Term
	first := learner.engine.Load().running(0).log.Floor().Term
	if first != added {
		t.Fatalf("the replica was added in term %d, and let in only in %d", added, first)
	}

	// With a wiped disk it looks just as new. It stays a learner, as its gossip is not heard.
	learner.ignore(gossip.Path, c.others(learner))
	pace(rate.Inf, c.nodes...)
	c.write(0, "first", "v")
	learner.awaitRow("first", "v")
	learner.stop()
	learner.wipe()
	learner.start()
	learner.awaitRow("first", "v")
	if second := learner.engine.Load().running(0).log.Floor().Term; second <= first {
		t.Errorf("it was let in again in term %d, whose leader remembers what it has forgotten", second)
	}
}

// Every replica's log says who was added last. But a later leader cannot know
// whether that one has been let in before.
func TestOnlyTheLeaderThatAddedAReplicaWelcomesIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.start(c.nodes...)
	c.awaitBalance(3)
	adder := c.write(0, "k", "v")
	joiner := c.addNode()
	joiner.start()
	c.eventually(func() error {
		shards, err := adder.engine.Load().SetNodeState(t.Context(), c.others(adder)[0].url, cluster.Draining)
		if len(shards) > 0 || !joiner.hosted(0).Ready {
			return errors.Join(errors.New("the replica has not moved"), err)
		}
		return nil
	})
	adder.stop()
	id := joiner.hosted(0).ID
	c.eventually(func() error {
		v, err := c.write(0, "k", "v").engine.Load().running(0).confirmQuorum(id, 0)
		if v.Welcome {
			t.Fatalf("the leader of term %d welcomes replica %d, which another has added", v.Term, id)
		}
		return err
	})
}

func TestTheLogIsKeptUntilARebuiltReplicaHasCaughtUp(t *testing.T) {
	var r retention
	sent := time.Now()
	r.lastSent.Store(&sent)
	// Each step is two thirds of the grace. Once that has run out, lagging does not bring it back.
	for i, step := range []struct{ catchingUp, want bool }{{true, true}, {true, true}, {false, true}, {false, false}, {true, false}} {
		if got := r.rebuilding(sent.Add(time.Duration(i+1)*rebuildGrace*2/3), step.catchingUp); got != step.want {
			t.Errorf("step %d: got %v", i, got)
		}
	}
}

func TestANodeTakesOnlySomeRebuildsAtATime(t *testing.T) {
	t.Parallel()
	const shards = maxRebuilds + 2
	c := newCluster(t, 3, shards, 3)
	c.shortLog()
	c.tuning.rebuildRate = crawl
	c.start(c.nodes...)
	c.awaitBalance(3)
	n := c.nodes[0]
	n.stop()
	var missed []uint64 // for each shard, an entry that the node lacks
	for id := range ids.Shard(shards) {
		missed = append(missed, max(c.nodes[1].hosted(id).Log.Index, c.nodes[2].hosted(id).Log.Index)+1)
	}
	for i := range 30 {
		for id := range ids.Shard(shards) {
			c.write(id, fmt.Sprint("k", i), noise(100<<10))
		}
		time.Sleep(tick / 2) // lets the log be cut
	}
	c.eventually(func() error {
		for _, other := range c.up() {
			for id, index := range missed {
				if r := other.engine.Load().running(ids.Shard(id)); r == nil || mayHaveEntry(r, index) {
					return fmt.Errorf("%s has not cut the log of shard %d", other.url, id)
				}
			}
		}
		return nil
	})
	n.start()
	c.eventually(func() error {
		for id := range ids.Shard(shards) {
			if r := n.engine.Load().running(id); r == nil || r.rebuildFrom.Load() == 0 {
				return fmt.Errorf("shard %d has not been offered a rebuild", id)
			}
		}
		return nil
	})
	for range 10 {
		time.Sleep(tick)
		if paths, _ := filepath.Glob(filepath.Join(n.dir, "*", "*", "rows.partial")); len(paths) > maxRebuilds {
			t.Fatalf("it takes %d rebuilds at once", len(paths))
		}
	}
	pace(rate.Inf, c.nodes...)
	c.awaitBalance(3)
}

func TestARebuildWaitsForRoom(t *testing.T) {
	t.Parallel()
	c := newCrawlingCluster(t)
	n := c.others(c.write(0, "first", "v"))[0]
	n.awaitRow("first", "v")
	n.stop()
	c.fill()
	c.write(0, "last", "v")
	pace(rate.Inf, c.others(n)...)
	n.free.Store(102) // 2 MiB more than the reserve
	n.start()
	n.awaitProblem("replica_failed")
	if why := n.hosted(0).Why; !strings.Contains(why, "no room") {
		t.Errorf("the reason is %q", why)
	}
	n.free.Store(1000)
	n.awaitRow("last", "v")
}

// Its log could never be shortened, and would fill the disk for all the node's shards.
func TestARebuildWaitsForRoomForItsNextCheckpoint(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 1)
	c.start(c.nodes...)
	n := c.write(0, "k", "v")
	r := n.engine.Load().running(0)
	n.free.Store(600)
	for mib, want := range map[uint64]error{250: nil, 400: errNoRoomToRebuild} {
		done, err := r.k.e.intake.admit(r, rebuildSize{disk: mib << 20, memory: mib << 20 * 4 / 5})
		if !errors.Is(err, want) {
			t.Errorf("with 600 MiB free, a rebuild of %d gets: %v", mib, err)
		}
		if err == nil {
			done()
		}
	}
}

// Raft asks for a second rebuild when its leader is elected again.
func TestASecondRebuildOfOneReplicaWaitsForTheFirst(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 1)
	c.start(c.nodes...)
	r := c.write(0, "k", "v").engine.Load().running(0)
	var offers atomic.Int32
	finish := make(chan struct{})
	follower := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		offers.Add(1)
		<-finish
	}))
	defer follower.Close()
	defer close(finish)
	var began time.Time
	for i := range 10 {
		r.drive(func() {
			if i == 0 {
				began = time.Now()
			}
			// On a machine that stands still the first offer times out, and after rebuildRetry another is right.
			if i == 0 || time.Since(began) < rebuildRetry {
				r.beginRebuild(follower.URL, &pb.Message{To: new(r.id + 1)})
			}
		})
		time.Sleep(tick / 2)
	}
	c.eventually(func() error {
		if offers.Load() == 0 {
			return errors.New("the rebuild has not been offered")
		}
		return nil
	})
	if offers.Load() > 1 {
		t.Errorf("the rebuild was offered %d times at once", offers.Load())
	}
}

func mayHaveEntry(r *replica, index uint64) bool {
	term, err := r.log.TermAt(index)
	return term != 0 || err != nil
}
