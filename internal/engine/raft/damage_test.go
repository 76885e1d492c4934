package raft

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/engine/raft/rows"
	"github.com/tidemark/tidemark/internal/ids"
)

// noise returns text that does not compress.
func noise(size int) string {
	var text strings.Builder
	for text.Len() < size {
		text.WriteString(rand.Text())
	}
	return text.String()
}

func flipBit(path string) error {
	data, err := os.ReadFile(path)
	if len(data) > 0 {
		data[len(data)/2] ^= 4
	}
	return errors.Join(err, os.WriteFile(path, data, 0o644))
}

func flipFirstBit(path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	data[0] ^= 4
	return os.WriteFile(path, data, 0o644)
}

func cutInHalf(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	return os.Truncate(path, info.Size()/2)
}

// spoil harms the files of a stopped node's replica that match a pattern.
func (n *testNode) spoil(id ids.Shard, pattern string, harm func(path string) error) {
	n.c.Helper()
	paths, err := filepath.Glob(filepath.Join(n.dir, fmt.Sprintf(shardDir, id), "replica-*", pattern))
	if len(paths) == 0 {
		n.c.Fatalf("no file matches %s (%v)", pattern, err)
	}
	for _, path := range paths {
		n.c.must(harm(path))
	}
}

// Each shard gets another kind of damage, on the same node at the same time.
func TestDamagedReplicasAreRebuilt(t *testing.T) {
	t.Parallel()
	damages := []struct {
		pattern string
		harm    func(string) error
	}{
		{"log/*.log", flipBit}, {"log/*.log", cutInHalf}, {"log/*.log", os.Remove}, {"log/*.log", flipFirstBit}, {"log", os.RemoveAll},
		{"rows/checkpoint", flipBit}, {"rows/checkpoint", cutInHalf}, {"rows/checkpoint", os.Remove}, {"rows", os.RemoveAll},
		{"rows/cold/*.sst", flipBit}, {"rows/cold/*.sst", os.Remove}, {"rows/cold/MANIFEST*", flipBit}, {"rows/cold", os.RemoveAll},
	}
	c := newCluster(t, 3, len(damages), 3)
	value := noise(100 << 10)
	c.shortLog()
	c.start(c.nodes...)
	n := c.nodes[0]
	everywhere := func() error {
		for id := range ids.Shard(len(damages)) {
			r := n.engine.Load().running(id)
			if r == nil {
				return fmt.Errorf("shard %d is %+v", id, n.hosted(id))
			}
			got, found, err := r.rows.Get([]byte("k"))
			if found && string(got) != value {
				t.Fatalf("shard %d gave a wrong value", id)
			} else if !found {
				return fmt.Errorf("shard %d lacks the row: %v", id, err)
			}
		}
		return nil
	}
	for id := range damages {
		c.write(ids.Shard(id), "k", value)
	}
	c.awaitBalance(3)
	c.eventually(everywhere)
	for id, damage := range damages {
		if strings.HasPrefix(damage.pattern, "rows/cold") {
			n.makeCold(ids.Shard(id))
		}
	}
	n.stop()
	for id, damage := range damages {
		n.spoil(ids.Shard(id), damage.pattern, damage.harm)
	}
	c.must(flipBit(filepath.Join(n.dir, "members")))
	n.start()
	c.eventually(everywhere)
	c.awaitBalance(3)
}

// Nothing reads the damaged row here but the digests.
func TestDamageIsFoundWithoutARead(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	value := noise(100 << 10)
	c.start(c.nodes...)
	n := c.others(c.write(0, "k", value))[0]
	n.awaitRow("k", value)
	n.makeCold(0)
	n.stop()
	n.spoil(0, "rows/cold/*.sst", flipBit)
	var witness string
	n.spoil(0, "rows", func(path string) error {
		witness = path + ".witness"
		return os.WriteFile(witness, nil, 0o644)
	})
	n.start()
	c.eventually(func() error {
		if _, err := os.Stat(witness); err == nil {
			return errors.New("the damaged replica is still there")
		}
		return nil
	})
	n.awaitRow("k", value)
}

// The only usable log lacks a write that a damaged replica knows was committed.
func TestACertainLossWaitsForTheOperator(t *testing.T) {
	t.Parallel()
	cl, a, b, c := oneSurvivor(t)
	a.spoil(0, "rows/checkpoint", cutInHalf)
	cl.start(a, b, c)
	b.wantStalled("was committed")
}

func TestAPanicInRaftStopsOnlyItsReplica(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 2, 3)
	c.steadyLeaders()
	c.start(c.nodes...)
	c.awaitBalance(3)
	leader := c.write(0, "k", "before")
	n := c.others(leader)[0]
	victim := n.engine.Load().running(0)
	bystander := n.engine.Load().running(1)
	c.eventually(func() error {
		forged := &pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(leader.hosted(0).ID), To: &victim.id, Term: new(n.hosted(0).Term), Commit: new(uint64(1 << 40))}
		leader.engine.Load().network.send(n.url, 0, forged)
		if err := victim.breaker.Err(); err == nil || !strings.Contains(err.Error(), "is out of range") {
			return fmt.Errorf("the fuse says %v", err)
		}
		return nil
	})
	c.write(0, "k", "after")
	n.awaitRow("k", "after")
	if n.engine.Load().running(1) != bystander {
		t.Error("the node's other replica stopped too")
	}
}

func TestReplicasThatDifferAreTrouble(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.start(c.nodes...)
	// The difference lies beyond the first digest's range.
	c.write(0, "a", noise(1<<20))
	n := c.others(c.write(0, "z", "right"))[0]
	n.awaitRow("z", "right")
	wantTrouble := func(want bool) {
		t.Helper()
		c.eventually(func() error {
			lead := c.leading(0)
			if lead == nil || (lead.node.engine.Load().Trouble(0) != nil) != want {
				return fmt.Errorf("the leader's trouble should be %v", want)
			}
			return nil
		})
	}
	wantTrouble(false)
	// A bug makes one replica apply something else than the next entry.
	c.isolate(raftPath, n)
	r := n.engine.Load().running(0)
	c.write(0, "z", "right")
	index := r.rows.Applied()
	result, err := r.rows.Apply(engine.Position{Index: index + 1}, rows.Begin(1, 1))
	c.must(err)
	guard := engine.Guard{Epoch: uint64(result.Data[7])}
	_, err = r.rows.Apply(engine.Position{Index: index + 2}, engine.AppendCommit(nil, guard, put("zz", "wrong")))
	c.must(err)
	c.isolate("")
	wantTrouble(true)

	// Whoever leads after a restart of all knows it before it has compared anything.
	c.eventually(func() error {
		for _, n := range c.nodes {
			if n.engine.Load().Trouble(0) == nil {
				return fmt.Errorf("%s has not found the difference", n.url)
			}
		}
		return nil
	})
	restart := func(troubled bool) {
		t.Helper()
		c.stop(c.nodes...)
		c.start(c.nodes...)
		if err := c.write(0, "z", "right").engine.Load().Trouble(0); (err != nil) != troubled {
			t.Fatalf("after a restart, the leader's trouble is %v", err)
		}
	}
	restart(true)

	c.awaitBalance(3)
	n.stop()
	n.wipe()
	wantTrouble(true)
	n.start()
	wantTrouble(false)
	c.eventually(func() (err error) {
		for _, n := range c.nodes {
			err = errors.Join(err, n.engine.Load().Trouble(0))
		}
		return err
	})
	restart(false)
}

func TestAFullDiskRefusesWritesAndRecovers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.start(c.nodes...)
	c.awaitBalance(3)
	first := c.write(0, "k", "before")
	first.free.Store(50)
	c.eventually(func() error {
		if c.write(0, "k", "before") == first {
			return errors.New("the full node still leads")
		}
		return nil
	})
	for _, n := range c.nodes {
		n.free.Store(50)
	}
	c.eventually(func() error {
		err := c.try(0, func(lead *testLead, guard engine.Guard) error { return lead.Commit(guard, put("k", "before"))() })
		if !errors.Is(err, ErrFull) {
			return fmt.Errorf("a commit gave %v", err)
		}
		return nil
	})
	c.want(0, "k", "before")
	for _, n := range c.nodes {
		n.free.Store(0)
		n.awaitState(cluster.Waiting)
	}
	for _, n := range c.nodes {
		n.free.Store(1000)
	}
	c.want(0, "k", "before")
	c.write(0, "k", "after")
	first.awaitRow("k", "after")
}
