package cluster

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/ids"
)

// twoShards has shard 0 on the nodes a, b and c, and shard 1 on a, d and e. All is well,
// and b and d lead.
func twoShards() View {
	v := View{Nodes: map[string]Node{}, Members: map[ids.Shard]Members{0: BootstrapConfig([]string{"a", "b", "c"}), 1: BootstrapConfig([]string{"a", "d", "e"})}}
	for _, url := range []string{"a", "b", "c", "d", "e"} {
		hosted := map[ids.Shard]Replica{}
		for shard, members := range v.Members {
			if id := members.At(url); id != 0 {
				hosted[shard] = Replica{ID: id, State: Running, Term: 1, Ready: true, Leads: id == 2}
			}
		}
		v.Nodes[url] = Node{Live: true, Report: Report{URL: url, Shards: 2, Hosted: hosted}}
	}
	return v
}

func TestRejoined(t *testing.T) {
	waiting := Replica{ID: 1, State: Waiting}
	for name, c := range map[string]struct {
		own    Replica // of shard 0, on node a
		silent []string
		since  time.Duration
		want   bool
	}{
		"it is back":                       {own: Replica{ID: 1, Ready: true}, want: true},
		"it is at the gate":                {own: waiting},
		"it has no vote":                   {own: Replica{ID: 1, Ready: true, Learner: true}},
		"the shard needs it":               {own: waiting, silent: []string{"c"}, since: time.Hour},
		"the shard has just lost a leader": {own: waiting, silent: []string{"b"}, since: time.Second},
		"the shard is down anyway":         {own: waiting, silent: []string{"b", "c"}, since: time.Minute, want: true},
		"the node is cut off":              {own: waiting, silent: []string{"b", "c", "d", "e"}, since: time.Minute},
	} {
		v := twoShards()
		v.Nodes["a"].Hosted[0] = c.own
		for _, url := range c.silent {
			v.Nodes[url] = Node{Silent: c.since}
		}
		if err := v.Rejoined("a"); (err == nil) != c.want {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
