package agent_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// beginCommand starts a `tidemark volume`.
func (h host) beginCommand(args ...string) *pending {
	return h.w.begin(args[0], func() ([]byte, error) {
		output, err := h.w.tidemark(h.command(args...)...)
		if err != nil {
			return nil, fmt.Errorf("%w: %s", err, output)
		}
		return []byte(output), nil
	})
}

func (p *pending) endsWithin(d time.Duration) bool { return becomesTrue(d, p.isDone) }

// becomesTrue is eventually for a condition that a known bug keeps false.
func becomesTrue(within time.Duration, holds func() bool) bool {
	for deadline := time.Now().Add(within); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

func TestASuspensionWithoutTheVMDropsWrittenMemory(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.open("vm", w.push(files{"disk": noise(page), "memory": noise(4 * page), "state": noise(1)}))
	w.writeAt(h.Path("vm", "memory.diff"), nil, noise(page), 0)
	if err := h.beginCommand("suspend", "vm", "--no-vm").await(); err != nil {
		t.Errorf("the suspension of an idle volume got %v", err)
	}
}

func TestAFencedHostsReadOfReclaimedMemoryEnds(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost("--fill-rate", "0")
	snapshot := w.push(files{"memory": noise(16 * mib), "disk": noise(page)})
	chain := w.chainOf(snapshot)
	h.open("vm", snapshot)
	m := w.mapMemory(h.Path("vm", "memory"))
	w.deleteNow(snapshot)
	w.check(w.sdk.FenceEvenIfAlive(w.ctx, h.Status().Holder, "by mistake"))
	w.eventually("the layers are gone", func() bool { return !slices.ContainsFunc(chain, w.isStored) })
	h.awaitProblem("agent_fenced")
	read := w.begin("a read of memory", func() ([]byte, error) { return m.read(0, len(m.pages)) })
	t.Cleanup(func() {
		h.KillAll()
		_ = read.await() // it only has to end before the mapping does
	})
	if !read.endsWithin(20 * moment) {
		t.Errorf("the read waits for bytes that can never come")
	}
}

// outliveNamedNode returns a host with unsaved work, whose settings name only a node that is dead.
func outliveNamedNode(w *world) host {
	named := w.cluster.Nodes()[0]
	h := w.newHost()
	flag := slices.Index(h.Command, "--cluster")
	h.Command = slices.Replace(h.Command, flag, flag+2, "--node", named.URL)
	h.start()
	h.createWithWork("vm")
	h.checkpoint("vm")
	named.Kill()
	w.check(os.WriteFile(h.Path("vm", "disk"), noise(page), 0o600))
	h.checkpoint("vm") // it has learnt of the others
	w.check(os.WriteFile(h.Path("vm", "disk"), noise(page), 0o600))
	return h
}

func (h host) reloadAndCheckpoint() error {
	server := h.Status().ServerPid
	h.Signal(syscall.SIGHUP)
	h.Await("a new server", func(s *api.GetAgentStatusResponse) bool { return s.ServerPid != server })
	_, err := h.CheckpointVolume(h.w.within(20*moment), &api.CheckpointVolumeRequest{Name: "vm"})
	return err
}

func TestANewServerKnowsTheNodesThatReplacedItsOwn(t *testing.T) {
	if err := outliveNamedNode(newWorld(t, 3)).reloadAndCheckpoint(); err != nil {
		t.Errorf("after the reload, a checkpoint got %v", err)
	}
}

// abandonPublish hangs up on a checkpoint whose publish waits for the store. The caller must clear refusingHeads.
func (h host) abandonPublish(req *api.CheckpointVolumeRequest) {
	w := h.w
	ctx, hangUp := context.WithCancel(w.ctx)
	defer hangUp()
	hasBegun, resume := w.stallNextUpload()
	call := w.begin("the checkpoint", func() ([]byte, error) {
		_, err := h.CheckpointVolume(ctx, req)
		return nil, err
	})
	w.eventually("the upload has begun", hasBegun)
	w.refusingHeads.Store(true)
	resume()
	w.eventually("the head cannot be written", func() bool { return w.shardState().Ownership.Problem.GetKind() == "record_unwritten" })
	hangUp()
	if call.await() == nil {
		w.Fatal("the publish did not wait for the store")
	}
}

func TestADiscardedSaveAsLeavesNoWriter(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.createWithWork("vm")
	h.abandonPublish(&api.CheckpointVolumeRequest{Name: "vm", SaveAs: "ml/rescued"})
	closing := h.beginCommand("close", "vm", "--discard")
	closing.endsWithin(20 * moment) // it may wait for the store
	w.refusingHeads.Store(false)
	w.check(closing.await())
	if !becomesTrue(20*moment, func() bool { return w.sandbox("ml/rescued").Writer == "" }) {
		t.Errorf("a host with no volume writes %v", w.sandbox("ml/rescued"))
	}
}

func TestACheckpointThatSucceedsLateIsNoFailure(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.createWithWork("vm")
	h.abandonPublish(&api.CheckpointVolumeRequest{Name: "vm", Token: "once"})
	becomesTrue(10*moment, func() bool { return h.listed("vm").Error != "" })
	w.refusingHeads.Store(false)
	becomesTrue(timeout/4, func() bool { return h.listed("vm").Snapshot != "" }) // otherwise the repeat finishes it
	h.volume("checkpoint", "vm", "--token", "once")
	if !becomesTrue(4*moment, func() bool { return h.listed("vm").Error == "" }) {
		t.Errorf("all is saved, and the volume says: %s", h.listed("vm").Error)
	}
}

func TestAVolumeIsSavedAfterItsFolderWasDeleted(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	content := h.createWithWork("vm")
	records, err := filepath.Glob(filepath.Join(h.State, "volumes", "volumes", "*", "record"))
	w.check(err)
	w.eventually("the folder is gone", func() bool { return os.RemoveAll(filepath.Dir(records[0])) == nil })
	checkpoint := h.beginCheckpoint("vm")
	if err := checkpoint.await(); err != nil {
		t.Fatalf("the checkpoint got %v", err)
	}
	w.wantSnapshot(string(checkpoint.data), content)
	h.KillServer()
	w.wantSnapshot(h.checkpoint("vm"), content)
}

func TestAnAgentGivesUpAPlaceThatASalvageBroughtBack(t *testing.T) {
	w := newWorld(t, 1)
	w.run("sandbox", "create", "ml/box", w.push(files{"disk": noise(page)}))
	h := w.startHost()
	h.openSandbox("box", "--durable")
	rollBack := localtest.KeepHead(t, w.cluster, 0)
	h.volume("close", "box")
	w.eventually("the place is free", func() bool { return w.sandbox("ml/box").Writer == "" })
	w.push(files{"disk": noise(page)}) // this ships the close
	w.cluster.Nodes()[0].Kill()
	rollBack()
	localtest.Salvage(t, w.cluster)
	if !becomesTrue(20*moment, func() bool { return w.sandbox("ml/box").Writer == "" }) {
		t.Errorf("a host with no volume writes %v", w.sandbox("ml/box"))
	}
}
