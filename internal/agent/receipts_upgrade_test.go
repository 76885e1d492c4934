package agent_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// buildRelease2 builds that release with only its protocol's number raised, so that today's programs talk to it.
func buildRelease2(t *testing.T) string {
	source := localtest.SourceAt(t, "cb26539d63158d61adcfc848031902add8ec718e")
	const script = `sed -i 's/Protocol = 2/Protocol = 3/' api/protocol.go && go build -buildvcs=false -trimpath ./cmd/tidemark`
	build := exec.Command("sh", "-c", script)
	build.Dir = source
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return filepath.Join(source, "tidemark")
}

// Release 0.2 stored its records of calls in four ways.
func TestTheAnswersOfRelease2OutlastAnUpgrade(t *testing.T) {
	previous := buildRelease2(t)
	w := newWorld(t, 1)
	h := w.newHost()
	present := h.Command[0]
	program := filepath.Join(t.TempDir(), "tidemark")
	w.check(os.Symlink(previous, program))
	h.Command[0] = program
	h.start()
	h.createWithWork("suspended")
	h.createWithWork("deleted")
	w.check(w.sdk.DeleteSnapshot(w.ctx, h.checkpoint("deleted")))
	create := &api.CreateVolumeRequest{Name: "open", Token: "once"}
	answers := func() [2]string {
		_, err := h.CreateVolume(w.ctx, create)
		w.check(err)
		return [...]string{h.volume("checkpoint", "suspended", "--token", "once"), h.volume("suspend", "suspended")}
	}
	first := answers()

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
