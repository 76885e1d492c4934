package cluster

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/ids"
)

// fleetIn has a node in each of these zones.
func fleetIn(zones string, shards, replicas int) *fleet {
	f := &fleet{View{map[string]Node{}, map[ids.Shard]Members{}}, shards, replicas}
	f.joinIn(zones)
	return f
}

func (f *fleet) joinIn(zones string) {
	for _, zone := range zones {
		url := fmt.Sprint("node", len(f.Nodes))
		f.join(url)
		f.edit(url, func(n *Node) { n.Zone = string(zone) })
	}
}

func (f *fleet) edit(url string, change func(*Node)) {
	node := f.Nodes[url]
	change(&node)
	f.Nodes[url] = node
}

func (f *fleet) wantSpread(t *testing.T, most int) {
	t.Helper()
	for shard, members := range f.Members {
		voters := slices.Collect(maps.Values(members.Voters))
		if slices.ContainsFunc(voters, func(url string) bool { return f.crowd(url, voters) > most }) {
			t.Errorf("shard %d has more than %d of %v in one zone", shard, most, voters)
		}
	}
}

func TestZones(t *testing.T) {
	f := fleetIn("aabbcc", 12, 3)
	if moved := f.awaitBalance(t); moved > 0 {
		t.Errorf("%d replicas were founded in the wrong place", moved)
	}
	f.wantSpread(t, 1)

	f = fleetIn("aaa", 12, 3)
	f.awaitBalance(t)
	f.joinIn("bbbccc")
	f.awaitBalance(t)
	f.wantSpread(t, 1)

	f = fleetIn("aabbcc", 12, 5)
	f.awaitBalance(t)
	f.wantSpread(t, 2)

	// Zones count for more than balance: the only node of its zone gets every shard.
	f = fleetIn("aabbcc", 12, 3)
	f.awaitBalance(t)
	f.edit("node0", func(n *Node) { n.NodeState = Draining })
	f.carryOut(t)
	f.wantSpread(t, 1)
	if len(f.ShardsOn("node1")) != 12 {
		t.Errorf("the loads are %v", f.loads())
	}
}

func TestDrain(t *testing.T) {
	for _, replicas := range []int{1, 3, 5} {
		f := fleetIn("abcde", 10, replicas)
		f.awaitBalance(t)
		for _, url := range []string{"node0", "node3"} {
			if err := f.MayLeave(url); err != nil {
				t.Fatal(err)
			}
			f.edit(url, func(n *Node) { n.NodeState = Draining })
			f.carryOut(t)
			if len(f.ShardsOn(url)) > 0 {
				t.Errorf("with %d replicas, %s keeps %v", replicas, url, f.ShardsOn(url))
			}
		}
		if err := f.MayLeave("node1"); (err == nil) != (replicas == 1) {
			t.Errorf("with %d replicas, a third node gets the answer %v", replicas, err)
		}
		// Two operators may both have been told yes.
		f.edit("node1", func(n *Node) { n.NodeState = Draining })
		f.carryOut(t)
	}
}

func TestADeadNodeThatIsDrainedIsNotWaitedFor(t *testing.T) {
	f := fleetIn("abcd", 4, 3)
	f.awaitBalance(t)
	f.Nodes["node0"] = Node{Silent: time.Second, NodeState: Draining}
	f.awaitBalance(t)
}
