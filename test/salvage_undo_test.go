package test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/storetap"
)

// The killed run leaves a base, which is older than the time that undoes the salvage.
func TestASalvageThatTookTwoRunsCanBeUndone(t *testing.T) {
	t.Parallel()
	var victim atomic.Pointer[os.Process]
	tap := &storetap.Tap{Request: func(reply http.ResponseWriter, req *http.Request, store http.Handler) {
		putsBase := req.Method == http.MethodPut && strings.HasSuffix(req.URL.Path, ".base")
		if process := victim.Load(); process != nil && putsBase {
			store.ServeHTTP(httptest.NewRecorder(), req)
			_ = process.Kill() // The test sees how it has ended.
			panic(http.ErrAbortHandler)
		}
		store.ServeHTTP(reply, req)
	}}
	t.Cleanup(tap.Close)
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Front: tap.Front}))
	node := w.cluster.Nodes()[0]
	early := w.cli(0, "backup", "take")
	kept := w.publish("", 1)
	node.Kill()

	cmd := w.command(localtest.LabBinary(w), w.salvageArgs(node.Config, "--to", early, "--even-if-running")...)
	answer, err := cmd.StdinPipe()
	w.check(errors.Join(err, cmd.Start()))
	victim.Store(cmd.Process)
	_, err = io.WriteString(answer, "y\n")
	w.check(err)
	if err := cmd.Wait(); cmd.ProcessState.Exited() {
		t.Fatalf("the run that was to be killed has ended with %v", err)
	}
	victim.Store(nil)

	localtest.UndoSalvage(w, w.cluster, localtest.Salvage(w, w.cluster, "--to", early))
	w.host = w.register(t.Name(), "first")
	w.restore(kept)
}
