package raft

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/enginetest"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/ids"
)

// order gives an order to the first node that is up, and returns how shard 0's recovery has ended.
func (c *testCluster) order(order Order) (last ShardRecovery, err error) {
	err = Operator{Node: c.up()[0].url, Repository: "test"}.Recover(c.Context(), order, func(s ShardRecovery) {
		if s.Shard == 0 {
			last = s
		}
	})
	return last, err
}

// recover recovers all shards without the nodes that are down, and reports whether shard 0 was loaded.
func (c *testCluster) recover() (loaded bool) {
	c.Helper()
	down := urlsOf(c.others(c.up()...))
	for _, n := range c.up() {
		c.eventually(func() error {
			status, err := StatusOf(c.Context(), nil, n.url)
			if !slices.Equal(status.Hears, urlsOf(c.up())) {
				return fmt.Errorf("%s hears %v (%v)", n.url, status.Hears, err)
			}
			return nil
		})
	}
	last, err := c.order(Order{Without: down})
	if err != nil || last.Step != StepRecovered {
		c.Fatalf("the recovery has ended with %+v, %v", last, err)
	}
	return last.Loaded
}

func (c *testCluster) wantRefusal(order Order, why string) {
	c.Helper()
	claims := c.bucket.claims.Load()
	if _, err := c.order(order); err == nil || !strings.Contains(err.Error(), why) {
		c.Fatalf("the order gave %v, want a refusal with %q", err, why)
	}
	if c.bucket.claims.Load() != claims {
		c.Fatal("a refused recovery has claimed the head")
	}
}

// wantRows checks that a shard's leader has exactly the rows of a head.
func (c *testCluster) wantRows(id ids.Shard, head testHead) {
	c.Helper()
	c.eventually(func() error {
		return c.try(id, func(lead *testLead, guard engine.Guard) error {
			got, err := enginetest.CopyOf(lead.Shard)
			if err == nil && (!maps.Equal(got.Rows, head.rows.Rows) || guard.Epoch <= head.rows.Guard.Epoch) {
				c.Fatalf("shard %d has %v in epoch %d, and the bucket had %+v", id, got.Rows, guard.Epoch, head.rows)
			}
			return err
		})
	})
}

func TestRecoveryLosesNothingThatIsShipped(t *testing.T) {
	t.Parallel()
	for name, disaster := range map[string]func(c *testCluster, rollBack func()){
		"all disks are destroyed": func(c *testCluster, _ func()) {
			for _, n := range c.nodes {
				n.wipe()
			}
			c.start(c.nodes...)
		},
		"all disks are rolled back": func(c *testCluster, rollBack func()) { rollBack(); c.start(c.nodes...) },
		"two machines are gone":     func(c *testCluster, _ func()) { c.nodes[1].start() },
		"all machines are new, and expect one shard": func(c *testCluster, _ func()) {
			fresh := []*testNode{c.addNode(), c.addNode(), c.addNode()}
			c.config.Founders, c.config.Shards = urlsOf(fresh), 1
			c.start(fresh...)
			c.config.Shards = 3
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 3, 3)
			rollBack := c.foundAndBackUp()
			c.start(c.nodes...)
			for i := range 15 {
				c.writeShipped(ids.Shard(i%3), fmt.Sprint("row", i), "acknowledged")
			}
			c.stop(c.nodes...)
			heads := []testHead{c.bucket.get(0), c.bucket.get(1), c.bucket.get(2)}
			disaster(c, rollBack)
			c.wantNoLeader()
			if !c.recover() {
				t.Error("the shard was not loaded")
			}
			for id, head := range heads {
				c.wantRows(ids.Shard(id), head)
			}
			c.writeShipped(0, "k", "recovered")
			c.restart(c.up()...)
			c.want(0, "k", "recovered")
			if last, err := c.order(Order{Only: []ids.Shard{0}}); err != nil || last.Step != StepSkipped {
				t.Errorf("an order for a shard that serves gave %+v, %v", last, err)
			}
		})
	}
}

func TestRecoveryKeepsTheDisksOfAMajority(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	restarted, dead := c.nodes[0], c.nodes[2]
	c.start(c.nodes...)
	c.awaitBalance(3)
	c.writeShipped(0, "k", "shipped")
	c.bucket.down.Store(true)
	c.write(0, "k", "early")
	c.stop(restarted, dead)
	c.restart(c.nodes[1])
	c.bucket.down.Store(false)
	restarted.start()
	restarted.wantHeld(dead)
	status, err := StatusOf(t.Context(), nil, restarted.url)
	if err != nil || len(status.Stalled) != 1 || !slices.Equal(status.Stalled[0].Absent, []string{dead.url}) {
		t.Fatalf("the stalled shards are %+v (%v)", status.Stalled, err)
	}
	if c.recover() {
		t.Error("the shard was loaded")
	}
	c.want(0, "k", "early")
	dead.start()
	dead.wantRebuilt("early")
}

// The nodes that were left out have commits of the old group, and are a majority of it.
func TestTheOldNodesReturnAfterARecovery(t *testing.T) {
	t.Parallel()
	for name, survivorIsUp := range map[string]bool{"beside the new group": true, "alone": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := ticketsOnly(t, 3)
			survivor := c.nodes[0]
			c.bucket.down.Store(true)
			c.write(0, "k", "early")
			c.writeMany("other")
			c.stop(c.others(survivor)...)
			c.eventually(func() error {
				if c.leading(0) != nil {
					return errors.New("the survivor still leads")
				}
				return nil
			})
			c.bucket.down.Store(false)
			c.recover()
			c.want(0, "k", "shipped")
			c.writeShipped(0, "k", "recovered")
			if survivorIsUp {
				c.start(c.others(survivor)...)
			} else {
				survivor.stop()
				c.start(c.others(survivor)...)
				c.wantNoLeader()
				survivor.start()
			}
			for _, n := range c.others(survivor) {
				n.wantRebuilt("recovered")
			}
		})
	}
}

// The operator is wrong: the old cluster runs on, where neither the new nodes nor the bucket hear it.
func TestAnOldClusterThatOutlivesARecoveryShipsNothing(t *testing.T) {
	t.Parallel()
	old := ticketsOnly(t, 3)
	for _, n := range old.nodes {
		n.noBucket.Store(true)
		n.ignore("/", []*testNode{{}}) // an operator's probe names no caller
	}
	c := newCluster(t, 1, 1, 1)
	c.bucket = old.bucket
	c.start(c.nodes...)
	if last, err := c.order(Order{Without: urlsOf(old.nodes)}); err != nil || !last.Loaded {
		t.Fatalf("the recovery has ended with %+v, %v", last, err)
	}
	c.writeShipped(0, "new", "v")
	old.write(0, "k", "early")
	for _, n := range old.nodes {
		n.noBucket.Store(false)
	}
	if old.tryShipped(0, "k", "of the old cluster") == nil {
		t.Fatal("the old cluster has shipped an entry")
	}
	for _, n := range old.nodes {
		n.awaitWhy("waiting for " + c.nodes[0].url)
	}
	c.writeShipped(0, "newer", "v")
	c.want(0, "k", "shipped")
}

func TestRecoveryIsRefusedWhileTheOldNodesMayRun(t *testing.T) {
	t.Parallel()
	old := ticketsOnly(t, 1)
	without := Order{Without: urlsOf(old.nodes)}
	c := newCluster(t, 1, 1, 1)
	c.bucket, c.pollEvery, c.tuning.recoveryWait = old.bucket, time.Second, time.Second
	c.start(c.nodes...)
	plan, err := Operator{Node: c.nodes[0].url, Repository: "test"}.Plan(t.Context(), Order{})
	if err != nil || len(plan) != 1 || !slices.Equal(plan[0].Silent, without.Without) {
		t.Fatalf("the plan is %+v, %v", plan, err)
	}
	c.wantRefusal(Order{}, "name it with --without")
	c.wantRefusal(without, "still answers")
	old.nodes[0].ignore("/", []*testNode{{}})
	c.wantRefusal(without, "keeps writing")
	c.wantRefusal(Order{Only: []ids.Shard{7}}, "no shard 7")
	c.nodes[0].noBucket.Store(true)
	c.wantRefusal(without, "needs the bucket")
	old.writeShipped(0, "k", "still the original")
}

func TestRecoveryIsRefusedWhileAKeptNodeHearsOneThatIsLeftOut(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, 1, 5)
	c.foundAndBackUp()
	asked, named := c.nodes[0], c.nodes[2]
	named.ignore("/", []*testNode{asked, {}})
	c.start(c.nodes[:3]...)
	asked.awaitWhy("waiting for")
	c.wantRefusal(Order{Without: urlsOf(c.nodes[2:])}, named.url+" still answers")
}

func TestADamagedLogFencesNoDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.foundAndBackUp()
	c.bucket.beforeLoad.Store(new(func() error { return errors.New("segment 7 is cut short") }))
	survivor := c.nodes[0]
	survivor.start()
	c.wantRefusal(Order{Without: urlsOf(c.others(survivor))}, "segment 7 is cut short")
	if left, _ := filepath.Glob(filepath.Join(survivor.dir, "shard-0", "*")); !slices.Equal(left, []string{survivor.replicaPath()}) {
		t.Errorf("the node has %v", left)
	}
	c.nodes[1].wipe()
	c.start(c.others(survivor)...)
	c.want(0, "k", "old")
}

// A write of the old cluster lands during the load, and trims an object that the load needs.
func TestARecoveryStartsOverIfTheHeadChanges(t *testing.T) {
	t.Parallel()
	for name, failure := range map[string]error{"the load succeeds": nil, "the load fails": errors.New("a base is missing")} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := ticketsOnly(t, 1)
			earlier := c.bucket.get(0)
			c.writeShipped(0, "k", "late")
			c.nodes[0].stop()
			late := c.bucket.get(0)
			c.bucket.set(earlier)
			var once sync.Once
			c.bucket.beforeLoad.Store(new(func() (err error) {
				once.Do(func() { c.bucket.set(late); err = failure })
				return err
			}))
			c.nodes[0].wipe()
			c.nodes[0].start()
			c.recover()
			c.want(0, "k", "late")
		})
	}
}

// The nodes crash when two of them have loaded the head, and the third has only begun. A late write then lands,
// so the rows that they have left must not be used.
func TestACrashDuringALoadChangesNothing(t *testing.T) {
	t.Parallel()
	c := ticketsOnly(t, 3)
	earlier := c.bucket.get(0)
	c.writeShipped(0, "k", "late")
	c.stop(c.nodes...)
	late := c.bucket.get(0)
	c.bucket.set(earlier)
	for _, n := range c.nodes {
		n.wipe()
	}
	var loads atomic.Int32
	c.bucket.beforeLoad.Store(new(func() error {
		if loads.Add(1) != 3 {
			return nil
		}
		for len(c.up()) > 0 {
			time.Sleep(tick)
		}
		return errors.New("the node has crashed")
	}))
	c.start(c.nodes...)
	c.nodes[0].wantStalled("have lost their logs")
	_, err := c.nodes[0].engine.Load().beginRecovery(t.Context(), Order{})
	c.must(err)
	c.eventually(func() error {
		if loads.Load() < 3 {
			return errors.New("some load has not begun")
		}
		ended := slices.DeleteFunc(c.up(), func(n *testNode) bool {
			return n.engine.Load().supervisor(0).load(t.Context(), earlier.Version()).Run == 0
		})
		if len(ended) < 2 {
			return errors.New("two loads have yet to end")
		}
		return nil
	})
	c.stop(c.nodes...)
	if c.bucket.get(0).version != earlier.version {
		t.Fatal("the head was claimed before all had loaded it")
	}
	c.bucket.set(late)
	c.start(c.nodes...)
	c.nodes[0].wantStalled("have lost their logs")
	c.recover()
	for _, n := range c.nodes {
		n.awaitRow("k", "late")
	}
}

// The nodes crash just after the claim has landed, before any has put its rows in place.
func TestAnInterruptedRecoveryIsGivenAgain(t *testing.T) {
	t.Parallel()
	c := ticketsOnly(t, 3)
	c.stop(c.nodes...)
	runs := map[string]uint64{}
	for _, n := range c.nodes {
		runs[n.url] = newRun()
	}
	head, err := c.nodes[0].archive().ReadHead(t.Context(), 0)
	c.must(err)
	c.must(head.Claim(t.Context(), cluster.View{}.ProposeLoaded(0, head.Head(), runs)))
	c.start(c.nodes...)
	c.nodes[0].wantStalled("tidemark recover")
	c.recover()
	c.want(0, "k", "shipped")
	c.awaitBalance(3)
}

func TestABucketThatHasGoneBackReplacesNoLaterDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.foundAndBackUp()
	stale := c.bucket.get(0)
	c.start(c.nodes...)
	c.writeShipped(0, "k", "acknowledged")
	c.nodes[0].awaitRow("k", "acknowledged")
	c.stop(c.nodes...)
	c.bucket.set(stale)
	c.nodes[0].start()
	c.wantRefusal(Order{Without: urlsOf(c.nodes[1:])}, "has been rolled back")
}

func TestAShardWithNoHeadIsLeftToASalvage(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.bucket.headless.Store(true)
	c.foundAndBackUp()
	c.bucket.recorded.Store(new("lost"))
	c.start(c.nodes...)
	c.nodes[0].wantStalled("ownership record")
	c.wantRefusal(Order{}, "tidemark salvage")
}
