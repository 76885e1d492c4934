package agent_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/vmm/qmp"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

const (
	qemuProgram = "qemu-system-x86_64"
	qemuMemory  = 16 * mib
	// busyBytes is the part of its memory that the guest keeps changing.
	busyBytes = 64 << 10
)

// A qemu is a real QEMU, whose whole guest is three instructions in its firmware.
type qemu struct {
	*qmp.Monitor
	w      *world
	cmd    *exec.Cmd
	events string // the socket of another monitor
}

func (h host) qemuCommand(volume string) (cmd *exec.Cmd, dir string) {
	dir, err := os.MkdirTemp(filepath.Dir(h.State), "qemu")
	h.w.check(err)
	firmware := make([]byte, 64<<10)
	copy(firmware[0xfff0:], []byte{
		0xfe, 0x07, // inc byte [bx]
		0x81, 0xc3, 0x01, 0x10, // add bx, 0x1001
		0xeb, 0xf8, // jmp to the first
	})
	h.w.check(os.WriteFile(dir+"/firmware", firmware, 0o600))
	return exec.CommandContext(h.w.ctx, localtest.Binary(h.w), "volume", "qemu", volume, "--agent", h.State, "--",
		needProgram(h.w.T, qemuProgram), "-M", "microvm", "-accel", "tcg", "-nodefaults", "-display", "none", "-bios", dir+"/firmware",
		"-drive", "id=disk,if=none,format=raw,file="+h.Path(volume, "disk"),
		"-drive", "id=slow,if=none,driver=null-co,latency-ns=1000000000",
		"-qmp", "unix:"+dir+"/test,server=on,wait=off", "-qmp", "unix:"+dir+"/events,server=on,wait=off"), dir
}

func (h host) startQEMU(volume string) *qemu {
	q := h.launchQEMU(h.qemuCommand(volume))
	q.awaitRunning()
	return q
}

// launchQEMU starts a command from qemuCommand, and connects to its monitor.
func (h host) launchQEMU(cmd *exec.Cmd, dir string) *qemu {
	q := &qemu{w: h.w, cmd: cmd, events: dir + "/events"}
	if cmd.Stderr == nil {
		cmd.Stderr = h.w.Output()
	}
	h.w.check(cmd.Start())
	h.w.Cleanup(q.kill)
	h.w.eventually("QEMU's monitor answers", func() bool {
		q.Monitor, _ = qmp.Dial(h.w.ctx, dir+"/test")
		return q.Monitor != nil
	})
	h.w.Cleanup(q.Close)
	return q
}

// diskOption returns the argument of a command from qemuCommand that describes the VM's disk.
func diskOption(cmd *exec.Cmd) *string {
	return &cmd.Args[slices.IndexFunc(cmd.Args, func(arg string) bool { return strings.HasPrefix(arg, "id=disk,") })]
}

// io runs a command of qemu-io, such as `disk "write 0 4k"`, as if the guest had asked for it.
func (q *qemu) io(command string) {
	q.w.Helper()
	_, err := q.Human("qemu-io " + command)
	q.w.check(err)
}

// beginCheckpoint starts a checkpoint, whose data is the snapshot's ID.
func (h host) beginCheckpoint(volume string) *pending {
	return h.w.begin("the checkpoint", func() ([]byte, error) {
		resp, err := h.CheckpointVolume(h.w.ctx, &api.CheckpointVolumeRequest{Name: volume})
		return []byte(resp.GetSnapshot().GetId()), err
	})
}

func (h host) wantQEMURefused(volume, reason string) {
	h.w.Helper()
	cmd, _ := h.qemuCommand(volume)
	output, err := cmd.CombinedOutput()
	if err == nil || !strings.Contains(string(output), reason) {
		h.w.Fatalf("starting QEMU should fail with %q, and ended with %v: %s", reason, err, output)
	}
}

func (q *qemu) kill() {
	_ = q.cmd.Process.Kill() // it may be gone already
	_ = q.cmd.Wait()
}

func (q *qemu) awaitRunning() {
	q.w.Helper()
	q.w.eventually("the VM runs", func() bool {
		status, err := q.Status()
		q.w.check(err)
		return status == "running"
	})
}

// wantCheckpoint requires that a checkpoint of the paused VM has the memory that it sees.
func (q *qemu) wantCheckpoint(h host, volume string) string {
	q.w.Helper()
	dir := q.w.TempDir()
	q.w.check(q.Run("stop", nil, nil))
	q.w.check(q.Run("pmemsave", qmp.Arguments{"val": 0, "size": busyBytes, "filename": dir + "/seen"}, nil))
	snapshot := h.checkpoint(volume)
	q.w.check(q.Run("cont", nil, nil))
	q.w.run("restore", snapshot, dir, "memory")
	q.w.check(os.Truncate(dir+"/memory", busyBytes))
	seen, err := os.ReadFile(dir + "/seen")
	q.w.check(err)
	q.w.wantFile(dir+"/memory", seen)
	return snapshot
}

func TestQEMUIsCheckpointedAndForked(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"memory": qemuMemory, "disk": mib})
	source := h.startQEMU("vm")
	h.wantQEMURefused("vm", "QEMU is running on volume vm")

	// With MADV_HUGEPAGE, the kernel would list "hg" among the mapping's flags.
	areas, err := os.ReadFile("/proc/" + strconv.Itoa(source.cmd.Process.Pid) + "/smaps")
	w.check(err)
	flags := regexp.MustCompile(`(?s)/vm/memory\n.*?VmFlags:([^\n]*)`).FindSubmatch(areas)
	if flags == nil || strings.Contains(string(flags[1]), " hg") {
		t.Errorf("the flags of QEMU's memory are %q", flags)
	}

	first := h.checkpoint("vm")
	h.open("fork", first)
	h.open("twin", first)
	source.awaitRunning()
	fork := h.startQEMU("fork")
	h.wantRefusal(1, "the VMM of another volume", "checkpoint", "twin", "--qmp", fork.events)
	snapshot := fork.wantCheckpoint(h, "fork")

	// Each of these would pair a memory with a disk of another moment.
	fork.kill()
	h.wantQEMURefused("fork", "has changed since it was opened")
	h.wantRefusal(1, "no QEMU is running", "checkpoint", "fork")
	h.open("idle", snapshot)
	_, err = h.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: "idle"})
	w.wantError("a checkpoint that names no VMM", err, api.InvalidArgument)

	h.open("disks", h.volume("checkpoint", "fork", "--no-vm"))
	_, err = os.Stat(h.Path("disks", vmm.StateFile))
	w.wantError("the state of a VM that was left out", err, os.ErrNotExist)
	h.startQEMU("disks")
}

func TestQEMUGoesOnIfTheAgentIsKilledDuringThePause(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.needResend()
	h.create("vm", map[string]int64{"memory": qemuMemory, "disk": mib})
	q := h.startQEMU("vm")
	server := h.Status().ServerPid

	events, err := net.Dial("unix", q.events)
	w.check(err)
	defer events.Close()
	w.check(events.SetDeadline(time.Now().Add(timeout)))
	_, err = events.Write([]byte(`{"execute": "qmp_capabilities"}`))
	w.check(err)
	lines := bufio.NewReader(events)
	awaitLine := func(with string) {
		for line := ""; !strings.Contains(line, with); {
			line, err = lines.ReadString('\n')
			w.check(err)
		}
	}
	awaitLine(`"return"`)

	// Stopping waits for this write, which takes a second.
	_, err = q.Human(`qemu-io slow "aio_write -q 0 4k"`)
	w.check(err)
	// This caller does not come back, so only the next server can resume the VM.
	caller, leave := context.WithCancel(w.ctx)
	go func() { _, _ = h.CheckpointVolume(caller, &api.CheckpointVolumeRequest{Name: "vm"}) }()
	awaitLine(`"STOP"`)
	leave()
	w.check(syscall.Kill(int(server), syscall.SIGKILL))
	awaitLine(`"RESUME"`)
	q.wantCheckpoint(h, "vm")

	// These kills land anywhere in a checkpoint, whose caller repeats it.
	for range 10 {
		checkpoint := w.begin("the checkpoint", func() ([]byte, error) {
			_, err := h.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: "vm"})
			return nil, err
		})
		time.Sleep(rand.N(20 * time.Millisecond))
		h.KillServer()
		w.check(checkpoint.await())
		q.awaitRunning()
	}
	q.wantCheckpoint(h, "vm")
}

// A second QEMU would replace the monitor's socket before it failed, and the first could then never be captured.
func TestAQEMUThatIsStillStartingKeepsOthersOffItsVolume(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"memory": qemuMemory, "disk": mib})
	// wrap makes a command run some lines of shell in place of QEMU, except when it asks for the version.
	wrap := func(cmd *exec.Cmd, dir, lines string) {
		program := &cmd.Args[slices.Index(cmd.Args, "--")+1]
		script := fmt.Sprintf("#!/bin/sh\ncd %s\nif [ $# -gt 1 ]; then %s; fi\nexec %s \"$@\"\n", dir, lines, *program)
		*program = dir + "/wrapper"
		w.check(os.WriteFile(*program, []byte(script), 0o700))
	}
	first, dir := h.qemuCommand("vm")
	wrap(first, dir, "touch waiting; until [ -e go ]; do sleep 0.1; done")
	w.check(first.Start())
	q := &qemu{w: w, cmd: first}
	t.Cleanup(q.kill)
	w.eventually("the first is about to become QEMU", func() bool {
		_, err := os.Stat(dir + "/waiting")
		return err == nil
	})

	second, otherDir := h.qemuCommand("vm")
	wrap(second, otherDir, "echo let through; exit 1")
	output, _ := second.CombinedOutput()
	if !strings.Contains(string(output), "QEMU is running on volume vm") {
		t.Fatalf("the second QEMU was not refused: %s", output)
	}

	w.check(os.WriteFile(dir+"/go", nil, 0o600))
	w.eventually("QEMU's monitor answers", func() bool {
		q.Monitor, _ = qmp.Dial(w.ctx, dir+"/test")
		return q.Monitor != nil
	})
	t.Cleanup(q.Close)
	q.awaitRunning()
	q.wantCheckpoint(h, "vm")
}

func TestAResumeThatDoesNotFitIsRefused(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"memory": qemuMemory, "disk": mib})
	h.startQEMU("vm")
	snapshot := h.checkpoint("vm")
	h.open("newer", snapshot)
	_, err := h.PrepareQemu(w.ctx, &api.PrepareQemuRequest{Name: "newer", Version: "99.0.0"})
	w.wantError("another release of QEMU", err, api.DoesNotFit)
	_, err = h.PrepareQemu(w.ctx, &api.PrepareQemuRequest{Name: "newer", Version: "99.0.0", Force: true})
	w.check(err)

	h.create("fc", map[string]int64{"memory": mib})
	f := w.startFirecracker(filepath.Dir(h.State), make([]byte, mib))
	h.attach("fc", f)
	f.run(1)
	snapshot = h.volume("checkpoint", "fc", "--firecracker", f.socket)
	_, err = h.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "fork", Snapshot: snapshot, Vmm: "firecracker/1.16.0"})
	w.wantError("another release of Firecracker", err, api.DoesNotFit)
	if !strings.Contains(err.Error(), "saved by firecracker 1.15.0") {
		t.Errorf("the refusal gives no reason: %v", err)
	}
	_, err = os.Stat(h.Path("fork", "memory"))
	w.wantError("a volume that was refused", err, os.ErrNotExist)
	h.volume("open", "fork", snapshot, "--vmm", "firecracker/1.15.2")
}

// QEMU keeps the tables of a qcow2 disk in its own memory. It writes them when it saves its VM, and
// reports no failure of that. No checkpoint may have the VM without a write that it has seen succeed.
func TestACaptureFailsIfQEMUCannotFlushItsDisk(t *testing.T) {
	w := newWorld(t, 1)
	h := w.newHost("--cache", filepath.Join(t.TempDir(), "cache"))
	setFull := w.diskOfSize(h.State, 64*mib)
	h.start()
	h.create("vm", map[string]int64{"memory": qemuMemory, "disk": mib})
	w.check(exec.Command(needProgram(t, "qemu-img"), "create", "-f", "qcow2", h.Path("vm", "disk"), "16M").Run())
	cmd, dir := h.qemuCommand("vm")
	*diskOption(cmd) = strings.Replace(*diskOption(cmd), "format=raw", "format=qcow2", 1)
	cmd.Args = append(cmd.Args, "-device", "virtio-blk-device,drive=disk")
	q := h.launchQEMU(cmd, dir)
	q.awaitRunning()
	q.io(`disk "write -q -P 0x44 0 64k"`)
	h.checkpoint("vm")
	q.io(`disk "write -q -P 0x55 1M 64k"`)
	setFull(true)
	w.check(q.Run("stop", nil, nil)) // its flush fails, so the tables stay in QEMU
	setFull(false)
	failures := func() int {
		log, err := os.ReadFile(h.Log)
		w.check(err)
		return strings.Count(string(log), "no space left")
	}

	// QEMU waits a second for the slow drive before it flushes the disk, and a second after. The
	// state directory is full in between.
	q.io(`slow "aio_write -q 0 4k"`)
	before := failures()
	checkpoint := h.beginCheckpoint("vm")
	time.Sleep(moment)
	setFull(true)
	w.eventually("a write fails", func() bool { return failures() > before || checkpoint.isDone() })
	time.Sleep(moment / 2)
	setFull(false)
	err := checkpoint.await()
	snapshot := string(checkpoint.data)
	if err != nil {
		t.Log("the checkpoint was refused:", err)
		snapshot = h.checkpoint("vm")
	}
	w.run("restore", snapshot, dir, "disk")
	output, err := exec.Command(needProgram(t, "qemu-io"), "-r", "-f", "qcow2", "-c", "read -q -P 0x55 1M 64k", dir+"/disk").CombinedOutput()
	if err != nil {
		t.Fatalf("the confirmed checkpoint's disk lacks a write that had succeeded: %s", output)
	}
}

// After SIGTERM the agent waits for its VMs, so it must still save them. That includes a jailed VM,
// whose copy of the mount is then the only one.
func TestAStoppingAgentStillSavesAJailedVM(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"memory": qemuMemory, "disk": mib})
	// A jail gets a copy of every test's mount, and would keep the other tests' agents from stopping.
	const jail = `own=$1; shift; for m in $(findmnt -rn -t fuse.tidemark -o TARGET); do [ "$m" = "$own" ] || umount -lc "$m"; done; exec "$@"`
	cmd, dir := h.qemuCommand("vm")
	cmd.Path = needProgram(t, "sh")
	cmd.Args = slices.Concat([]string{"sh", "-c", jail, "sh", h.Mount}, cmd.Args)
	cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	q := h.launchQEMU(cmd, dir)
	q.awaitRunning()

	h.Signal(syscall.SIGTERM)
	w.eventually("the agent has unmounted", func() bool {
		_, err := os.Stat(h.Path("vm", ""))
		return err != nil
	})
	q.wantCheckpoint(h, "vm")
	h.KillServer()

	// A mapping in the jail has no path by which the server could have it written back.
	disk := make([]byte, mib)
	copy(w.mapShared(fmt.Sprintf("/proc/%d/root%s", cmd.Process.Pid, h.Path("vm", "disk"))), "stored")
	copy(disk, "stored")
	w.run("restore", q.wantCheckpoint(h, "vm"), dir, "disk")
	w.wantFile(dir+"/disk", disk)
}

// A guest that has taken over its QEMU must not exhaust the agent, which serves all other VMs too.
func TestAnEndlessReplyKeepsTheAgentWithinItsMemory(t *testing.T) {
	const limitMiB = 256
	w := newWorld(t, 1)
	h := w.startHost("--max-memory", fmt.Sprint(limitMiB, "MiB"))
	h.create("vm", map[string]int64{"memory": qemuMemory})
	socket := filepath.Join(filepath.Dir(h.State), "qmp")
	listener, err := net.Listen("unix", socket)
	w.check(err)
	defer listener.Close()
	go func() {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		_, err = conn.Write([]byte(`{"return": "`))
		text := []byte(strings.Repeat("x", mib))
		for sent := 0; sent < 600 && err == nil; sent++ {
			_, err = conn.Write(text)
		}
	}()

	h.wantRefusal(1, "a message has more than", "checkpoint", "vm", "--qmp", socket)
	process, err := procfs.NewProc(int(h.Status().ServerPid))
	w.check(err)
	status, err := process.NewStatus()
	w.check(err)
	if peakMiB := status.VmHWM >> 20; peakMiB > limitMiB*3/2 {
		t.Fatalf("one reply has made the agent take %d MiB", peakMiB)
	}
}

// A capture writes its state after the pause, and QEMU may die in between. The next QEMU would then
// load that state over the memory of the snapshot that was opened.
func TestQEMUIsNotResumedDuringACapture(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.open("vm", w.push(files{"memory": noise(mib), "state": noise(page)}))
	socket := filepath.Join(filepath.Dir(h.State), "qmp")
	silent, err := net.Listen("unix", socket)
	w.check(err)
	defer silent.Close()
	capture := w.begin("the capture", func() ([]byte, error) {
		vmm := &api.CheckpointVolumeRequest_Qemu{Qemu: &api.Qemu{Socket: socket}}
		_, err := h.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: "vm", Vmm: vmm})
		return nil, err
	})
	monitor, err := silent.Accept()
	w.check(err)
	prepare := &api.PrepareQemuRequest{Name: "vm", Version: "7.2.22"}
	_, err = h.PrepareQemu(w.ctx, prepare)
	w.wantError("resuming during a capture", err, api.Unavailable)

	w.check(errors.Join(silent.Close(), monitor.Close()))
	if capture.await() == nil {
		t.Fatal("a QEMU that never answered was captured")
	}
	_, err = h.PrepareQemu(w.ctx, prepare)
	w.check(err)
}
