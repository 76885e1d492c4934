package agent_test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/knownbug"
)

// withoutLease lets a test lose the answers from an outage of any length.
func withoutLease(c *config.Node) { c.Testing.WithoutLease = true }

// answeringThroughOutages also keeps the leaders, because a new one adds no layer until it has written to the bucket.
func answeringThroughOutages(c *config.Node) {
	withoutLease(c)
	c.Testing.SteadyLeaders = true
}

func startDoubting(t *testing.T) *world {
	return startWorld(t, 3, open, answeringThroughOutages)
}

// startEnrolledHost returns an agent that has its ticket, since a checkpoint is shipped after that.
func (w *world) startEnrolledHost(name string) host {
	h := w.startHost("--host", name)
	h.create("first", map[string]int64{"disk": page})
	snapshot := h.checkpoint("first")
	h.close("first")
	w.deleteNow(snapshot)
	return h
}

func (w *world) deleteNow(snapshot string) { w.run("snapshot", "delete", "--now", "--yes", snapshot) }

func (w *world) shardState() *api.GetCollectorResponse {
	state, err := w.sdk.Raw().GetCollector(w.ctx, &api.GetCollectorRequest{})
	w.check(err)
	return state
}

func (w *world) awaitLayers(count int) {
	w.Helper()
	w.eventually(fmt.Sprint("the shard has ", count, " layers"), func() bool { return int(w.shardState().Layers) == count })
}

func (w *world) killNodes() {
	for _, node := range w.cluster.Nodes() {
		node.Kill()
	}
}

func (w *world) startNodes() {
	for _, node := range w.cluster.Nodes() {
		w.check(node.Start())
	}
}

func (w *world) awaitStatus(part string) (status string) {
	w.Helper()
	w.eventually("status says "+part, func() bool {
		status, _ = w.tidemark("status")
		return strings.Contains(status, part)
	})
	return status
}

// loseDisks runs some calls while nothing can be shipped. It then leaves the nodes stopped, with their disks as they were before, or with none.
func (w *world) loseDisks(destroyed bool, calls func()) {
	w.refusingHeads.Store(true)
	localtest.AskQuestion(w, w.cluster)
	w.eventually("the head cannot be written", func() bool { return w.shardState().Ownership.Problem.GetKind() == "record_unwritten" })
	if !destroyed {
		w.copyRunningDirs()
	}
	calls()
	w.killNodes()
	w.refusingHeads.Store(false)
	for _, node := range w.cluster.Nodes() {
		w.check(os.RemoveAll(node.Dir))
		if !destroyed {
			w.check(os.Rename(node.Dir+".old", node.Dir))
		}
	}
}

// copyRunningDirs may cause a failover, and a new leader adds no layer until it has shipped.
func (w *world) copyRunningDirs() {
	for _, node := range w.cluster.Nodes() {
		node.Freeze()
	}
	time.Sleep(300 * time.Millisecond) // A thread stops only when its system call is over.
	for _, node := range w.cluster.Nodes() {
		w.check(exec.Command("cp", "-a", node.Dir, node.Dir+".old").Run())
	}
	for _, node := range w.cluster.Nodes() {
		node.Thaw()
	}
}

func (w *world) startAndRecover() {
	w.startNodes()
	w.eventually("recover succeeds", func() bool { // It refuses until the nodes have heard each other.
		_, err := w.tidemark("recover", "--yes")
		return err == nil
	})
}

func TestNoVolumeLosesAByteWithTheCatalogsDisks(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct{ destroyed, serverDies bool }{
		"RolledBack": {}, "Destroyed": {destroyed: true}, "DestroyedAndTheServerDies": {destroyed: true, serverDies: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := startDoubting(t)
			want := noise(8 * mib)
			snapshot := w.push(files{"disk": want})
			garbage := w.push(files{"disk": noise(page)})
			h := w.startEnrolledHost("web-1")
			w.awaitLayers(2)
			server := h.Status().ServerPid
			w.loseDisks(fault.destroyed, func() {
				h.open("vm", snapshot)
				w.check(syscall.Kill(int(server), syscall.SIGSTOP))
				h.Signal(syscall.SIGSTOP)
			})
			defer h.Signal(syscall.SIGCONT)
			w.startAndRecover()
			w.deleteNow(snapshot)
			w.deleteNow(garbage)
			w.awaitStatus(`host "web-1"`)
			if state := w.shardState(); state.Holds != 0 || state.Layers != 2 {
				w.Fatalf("the hold should be lost, and both layers kept: %v", state)
			}

			if fault.serverDies {
				w.check(syscall.Kill(int(server), syscall.SIGKILL))
				h.Signal(syscall.SIGCONT)
				h.AwaitSuccessor(server)
			} else {
				w.check(syscall.Kill(int(server), syscall.SIGCONT))
				h.Signal(syscall.SIGCONT)
			}
			w.awaitStatus("All is well")
			w.awaitLayers(1)
			w.wantFile(h.Path("vm", "disk"), want)
			w.writeAt(h.Path("vm", "disk"), want, noise(page), 0)
			last := h.checkpoint("vm")
			w.wantSnapshot(last, files{"disk": want})
			w.awaitLayers(2) // The checkpoint lies on the old layer, and has not had to save it from the cache.
			w.run("fsck")
			h.close("vm")
			w.deleteNow(last)
			w.awaitLayers(0)
		})
	}
}

func TestACheckpointWhoseLayerIsLostUploadsAnother(t *testing.T) {
	w := startDoubting(t)
	want := noise(mib)
	snapshot := w.push(files{"disk": want})
	h := w.startEnrolledHost("web-1")
	h.open("vm", snapshot)
	w.deleteNow(snapshot)
	w.writeAt(h.Path("vm", "disk"), want, noise(page), 0)
	hasBegun, resume := w.stallNextUpload()
	var last string
	var saving sync.WaitGroup
	w.loseDisks(true, func() {
		saving.Go(func() { last = h.checkpoint("vm") })
		w.eventually("the upload begins", hasBegun)
	})
	w.startAndRecover()
	resume()
	saving.Wait()
	w.wantSnapshot(last, files{"disk": want})
	h.close("vm")
	w.deleteNow(last)
	w.awaitLayers(0)
}

func TestStatusNamesTheHostsThatDeletionWaitsFor(t *testing.T) {
	w := startDoubting(t)
	garbage := w.push(files{"disk": noise(page)})
	stopped := w.startEnrolledHost("stopped")
	stopped.Signal(syscall.SIGTERM)
	<-stopped.Exited()
	dead := w.startEnrolledHost("dead")
	holder := dead.Status().Holder
	w.awaitLayers(1)
	dead.KillAll()
	w.killNodes()
	w.startNodes()
	w.deleteNow(garbage)
	if status := w.awaitStatus(`host "dead"`); strings.Contains(status, `host "stopped"`) {
		w.Fatalf("an agent that has stopped with no volumes is waited for:\n%s", status)
	}
	w.awaitLayers(1)
	w.check(w.sdk.FenceEvenIfAlive(w.ctx, holder, "it is dead"))
	w.awaitLayers(0)
}

func TestDeletionDoesNotWaitForTheTicketOfADeletedStateDirectory(t *testing.T) {
	bug := knownbug.Open(t, "ticket-of-a-deleted-state-directory")
	w := startDoubting(t)
	garbage := w.push(files{"disk": noise(page)})
	h := w.startEnrolledHost("wiped")
	holder := h.Status().Holder
	w.awaitLayers(1)
	h.KillAll()
	w.check(syscall.Unmount(h.Mount, syscall.MNT_DETACH))
	w.check(os.RemoveAll(h.State))
	h.start()
	w.killNodes()
	w.startNodes()
	w.deleteNow(garbage)
	for began := time.Now(); w.shardState().Layers > 0; time.Sleep(moment) {
		if time.Since(began) > 20*time.Second {
			bug.Errorf("deletion waits although the host's agent runs:\n%s", w.awaitStatus(`host "wiped"`))
			w.check(w.sdk.FenceEvenIfAlive(w.ctx, holder, "its state directory was deleted"))
			break
		}
	}
	w.awaitLayers(0)
}
