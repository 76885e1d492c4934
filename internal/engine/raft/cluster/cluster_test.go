package cluster

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/ids"
)

var asked = time.Unix(100, 0)

// shardOn returns a view of shard 0 with these voters. A node's replica gets
// its ID from the list, and a node with the zero Replica has an empty disk.
func shardOn(voters string, replicas map[string]Replica) View {
	members := BootstrapConfig(strings.Fields(voters))
	members.Version = uint64(len(members.Voters))
	v := View{Nodes: map[string]Node{}, Members: map[ids.Shard]Members{0: members}}
	for _, url := range members.Voters {
		v.Nodes[url] = Node{Silent: time.Second}
	}
	for url, r := range replicas {
		if r.ID == 0 {
			r.ID = members.At(url)
		}
		r.Heard = cmp.Or(r.Heard, members.Version)
		v.Nodes[url] = Node{Report: Report{Hosted: map[ids.Shard]Replica{0: r}}, Asked: asked, Live: true}
	}
	return v
}

func TestMuster(t *testing.T) {
	old := Replica{State: Waiting, Term: 2, Log: Position{2, 50}, Commit: 9, Version: 3}
	best := Replica{State: Waiting, Term: 7, Log: Position{3, 10}, Commit: 9, Version: 3}
	with := func(r Replica, change func(*Replica)) Replica { change(&r); return r }
	for _, test := range []struct {
		name  string
		c     Replica // beside two old ones
		since time.Time
		want  string
	}{
		{"the later term beats the longer log", best, asked, "{8 {3 10}}"},
		{"an empty disk counts as an answer", Replica{}, asked, "{3 {2 50}}"},
		{"a removed replica's log does not count", with(best, func(r *Replica) { r.ID = 104 }), asked, "{8 {2 50}}"},
		{"nor does a damaged one's", with(best, func(r *Replica) { r.State = Damaged }), asked, "{8 {2 50}}"},
		{"unless it knows of a loss", with(best, func(r *Replica) {
			r.State = Damaged
			r.Commit = 51
		}), asked, "entry 51 was committed"},
		{"a disk that is being read is no answer", Replica{State: Opening}, asked, "waiting for c"},
		{"nor is one from before the stop", best, asked.Add(1), "waiting for a and b and c"},
		{"a promotion in flight adds a voter", with(best, func(r *Replica) { r.Promoting = "d" }), asked, "waiting for d"},
		{"a voter may still be helping a removed one", with(best, func(r *Replica) { r.Heard = 2 }), asked, "waiting for c to hear"},
		{"one that does not know of its vote sets no floor", with(best, func(r *Replica) { r.Learner = true }), asked, "{8 {2 50}}"},
	} {
		pass, err := shardOn("a b c", map[string]Replica{"a": old, "b": old, "c": test.c}).PollVoters(0, test.since)
		got := fmt.Sprintf("{%d %v}", pass.Term, pass.Floor)
		if err != nil {
			got = err.Error()
		}
		if !strings.HasPrefix(got, test.want) {
			t.Errorf("%s: got %s, want %s", test.name, got, test.want)
		}
	}
}

func TestAShardThatIsElectingALeaderIsNotStalled(t *testing.T) {
	running := Replica{State: Running, Log: Position{3, 10}}
	if o, stalled := shardOn("a b c", map[string]Replica{"a": running, "b": running}).Stalled(0); stalled {
		t.Errorf("the operator is offered %+v", o)
	}
}

func TestWhenALearnerHoldsAColdStart(t *testing.T) {
	for _, test := range []struct {
		name    string
		learner Replica
		want    string
	}{
		{"it knows no more than the voter", Replica{State: Waiting, Log: Position{3, 10}, Commit: 10}, ""},
		{"it knows of a later commit", Replica{State: Waiting, Log: Position{3, 12}, Commit: 11}, "entry 11 was committed"},
		{"it has yet to say", Replica{State: Opening, Starting: true}, "waiting for b to open"},
		{"its disk has failed", Replica{State: Opening}, ""},
	} {
		v := shardOn("a b", map[string]Replica{"a": {State: Waiting, Log: Position{3, 10}}, "b": test.learner})
		members := v.Members[0]
		id := members.At("b")
		delete(members.Voters, id)
		members.Learners = map[uint64]string{id: "b"}
		v.Members[0] = members
		_, err := v.PollVoters(0, time.Time{})
		if (err == nil) != (test.want == "") || err != nil && !strings.Contains(err.Error(), test.want) {
			t.Errorf("%s: got %v, want %q", test.name, err, test.want)
		}
	}
}

// A fleet carries out the plans at once, on nodes that are always ready.
type fleet struct {
	View
	shards, replicas int
}

func (f *fleet) join(url string) {
	f.Nodes[url] = Node{Live: true, Report: Report{Shards: f.shards, Replicas: f.replicas, Hosted: map[ids.Shard]Replica{}}}
}

func (f *fleet) set(shard ids.Shard, members Members) {
	f.Members[shard] = members
	for url, node := range f.Nodes {
		delete(node.Hosted, shard)
		if id := members.At(url); id != 0 && node.Live {
			node.Hosted[shard] = Replica{ID: id, Ready: true, Version: members.Version}
		}
	}
}

// carryOut returns how many replicas were added.
func (f *fleet) carryOut(t *testing.T) (added int) {
	for shard, bootstrapConfig, ok := f.NextBootstrapConfig(); ok; shard, bootstrapConfig, ok = f.NextBootstrapConfig() {
		f.set(shard, bootstrapConfig)
	}
	for changes := f.Changes(time.Minute); len(changes) > 0; changes = f.Changes(time.Minute) {
		for shard, c := range changes {
			next := Members{Version: f.Members[shard].Version + 1, Voters: maps.Clone(f.Members[shard].Voters)}
			// With no node to spare, a drained voter goes all the same.
			irreplaceable := f.leaving(c.URL) && len(f.spares(f.Members[shard])) == 0
			if c.Action == Remove && f.Nodes[c.URL].Live && !irreplaceable && len(next.Voters) <= f.replicas {
				t.Fatalf("shard %d loses a working voter of %+v", shard, next)
			}
			switch c.Action {
			case Add:
				next.Learners = map[uint64]string{c.ID: c.URL}
				added++
			case Promote:
				next.Voters[c.ID] = c.URL
			case Remove:
				delete(next.Voters, c.ID)
			}
			f.set(shard, next)
			if added > 1000 || len(next.Voters) < min(f.replicas, 3) {
				t.Fatalf("after %d additions, shard %d has %+v", added, shard, next)
			}
		}
	}
	return added
}

// awaitBalance is carryOut for a fleet that should end up even.
func (f *fleet) awaitBalance(t *testing.T) int {
	added := f.carryOut(t)
	f.wantEven(t, "replicas", f.loads())
	live := len(f.spares(Members{}))
	for shard, members := range f.Members {
		lost := slices.ContainsFunc(slices.Collect(maps.Values(members.Voters)), func(url string) bool { return !f.Nodes[url].Live })
		if lost || len(members.Voters) != min(f.replicas, live) {
			t.Errorf("with %d live nodes, shard %d has %+v", live, shard, members)
		}
	}
	return added
}

func (f *fleet) wantEven(t *testing.T, what string, load loads) {
	t.Helper()
	var counts []int
	for url, node := range f.Nodes {
		if node.Live {
			counts = append(counts, load[url])
		} else if load[url] > 0 {
			t.Errorf("the lost node has %d %s", load[url], what)
		}
	}
	if slices.Max(counts)-slices.Min(counts) > 1 {
		t.Errorf("the %s are uneven: %v", what, load)
	}
}

func (f *fleet) assign(leaders map[ids.Shard]string) loads {
	load := loads{}
	for shard, members := range f.Members {
		f.set(shard, members)
		r := f.Nodes[leaders[shard]].Hosted[shard]
		r.Leads = true
		r.Term = 1
		f.Nodes[leaders[shard]].Hosted[shard] = r
		load[leaders[shard]]++
	}
	return load
}

// Half way through a change from one replica to three, the node that has the new setting restarts.
func TestASilentNodeStillWantsItsReplicas(t *testing.T) {
	ready := Replica{State: Running, Ready: true}
	v := shardOn("a b c", map[string]Replica{"a": ready, "b": ready})
	for _, url := range []string{"a", "b"} {
		node := v.Nodes[url]
		node.Replicas = 1
		v.Nodes[url] = node
	}
	for silent, want := range map[time.Duration]int{time.Second: 0, time.Minute: 1} {
		v.Nodes["c"] = Node{Report: Report{Replicas: 3}, Silent: silent}
		if changes := v.Changes(time.Minute); len(changes) != want {
			t.Errorf("%v of silence leads to %v", silent, changes)
		}
	}
}

// The same, but the leader has restarted too, and has never heard the new setting.
func TestAnUnheardNodeMayWantMoreReplicas(t *testing.T) {
	for _, test := range []struct {
		voters string
		silent time.Duration
		want   int
	}{{"a b c", time.Second, 0}, {"a b c", time.Minute, 1}, {"a b c d", time.Second, 1}} {
		v := shardOn(test.voters, map[string]Replica{"a": {State: Running, Ready: true}, "b": {State: Running, Ready: true}})
		v.Nodes["a"] = Node{Live: true, Report: Report{Replicas: 1, Hosted: v.Nodes["a"].Hosted}}
		v.Nodes["b"] = Node{Live: true, Report: Report{Replicas: 1, Hosted: v.Nodes["b"].Hosted}}
		v.Nodes["c"] = Node{Silent: test.silent}
		if changes := v.Changes(time.Minute); len(changes) != test.want {
			t.Errorf("%+v leads to %v", test, changes)
		}
	}
}

func TestALearnerNeedsAnEntryFromThisLeader(t *testing.T) {
	for logTerm, want := range map[uint64]int{6: 0, 7: 1} {
		v := shardOn("a", map[string]Replica{
			"a": {State: Running, Ready: true, Leads: true, Term: 7},
			"b": {ID: 101, State: Running, Ready: true, Version: 1, Term: 7, Log: Position{logTerm, 50}},
		})
		v.Nodes["a"] = Node{Live: true, Report: Report{Replicas: 3, Hosted: v.Nodes["a"].Hosted}}
		v.Members[0] = Members{Version: 1, Voters: v.Members[0].Voters, Learners: map[uint64]string{101: "b"}}
		if changes := v.Changes(time.Minute); len(changes) != want {
			t.Errorf("a log of term %d leads to %v", logTerm, changes)
		}
	}
}

func TestNoLeaderMovesForBalanceDuringARebuild(t *testing.T) {
	for ready, want := range map[bool]string{false: "a", true: "b"} {
		v := shardOn("a b c", map[string]Replica{
			"a": {State: Running, Ready: true, Leads: true, Term: 1}, "b": {State: Running, Ready: true}, "c": {State: Running, Ready: ready},
		})
		v.Members[1] = BootstrapConfig([]string{"a"})
		v.Nodes["a"].Hosted[1] = Replica{ID: 1, Ready: true, Leads: true, Term: 1}
		if got := v.Leaders()[0]; got != want {
			t.Errorf("with c ready: %v, %s is to lead", ready, got)
		}
	}
}

func TestPlacement(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, size := range [][3]int{{1, 4, 1}, {3, 1, 3}, {3, 16, 3}, {3, 4, 5}, {5, 4, 3}, {5, 12, 5}, {7, 9, 5}, {12, 12, 3}, {12, 48, 3}, {13, 48, 5}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			f := fleet{View{map[string]Node{}, map[ids.Shard]Members{}}, size[1], size[2]}
			for i := range size[0] {
				f.join(fmt.Sprint("node", i))
			}
			if added := f.awaitBalance(t); added > 0 || len(f.Members) != f.shards {
				t.Errorf("%d shards were founded, and %d replicas moved at once", len(f.Members), added)
			}

			elected := map[ids.Shard]string{}
			for _, shard := range sortedKeys(f.Members) {
				elected[shard] = f.Members[shard].Voters[1+random.Uint64N(uint64(len(f.Members[shard].Voters)))]
			}
			f.assign(elected)
			balanced := f.Leaders()
			f.wantEven(t, "leaders", f.assign(balanced))
			if !maps.Equal(f.Leaders(), balanced) {
				t.Error("balanced leaders would move again")
			}

			f.join("new")
			if added := f.awaitBalance(t); added != f.loads()["new"] {
				t.Errorf("%d replicas moved, to give a new node %d", added, f.loads()["new"])
			}
			f.Nodes["node0"] = Node{Silent: time.Second}
			if changes := f.Changes(time.Minute); len(changes) > 0 {
				t.Errorf("a short silence leads to %v", changes)
			}
			f.Nodes["node0"] = Node{Silent: time.Minute}
			f.awaitBalance(t)
		})
	}
}
