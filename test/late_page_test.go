package test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
)

func TestALatePageOfANamespacesDeletionTakesNoLaterName(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 2, time.Hour))
	nameless, named, unchanged := w.saveIn("acme", "", 10), w.saveIn("acme", "", 10), w.saveIn("acme", "", 10)
	w.cli(0, "name", "set", "acme/old:1", named.Id)
	w.cli(0, "name", "set", "acme/old:2", unchanged.Id)
	req := &api.DeleteNamespaceRequest{Namespace: "acme"}
	turnPage := func() *api.DeleteNamespaceResponse {
		reply, err := w.sdk.Raw().DeleteNamespace(w.ctx, req)
		w.check(err)
		req.PageToken = reply.NextPageToken
		return reply
	}
	turnPage() // finds the sandboxes
	turnPage() // finds the snapshots
	w.cli(0, "name", "set", "acme/keep:1", nameless.Id)
	w.cli(0, "name", "set", "acme/keep:2", named.Id)
	if reply := turnPage(); reply.Snapshots != 1 {
		t.Errorf("the late page gave %v", reply)
	}
	w.restore(nameless)
	w.restore(named)
}
