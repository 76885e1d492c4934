package test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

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

// The head has gone back, and a recovery has loaded it while the only good disk was off.
func TestASalvageGoesOnFromAReplicaThatWasGivenUp(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 3, 1, time.Hour))
	w.waitForStatus(0, "All is well")
	rollBackHead := localtest.KeepHead(w, w.cluster, 0)
	kept := w.publish("", 1)
	nodes := slices.Clone(w.cluster.Nodes())
	leader := w.leaderOf(0)
	i := slices.IndexFunc(nodes, func(node *local.Process) bool { return node.URL == leader })
	good := nodes[i]
	w.killAll()
	rollBackHead()
	for _, node := range slices.Delete(nodes, i, i+1) {
		w.check(os.RemoveAll(node.Dir))
		w.start(node)
	}
	w.recover()
	w.start(good)
	var givenUp []string
	eventually(w, "the good replica is given up", func() bool {
		givenUp, _ = filepath.Glob(filepath.Join(good.Dir, "catalog/shard-0/given-up-*"))
		return len(givenUp) > 0
	})

	localtest.Salvage(w, w.cluster, "--disk", givenUp[0], "--disk", good.Dir)
	w.host = w.register(t.Name(), "first")
	w.restore(kept)
}
