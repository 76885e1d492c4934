package cluster

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/ids"
)

func keepApart(v View) View {
	for url, node := range v.Nodes {
		node.Apart = 3
		v.Nodes[url] = node
	}
	return v
}

func TestTheFirstShardsShareAsFewNodesAsTheyCan(t *testing.T) {
	for _, zones := range []string{"abcde", "abcabc", "abcdefghi", "abcabcabcabc"} {
		for _, founders := range []int{3, len(zones)} {
			for _, shards := range []int{3, 4, 36} {
				t.Run(fmt.Sprint(zones, " ", founders, " ", shards), func(t *testing.T) {
					f := fleetIn(zones[:founders], shards, 3)
					keepApart(f.View)
					f.awaitBalance(t)
					f.joinIn(zones[founders:])
					keepApart(f.View)
					f.awaitBalance(t)
					f.wantSpread(t, 1)
					first := View{Members: map[ids.Shard]Members{0: f.Members[0], 1: f.Members[1], 2: f.Members[2]}}
					f.wantEven(t, "replicas of the first shards", first.loads())
				})
			}
		}
	}
}

func TestTheFirstShardsShareNoLeader(t *testing.T) {
	for _, test := range []struct {
		name, shards string
		leaders      int
	}{
		{"though the counts are even", "abc:0 abc:0 abc:0 bac:0 bac:0 bac:0 cab:0 cab:0 cab:0", 3},
		{"though the loads are even", "abc:1 abc:1 abc:1 bac:3 cab:3", 3},
		{"though one node is far busier", "abc:1 bac:1 cab:1 cab:30", 3},
		{"unless there are too few nodes", "ab:0 ab:0 ab:0 ba:0 ba:0 ba:0", 2},
	} {
		shards := strings.Fields(test.shards)
		for plans, moved := 0, true; moved; plans++ {
			if plans > len(shards) {
				t.Fatalf("%s: the leaders keep moving: %v", test.name, shards)
			}
			moved = false
			for shard, to := range keepApart(seated(shards...)).Leaders() {
				moved = moved || shards[shard][:1] != to
				shards[shard] = to + strings.Replace(shards[shard], to, "", 1)
			}
		}
		leaders := slices.Sorted(slices.Values([]byte{shards[0][0], shards[1][0], shards[2][0]}))
		if len(slices.Compact(leaders)) != test.leaders {
			t.Errorf("%s: they end as %v", test.name, shards)
		}
	}
}

func TestNothingIsKeptApartBesideAnEarlierVersion(t *testing.T) {
	v := seated("abc:0", "abc:0", "bac:0", "bac:0", "cab:0", "cab:0")
	earlier := v.Nodes["b"]
	keepApart(v)
	if maps.Equal(v.Leaders(), v.Leading()) {
		t.Fatal("no leader moves among upgraded nodes")
	}
	v.Nodes["b"] = earlier
	if !maps.Equal(v.Leaders(), v.Leading()) {
		t.Errorf("the leaders are to be %s", planned(v))
	}
}
