package agent_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/machine"
	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/vmm/qmp"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// countingGuest is a firmware that echoes its console. It turns "ask" into "answer", and each # into the next digit of a count in its memory.
var countingGuest = []byte{
	0xba, 0xfd, 0x03, 0xec, 0xa8, 0x01, 0x74, 0xfb, // wait for a byte
	0xba, 0xf8, 0x03, 0xec, // read it
	0x3c, '#', 0x75, 0x09, 0xfe, 0x06, 0x00, 0x10, 0xa0, 0x00, 0x10, 0x04, '0', // count
	0x3c, 's', 0x75, 0x02, 0xb0, 'n',
	0x3c, 'k', 0x75, 0x0b, 0xb0, 's', 0xee, 0xb0, 'w', 0xee, 0xb0, 'e', 0xee, 0xb0, 'r',
	0xee, 0xeb, 0xcf, // write it, and begin again
}

// listMachines returns a file for --machines. The machines "counter" and "scarce" run countingGuest, and "faulty" fails to start.
func (w *world) listMachines() string {
	dir := w.TempDir()
	firmware := make([]byte, 64<<10)
	copy(firmware, countingGuest)
	copy(firmware[0xfff0:], []byte{0xe9, 0x0d, 0x00}) // jmp 0
	w.check(os.WriteFile(dir+"/firmware", firmware, 0o600))
	command := fmt.Sprintf(`vmm = "qemu"
command = [%q, "-M", "microvm", "-accel", "tcg", "-nodefaults", "-display", "none", "-serial", "stdio", "-bios", %q,
  "-qmp", "unix:test,server=on,wait=off", "-drive", "id=disk,if=none,format=raw,file=disk"`, needProgram(w.T, qemuProgram), dir+"/firmware")
	list := "[counter]\n" + command + "]\n[faulty]\n" + command + `, "-device", "nonesuch"]` + "\n[scarce]\nmax_vms = 1\nmax_memory = '16MiB'\n" + command + "]\n"
	w.check(os.WriteFile(dir+"/machines.toml", []byte(list), 0o600))
	return dir + "/machines.toml"
}

var smallVM = map[string]int64{"memory": qemuMemory, "disk": mib}

func (h host) tryStart(name, machine string) (resumed bool, _ error) {
	resp, err := h.StartVm(h.w.ctx, &api.StartVmRequest{Name: name, Machine: machine})
	return resp.GetResumed(), err
}

func (h host) wantStart(name string, wantResumed bool) {
	h.w.Helper()
	if resumed, err := h.tryStart(name, "counter"); err != nil || resumed != wantResumed {
		h.w.Fatalf("the start of %s gave %v, %v", name, resumed, err)
	}
}

func (h host) wantAnswer(name, token, question, want string) {
	h.w.Helper()
	resp, err := h.AskVm(h.w.ctx, &api.AskVmRequest{Name: name, Token: token, Question: question})
	if err != nil || resp.Answer != want {
		h.w.Fatalf("%s answered %q with %q, %v; it should say %q", name, question, resp.GetAnswer(), err, want)
	}
}

// startedVMM returns the process of a VM of listMachines.
func (h host) startedVMM(name string) vmm.Process {
	h.w.Helper()
	pid, err := vmm.Listener(h.w.ctx, h.testMonitor(name))
	h.w.check(err)
	process, err := vmm.Identify(pid)
	h.w.check(err)
	return process
}

func (h host) testMonitor(name string) string {
	return filepath.Join(h.State, "machines", fmt.Sprint(h.listed(name).Id), "work", "test")
}

// endVMs has the test's VMs killed at its end, since they outlive their agent.
func (h host) endVMs() host {
	h.w.Cleanup(func() {
		sockets, _ := filepath.Glob(filepath.Join(h.State, "machines", "*", "work", "test"))
		for _, socket := range sockets {
			if pid, _ := vmm.Listener(h.w.ctx, socket); pid > 0 {
				_ = syscall.Kill(pid, syscall.SIGKILL) // it may be exiting
			}
		}
	})
	return h
}

func TestTheAgentStartsForksSuspendsAndStopsAVM(t *testing.T) {
	w := newWorld(t, 1)
	h := w.newHost("--machines", w.listMachines()).endVMs()
	h.Env = []string{"A_SECRET=1"}
	h.start()
	h.create("vm", smallVM)
	var starts errgroup.Group
	for range 4 {
		starts.Go(func() error { _, err := h.tryStart("vm", "counter"); return err })
	}
	w.check(starts.Wait())
	h.wantAnswer("vm", "", "# \"é\"\n", "1 \"é\"\n")
	h.wantAnswer("vm", "t", "#", "2")
	h.wantAnswer("vm", "t", "#", "2")
	if machine := h.listed("vm").Machine; machine != "counter" {
		t.Errorf("the volume's machine is %q", machine)
	}
	first := h.startedVMM("vm")
	process, err := procfs.NewProc(first.PID)
	w.check(err)
	stat, _ := process.Stat()
	variables, _ := process.Environ()
	if stat.Nice < 0 || strings.Contains(strings.Join(variables, " "), "A_SECRET") {
		t.Errorf("the VMM has the nice value %d, and the variables %q", stat.Nice, variables)
	}

	h.open("fork", h.checkpoint("vm"))
	h.wantStart("fork", true)
	h.wantAnswer("fork", "", "##", "34")
	h.wantAnswer("vm", "", "#", "3")
	suspended, err := h.SuspendVolume(w.ctx, &api.SuspendVolumeRequest{Checkpoint: &api.CheckpointVolumeRequest{Name: "fork"}})
	w.check(err)
	h.open("moved", suspended.Snapshot)
	h.volume("start", "moved", "counter")
	if answer := h.volume("ask", "moved", "#\t\x1b"); answer != "5\t\\x1b" {
		t.Errorf("the command printed %q", answer)
	}

	w.wantError("closing a volume whose VM runs", h.closeIfSaved("vm"), api.VolumeInUse)
	h.volume("stop", "vm")
	h.volume("stop", "vm")
	if first.IsAlive() || h.listed("vm").Machine != "" {
		t.Error("the VMM has outlived its stop")
	}
	_, err = h.tryStart("vm", "counter")
	w.wantError("a late repeat of the start", err, api.NotFound)
	_, err = h.AskVm(w.ctx, &api.AskVmRequest{Name: "vm", Question: "#"})
	w.wantError("a question after the stop", err, api.NotFound)
	h.volume("checkpoint", "vm", "--no-vm")
	w.check(h.closeIfSaved("vm"))

	last := h.startedVMM("moved")
	h.close("moved")
	w.eventually("the close has killed the VMM, and that is reaped", func() bool {
		_, err := os.Stat("/proc/" + strconv.Itoa(last.PID))
		return err != nil
	})
	if left, _ := os.ReadDir(filepath.Join(h.State, "machines")); len(left) > 0 {
		t.Errorf("the VMs have left %v", left)
	}
}

func TestAStartedVMOutlivesTheAgentsServerAndGetsNoQuestionTwice(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost("--machines", w.listMachines()).endVMs()
	h.create("vm", smallVM)
	h.wantStart("vm", false)
	h.wantAnswer("vm", "before", "#", "1")
	process := h.startedVMM("vm")
	h.KillServer()
	h.wantStart("vm", false)
	_, err := h.AskVm(w.ctx, &api.AskVmRequest{Name: "vm", Token: "before", Question: "#"})
	if err == nil || !strings.Contains(err.Error(), "its answer is lost") {
		t.Errorf("the repeat of a question whose answer the last server had got %v", err)
	}
	h.wantAnswer("vm", "", "#", "2")

	// A caller that gives up on a paused guest leaves nothing that could pass for the next answer.
	h.volume("pause", "vm")
	_, err = h.AskVm(w.within(moment), &api.AskVmRequest{Name: "vm", Question: "#"})
	w.wantError("a question to a paused guest", err, api.Unavailable)
	waiting := w.begin("the question", func() ([]byte, error) {
		resp, err := h.AskVm(w.ctx, &api.AskVmRequest{Name: "vm", Question: "#"})
		return []byte(resp.GetAnswer()), err
	})
	waiting.wantWaiting()
	h.KillServer()
	h.volume("unpause", "vm")
	waiting.want([]byte("3"))
	h.checkpoint("vm")
	if h.startedVMM("vm") != process {
		t.Error("the volume has another VMM")
	}

	monitor, err := qmp.Dial(w.ctx, h.testMonitor("vm"))
	w.check(err)
	defer monitor.Close()
	_ = monitor.Run("quit", nil, nil) // QEMU may exit before it answers
	w.eventually("the listing shows that the VMM has exited", func() bool { return h.listed("vm").Machine == "" })
	_, err = h.tryStart("vm", "counter")
	w.wantError("a start after the VM has ended", err, api.NotFound)
}

func TestAStartThatIsCutShortLeavesOneVM(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost("--machines", w.listMachines()).endVMs()
	for i, delay := range []time.Duration{0, 2 * time.Millisecond, 10 * time.Millisecond, 50 * time.Millisecond} {
		name := fmt.Sprint("vm", i)
		h.create(name, smallVM)
		starting := w.begin("the start", func() ([]byte, error) { _, err := h.tryStart(name, "counter"); return nil, err })
		time.Sleep(delay)
		h.KillServer()
		if err := starting.await(); err != nil { // The kill may have failed the VMM's first reads.
			t.Log(err)
			h.wantStart(name, false)
		}
		h.wantAnswer(name, "", "#", "1")
		h.volume("stop", name)
		w.check(h.closeIfSaved(name)) // a second VMM would still be using it
	}
}

func TestAStartedVMNeedsNoProcessOfItsOwnBesideIt(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost("--machines", w.listMachines()).endVMs()
	start := func(name string) vmm.Process {
		h.create(name, smallVM)
		h.wantStart(name, false)
		h.wantAnswer(name, "", "#", "1")
		return h.startedVMM(name)
	}
	first, second := start("first"), start("second")
	server := int(h.Status().ServerPid)
	processes, err := procfs.AllProcs()
	w.check(err)
	var others []vmm.Process
	for _, p := range processes {
		stat, _ := p.Stat() // it may have exited
		if stat.PPID == first.PID || stat.PPID == second.PID {
			t.Errorf("a VMM has the child %s", stat.Comm)
		}
		if line, _ := p.CmdLine(); stat.PPID == server && slices.Contains(line, "shared-qemu-opener") {
			opener, err := vmm.Identify(p.PID)
			w.check(err)
			others = append(others, opener)
		}
	}
	if len(others) > 1 { // A QEMU from 8.2 on needs none.
		t.Errorf("two VMs have %d openers", len(others))
	}
	for _, opener := range others {
		w.check(machine.Kill(opener, false))
		w.check(machine.AwaitExit(w.ctx, opener))
	}
	start("third")
	h.wantAnswer("first", "", "#", "2")
}

func TestAStartIsRefusedWithItsReason(t *testing.T) {
	w := newWorld(t, 1)
	machines := w.listMachines()
	h := w.startHost("--machines", machines).endVMs()
	h.create("vm", smallVM)
	h.create("second", smallVM)
	h.create("large", map[string]int64{"memory": 2 * qemuMemory, "disk": mib})
	h.create("diskless", map[string]int64{"memory": qemuMemory})
	refused := func(name, machine, want string) {
		t.Helper()
		if _, err := h.tryStart(name, machine); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("starting %s as %s should fail with %q, and gave %v", name, machine, want, err)
		}
	}
	refused("vm", "/bin/sh", `it has ["counter" "faulty" "scarce"]`)
	refused("vm", "faulty", "nonesuch")
	refused("diskless", "counter", "needs a file disk")
	refused("large", "scarce", "max_memory")
	h.volume("start", "vm", "scarce")
	refused("vm", "counter", "already_exists")
	refused("second", "scarce", "max_vms")
	h.volume("stop", "vm")
	h.volume("start", "second", "scarce")

	h.create("own", smallVM)
	own := h.startQEMU("own")
	refused("own", "counter", "already_exists")
	h.volume("stop", "own")
	if _, err := own.Status(); err == nil {
		t.Error("the stop has left a QEMU that its user had started")
	}

	w.check(os.WriteFile(machines, []byte("[counter]\ncomand = []"), 0o600))
	h.KillServer()
	refused("large", "counter", "counter.comand: no such key")
	h.wantAnswer("second", "", "#", "1")
}

func TestAFirecrackerThatTheAgentStartsWritesOnlyItsOwnPlaces(t *testing.T) {
	if _, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, 0, 0, unix.LANDLOCK_CREATE_RULESET_VERSION); errno != 0 {
		t.Skip("this kernel has no Landlock")
	}
	w := newWorld(t, 1)
	dir, allowed := t.TempDir(), t.TempDir()
	// The script stands for a Firecracker whose saved state names these paths.
	script := fmt.Sprintf(`for path in disk log %s/log %s/log ../../../life.json $0/other/disk; do (true >>$path) 2>/dev/null && printf yes, || printf no,; done`, allowed, dir)
	h := w.newHost("--machines", dir+"/machines.toml")
	list := fmt.Sprintf("[script]\nvmm = 'firecracker'\nconfig = {}\nwritable = [%q]\ncommand = ['sh', '-c', %q, %q]", allowed, script, h.Mount)
	w.check(os.WriteFile(dir+"/machines.toml", []byte(list), 0o600))
	h.start()
	h.create("vm", smallVM)
	h.create("other", smallVM)
	if _, err := h.tryStart("vm", "script"); err == nil || !strings.Contains(err.Error(), `"yes,yes,yes,no,no,no,"`) {
		t.Errorf("the script gave %v", err)
	}
}

func TestACallerThatKeepsGivingUpOnAStartKillsNoVMM(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost("--machines", w.listMachines()).endVMs()
	h.create("vm", smallVM)
	// Unlike the SDK, this client passes each deadline on, and repeats nothing.
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", h.Socket())
	}
	bare := api.NewAgentServiceClient(&http.Client{Transport: &http.Transport{DialContext: dial}}, "http://agent")
	for range 200 {
		_, err := bare.StartVm(w.within(3*time.Millisecond), &api.StartVmRequest{Name: "vm", Machine: "counter"})
		if err != nil && strings.Contains(err.Error(), "has exited") {
			t.Fatal(err)
		}
	}
	h.wantStart("vm", false)
	h.wantAnswer("vm", "", "#", "1")
}

func TestALauncherStartsTheVMsOfAnAgentInAContainer(t *testing.T) {
	w := newWorld(t, 1)
	h := w.newHost("--machines", w.listMachines(), "--launcher").endVMs()
	h.start()
	h.create("vm", smallVM)
	if _, err := h.tryStart("vm", "counter"); !strings.Contains(fmt.Sprint(err), "agent launch") {
		t.Fatalf("with no launcher, a start gave %v", err)
	}
	launcher := exec.Command(localtest.Binary(t), "agent", "launch", "--state", h.State)
	w.check(launcher.Start())
	defer func() { _, _ = launcher.Process.Kill(), launcher.Wait() }() // it has no result
	w.eventually("the launcher has started the VM", func() bool { return errorOf(h.tryStart("vm", "counter")) == nil })
	h.wantAnswer("vm", "", "#", "1")
	process, err := procfs.NewProc(h.startedVMM("vm").PID)
	w.check(err)
	if stat, _ := process.Stat(); stat.PPID != launcher.Process.Pid {
		t.Errorf("the VMM's parent is %d, and the launcher is %d", stat.PPID, launcher.Process.Pid)
	}
	h.KillServer()
	h.open("fork", h.checkpoint("vm"))
	if _, err := h.tryStart("fork", "faulty"); !strings.Contains(fmt.Sprint(err), "nonesuch") {
		t.Errorf("a start that fails gave %v", err)
	}
	h.wantStart("fork", true)
	h.wantAnswer("fork", "", "#", "2")
	h.wantAnswer("vm", "", "#", "2")
}
