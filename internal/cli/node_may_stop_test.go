package cli

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/api"
)

func TestTheOnlyNodeThatCanLeadAShardMayNotStop(t *testing.T) {
	for _, copies := range []uint32{3, 0} { // With PostgreSQL, nodes have no replicas.
		for _, test := range []struct {
			formats []uint32 // of a, b and c
			leader  string
			needy   []uint32
		}{
			{[]uint32{12, 0, 0}, "a", []uint32{0}},
			{[]uint32{12, 0, 0}, "b", nil},
			{[]uint32{12, 12, 0}, "a", nil},
			{[]uint32{0, 0, 0}, "a", nil},
			{[]uint32{0, 12, 12}, "a", nil},
		} {
			status := &api.GetStatusResponse{Copies: copies, Shards: []*api.ShardStatus{{Leader: test.leader}}}
			for i, url := range []string{"a", "b", "c"} {
				node := &api.NodeStatus{Url: url, RowFormat: test.formats[i]}
				if copies > 0 {
					node.Replicas = []*api.ReplicaStatus{{Ready: true}}
				}
				status.Nodes = append(status.Nodes, node)
			}
			needy, err := shardsThatNeed(status, "a")
			if err != nil || !slices.Equal(needy, test.needy) {
				t.Errorf("%d copies, %+v: the shards %v need the node (%v)", copies, test, needy, err)
			}
		}
	}
}

// A node that has just started knows no voters, and its number of copies is at most that of the founders.
func TestWithoutAListOfVotersEachSilentNodeMayBeOne(t *testing.T) {
	ready := []*api.ReplicaStatus{{Ready: true}}
	for third, mayStop := range map[*api.NodeStatus]bool{{Url: "c", Replicas: ready}: true, {Url: "c", Error: "connection refused"}: false} {
		status := &api.GetStatusResponse{
			Copies: 1, Shards: []*api.ShardStatus{{Leader: "b"}},
			Nodes: []*api.NodeStatus{{Url: "a", Replicas: ready}, {Url: "b", Replicas: ready}, third},
		}
		if needy, err := shardsThatNeed(status, "a"); err != nil || (len(needy) == 0) != mayStop {
			t.Errorf("beside %v, the shards %v need the node (%v)", third, needy, err)
		}
	}
}

func TestTheLastNodeThatCanUseTheBucketMayNotStop(t *testing.T) {
	for lacking, mayStop := range map[[3]bool]bool{{false, true, true}: false, {false, false, true}: true, {true, true, true}: true} {
		status := &api.GetStatusResponse{Copies: 3, Shards: []*api.ShardStatus{{Leader: "b"}}}
		for i, url := range []string{"a", "b", "c"} {
			status.Nodes = append(status.Nodes, &api.NodeStatus{Url: url, LacksStore: lacking[i], Replicas: []*api.ReplicaStatus{{Ready: true}}})
		}
		if needy, err := shardsThatNeed(status, "a"); err != nil || (len(needy) == 0) != mayStop {
			t.Errorf("if %v lack the store, the shards %v need the first node (%v)", lacking, needy, err)
		}
	}
}
