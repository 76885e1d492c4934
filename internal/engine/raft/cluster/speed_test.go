package cluster

import (
	"strings"
	"testing"
	"time"
)

const ms = time.Millisecond

func (v View) setSpeed(url string, speed Speed) {
	node := v.Nodes[url]
	node.Speed = speed
	v.Nodes[url] = node
}

func TestLeadersGoBySpeed(t *testing.T) {
	quick := Speed{Delay: 2 * ms}
	waited := Speed{Delay: 6 * ms, CPU: 70}
	distant := Speed{Delay: 6 * ms, CPU: 30}
	slow := Speed{Delay: 40 * ms, Slow: true}
	recovered := Speed{Delay: 2 * ms, OnProbation: true}
	for _, test := range []struct {
		name, shards string
		a, b, c      Speed
		want         string
	}{
		{"a slow node sheds all at once", "abc:30 abc:10 abc:10", slow, quick, quick, "bcc"},
		{"unless it is told to stay", "abc:10 b:10 c:10", Speed{Delay: 40 * ms, Slow: true, Stays: true}, quick, quick, "abc"},
		{"but not what nobody uses", "abc:10 abc:0", slow, quick, quick, "ba"},
		{"nor to a node with no room", "ab:10 ac:10", slow, Speed{Delay: 25 * ms}, quick, "ac"},
		{"a node on probation is spared", "abc:10 b:10 c:12", slow, recovered, quick, "cbc"},
		{"but not at the price of an overload", "abc:10 b:10 c:30", slow, recovered, quick, "bbc"},
		{"a slow node gets nothing for balance", "ab:10 ab:10 c:10", waited, slow, quick, "aac"},
		{"nor does one on probation", "ab:10 ab:10 c:10", waited, Speed{Delay: 4 * ms, OnProbation: true}, quick, "aac"},
		{"unless the other is far worse", "ab:10 ab:10 c:10", Speed{Delay: 9 * ms}, recovered, Speed{Delay: 9 * ms}, "bac"},
		{"nothing moves while nobody waits", "ab:10 ab:10 ab:10 ab:10 b:10 b:5 c:25", quick, quick, quick, "aaaabbc"},
		{"and something does when callers wait", "ab:10 ab:10 ab:10 ab:10 b:10 b:5 c:25", waited, quick, quick, "baaabbc"},
		{"unless they wait for no core", "ab:10 ab:10 ab:10 ab:10 b:10 b:5 c:25", distant, quick, quick, "aaaabbc"},
		{"but no saturated one", "ab:10 ab:10 c:10", quick, Speed{Saturated: true}, quick, "aac"},
		{"a nearly unused node is put to work", "ab:10 ab:10 c:10", quick, quick, quick, "bac"},
	} {
		v := seated(strings.Fields(test.shards)...)
		v.setSpeed("a", test.a)
		v.setSpeed("b", test.b)
		v.setSpeed("c", test.c)
		if got := planned(v); got != test.want {
			t.Errorf("%s: got %s, want %s", test.name, got, test.want)
		}
	}
}

func TestAShardThatKeepsMovingStaysOnASlowNode(t *testing.T) {
	v := seated("ab:10")
	v.setSpeed("a", Speed{Delay: 40 * ms, Slow: true})
	r := v.Nodes["a"].Hosted[0]
	r.Tenured = false
	v.Nodes["a"].Hosted[0] = r
	if got := planned(v); got != "a" {
		t.Errorf("the leader is to be %s", got)
	}
}

func TestASlowLeaderDoesNotMakeItsFollowersSlow(t *testing.T) {
	v := seated("abc:10", "bca:10", "cab:10")
	v.setSpeed("a", Speed{Delay: 40 * ms, Acks: map[string]time.Duration{"b": 42 * ms, "c": 42 * ms}})
	v.setSpeed("b", Speed{Delay: 2 * ms, Acks: map[string]time.Duration{"a": 42 * ms, "c": 2 * ms}})
	v.setSpeed("c", Speed{Delay: 2 * ms, Acks: map[string]time.Duration{"a": 42 * ms, "b": 2 * ms}})
	for url := range v.Nodes {
		if got := new(SpeedHistory).Observe(time.Now(), v, url, Speed{}); got.Slow != (url == "a") {
			t.Errorf("%s has %+v", url, got)
		}
	}
}

func TestABusyNodeThatLeadsEveryShardGivesOneAway(t *testing.T) {
	v := seated("abc:10", "abc:10", "abc:10")
	measured := map[string]Speed{"a": {Own: 2 * ms, Acks: map[string]time.Duration{"b": 53 * ms, "c": 60 * ms}}}
	histories := map[string]*SpeedHistory{"a": {}, "b": {}, "c": {}}
	now := time.Now()
	for range 5 {
		now = now.Add(time.Second)
		for _, url := range []string{"b", "c", "a"} {
			v.setSpeed(url, histories[url].Observe(now, v, url, measured[url]))
		}
	}
	for url, node := range v.Nodes {
		if node.Speed.Slow || node.Speed.OnProbation {
			t.Errorf("%s has %+v", url, node.Speed)
		}
	}
	if got := planned(v); got != "baa" {
		t.Errorf("the leaders are to be %s", got)
	}
}

func TestTheOnlyNodeIsNotSlowerThanOthers(t *testing.T) {
	v := View{Nodes: map[string]Node{"a": {Live: true}}}
	if got := new(SpeedHistory).Observe(time.Now(), v, "a", Speed{Own: 50 * ms}); got.Slow {
		t.Errorf("it has %+v", got)
	}
}

func TestProbationDoubles(t *testing.T) {
	v := seated("ab:10", "ba:10")
	v.setSpeed("b", Speed{Delay: 2 * ms})
	var history SpeedHistory
	now := time.Now()
	for _, want := range []time.Duration{firstProbation, 2 * firstProbation, 4 * firstProbation} {
		now = now.Add(time.Second)
		history.Observe(now, v, "a", Speed{Own: 50 * ms})
		began := now
		for history.Observe(now, v, "a", Speed{}).OnProbation {
			now = now.Add(time.Second)
		}
		if got := now.Sub(began); got != want {
			t.Errorf("the probation took %v, want %v", got, want)
		}
	}
}

func TestANodeThatItsOwnShardSaturatesIsNotSlowAtFirst(t *testing.T) {
	v := seated("ab:20", "ba:10")
	v.setSpeed("b", Speed{Delay: 2 * ms})
	var history SpeedHistory
	began := time.Now()
	history.Observe(began, v, "a", Speed{})
	for passed := time.Second; passed <= longestExcuse; passed += time.Second {
		slow := history.Observe(began.Add(passed), v, "a", Speed{Own: 50 * ms, Saturated: true}).Slow
		if slow != (passed == longestExcuse) {
			t.Fatalf("after %v, slow is %v", passed, slow)
		}
	}
}

func TestWhenALateNodeCountsAsSlow(t *testing.T) {
	for _, test := range []struct {
		name, shards string
		own, typical time.Duration
		want         time.Duration // until it is slow
	}{
		{"far behind", "ab:10 ba:10", 50 * ms, 2 * ms, time.Second},
		{"a little behind", "ab:10 ba:10", 12 * ms, 2 * ms, mildTimeout + time.Second},
		{"with more than its share", "ab:10 ab:10 ba:10", 50 * ms, 2 * ms, longestExcuse},
		{"with one heavy shard", "ab:20 ba:10", 50 * ms, 2 * ms, time.Second},
		{"in an overloaded cluster", "ab:10 ba:10", 100 * ms, 20 * ms, time.Hour},
		{"far behind in a cluster that is a little late", "ab:10 ba:10", 110 * ms, 12 * ms, time.Second},
	} {
		v := seated(strings.Fields(test.shards)...)
		v.setSpeed("b", Speed{Delay: test.typical})
		var history SpeedHistory
		began := time.Now()
		history.Observe(began, v, "a", Speed{})
		got := time.Second
		for got < time.Hour && !history.Observe(began.Add(got), v, "a", Speed{Own: test.own}).Slow {
			got += time.Second
		}
		if got != test.want {
			t.Errorf("%s: it is slow after %v, want %v", test.name, got, test.want)
		}
	}
}
