package test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/local/localtest"
)

func TestEnvironment(t *testing.T) {
	play(t, 1, 1, []scenario{{"FlagsFromVariables", flagsFromVariables}})
}

// bareCommand runs tidemark in an empty directory, with no variables.
func (w *world) bareCommand(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(w.within(timeout), localtest.Binary(w), args...)
	cmd.Dir = w.TempDir()
	cmd.Env = []string{"HOME=" + cmd.Dir}
	return cmd
}

func flagsFromVariables(w *world) {
	node := "TIDEMARK_NODE=http://127.0.0.1:1," + w.cluster.Nodes()[0].URL
	run := func(code int, variables string, args ...string) string {
		w.Helper()
		cmd := w.bareCommand(args...)
		cmd.Env = append(cmd.Env, strings.Fields(node+" TIDEMARK_HOLDER="+w.host.ID()+" "+variables)...)
		return w.run(cmd, code)
	}
	disk := "disk=" + w.file(noise(block))
	wantPushed := func(id, namespace, kind string) {
		w.Helper()
		snapshot, chain, err := w.sdk.Snapshot(w.ctx, id)
		w.check(err)
		w.expect(snapshot.Namespace == namespace && strings.HasPrefix(chain[0].Spec.Kind, kind), chain)
	}
	wantPushed(run(0, "", "push", disk), "default", "files3+aes:")
	wantPushed(run(0, "TIDEMARK_PUSH_NAMESPACE=a TIDEMARK_NO_ENCRYPTION=true", "push", disk), "a", "files3:")
	wantPushed(run(0, "TIDEMARK_PUSH_NAMESPACE=a TIDEMARK_NO_ENCRYPTION=true TIDEMARK_PUSH_NO_ENCRYPTION=false", "push", "--namespace", "b", disk), "b", "files3+aes:")

	w.wantText(run(2, "TIDEMARK_PUSH_NAMESPACE=", "push", disk), "empty")
	w.wantText(run(2, "TIDEMARK_TIMEOUT=soon", "push", disk), "TIDEMARK_TIMEOUT")
	w.wantText(run(2, "TIDEMARK_CLUSTER="+w.cluster.Path(), "topology"), "unset one")
	run(0, "TIDEMARK_TOPOLOGY_NODE=http://127.0.0.1:1", "topology", "--cluster", w.cluster.Path())
	w.wantText(run(1, "TIDEMARK_FENCE_YES=true TIDEMARK_FENCE_REASON=off", "fence", w.host.ID()), "nothing was changed")
	w.wantText(run(2, "TIDEMARK_AGENT_MOUNT=m TIDEMARK_AGENT_STATE=s TIDEMARK_AGENT_MAX_MEMORY=1MiB", "agent"), "--max-memory must be at least")
}
