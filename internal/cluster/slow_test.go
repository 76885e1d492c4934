package cluster

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/ids"
)

func TestASlowNodeRestsLongerEachTime(t *testing.T) {
	const ms = time.Millisecond
	taking := func(commit time.Duration, slow bool) Node {
		return Node{Live: true, Report: Report{CommitTime: commit, Slow: slow}}
	}
	var p Pace
	now := time.Unix(1e9, 0)
	// slowFor returns for how many of some seconds the node is slow.
	slowFor := func(seconds int, commit time.Duration, b, c Node) (n int) {
		for range seconds {
			now = now.Add(time.Second)
			if p.Slow(View{Nodes: map[string]Node{"a": taking(commit, false), "b": b, "c": c}}, "a", commit, now) {
				n++
			}
		}
		return n
	}
	fast := taking(ms, false)
	for _, step := range []struct {
		what      string
		got, want int
	}{
		{"slower, but fast enough", slowFor(10, 9*ms, fast, fast), 0},
		{"as slow as the others", slowFor(10, 50*ms, fast, taking(30*ms, false)), 0},
		{"for a moment", slowFor(2, 50*ms, fast, fast) + slowFor(1, ms, fast, fast), 0},
		{"when another is resting", slowFor(10, 50*ms, fast, taking(0, true)) + slowFor(1, ms, fast, fast), 0},
		{"the first time", slowFor(3, 50*ms, fast, fast) + slowFor(70, 0, fast, fast), 60},
		{"soon again", slowFor(3, 50*ms, fast, fast) + slowFor(1000, 0, fast, fast), 120},
		{"much later", slowFor(3, 50*ms, fast, fast) + slowFor(1000, 0, fast, fast), 60},
	} {
		if step.got != step.want {
			t.Errorf("%s: slow for %d s, want %d", step.what, step.got, step.want)
		}
	}
}

func TestASlowNodesShardsGoToManyOthers(t *testing.T) {
	v := View{Nodes: map[string]Node{}, Members: map[ids.Shard]Members{}}
	for _, url := range "abcdefghijkl" {
		v.Nodes[string(url)] = Node{Live: true, Report: Report{Shards: 36, Replicas: 3, Hosted: map[ids.Shard]Replica{}}}
	}
	for shard, members, ok := v.NextCharter(); ok; shard, members, ok = v.NextCharter() {
		v.Members[shard] = members
		for id, url := range members.Voters {
			v.Nodes[url].Hosted[shard] = Replica{ID: id, State: Running, Ready: true, Term: 1, Leads: id == 1}
		}
	}
	slow := v.Nodes["a"]
	slow.Slow = true
	v.Nodes["a"] = slow
	led := loads{}
	for _, url := range v.Leaders() {
		led[url]++
	}
	if len(v.Members) != 36 || led["a"] > 0 || slices.Max(slices.Collect(maps.Values(led))) > 4 {
		t.Errorf("%d shards are led by %v", len(v.Members), led)
	}
}
