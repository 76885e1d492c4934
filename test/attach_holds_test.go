package test

import (
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/local/storetap"
)

func (w *world) socketPath() string {
	dir, err := os.MkdirTemp("", "nbd") // the test's own directory is too long for a socket
	w.check(err)
	w.Cleanup(func() { os.RemoveAll(dir) })
	return filepath.Join(dir, "nbd")
}

func (a *attached) crash() {
	a.Helper()
	a.check(a.cmd.Process.Kill())
	a.ends(-1)
}

// attachRestarted kills the attach of a deleted snapshot. Nothing but its own
// successor's Ctrl-C, or an operator, may end the hold.
func attachRestarted(w *world) {
	socket := w.socketPath()
	a := pushDisk(w).start("--socket", socket)
	w.check(w.sdk.DeleteSnapshot(w.ctx, a.snapshot))
	hold := w.holds(w.host)[0]
	a.crash()

	w.check(w.sdk.DeleteSnapshot(w.ctx, w.cli(0, "push", "disk="+a.disk))) // a command that tidies
	w.cli(3, "attach", a.snapshot, "memory", "--socket", socket)           // a restart that fails
	w.run(a.start().compare(), identical)                                  // perhaps for another VM
	w.check(a.cmd.Process.Signal(os.Interrupt))
	a.ends(0)
	w.wantHolds(w.host, hold)
	w.wantText(w.cli(0, "leftovers"), hold, a.snapshot, socket)

	w.run(a.start("--socket", socket).compare(), identical)
	w.wantHolds(w.host, hold)
	w.expect(!strings.Contains(w.cli(0, "leftovers"), hold), "a living run's hold among the leftovers")
	a.crash()

	a.snapshot = hold
	w.run(a.start().compare(), identical)
	w.check(a.cmd.Process.Signal(os.Interrupt))
	a.ends(0)
	w.wantHolds(w.host, hold)
	w.cli(0, "release", hold)
	w.expect(!strings.Contains(w.cli(0, "leftovers"), hold), "a released hold among the leftovers")
	w.waitUntilGone(a.chain...)
}

// attachTerminated restarts attach as a service manager does, while a name moves.
func attachTerminated(w *world) {
	socket := w.socketPath()
	a := pushDisk(w)
	id := a.snapshot
	a.snapshot = "terminated:latest"
	w.check(w.sdk.MoveName(w.ctx, a.snapshot, "", id))
	a.start("--socket", socket)
	hold := w.holds(w.host)[0]
	vm, err := net.Dial("unix", socket)
	w.check(err)
	defer vm.Close()
	_, err = io.ReadFull(vm, make([]byte, 8)) // the greeting
	w.check(errors.Join(err, a.cmd.Process.Signal(syscall.SIGTERM)))
	a.ends(0)
	w.wantHolds(w.host, hold)

	w.check(w.sdk.MoveName(w.ctx, a.snapshot, id, pushDisk(w).snapshot))
	w.run(a.start("--socket", socket).compare(), identical)
	a.interrupt()
}

// copiedJournal runs commands in a copy of the state directory of runs that live.
func copiedJournal(w *world) {
	socket := w.socketPath()
	a := pushDisk(w).start("--socket", socket)
	w.check(w.sdk.DeleteSnapshot(w.ctx, a.snapshot))
	state := filepath.Join(filepath.Dir(w.cluster.Path()), "state")
	dirs, err := filepath.Glob(filepath.Join(state, "*", w.topology().Repository))
	w.check(err)
	// This stands for a restore that is under way. Its hold has no owner.
	journal := w.openJournal(w.sdk, filepath.Join(dirs[0], "restoring.journal"))
	restoring, err := w.host.Journalled(journal, "").PinLayer(w.ctx, a.chain[0].Id)
	w.check(err)
	holds := w.holds(w.host)

	clone := filepath.Join(w.TempDir(), "state")
	w.check(os.CopyFS(clone, os.DirFS(state)))
	inClone := func(args ...string) string {
		cmd := w.command(localtest.Binary(w), args...)
		cmd.Env = append(cmd.Env, "TIDEMARK_STATE="+clone)
		return w.run(cmd, 0)
	}
	for range 2 { // the first run must not make the copy pass for an original
		inClone("read", a.chain[0].Id, filepath.Join(w.TempDir(), "layer"))
		w.wantHolds(w.host, holds...)
	}
	w.wantText(inClone("leftovers"), holds[0], holds[1], "a copy")

	copied := w.openJournal(w.sdk, strings.Replace(filepath.Join(dirs[0], "restoring.journal"), state, clone, 1))
	kept, err := copied.Recover(w.ctx, nil)
	w.check(err)
	w.wantError(kept[0].Hold.Release(w.ctx), client.ErrForeignHold)
	w.wantHolds(w.host, holds...)
	w.check(restoring.Release(w.ctx))
	w.run(a.compare(), identical)
	a.interrupt()
}

// deadHost follows the runbook.
func deadHost(w *world) {
	s := w.publish("", 1)
	for _, name := range []string{"dead", "dead/cli", "dead/agent"} {
		_, err := w.register(name, "boot").Pin(w.ctx, s.Id)
		w.check(err)
	}
	bystander := w.register("dead-2/cli", "boot")
	other := w.publish("", 1)
	hold, err := bystander.Pin(w.ctx, other.Id)
	w.check(err)
	w.delete(s)
	for holder := range strings.FieldsSeq(w.jq(`.[].id`, "holders", "dead")) {
		w.cli(0, "fence", holder, "--reason", "powered off", "--yes")
	}
	w.waitUntilGone(s.layers...)
	w.wantHolds(bystander, hold.ID())
}

func TestReadsOutlastTheShardAndTheStore(t *testing.T) {
	t.Parallel()
	var urls expiry
	var faults atomic.Int64
	tap := &storetap.Tap{Download: func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		if !r.URL.Query().Has("X-Amz-Signature") || faults.Load() <= 0 {
			urls.download(w, r, store)
			return
		}
		// Each answer comes several times in a row. The 200 has the wrong bytes.
		statuses := []int{http.StatusNotFound, http.StatusForbidden, http.StatusOK, http.StatusBadRequest}
		http.Error(w, "no backend", statuses[max(0, faults.Add(-1))/4%4])
	}}
	t.Cleanup(tap.Close)
	w := enter(t, localtest.Start(t, local.Options{Shards: 1, Front: tap.Front}))
	a := pushDisk(w).start()
	released := w.pin(a.snapshot)
	renewal := ask(w, w.sdk.Raw().GetHold, &api.GetHoldRequest{Hold: released.ID()}).Renewal
	w.check(errors.Join(released.Release(w.ctx), w.sdk.DeleteSnapshot(w.ctx, a.snapshot)))
	late := ask(w, w.sdk.Raw().GetHold, &api.GetHoldRequest{Hold: released.ID(), Proof: renewal.Proof})
	w.expect(late.Hold.Released && len(late.Chain) == 0, late)

	faults.Store(16)
	w.run(w.command("qemu-io", "-r", "-f", "raw", "-c", "read 0 512", a.uri), 0)
	w.expect(faults.Load() <= 0, "a read that met too few faults")

	// The one node that is up has restarted, so it has never seen a shard run.
	nodes := w.cluster.Nodes()
	for _, node := range nodes {
		node.Kill()
	}
	w.check(nodes[0].Start())
	urls.now()
	w.run(a.compare(), identical)
	w.expect(urls.refused.Load() > 0, "no URL to be refused")

	// A proof is good for its own hold only.
	_, err := w.sdk.Raw().GetHold(w.within(3*time.Second), &api.GetHoldRequest{Hold: released.ID(), Proof: renewal.Proof[1:]})
	w.wantError(err, api.Unavailable)
	w.check(errors.Join(nodes[1].Start(), nodes[2].Start()))
	a.interrupt()
}
