package cluster

import (
	"strings"
	"testing"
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
