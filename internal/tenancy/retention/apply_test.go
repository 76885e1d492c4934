package retention

import (
	"context"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

// A crowdedShard lists more snapshots than a test could publish, and refuses large requests as a node does.
type crowdedShard struct {
	*testCluster
	snapshots []*api.Snapshot
	deleted   int
}

func checkSize(req proto.Message) error {
	if size := proto.Size(req); size > 1<<20 {
		return fmt.Errorf("a %T has %d bytes", req, size)
	}
	return nil
}

func (c *crowdedShard) ListShardSnapshots(context.Context, *api.ListShardSnapshotsRequest) (*api.ListSnapshotsResponse, error) {
	return &api.ListSnapshotsResponse{Snapshots: c.snapshots}, nil
}

func (c *crowdedShard) CheckKept(_ context.Context, req *api.CheckKeptRequest) (*api.CheckKeptResponse, error) {
	return &api.CheckKeptResponse{Kept: req.Snapshots}, checkSize(req)
}

func (c *crowdedShard) DeleteDue(_ context.Context, req *api.DeleteDueRequest) (*api.DeleteDueResponse, error) {
	if err := checkSize(req); err != nil {
		return nil, err
	}
	for _, succession := range req.Successions {
		c.deleted += len(succession.Snapshots)
	}
	return &api.DeleteDueResponse{}, nil
}

// Each due snapshot comes with all that are kept in its place. A request must stay within a node's limit however many those are.
func TestARuleThatKeepsManySnapshotsOfManySandboxesDeletesTheRest(t *testing.T) {
	const sandboxes, keepLast = 60, 1000
	c := &crowdedShard{testCluster: newTestCluster(t, 1)}
	c.push()
	c.setRule(&api.RetentionRule{KeepLast: keepLast, PerLabel: "sandbox"})
	for i := range int64(sandboxes * (keepLast + 1)) {
		c.snapshots = append(c.snapshots, &api.Snapshot{
			Id: ids.Snapshot{Serial: uint64(1000 + i)}.String(), Labels: map[string]string{"sandbox": fmt.Sprint(i % sandboxes)},
			CreatedUnixMs: 1 + i, BeganUnixMs: 1 + i, FinishedPush: true, Marks: []*api.Mark{{Writer: fmt.Sprint(i), Step: 1}},
		})
	}
	if err := Apply(t.Context(), c, DefaultSizes, "default", c.now); err != nil || c.deleted != sandboxes {
		t.Fatalf("%d of %d were deleted: %v", c.deleted, sandboxes, err)
	}
}
