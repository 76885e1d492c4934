package cluster

import (
	"testing"
	"time"
)

func TestALeaderWhoseCallsWaitHandsOverOnlyToANodeWithMoreRoom(t *testing.T) {
	robbed, full := Cores{Used: 35, Idle: 2}, Cores{Used: 60, Idle: 2}
	roomy, busy := Cores{Used: 11, Idle: 50}, Cores{Used: 55, Idle: 10}
	for _, test := range []struct {
		name       string
		backlog    time.Duration
		a, b, c, d Cores
		want       string
	}{
		{"its machine has lost cores", time.Second, robbed, roomy, roomy, roomy, "b"},
		{"and one voter has no room", time.Second, robbed, busy, roomy, roomy, "c"},
		{"or neither has", time.Second, robbed, busy, busy, roomy, "a"},
		{"no call waits", 0, robbed, roomy, roomy, roomy, "a"},
		{"its shard would fill any node", time.Second, full, roomy, roomy, roomy, "a"},
		{"all are overloaded", time.Second, robbed, busy, busy, busy, "a"},
	} {
		v := seated("abc:10")
		for url, cores := range map[string]Cores{"b": test.b, "c": test.c, "d": test.d} {
			node := v.Nodes[url]
			node.Live = true
			node.Speed = Speed{Delay: 2 * ms, Cores: cores}
			v.Nodes[url] = node
		}
		var history SpeedHistory
		for second := range 3 {
			v.setSpeed("a", history.Observe(time.Unix(int64(second), 0), v, "a", Speed{Own: 2 * ms, Cores: test.a, Backlog: test.backlog}))
		}
		if got := planned(v); got != test.want {
			t.Errorf("%s: the leader is to be %s, not %s", test.name, got, test.want)
		}
	}
}

func TestOnlyABacklogThatLastsCounts(t *testing.T) {
	var history BacklogHistory
	for i := range len(history.waits) - 1 {
		if got := history.Observe(time.Second); got != 0 {
			t.Fatalf("look %d gives %v", i, got)
		}
	}
	if got := history.Observe(2 * time.Second); got != time.Second {
		t.Errorf("a lasting one gives %v", got)
	}
	if got := history.Observe(ms); got != 0 {
		t.Errorf("one that has ended gives %v", got)
	}
}
