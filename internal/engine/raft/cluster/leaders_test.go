package cluster

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/ids"
)

// seated returns a view with a shard for each "abc:7": its voters, the leader
// first, and its load in MiB a second. Every node is short of CPU.
func seated(shards ...string) View {
	v := View{map[string]Node{}, map[ids.Shard]Members{}}
	for i, spec := range shards {
		voters, mib, _ := strings.Cut(spec, ":")
		var load int
		fmt.Sscan(mib, &load)
		v.Members[ids.Shard(i)] = BootstrapConfig(strings.Split(voters, ""))
		for id, url := range v.Members[ids.Shard(i)].Voters {
			if !v.Nodes[url].Live {
				v.Nodes[url] = Node{Live: true, Report: Report{Speed: Speed{Delay: noticeableDelay + 1, CPU: busyCPU}, Hosted: map[ids.Shard]Replica{}}}
			}
			v.Nodes[url].Hosted[ids.Shard(i)] = Replica{ID: id, State: Running, Ready: true, Term: 1, Leads: id == 1, WarmedUp: true, Tenured: true, Load: load << 20}
		}
	}
	return v
}

func planned(v View) (leaders string) {
	plan := v.Leaders()
	for _, shard := range sortedKeys(plan) {
		leaders += plan[shard]
	}
	return leaders
}

func TestLeadersGoByLoad(t *testing.T) {
	for _, test := range []struct{ name, shards, want string }{
		{"even loads, uneven counts", "ab:30 ba:10 ba:10 ba:10", "abbb"},
		{"even counts, uneven loads", "ab:30 ab:10 ba:5 ba:5", "abbb"},
		{"one move at a time, to the idlest", "abc:10 abc:10 abc:10 abc:10 b:1", "caaab"},
		{"a small gain is not worth a move", "ab:10 ab:10 ab:10 ab:10 b:25", "aaaab"},
		{"many small shards make a large gain", strings.Repeat("ab:10 ", 8), "baaaaaaa"},
		{"a hot shard stays, though only it could move", "ab:30 a:10 b:1 c:10", "aabc"},
		{"a chain begins at its far end", "ab:10 a:10 a:10 bc:10 b:10 c:10", "aaacbc"},
		{"quiet shards all move at once", "abc:0 abc:0 abc:0", "bca"},
	} {
		if got := planned(seated(strings.Fields(test.shards)...)); got != test.want {
			t.Errorf("%s: got %s, want %s", test.name, got, test.want)
		}
	}
}

func TestANodeWithAnUnsettledLeaderTakesPartInNoMove(t *testing.T) {
	v := seated("ab:10", "ab:10", "ab:10", "b:1", "cd:10", "cd:10")
	r := v.Nodes["b"].Hosted[3]
	r.WarmedUp = false
	v.Nodes["b"].Hosted[3] = r
	if got := planned(v); got != "aaabdc" {
		t.Errorf("the leaders are to be %s", got)
	}
}

func TestANodeWithAnUnsettledLeaderGivesNoShardAway(t *testing.T) {
	v := seated("ab:10", "ab:10", "ab:10", "b:1")
	if got := planned(v); got != "baab" {
		t.Fatalf("with all settled, the leaders are to be %s", got)
	}
	for shard, warmedUp := range v.Nodes["a"].Hosted {
		if !warmedUp.Leads {
			continue
		}
		warmingUp := warmedUp
		warmingUp.WarmedUp = false
		v.Nodes["a"].Hosted[shard] = warmingUp
		if got := planned(v); got != "aaab" {
			t.Errorf("with shard %d unsettled, the leaders are to be %s", shard, got)
		}
		v.Nodes["a"].Hosted[shard] = warmedUp
	}
}

// Each move is planned afresh, so a chain may be left half done.
func TestANodeOnProbationGetsThinShardsBackOnlyOnceTheyAreIdle(t *testing.T) {
	for load, moves := range map[int]bool{0: true, 2 * IdleLoad: false} {
		v := seated("ab:0", "ab:0")
		for shard, r := range v.Nodes["a"].Hosted {
			r.Load = load
			v.Nodes["a"].Hosted[shard] = r
		}
		b := v.Nodes["b"]
		b.Speed.OnProbation = true
		v.Nodes["b"] = b
		if leaders := planned(v); strings.Contains(leaders, "b") != moves {
			t.Errorf("with a load of %d, the leaders are %s", load, leaders)
		}
	}
}

func TestBusyLeadersComeToRest(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		nodes := 3 + random.IntN(10)
		shards := make([]string, 4+random.IntN(40))
		for i := range shards {
			for _, n := range random.Perm(nodes)[:3] {
				shards[i] += string(rune('a' + n))
			}
			shards[i] += fmt.Sprint(":", int(10*random.ExpFloat64()))
		}
		peak := func() int { return slices.Max(slices.Collect(maps.Values(seated(shards...).assignment().load))) }
		for moves, moved := 0, true; moved; moves++ {
			before := peak()
			moved = false
			for shard, to := range seated(shards...).Leaders() {
				if shards[shard][:1] != to {
					shards[shard] = to + strings.Replace(shards[shard], to, "", 1)
					moved = true
				}
			}
			if peak() > before || moves > 2*len(shards) {
				t.Fatalf("seed %d: move %d takes the peak from %d to %d: %v", seed, moves, before, peak(), shards)
			}
		}
	}
}

func TestEachVoterIsFirstToStandForItsShareOfShards(t *testing.T) {
	// The IDs differ from shard to shard, and the nodes do not.
	lists := []Members{BootstrapConfig([]string{"a", "b", "c"}), BootstrapConfig([]string{"c", "a", "b"})}
	for silent, want := range map[string]string{"": "abcabc", "a": "bcbcbc"} {
		got := ""
		for shard := range ids.Shard(6) {
			members := lists[shard%2]
			got += members.Voters[members.FirstToStand(shard, members.At(silent))]
		}
		if got != want {
			t.Errorf("with %q silent, the first to stand are %s, want %s", silent, got, want)
		}
	}
}

func TestAStalledLeaderMakesWayOnlyForReplicasThatMayDoBetter(t *testing.T) {
	runs := Replica{State: Running}
	hung := Replica{State: Running, Stopped: 1}
	demoted := Replica{State: Running, Demoted: true}
	for name, test := range map[string]struct {
		b, c          Replica
		commits, want bool
	}{
		"both others work":                     {b: runs, c: runs, want: true},
		"one other is no majority":             {b: runs},
		"unless the leader's log works":        {b: runs, commits: true, want: true},
		"the others hang too":                  {b: hung, c: hung, commits: true},
		"the last leader has made way in vain": {b: runs, c: demoted},
	} {
		v := shardOn("a b c", map[string]Replica{"a": runs, "b": test.b, "c": test.c})
		if got := v.OthersCanLead(0, "a", test.commits); got != test.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
