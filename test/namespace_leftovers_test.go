package test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

func TestANamespacesDeletionLeavesNothingInSilence(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 2, time.Hour))
	w.saveIn("team-a", "", 10)
	w.wantError(failure(w.sdk.DeleteNamespace(w.ctx, "team-*", client.NamespaceDeletion{})), api.InvalidArgument)

	for namespace, name := range map[string]string{"default": "app:v1", "acme": "other/app:v1"} {
		box, err := w.sdk.CreateSandbox(w.ctx, namespace+"/box", client.SandboxOptions{})
		w.check(err)
		push := &boxWriter{SandboxWriter: client.SandboxWriter{ID: box.Id}, w: w, host: w.host, namespace: namespace}
		undeleted, named := push.save(""), push.save("")
		w.cli(0, "name", "set", name, named.Id)
		w.cli(0, "rm", "--yes", undeleted.Id, box.Id)
		w.cli(0, "undelete", undeleted.Id)

		done, err := w.sdk.DeleteNamespace(w.ctx, namespace, client.NamespaceDeletion{})
		w.check(err)
		if done.Snapshots != 0 || len(done.Left) != 2 {
			t.Errorf("with one named and one undeleted checkpoint, the deletion of %s gave %v", namespace, done)
		}
	}
}
