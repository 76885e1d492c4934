package remotecall

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/vmm/qmp"
	"github.com/tidemark/tidemark/internal/agent/vmm/tracee"
	"github.com/tidemark/tidemark/internal/agent/vmm/tracktest"
	"github.com/tidemark/tidemark/internal/base/testreport"
)

// dyingVariable makes this program a caller that dies. It has a process's ID, and how many steps to take first.
const dyingVariable = "TIDEMARK_TEST_DYING_CALLER"

func TestMain(m *testing.M) {
	var pid, steps int
	if _, err := fmt.Sscan(os.Getenv(dyingVariable), &pid, &steps); err != nil {
		os.Exit(m.Run())
	}
	runtime.LockOSThread()
	for {
		t := caller{&tracee.Thread{ID: pid}}
		err := t.takeSteps(steps)
		if err != errBusy {
			fmt.Print("dying with the error ", err)
			_ = unix.Kill(os.Getpid(), unix.SIGKILL)
		}
		t.Detach()
		time.Sleep(time.Millisecond)
	}
}

const stepsOfACall = 6

func (t caller) takeSteps(count int) (err error) {
	var wait unix.PtraceRegs
	steps := [stepsOfACall]func(){
		func() { _, err = tracee.Seize(t.ID) },
		func() { wait, err = t.stopAtEntryOf(unix.SYS_PPOLL) },
		func() { err = t.replace(wait, unix.SYS_USERFAULTFD, unix.O_CLOEXEC) },
		func() { err = t.Step() },
		func() {
			_ = unix.Waitid(unix.P_PID, t.ID, new(unix.Siginfo), unix.WSTOPPED|unix.WNOWAIT|unix.WALL, nil)
		},
		func() { _, err = t.Await() },
	}
	for i := 0; i < count && err == nil; i++ {
		steps[i]()
	}
	return err
}

// startQEMU returns one that has its own seccomp filter, and a function that requires it to answer.
func startQEMU(t *testing.T) (_ Process, wantAlive func()) {
	tracktest.Need(t)
	socket := fmt.Sprint("qmp", os.Getpid(), t.Name())
	cmd := exec.CommandContext(t.Context(), "qemu-system-x86_64", "-M", "none", "-nodefaults", "-display", "none",
		"-sandbox", "on,obsolete=deny", "-qmp", "unix:"+socket+",abstract=on,server=on,wait=off")
	cmd.Stderr = t.Output()
	if err := cmd.Start(); err != nil {
		testreport.CannotRun(t, "this needs QEMU: ", err)
	}
	t.Cleanup(func() { _ = cmd.Wait() })
	monitor, err := qmp.Dial(t.Context(), "@"+socket)
	for start := time.Now(); err != nil; time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatal(err)
		}
		monitor, err = qmp.Dial(t.Context(), "@"+socket)
	}
	t.Cleanup(monitor.Close)
	return Process{PID: cmd.Process.Pid, WaitsIn: unix.SYS_PPOLL}, func() {
		t.Helper()
		if status, err := monitor.Status(); status != "running" {
			t.Fatalf("QEMU no longer runs: %q, %v", status, err)
		}
	}
}

func TestACallIsMadeOnlyIfTheFiltersAllowIt(t *testing.T) {
	qemu, wantAlive := startQEMU(t)
	if pid, err := qemu.Call(t.Context(), unix.SYS_GETPID, 0); pid != qemu.PID {
		t.Errorf("getpid in process %d gave %d, %v", qemu.PID, pid, err)
	}
	if _, err := qemu.Call(t.Context(), unix.SYS_CLOSE, 1<<20); !errors.Is(err, unix.EBADF) {
		t.Errorf("a call that fails gave %v", err)
	}
	// QEMU's filter kills it for this obsolete call, which only counts the kinds of file system.
	const countFileSystems = 3
	if _, err := qemu.Call(t.Context(), unix.SYS_SYSFS, countFileSystems); !errors.Is(err, tracee.ErrForbidden) {
		t.Errorf("a forbidden call gave %v", err)
	}
	wantAlive()
}

func TestQEMUOutlivesACallerThatDiesAtAnyStep(t *testing.T) {
	qemu, wantAlive := startQEMU(t)
	for steps := 1; steps <= stepsOfACall; steps++ {
		caller := exec.CommandContext(t.Context(), os.Args[0])
		caller.Env = append(os.Environ(), fmt.Sprint(dyingVariable, "=", qemu.PID, " ", steps))
		if output, _ := caller.CombinedOutput(); !strings.HasSuffix(string(output), "the error <nil>") {
			t.Fatalf("the caller did not take %d steps: %s", steps, output)
		}
		wantAlive()
	}
}
