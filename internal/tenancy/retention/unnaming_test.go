package retention

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
)

// delayedClearance are peers that call delay between shard 0's answer to ClearSnapshot and its arrival.
type delayedClearance struct {
	*testCluster
	delay func()
}

func (d delayedClearance) ClearSnapshot(ctx context.Context, req *api.Intent) (*api.IntentResponse, error) {
	defer d.delay()
	return d.testCluster.ClearSnapshot(ctx, req)
}

// Shard 0 has cleared a duplicate of the deletion. The original finds no successor, and that is back when the duplicate goes on.
func TestNamesThatArePutBackStopADuplicateOfTheirDeletion(t *testing.T) {
	c := newTestCluster(t, 2)
	ctx := t.Context()
	n := c.nodes[1]
	named := must(c.publish(n, "", 0, &api.PublishRequest{})).Id
	successor := must(c.publish(n, "", 0, &api.PublishRequest{})).Id
	must(c.nodes[0].SetName(ctx, &api.SetNameRequest{Token: c.token(0), Name: "base:1", Snapshot: named}))

	cleared, putBack := make(chan struct{}), make(chan struct{})
	n.Peers = delayedClearance{c, sync.OnceFunc(func() {
		close(cleared)
		<-putBack
	})}
	duplicate := make(chan error)
	c.around = func(_ *testNode, name string, call func() error) error {
		if name == "DeleteUnnamedSnapshot" {
			go func() { duplicate <- call() }()
			<-cleared
			must(n.DeleteSnapshot(ctx, &api.DeleteSnapshotRequest{Snapshot: successor, TrashForMs: time.Hour.Milliseconds()}))
		}
		return call()
	}
	deletion := &api.DeleteSnapshotRequest{Snapshot: named, Names: []string{"base:1"}, InFavourOf: []string{successor}}
	if reply := must(n.DeleteSnapshot(ctx, deletion)); !reply.Spared {
		t.Fatalf("with no successor, the deletion gave %v", reply)
	}
	must(n.UndeleteSnapshot(ctx, &api.UndeleteSnapshotRequest{Snapshot: successor}))
	close(putBack)
	err := <-duplicate

	if _, kept := c.live()[must(c.nodes[0].GetName(ctx, &api.GetNameRequest{Name: "base:1"})).GetSnapshot()]; !kept {
		t.Errorf("the name dangles, and the duplicate got %v", err)
	}
}
