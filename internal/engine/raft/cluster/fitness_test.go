package cluster

import (
	"strings"
	"testing"
	"time"
)

func (v View) setFitness(url string, f Fitness) {
	node := v.Nodes[url]
	node.Fitness = f
	v.Nodes[url] = node
}

func TestAnUnfitLeaderHandsOverOnlyToAFitterNode(t *testing.T) {
	noStore := Fitness{Lasting: NoStore, Recent: NoStore}
	noService := Fitness{Lasting: NoService, Recent: NoService}
	doubtful := Fitness{Recent: NoStore}
	for _, test := range []struct {
		name, shards string
		a, b, c      Fitness
		want         string
	}{
		{name: "one node has no store", shards: "abc:0 bca:0 cab:0 cab:0", a: noStore, want: "bbcc"},
		{name: "it gets nothing back", shards: "bca:0 bca:0 cab:0 cab:0", a: noStore, want: "bbcc"},
		{name: "nor just after it has recovered", shards: "bca:0 bca:0 cab:0 cab:0", a: doubtful, want: "bbcc"},
		{name: "a passing fault moves nothing", shards: "abc:0 bca:0 cab:0", a: doubtful, want: "abc"},
		{name: "no node has a store", shards: "abc:0 abc:0 abc:0", a: noStore, b: noStore, c: noStore, want: "aaa"},
		{name: "pins are better than nothing", shards: "abc:0", a: noService, b: noService, c: noStore, want: "c"},
		{name: "it does not wait for a busy cluster", shards: "abc:9 abc:9", a: noStore, want: "bc"},
	} {
		v := seated(strings.Fields(test.shards)...)
		v.setFitness("a", test.a)
		v.setFitness("b", test.b)
		v.setFitness("c", test.c)
		if got := planned(v); got != test.want {
			t.Errorf("%s: got %s, want %s", test.name, got, test.want)
		}
	}
}

// outage returns whether a leader ever has to hand over during a minute without the store,
// given how late it and the other node notice both its start and its end.
func outage(leaderLag, otherLag time.Duration) (handsOver bool) {
	lags := map[string]time.Duration{"a": leaderLag, "b": otherLag}
	histories := map[string]*FitnessHistory{"a": {}, "b": {}}
	v := seated("ab:0")
	for now := -time.Minute; now < 2*time.Minute; now += time.Second / 4 {
		for url, lag := range lags {
			impairment := Unimpaired
			if lag <= now && now < time.Minute+lag {
				impairment = NoStore
			}
			v.setFitness(url, histories[url].Observe(time.Unix(0, 0).Add(now), impairment, ""))
		}
		handsOver = handsOver || planned(v) != "a"
	}
	return handsOver
}

func TestACommonFaultMovesNoLeader(t *testing.T) {
	const lag = FitnessWindow - time.Second
	if outage(0, lag) || outage(lag, 0) {
		t.Error("a leader moved because the nodes noticed at different times")
	}
	if !outage(0, time.Hour) {
		t.Error("a leader stayed although the other node never had the fault")
	}
}
