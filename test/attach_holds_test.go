package test

import (
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/lab/storetap"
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

	// That reader has gone, and need not have been the VM.
	w.check(a.cmd.Process.Signal(syscall.SIGTERM))
	a.ends(0)
	w.wantHolds(w.host, hold)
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
	head := a.chain[len(a.chain)-1].Id
	restoring, err := w.host.Journalled(journal, "").PinLayer(w.ctx, head)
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
		inClone("read", head, filepath.Join(w.TempDir(), "layer"))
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

	// A damaged proof is good for nothing.
	_, err := w.sdk.Raw().GetHold(w.within(3*time.Second), &api.GetHoldRequest{Hold: released.ID(), Proof: renewal.Proof[1:]})
	w.wantError(err, api.Unavailable)
	w.check(errors.Join(nodes[1].Start(), nodes[2].Start()))
	a.interrupt()
}

// A node that has restarted alone, and without its list of hosts, knows neither the hold nor whose holder has it.
func TestAHostRenewsOnProofUnlessItIsRevoked(t *testing.T) {
	t.Parallel()
	w := enter(t, startClusterWithGrants(t, 1))
	s := w.publish("", 2)
	ada := w.newTenant("--read", w.namespace())
	request := func(b *bearer, name string) *api.GetHoldRequest {
		host, err := b.sdk.Register(w.ctx, name, "boot")
		w.check(err)
		hold, _ := w.schedule(ada, machine{host, b}, s)
		req := &api.GetHoldRequest{Hold: hold.ID()}
		req.Proof = ask(w, b.sdk.Raw().GetHold, req).Renewal.Proof
		return req
	}
	honest := w.issue(certs.Order{Role: certs.Host, Name: "honest"})
	stolen := w.issue(certs.Order{Role: certs.Host, Name: "stolen"})
	honestRequest := request(honest, "honest")
	stolenRequest := request(stolen, "stolen")
	_, err := stolen.sdk.Raw().GetHold(w.ctx, honestRequest)
	w.wantError(err, api.PermissionDenied)
	w.revoke(stolen)

	nodes := w.cluster.Nodes()
	for _, node := range nodes {
		node.Kill()
	}
	w.check(os.RemoveAll(filepath.Join(nodes[0].Dir, "hosts")))
	w.check(nodes[0].Start())
	renewed := ask(w, honest.sdk.Raw().GetHold, honestRequest)
	w.expect(renewed.Unconfirmed && len(renewed.Chain) == 2, renewed)
	_, err = stolen.sdk.Raw().GetHold(w.ctx, stolenRequest)
	w.wantError(err, api.Unauthenticated)
	_, err = honest.sdk.Raw().GetHold(w.within(4*time.Second), &api.GetHoldRequest{Hold: stolenRequest.Hold, Proof: honestRequest.Proof})
	w.wantError(err, api.Unavailable)
}

func TestCommandsWorkWithoutShardZero(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 3, Shards: 3, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Replicas = 1
	}}))
	run := func(args ...string) string {
		cmd := w.command(localtest.Binary(w), args...)
		cmd.Env = append(cmd.Env, "TIDEMARK_HOLDER=")
		return w.run(cmd, 0)
	}
	dir := w.TempDir()
	disk := filepath.Join(dir, "pushed")
	w.check(os.WriteFile(disk, []byte("first"), 0o600))
	var parent string
	eventually(w, "a snapshot is on another node than shard 0", func() bool {
		parent = w.cli(0, "push", "disk="+disk, "--holder", w.register(token(), "boot").ID())
		leaders := w.topology().Leaders
		return leaders[shardOf(parent)] != leaders[0]
	})
	run("restore", parent, dir)

	w.leadingNode(0).Kill()
	w.check(os.WriteFile(disk, []byte("second"), 0o600))
	run("restore", run("push", "--parent", parent, "disk="+disk), dir)
	restored, err := os.ReadFile(filepath.Join(dir, "disk"))
	w.expect(err == nil && string(restored) == "second", string(restored))
}

func TestAttachOutlastsARecoveryThatLosesItsHold(t *testing.T) {
	t.Parallel()
	var urls expiry
	tap := &storetap.Tap{Download: urls.download}
	t.Cleanup(tap.Close)
	w := enter(t, localtest.Start(t, local.Options{Shards: 1, Front: tap.Front}))
	a := pushDisk(w)
	w.copyRunningDirs(".old")
	a.launcher = []string{"env", "-u", "TIDEMARK_HOLDER"} // A salvage ends a holder that attach was given.
	a.start()
	lost := w.holdsOfAll()[0]
	w.goBackToOldDisks()
	w.cli(0, "fsck")
	var holds []string
	eventually(w, "attach has pinned again, with no read", func() bool {
		holds = w.holdsOfAll()
		return len(holds) > 0
	})
	w.expect(len(holds) == 1 && holds[0] != lost, holds)
	w.resumeSalvaged()

	urls.now()
	w.run(a.compare(), identical)
	w.expect(slices.Equal(w.holdsOfAll(), holds), holds)
	a.interrupt()
}

// A run that had to pin again still waits for the VM of the run before, and so must its successor.
func TestAttachWaitsForTheVMOfAHoldThatWasLost(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 1})
	a := pushDisk(w)
	id := a.snapshot
	a.snapshot = "image:latest"
	w.check(w.sdk.MoveName(w.ctx, a.snapshot, "", id))
	backup := w.cli(0, "backup", "take")
	socket := w.socketPath()
	a.start("--socket", socket).crash()

	w.restoreFrom(backup)
	w.cli(0, "fsck")
	w.host = w.register(t.Name(), "first")
	a.start("--socket", socket)
	w.check(a.cmd.Process.Signal(syscall.SIGTERM))
	a.ends(0)

	w.check(w.sdk.MoveName(w.ctx, a.snapshot, id, pushDisk(w).snapshot))
	w.run(a.start("--socket", socket).compare(), identical)
	a.interrupt()
}

// The refusal of a name that has moved says to attach its layer. A service manager may run the first command again after that.
func TestAttachRemembersANameAfterItHasServedTheLayer(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 1})
	const name = "image:latest"
	a := pushDisk(w)
	id := a.snapshot
	a.snapshot = name
	w.check(w.sdk.MoveName(w.ctx, name, "", id))
	backup := w.cli(0, "backup", "take")
	socket := w.socketPath()
	a.start("--socket", socket).crash()

	w.restoreFrom(backup)
	w.cli(0, "fsck")
	w.host = w.register(t.Name(), "first")
	w.check(w.sdk.MoveName(w.ctx, name, id, pushDisk(w).snapshot))
	a.snapshot = a.chain[len(a.chain)-1].Id
	// No snapshot has a file of this name, so a run that is not refused ends too.
	refused := func() { w.cli(4, "attach", name, "absent", "--socket", socket) }
	refused()
	a.start("--socket", socket).crash()
	refused()

	w.run(a.start("--socket", socket).compare(), identical)
	a.interrupt()
	a.snapshot = name
	a.start("--socket", socket).interrupt()
}
