package agent_test

import (
	"testing"

	"github.com/tidemark/tidemark/api"
)

func TestASandboxIsWarmedAfterItsSourceIsDeleted(t *testing.T) {
	w := startWorld(t, 1, open, withSandboxes)
	name := w.newSandbox(files{"disk": noise(mib)})
	reply, err := w.startHost().WarmSnapshot(w.ctx, &api.WarmSnapshotRequest{Snapshot: name})
	w.check(err)
	if reply.FetchedBytes < mib/2 || w.sandbox(name).Writer != "" {
		t.Errorf("%d bytes were fetched, and the sandbox is {%v}", reply.FetchedBytes, w.sandbox(name))
	}
}
