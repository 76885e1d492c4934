package cli

import (
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/lab/knownbug"
)

func TestNoNodeMayStopWhileTheOthersAreSilent(t *testing.T) {
	bug := knownbug.Open(t, "may-stop-beside-silent-nodes")
	status := &api.GetStatusResponse{Copies: 3, Nodes: []*api.NodeStatus{
		{Url: "a", Replicas: []*api.ReplicaStatus{{Ready: true}}},
		{Url: "stalled", Error: "deadline exceeded"},
		{Url: "dead", Error: "connection refused"},
	}}
	if needy, err := shardsThatNeed(status, "a"); err == nil && len(needy) == 0 {
		bug.Errorf("the node may stop, although the stalled one will have no majority without it")
	}
}
