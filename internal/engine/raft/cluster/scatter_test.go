package cluster

import (
	"maps"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/ids"
)

func TestANodesShardsGoToManyOthers(t *testing.T) {
	v := View{Nodes: map[string]Node{}, Members: map[ids.Shard]Members{}}
	for _, url := range "abcdefghijkl" {
		v.Nodes[string(url)] = Node{Live: true, Report: Report{Shards: 36, Replicas: 3, Hosted: map[ids.Shard]Replica{}}}
	}
	for shard, members, ok := v.NextBootstrapConfig(); ok; shard, members, ok = v.NextBootstrapConfig() {
		v.Members[shard] = members
		for id, url := range members.Voters {
			v.Nodes[url].Hosted[shard] = Replica{ID: id, State: Running, Ready: true, Term: 1, Leads: id == 1}
		}
	}
	full := v.Nodes["a"]
	full.Full = true
	v.Nodes["a"] = full
	led := loads{}
	for _, url := range v.Leaders() {
		led[url]++
	}
	if len(v.Members) != 36 || led["a"] > 0 || slices.Max(slices.Collect(maps.Values(led))) > 4 {
		t.Errorf("%d shards are led by %v", len(v.Members), led)
	}
}
