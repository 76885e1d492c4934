package retention

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
)

func TestNamesComeBackIfEachTryHasTimeForOnlyAFew(t *testing.T) {
	c := newTestCluster(t, 2)
	ctx := t.Context()
	n := c.nodes[1]
	s := must(c.publish(n, "", 0, &api.PublishRequest{}))
	names := []string{"base:1", "base:2", "base:3", "base:4", "base:5"}
	for _, name := range names {
		must(c.nodes[0].SetName(ctx, &api.SetNameRequest{Token: c.token(0), Name: name, Snapshot: s.Id}))
	}
	must(n.DeleteSnapshot(ctx, &api.DeleteSnapshotRequest{Snapshot: s.Id, Names: names, TrashForMs: time.Hour.Milliseconds()}))
	calls := 0
	c.around = func(_ *testNode, name string, call func() error) error {
		if name == "GiveNameBack" {
			if calls++; calls > 2 {
				return api.Errorf(api.Unavailable, "out of time")
			}
		}
		return call()
	}
	_, err := n.UndeleteSnapshot(ctx, &api.UndeleteSnapshotRequest{Snapshot: s.Id, Names: names})
	if err == nil {
		t.Fatal("the undeletion was confirmed without its names")
	}
	for range names {
		calls = 0
		_, err = n.DriveRenamings(ctx)
	}
	if err != nil {
		t.Errorf("the tries get no further: %v", err)
	}
}
