package status

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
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

func TestAReplicaWithNoVoteIsNotReady(t *testing.T) {
	for _, learner := range []bool{true, false} {
		hosted := map[ids.Shard]cluster.Replica{0: {State: cluster.Running, Ready: true, Learner: learner}}
		view := cluster.View{Nodes: map[string]cluster.Node{"self": {Live: true, Report: cluster.Report{Hosted: hosted}}}}
		if r := replicas(view, "self")[0]; r.Ready == learner {
			t.Errorf("whether it lacks a vote is %v, and its status is %v", learner, r)
		}
	}
}
