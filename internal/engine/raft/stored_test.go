package raft

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/lab/knownbug"
)

// A listBucket has the member lists of a testCluster. As in S3, a version depends only on the content.
type listBucket struct {
	mu      sync.Mutex
	objects map[ids.Shard][]byte

	// recorded is the value of the row k that the ownership record names. With none, there is no record.
	recorded atomic.Pointer[string]

	unowned atomic.Bool // no leader can show that it owns the bucket
	// The bucket goes down just after it has stored a list with this many nodes, and before it replies.
	failsAtNodes atomic.Int32
}

func (b *listBucket) get(shard ids.Shard) []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.objects[shard]
}

// put replaces a list if the condition allows that.
func (b *listBucket) put(shard ids.Shard, list []byte, condition func(version string) bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !condition(string(b.objects[shard])) {
		return false
	}
	if b.objects == nil {
		b.objects = map[ids.Shard][]byte{}
	}
	b.objects[shard] = list
	return true
}

// set replaces shard 0's list behind the nodes' backs.
func (b *listBucket) set(list []byte) { b.put(0, list, func(string) bool { return true }) }

// nodeLists is one node's way to the listBucket.
type nodeLists struct{ *testNode }

func (n nodeLists) Owns(ids.Shard) bool { return !n.c.lists.unowned.Load() }

func (n nodeLists) down() bool { return n.c.bucketDown.Load() || n.noBucket.Load() }

func (n nodeLists) ReadMembers(_ context.Context, shard ids.Shard) ([]byte, string, error) {
	if n.down() {
		return nil, "", os.ErrDeadlineExceeded
	}
	if n.c.noClaims.Load() {
		return nil, "", nil
	}
	list := n.c.lists.get(shard)
	return list, string(list), nil
}

func (n nodeLists) RecordedCommit(context.Context, ids.Shard) (*Commit, error) {
	recorded := n.c.lists.recorded.Load()
	if recorded == nil {
		return nil, nil
	}
	return &Commit{Key: []byte("k"), Shows: func(value []byte) bool { return string(value) == *recorded }}, nil
}

func (n nodeLists) WriteMembers(_ context.Context, shard ids.Shard, list []byte, version string) error {
	if n.down() {
		return os.ErrDeadlineExceeded
	}
	if n.c.noClaims.Load() {
		return nil
	}
	written := n.c.lists.put(shard, list, func(present string) bool { return present == version })
	if !written {
		return errors.New("the object has another version")
	}
	stored, err := parseList(list)
	if len(stored.Nodes) == int(n.c.lists.failsAtNodes.Load()) {
		n.c.bucketDown.Store(true)
		return os.ErrDeadlineExceeded
	}
	return err
}

// awaitStored waits until the bucket names exactly these nodes for shard 0.
func (c *testCluster) awaitStored(nodes ...*testNode) {
	c.Helper()
	var want []string
	for _, n := range nodes {
		want = append(want, n.url)
	}
	slices.Sort(want)
	c.eventually(func() error {
		stored, err := parseList(c.lists.get(0))
		if err != nil || !slices.Equal(stored.Nodes, want) {
			return fmt.Errorf("the bucket has %+v (%v), want %v", stored, err, want)
		}
		return nil
	})
}

// drain orders a drain of the node, and returns the shards that it still has.
func (n *testNode) drain() (left []ids.Shard) {
	n.c.eventually(func() (err error) {
		left, err = n.engine.Load().SetNodeState(n.c.Context(), n.url, cluster.Draining)
		return err
	})
	return left
}

// moveTo starts a new node, and moves this node's replica there.
func (n *testNode) moveTo(to *testNode) {
	to.start()
	n.c.eventually(func() error {
		if left := n.drain(); len(left) > 0 {
			return fmt.Errorf("%s still has the shards %v", n.url, left)
		}
		return nil
	})
}

// awaitLearner waits until the node's replica of shard 0 is ready to be promoted.
func (n *testNode) awaitLearner() {
	n.c.Helper()
	n.c.eventually(func() error {
		if status := n.hosted(0); !status.Ready {
			return fmt.Errorf("the replica is %+v", status)
		}
		return nil
	})
}

// wantNoVote checks that a learner stays one for longer than a promotion takes.
func (n *testNode) wantNoVote() {
	n.c.Helper()
	n.awaitLearner()
	time.Sleep(4 * planEvery)
	if !n.hosted(0).Learner {
		n.c.Fatalf("%s has got a vote that the bucket may not know of", n.url)
	}
}

// foundAndBackUp commits k=old on all nodes, and copies their disks. It leaves them stopped.
func (c *testCluster) foundAndBackUp() (rollBack func()) {
	c.start(c.nodes...)
	c.write(0, "k", "old")
	for _, n := range c.nodes {
		n.awaitRow("k", "old")
	}
	c.stop(c.nodes...)
	var restores []func()
	for _, n := range c.nodes {
		restores = append(restores, n.backUp())
	}
	return func() {
		for _, restore := range restores {
			restore()
		}
	}
}

// outdateMemberList moves the shard from as many founders as moved says to new nodes, and commits
// k=acknowledged. Then all nodes stop, and the founders get disks from before they had heard of the
// new nodes. To those disks, the next start is a plain restart.
func outdateMemberList(c *testCluster, moved int) (founders, joiners []*testNode) {
	founders = slices.Clone(c.nodes)
	rollBack := c.foundAndBackUp()
	c.start(founders...)
	for _, founder := range founders[:moved] {
		joiner := c.addNode()
		founder.moveTo(joiner)
		joiners = append(joiners, joiner)
	}
	c.write(0, "k", "acknowledged")
	for _, joiner := range joiners {
		joiner.awaitRow("k", "acknowledged")
	}
	c.stop(c.nodes...)
	rollBack()
	return founders, joiners
}

func TestAnOutdatedMemberListStartsNoSecondHistory(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		replicas, moved, emptied int
	}{
		"the only replica has moved": {replicas: 1, moved: 1},
		"one of three has moved":     {replicas: 3, moved: 1},
		"two of three have moved":    {replicas: 3, moved: 2},
		"all three have moved":       {replicas: 3, moved: 3},
		"one former disk is empty":   {replicas: 3, moved: 2, emptied: 1},
		"two former disks are empty": {replicas: 3, moved: 2, emptied: 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, test.replicas, 1, test.replicas)
			founders, joiners := outdateMemberList(c, test.moved)
			for _, n := range founders[:test.emptied] {
				n.wipe()
			}
			c.start(founders...)
			founders[len(founders)-1].wantStalled(joiners[len(joiners)-1].url)
			c.wantNoLeader()
			c.start(joiners...)
			c.want(0, "k", "acknowledged")
			c.wantEra(false)
		})
	}
}

// The new node answers, but its volume is not mounted, so it knows no better than the old disk.
func TestAnOutdatedMemberListWaitsForTheNewNodesDisks(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 1)
	founders, joiners := outdateMemberList(c, 1)
	mount := joiners[0].backUp()
	joiners[0].wipe()
	c.start(c.nodes...)
	founders[0].wantStalled("a later member list")
	joiners[0].stop()
	mount()
	joiners[0].start()
	c.want(0, "k", "acknowledged")
}

func TestAStartCanBeForcedFromAnOutdatedMemberList(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 1)
	founders, joiners := outdateMemberList(c, 1)
	a := founders[0]
	b := joiners[0]
	a.start()
	a.wantStalled("force-start")
	c.eventually(func() error {
		o, stalled := a.engine.Load().View().Override(0)
		if !stalled || !slices.Equal(o.Absent, []string{b.url}) || o.Committed == 0 {
			return fmt.Errorf("the operator is offered %+v", o)
		}
		return nil
	})
	c.forceStart()
	c.want(0, "k", "old")
	c.restart(a)
	c.want(0, "k", "old")
	b.start()
	b.awaitGivenUp()
}

// A former voter is gone for good, so the poll fails before it comes to the bucket. An operator who
// heard only of that voter would force the start, and give up all that the new nodes have.
func TestAForcedStartNamesTheNodesThatTheShardHasMovedTo(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	founders, joiners := outdateMemberList(c, 1)
	c.start(founders[1:]...)
	founders[1].wantStalled(joiners[0].url)
	c.eventually(func() error {
		o, _ := founders[1].engine.Load().View().Override(0)
		if !slices.Contains(o.Absent, joiners[0].url) {
			return fmt.Errorf("the operator is offered %+v", o)
		}
		return nil
	})
}

// No replica has read the list yet, since the bucket was down until the operator asked.
func TestThePlanOfAForcedStartReadsTheMemberListItself(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	founders, joiners := outdateMemberList(c, 1)
	c.bucketDown.Store(true)
	c.start(founders[1:]...)
	founders[1].wantStalled(founders[0].url)
	plan := func() cluster.Override {
		status, err := PlanOf(t.Context(), nil, founders[1].url)
		if err != nil || len(status.Stalled) != 1 {
			t.Fatalf("the operator is offered %+v (%v)", status.Stalled, err)
		}
		return status.Stalled[0]
	}
	if o := plan(); o.ListError == "" {
		t.Errorf("with the bucket down, the operator is offered %+v", o)
	}
	c.bucketDown.Store(false)
	if o := plan(); o.ListError != "" || !slices.Contains(o.Absent, joiners[0].url) {
		t.Errorf("the operator is offered %+v", o)
	}
}

// The disks that a forced start gave up return while the forced survivor is down.
func TestDisksFromBeforeAForcedStartDoNotStartAlone(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	rollBack := c.foundAndBackUp()
	survivor := c.nodes[0]
	survivor.start()
	c.forceStart()
	c.write(0, "k", "forced")
	c.awaitStored(survivor)
	survivor.stop()
	mount := survivor.backUp()
	rollBack()
	c.start(c.nodes...)
	survivor.wantStalled("a later member list")
	survivor.stop()
	mount()
	survivor.start()
	c.want(0, "k", "forced")
}

// The disks are from just before the promotion, so they have the very list that the bucket has.
func TestAColdStartWaitsForALearnerThatMayHaveBeenPromoted(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 1)
	a := c.nodes[0]
	b := c.addNode()
	a.start()
	c.write(0, "k", "old")
	c.lists.failsAtNodes.Store(2)
	b.start()
	a.drain()
	c.awaitStored(a, b)
	b.wantNoVote()
	c.stop(a, b)
	beforePromotion := c.lists.get(0)
	rollBack := a.backUp()

	// This is a crash between the write and the change. It needs no operator.
	c.lists.failsAtNodes.Store(0)
	c.bucketDown.Store(false)
	a.start()
	a.wantStalled(b.url)
	a.moveTo(b)
	c.write(0, "k", "acknowledged")

	c.stop(a, b)
	rollBack()
	c.lists.set(beforePromotion)
	a.start()
	a.wantStalled(b.url)
	b.start()
	c.want(0, "k", "acknowledged")
}

// The learner is lost between the write and its promotion. That must cost no forced start.
func TestAnEmptyNodeStandsInForALearnerThatTheBucketNames(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 1)
	a := c.nodes[0]
	b := c.addNode()
	a.start()
	c.write(0, "k", "old")
	c.lists.failsAtNodes.Store(2)
	b.start()
	a.drain()
	c.awaitStored(a, b)
	c.stop(a, b)
	b.wipe()
	c.lists.failsAtNodes.Store(0)
	c.bucketDown.Store(false)
	a.start()
	a.wantStalled("an empty dir at the same url")
	b.start()
	c.want(0, "k", "old")
	c.wantEra(false)
}

func TestALearnerGetsNoVoteWhileTheBucketIsDown(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.start(c.nodes...)
	c.write(0, "k", "old")
	c.awaitBalance(3)
	c.bucketDown.Store(true)

	// A restart and a drain hold up no commit meanwhile.
	c.restart(c.nodes[1])
	c.awaitBalance(3)
	joiner := c.addNode()
	joiner.start()
	c.nodes[0].drain()
	joiner.wantNoVote()
	c.write(0, "k", "new")

	c.bucketDown.Store(false)
	c.awaitStored(c.others(c.nodes[0])...)
	c.want(0, "k", "new")
}

func TestAColdStartNeedsOneVoterThatReachesTheBucket(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.foundAndBackUp()
	for _, n := range c.nodes {
		n.noBucket.Store(true)
	}
	c.start(c.nodes...)
	c.nodes[0].wantStalled("asking the first bucket")
	c.nodes[2].noBucket.Store(false)
	c.want(0, "k", "old")
}

// An earlier version stored no list, and a copy of the shard may store one of its own.
func TestTheOwnerOfTheBucketReplacesAnyOtherList(t *testing.T) {
	t.Parallel()
	for name, list := range map[string][]byte{
		"none":     nil,
		"damaged":  []byte("{"),
		"a copy's": []byte(`{"Forced":2000,"Version":9,"Nodes":["http://copy"]}`),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1, 1, 1)
			a := c.nodes[0]
			a.start()
			c.write(0, "k", "old")
			c.awaitStored(a)
			c.lists.set(list)
			c.awaitStored(a)
			c.restart(a)
			c.want(0, "k", "old")
		})
	}
}

// A copy of a shard must hold up no start of the original. But a shard with a full disk cannot show
// that it owns the bucket, and must still be able to move.
func TestAHistoryThatDoesNotOwnTheBucketMovesOnlyFromAFullDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 1)
	a := c.nodes[0]
	c.lists.unowned.Store(true)
	a.start()
	c.write(0, "k", "old")
	b := c.addNode()
	b.start()
	a.drain()
	b.wantNoVote()
	if got := c.lists.get(0); got != nil {
		t.Errorf("the bucket has %s", got)
	}

	const later = `{"Version":1000000,"Nodes":["http://owner"]}`
	c.lists.set([]byte(later))
	a.free.Store(50)
	b.wantNoVote()
	if got := c.lists.get(0); string(got) != later {
		t.Errorf("the bucket has %s", got)
	}

	c.lists.set(nil)
	c.awaitStored(a, b)
	c.want(0, "k", "old")
	c.write(0, "k", "on the new disk")
}

func TestADamagedListStopsAColdStart(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 1)
	c.foundAndBackUp()
	c.lists.set([]byte{})
	c.start(c.nodes...)
	c.nodes[0].wantStalled(errDamagedList.Error())
	c.lists.set(nil)
	c.want(0, "k", "old")
}

// An earlier version has moved the shard, so the bucket has no list, but it has an ownership record.
func TestOldDisksWaitUnderARecordThatTheyCannotHaveWritten(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{1, 3} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, replicas, 1, replicas)
			founders, joiners := outdateMemberList(c, 1)
			c.lists.set(nil)
			c.lists.recorded.Store(new("acknowledged"))
			c.start(founders...)
			founders[0].wantStalled("ownership record")
			c.wantNoLeader()
			c.start(joiners...)
			c.want(0, "k", "acknowledged")
			c.wantEra(false)
		})
	}
}

func TestAStartCanBeForcedUnderARecordThatNoDiskHasWritten(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.lists.unowned.Store(true)
	c.foundAndBackUp()
	c.lists.recorded.Store(new("lost"))
	c.start(c.nodes...)
	c.nodes[0].wantStalled("ownership record")
	if o, _ := c.nodes[0].engine.Load().View().Override(0); !o.RecordAhead {
		t.Errorf("the operator is offered %+v", o)
	}
	c.forceStart()
	c.want(0, "k", "old")
}

// Two of the three voters lack the recorded commit, and the third has it only in its log.
func TestOneLogWithTheRecordedCommitLetsAShardStart(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.lists.unowned.Store(true)
	c.steadyLeaders()
	c.start(c.nodes...)
	c.write(0, "k", "old")
	c.awaitBalance(3)
	// The entry reaches no other replica, which leaves the logs as a crash just after a commit may.
	shard, guard := c.begin()
	lead := shard.(*testLead)
	c.isolate(raftPath, lead.node)
	lead.Commit(guard, put("k", "recorded"))
	c.stop(c.others(lead.node)...)
	lead.node.stop()
	c.lists.recorded.Store(new("recorded"))
	c.isolate("")
	c.start(c.nodes...)
	c.want(0, "k", "recorded")
	c.wantEra(false)
}

func TestRowsWithTheRecordedCommitLetAShardStart(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 1)
	c.lists.unowned.Store(true)
	c.shortLog()
	c.start(c.nodes...)
	c.write(0, "k", "recorded")
	for i := range 50 {
		c.write(0, "other", fmt.Sprint(i))
	}
	c.lists.recorded.Store(new("recorded"))
	c.restart(c.nodes...)
	c.want(0, "k", "recorded")
}

// An earlier version has moved the shard while the bucket was down. So the bucket has no list, and its
// ownership record is from before the move.
func TestOldDisksStartNoSecondHistoryWithoutAStoredList(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "no-stored-list")
	c := newCluster(t, 1, 1, 1)
	a := c.nodes[0]
	a.start()
	c.write(0, "k", "old")
	before, _ := c.begin()
	coldStart := before.ColdStart()
	a.stop()
	rollBack := a.backUp()
	a.start()
	a.moveTo(c.addNode())
	c.write(0, "k", "acknowledged")
	c.stop(c.nodes...)
	rollBack()
	c.lists.set(nil)
	c.lists.recorded.Store(new("old"))

	a.start()
	after, _ := c.begin()
	if after.ColdStart() == coldStart {
		t.Error("the start was not cold, so the catalog would not check the bucket, and would go on deleting")
	}
	if got := c.read(0, "k"); got != "acknowledged" {
		bug.Errorf("the shard has started with k=%q", got)
	}
}

// An earlier version has moved the shard, so the bucket has no list. The second history changes its
// members at a higher index than the real one did, so its list wins.
func TestAListOfASecondHistoryDeletesNoFilesOfTheFirst(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 1)
	founders, joiners := outdateMemberList(c, 1)
	c.lists.set(nil)
	founders[0].start()
	for i := range 200 {
		c.write(0, "other", fmt.Sprint(i))
	}
	founders[0].moveTo(c.addNode())
	joiners[0].start()
	joiners[0].awaitGivenUp()
}

// awaitGivenUp waits until the node has set its replica of shard 0 aside for good.
func (n *testNode) awaitGivenUp() {
	n.c.Helper()
	n.c.eventually(func() error {
		kept, _ := filepath.Glob(filepath.Join(n.dir, "shard-0", "given-up-*", "rows"))
		if len(kept) != 1 {
			return fmt.Errorf("%s has kept %v of the only copy of a write", n.url, kept)
		}
		return nil
	})
}
