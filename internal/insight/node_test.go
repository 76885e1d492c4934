package insight

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/cluster"
	"github.com/tidemark/tidemark/internal/ids"
)

func TestAReplicaWithNoLeaderIsNotSaidToCatchUp(t *testing.T) {
	node := func(live bool, r cluster.Replica) cluster.Node {
		return cluster.Node{Live: live, Report: cluster.Report{Hosted: map[ids.Shard]cluster.Replica{0: r}}}
	}
	for _, leaderLives := range []bool{true, false} {
		view := cluster.View{Nodes: map[string]cluster.Node{
			"self":   node(true, cluster.Replica{State: cluster.Running}),
			"leader": node(leaderLives, cluster.Replica{State: cluster.Running, Leads: true, Term: 1}),
		}}
		if why := replicas(view, "self")[0].Why; strings.Contains(why, "no leader") == leaderLives {
			t.Errorf("whether the leader lives is %v, and the reason is %q", leaderLives, why)
		}
	}
}
