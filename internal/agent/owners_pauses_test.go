package agent_test

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/vmm"
)

// holdNextSnapshot makes a stand-in wait in its next snapshot until release is called.
func (f standInProcess) holdNextSnapshot(quirk string) (awaitBegun, release func()) {
	w := f.h.w
	mark := filepath.Join(w.TempDir(), "saving")
	f.order(order{WaitsWhile: mark, Quirk: quirk})
	awaitBegun = func() {
		w.eventually("the snapshot has begun", func() bool {
			_, err := os.Stat(mark)
			return err == nil
		})
	}
	return awaitBegun, func() { w.check(os.Remove(mark)) }
}

// An owner has a connection to a Firecracker, on which it need not wait for an answer.
type owner struct {
	w    *world
	conn net.Conn
}

func (f standInProcess) connectOwner() owner {
	w := f.h.w
	conn, err := net.Dial("unix", f.where.Socket)
	w.check(err)
	w.Cleanup(func() { conn.Close() })
	w.check(conn.SetDeadline(time.Now().Add(2 * timeout)))
	return owner{w, conn}
}

func (o owner) askForPause() {
	req, err := http.NewRequestWithContext(o.w.ctx, http.MethodPatch, "http://localhost/vm", strings.NewReader(`{"state": "Paused"}`))
	o.w.check(err)
	o.w.check(req.Write(o.conn))
}

func (o owner) awaitSuccess() {
	resp, err := http.ReadResponse(bufio.NewReader(o.conn), nil)
	o.w.check(err)
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		o.w.Fatalf("the owner's pause got %s", resp.Status)
	}
}

func TestAFirecrackerThatItsOwnerPausesDuringACaptureStaysPaused(t *testing.T) {
	for name, quirk := range map[string]string{"tracked": "", "untracked": memoryFirst} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			h := w.startTrackingHost()
			f := h.runStandIn(false)
			for _, connectsLate := range []bool{false, true} {
				owner := f.connectOwner()
				awaitBegun, release := f.holdNextSnapshot(quirk)
				checkpoint := h.beginCommand("checkpoint", "vm", "--firecracker", f.where.Socket)
				awaitBegun()
				if connectsLate {
					owner = f.connectOwner()
				}
				owner.askForPause()
				release()
				owner.awaitSuccess()
				w.check(checkpoint.await())
				if f.isRunning() {
					t.Fatal("the checkpoint has resumed a VM that its owner had paused")
				}
				f.setState("Resumed")
			}
		})
	}
}

func TestAFirecrackersOwnerIsAnsweredIfTheServerIsKilledDuringACapture(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startTrackingHost()
	h.needResend()
	f := h.runStandIn(false)
	owner := f.connectOwner()
	awaitBegun, release := f.holdNextSnapshot("")
	caller, leave := context.WithCancel(w.ctx)
	go func() { _, _ = h.CheckpointVolume(caller, f.request()) }()
	awaitBegun()
	owner.askForPause()
	leave()
	h.KillServer()
	release()
	owner.awaitSuccess()
	w.wantMemoryOfItsState(h.volume("checkpoint", "vm", "--firecracker", f.where.Socket))
}

func TestAFirecrackerIsSavedAlthoughAProcessorStallsThroughItsPause(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startTrackingHost()
	f := h.runStandIn(false)
	f.order(order{Stalls: true})
	for range 2 {
		w.wantMemoryOfItsState(h.volume("checkpoint", "vm", "--firecracker", f.where.Socket))
	}
	if !f.isRunning() {
		t.Fatal("the VM was left paused")
	}
}

func TestAFirecrackerIsSavedAlthoughTheServerDiesWhileAProcessorStalls(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startTrackingHost()
	h.needResend()
	f := h.runStandIn(false)
	f.order(order{Stalls: true})
	pid, err := vmm.Listener(w.ctx, f.where.Socket)
	w.check(err)
	during := h.beginCommand("checkpoint", "vm", "--firecracker", f.where.Socket)
	stalled, traced := regexp.MustCompile(`(?s)^Name:\tfc_vcpu.*\nSigPnd:\t0*[1-9a-f]`), regexp.MustCompile(`TracerPid:\t[1-9]\d*`)
	look := func() (tracer string, isStalled bool) {
		main, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid))
		return string(traced.Find(main)), slices.ContainsFunc(threads, func(path string) bool {
			status, _ := os.ReadFile(path)
			return stalled.Match(status)
		})
	}
	var holder string
	w.eventually("the main thread is held for a stalled processor", func() (isStalled bool) {
		holder, isStalled = look()
		return holder != "" && isStalled
	})
	h.KillServer()
	// Past its deadline, the thread would give up in the moment that it runs. The stand-in does not remember that.
	if tracer, isStalled := look(); isStalled && tracer != holder {
		t.Errorf("the main thread was let go: it had %q, and has %q", holder, tracer)
	}
	w.check(during.await())
	w.wantMemoryOfItsState(h.volume("checkpoint", "vm", "--firecracker", f.where.Socket))
	if !f.isRunning() {
		t.Fatal("the VM was left paused")
	}
}

func TestAQEMUThatItsOwnerStopsDuringACaptureStaysStopped(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"memory": qemuMemory, "disk": mib})
	q := h.startQEMU("vm")
	awaitStop := q.expectStop()
	q.io(`slow "aio_write -q 0 4k"`) // stopping waits a second for this
	checkpoint := h.beginCheckpoint("vm")
	awaitStop()
	w.check(q.Run("stop", nil, nil))
	w.check(checkpoint.await())
	status, err := q.Status()
	w.check(err)
	if status != "paused" {
		t.Fatalf("the owner has stopped the VM, and after the checkpoint it is %s", status)
	}
	h.wantMemoryOfItsRegisters("fork", string(checkpoint.data))
}

// startConfinedQEMU starts one that cannot see the mount. A capture sends it "stop", so it cannot go on by itself.
func (h host) startConfinedQEMU(volume string) *qemu {
	cmd, dir := h.qemuCommand(volume)
	confine := []string{"-chroot", h.w.TempDir()}
	if help, _ := exec.Command(qemuProgram, "-help").Output(); strings.Contains(string(help), "chroot=") {
		confine = []string{"-run-with", fmt.Sprint("chroot=", h.w.TempDir())}
	}
	cmd.Args = append(cmd.Args, confine...)
	q := h.launchQEMU(cmd, dir)
	q.awaitRunning()
	return q
}

func TestAQEMUThatCannotSeeTheMountIsSavedAndOutlivesAKilledServer(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.needResend()
	h.create("vm", map[string]int64{"memory": qemuMemory, "disk": mib})
	q := h.startConfinedQEMU("vm")
	h.wantMemoryOfItsRegisters("fork", h.checkpoint("vm"))

	w.eventually("a server has been killed during a pause", func() bool {
		server := h.Status().ServerPid
		caller, leave := context.WithCancel(w.ctx)
		checkpoint := w.begin("the checkpoint", func() ([]byte, error) {
			_, err := h.CheckpointVolume(caller, &api.CheckpointVolumeRequest{Name: "vm"})
			return nil, err
		})
		var notes []string
		for len(notes) == 0 && !checkpoint.isDone() {
			notes, _ = filepath.Glob(filepath.Join(h.State, "qemu", "paused-*"))
		}
		leave()
		w.check(syscall.Kill(int(server), syscall.SIGKILL))
		h.AwaitSuccessor(server)
		q.awaitRunning()
		return len(notes) > 0
	})
}
