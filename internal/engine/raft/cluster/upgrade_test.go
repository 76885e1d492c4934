package cluster

import (
	"errors"
	"strings"
	"testing"
	"time"
)

// upgraded returns a view in which the nodes with some letters write a later format.
func upgraded(urls, shards string) View {
	v := seated(strings.Fields(shards)...)
	for url := range strings.SplitSeq(urls, "") {
		node := v.Nodes[url]
		node.Format = 12
		v.Nodes[url] = node
	}
	return v
}

func TestANodeAwaitsUpgradesUntilEachOfItsShardsHasAMajority(t *testing.T) {
	for urls, want := range map[string]bool{"": false, "b": false, "a": true, "ab": true, "abd": false, "abcde": false} {
		if got := upgraded(urls, "abc:0 ade:0").AwaitsUpgrades("a"); got != want {
			t.Errorf("with %q upgraded, a awaits upgrades: %v", urls, got)
		}
	}
}

func TestAnUpgradedLeaderGivesNoShardToAnEarlierNode(t *testing.T) {
	v := upgraded("ab", "abc:0 abc:0 abc:0")
	if got := planned(v); strings.Contains(got, "c") || !strings.Contains(got, "b") {
		t.Errorf("the leaders are to be %s", got)
	}
	v.setFitness("b", Fitness{}.AwaitingUpgrades())
	if got := v.Successor(0, "a"); got != "b" {
		t.Errorf("the successor is %q", got)
	}
}

func TestAShardIsNotLeftToAnEarlierNodeThatWouldHandItBack(t *testing.T) {
	noStore := Fitness{Lasting: NoStore, Recent: NoStore}
	for _, test := range []struct {
		a, b, c Fitness
		want    string
	}{
		{want: "b"},
		{b: noStore, want: "c"},
		{b: noStore, c: noStore, want: ""},
		{a: noStore, b: noStore, c: noStore, want: "b"},
	} {
		v := upgraded("a", "abc:0")
		v.setFitness("a", test.a.AwaitingUpgrades())
		v.setFitness("b", test.b)
		v.setFitness("c", test.c)
		if got := v.EarlierSuccessor(0, "a"); got != test.want {
			t.Errorf("%+v: got %q", test, got)
		}
	}
}

// midUpgrade is like upgraded, but every node has reported, and wants three replicas of each shard.
func midUpgrade(urls, shards string) *fleet {
	f := &fleet{View: upgraded(urls, shards)}
	for url := range f.Nodes {
		f.edit(url, func(n *Node) { n.Asked, n.Shards, n.Replicas = time.Unix(1, 0), len(f.Members), 3 })
	}
	return f
}

func TestAnUpgradedNodeMayNotLeaveItsShardsToEarlierNodes(t *testing.T) {
	for name, test := range map[string]struct {
		upgraded string
		a, e     func(*Node)
		refused  bool
	}{
		"none is upgraded":              {},
		"only others are upgraded":      {upgraded: "bc"},
		"all are upgraded":              {upgraded: "abcde"},
		"three are earlier":             {upgraded: "ab", refused: true},
		"one is earlier":                {upgraded: "abcd", refused: true},
		"the earlier one is silent":     {upgraded: "abcd", e: func(n *Node) { n.Live = false }, refused: true},
		"the earlier one is leaving":    {upgraded: "abcd", e: func(n *Node) { n.NodeState = Removed }},
		"one has never reported":        {upgraded: "abcd", e: func(n *Node) { *n = Node{} }},
		"the node that leaves has died": {upgraded: "ab", a: func(n *Node) { n.Live = false }},
	} {
		f := midUpgrade(test.upgraded, "abc:0 cde:0")
		if test.a != nil {
			f.edit("a", test.a)
		}
		if test.e != nil {
			f.edit("e", test.e)
		}
		if err := f.MayLeave("a"); errors.Is(err, ErrRefused) != test.refused {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestTheLastUpgradedVoterDoesNotHandOverToBeRemoved(t *testing.T) {
	for urls, want := range map[string]string{"a": "", "ac": "c", "ad": "d"} {
		if got := upgraded(urls, "abcd:0").LastingSuccessor(0, "a"); got != want {
			t.Errorf("with %q upgraded, the successor is %q", urls, got)
		}
	}
	for _, urls := range []string{"", "abcd"} {
		if upgraded(urls, "abcd:0").LastingSuccessor(0, "a") == "" {
			t.Errorf("with %q upgraded, there is no successor", urls)
		}
	}
}
