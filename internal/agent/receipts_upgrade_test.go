package agent_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/testbed"
)

// Release 0.2 kept its records of calls in four ways. Today's nodes do not serve it, so they are upgraded with it.
func TestTheAnswersOfRelease2OutlastAnUpgrade(t *testing.T) {
	previous := localtest.BinaryAt(t, "cb26539d63158d61adcfc848031902add8ec718e")
	w := startWorldWith(t, open, local.Options{
		Nodes: 1, Shards: 1, NodeBinary: func(config.Node) string { return previous }, SaveNode: testbed.SaveWithoutDefaults,
	})
	h := w.newHost()
	present := h.Command[0]
	program := filepath.Join(t.TempDir(), "tidemark")
	w.check(os.Symlink(previous, program))
	h.Command[0] = program
	h.start()
	h.createWithWork("suspended")
	h.createWithWork("deleted")
	deleted := h.checkpoint("deleted")
	create := &api.CreateVolumeRequest{Name: "open", Token: "once"}
	answers := func() [2]string {
		_, err := h.CreateVolume(w.ctx, create)
		w.check(err)
		return [...]string{h.volume("checkpoint", "suspended", "--token", "once"), h.volume("suspend", "suspended")}
	}
	first := answers()

	node := w.cluster.Nodes()[0]
	node.Stop()
	node.Command[0] = localtest.Binary(t)
	w.check(node.Start())
	w.check(w.sdk.DeleteSnapshot(w.ctx, deleted))
	server := h.Status().ServerPid
	w.check(os.Remove(program))
	w.check(os.Symlink(present, program))
	h.Signal(syscall.SIGHUP)
	h.AwaitSuccessor(server)
	h.KillServer()

	if again := answers(); again != first {
		t.Errorf("the answers were %v, and are now %v", first, again)
	}
	w.wantError("the close of a volume whose checkpoint is gone", h.closeIfSaved("deleted"), api.UnsavedWrites)
	h.close("open")
	_, err := h.CreateVolume(w.ctx, create)
	w.wantError("the repeat of a closed volume's open", err, api.TokenExpired)
}
