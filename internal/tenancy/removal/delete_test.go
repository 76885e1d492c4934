package removal

import (
	"context"
	"testing"

	"github.com/tidemark/tidemark/api"
)

// deletedSandbox lists one checkpoint without saying that its sandbox is deleted. So does a shard
// of cb26539d, and any shard if the sandbox is deleted just after the listing.
type deletedSandbox struct {
	Cluster
	checkpoint *api.Snapshot
}

const deletedAt = 2000

func (c deletedSandbox) ListSnapshots(context.Context, *api.ListSnapshotsRequest) (*api.ListSnapshotsResponse, error) {
	return &api.ListSnapshotsResponse{Snapshots: []*api.Snapshot{c.checkpoint}}, nil
}

func (deletedSandbox) GetSandbox(context.Context, *api.GetSandboxRequest) (*api.SandboxResponse, error) {
	return &api.SandboxResponse{Sandbox: &api.Sandbox{Deleted: true, DeletedUnixMs: deletedAt}}, nil
}

func (deletedSandbox) ListNames(context.Context, *api.ListNamesRequest) (*api.ListNamesResponse, error) {
	return &api.ListNamesResponse{}, nil
}

func TestACheckpointStaysWithItsDeletedSandboxUnlessItWasUndeletedSince(t *testing.T) {
	for undeletedAt, wantDeletions := range map[int64]int{0: 0, deletedAt - 1: 0, deletedAt + 1: 1} {
		d := &deletion{
			cluster: deletedSandbox{checkpoint: &api.Snapshot{Id: "checkpoint", Sandbox: "box", UndeletedUnixMs: undeletedAt}},
			req:     &api.DeleteNamespaceRequest{Namespace: "acme"}, reply: &api.DeleteNamespaceResponse{},
		}
		page := &api.NamespaceDeletionPage{Namespace: "acme", Stage: liveSnapshots}
		if _, err := d.find(t.Context(), page); err != nil || len(page.Snapshots) != wantDeletions {
			t.Errorf("with an undeletion at %d, the page deletes %v: %v", undeletedAt, page.Snapshots, err)
		}
	}
}
