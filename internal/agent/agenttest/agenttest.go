// Package agenttest gives tests a real agent with a real mount.
package agenttest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client/agentclient"
	"github.com/tidemark/tidemark/internal/agent/fusedev"
	"github.com/tidemark/tidemark/internal/agent/witness"
	"github.com/tidemark/tidemark/internal/base/testreport"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

const (
	inNamespace = "TIDEMARK_TEST_IN_MOUNT_NAMESPACE"
	// timeout bounds each wait. It is long, because tests assert no speeds.
	timeout = time.Minute
)

// errUnusable says why FUSE cannot be used here. Main clears it if it can.
var errUnusable = errors.New("the package's TestMain does not call agenttest.Main")

// Main runs a package's tests again in a private mount namespace, so that no mount
// outlives them. Call it from TestMain.
func Main(m *testing.M) {
	if os.Getenv(inNamespace) != "" {
		errUnusable = tryMount()
		os.Exit(m.Run())
	}
	runtime.LockOSThread() // the child dies with this thread
	cmd := exec.Command(os.Args[0], os.Args[1:]...)
	cmd.Env = append(os.Environ(), inNamespace+"=1")
	cmd.Stdout = os.Stdout
	cmd.Stderr = os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	if os.Geteuid() != 0 {
		cmd.SysProcAttr.Cloneflags = syscall.CLONE_NEWUSER
		cmd.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		cmd.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	err := cmd.Start()
	if err != nil {
		errUnusable = fmt.Errorf("cannot make a mount namespace: %w", err)
		os.Exit(m.Run())
	}
	_ = cmd.Wait() // the exit code is passed on below
	os.Exit(cmd.ProcessState.ExitCode())
}

func tryMount() error {
	dir, err := os.MkdirTemp("", "fuse")
	if err != nil {
		return err
	}
	defer os.Remove(dir)
	device, err := fusedev.Mount(dir)
	if err != nil {
		return err
	}
	return errors.Join(device.Close(), syscall.Unmount(dir, syscall.MNT_DETACH))
}

// NeedFUSE skips a test where FUSE cannot be used.
func NeedFUSE(t testing.TB) {
	t.Helper()
	if errUnusable != nil {
		testreport.CannotRun(t, "FUSE cannot be used here: ", errUnusable)
	}
}

// An Agent is a `tidemark agent`, through all its restarts, with a client of it.
type Agent struct {
	*agentclient.Client
	Mount, State string
	// Log is the file that has the output of all its runs.
	Log string
	// Command is what Launch runs, and Env is added to its environment.
	Command, Env []string

	t          testing.TB
	supervisor *os.Process
	exited     chan struct{}
	groups     []int // a supervisor and its servers have a process group
}

// Start starts an agent of a cluster, with any further flags. It ends with the test,
// which fails if the agent has panicked or reported a data race.
func Start(t testing.TB, cluster *local.Cluster, flags ...string) *Agent {
	t.Helper()
	a := New(t, cluster, flags...)
	a.Launch()
	a.AwaitReady()
	return a
}

// New is Start for a test that has something to do before it calls Launch.
func New(t testing.TB, cluster *local.Cluster, flags ...string) *Agent {
	t.Helper()
	NeedFUSE(t)
	// t.TempDir can be too long for a socket.
	dir, err := os.MkdirTemp("", "agent")
	if err != nil {
		t.Fatal(err)
	}
	a := &Agent{t: t, Mount: filepath.Join(dir, "mount"), State: filepath.Join(dir, "state"), Log: filepath.Join(dir, "log")}
	a.Client = agentclient.New(a.Socket())
	a.Command = append([]string{
		localtest.Binary(t), "agent", "--mount", a.Mount, "--state", a.State, "--cluster", cluster.Path(), "--host", filepath.Base(dir),
	}, flags...)
	t.Cleanup(func() {
		a.KillAll()
		a.Close()
		_ = syscall.Unmount(a.Mount, syscall.MNT_FORCE|syscall.MNT_DETACH) // the test may have done it
		a.checkLog()
		os.RemoveAll(dir)
		_ = witness.Forget(witness.DefaultBase(), filepath.Join(a.State, "volumes"))
	})
	return a
}

// Socket returns the path of the agent's socket.
func (a *Agent) Socket() string { return filepath.Join(a.State, agentclient.SocketName) }

// Path returns the path of a volume's file.
func (a *Agent) Path(volume, file string) string { return filepath.Join(a.Mount, volume, file) }

// Launch starts a supervisor, and does not wait for it.
func (a *Agent) Launch(extraFiles ...*os.File) {
	a.t.Helper()
	log, err := os.OpenFile(a.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		a.t.Fatal(err)
	}
	defer log.Close()
	cmd := exec.Command(a.Command[0], a.Command[1:]...)
	cmd.Env = append(os.Environ(), a.Env...)
	cmd.Stderr = log
	cmd.ExtraFiles = extraFiles
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
	err = cmd.Start()
	if err != nil {
		a.t.Fatal(err)
	}
	exited := make(chan struct{})
	a.supervisor = cmd.Process
	a.exited = exited
	a.groups = append(a.groups, cmd.Process.Pid)
	go func() {
		_ = cmd.Wait() // tests kill it
		close(exited)
	}()
}

// Status returns the agent's status, once a server answers.
func (a *Agent) Status() *api.GetAgentStatusResponse {
	a.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	status, err := a.GetAgentStatus(ctx, &api.GetAgentStatusRequest{})
	if err != nil {
		a.t.Fatal(err)
	}
	return status
}

// Await waits until the agent's status meets a condition, and returns it.
func (a *Agent) Await(what string, met func(*api.GetAgentStatusResponse) bool) *api.GetAgentStatusResponse {
	a.t.Helper()
	for deadline := time.Now().Add(timeout); ; time.Sleep(5 * time.Millisecond) {
		status := a.Status()
		if met(status) {
			return status
		}
		if time.Now().After(deadline) {
			a.t.Fatalf("still waiting for %s: %v", what, status)
		}
	}
}

// AwaitReady waits until a server is serving the mount.
func (a *Agent) AwaitReady() {
	a.t.Helper()
	a.Await("the agent to be ready", func(s *api.GetAgentStatusResponse) bool { return s.Holder != "" })
}

// AwaitSuccessor waits until a server other than the given one is serving the mount.
func (a *Agent) AwaitSuccessor(pid int32) {
	a.t.Helper()
	a.Await("a new server", func(s *api.GetAgentStatusResponse) bool { return s.Holder != "" && s.ServerPid != pid })
}

// KillServer kills the server as a crash would, and waits for the next one.
func (a *Agent) KillServer() {
	a.t.Helper()
	pid := a.Status().ServerPid
	err := syscall.Kill(int(pid), syscall.SIGKILL)
	if err != nil {
		a.t.Fatal(err)
	}
	a.AwaitSuccessor(pid)
}

// Signal sends a signal to the supervisor.
func (a *Agent) Signal(signal syscall.Signal) {
	a.t.Helper()
	err := a.supervisor.Signal(signal)
	if err != nil {
		a.t.Fatal(err)
	}
}

// Exited returns a channel that is closed once the latest supervisor has exited.
func (a *Agent) Exited() <-chan struct{} { return a.exited }

// KillSupervisor kills the supervisor and leaves its server running.
func (a *Agent) KillSupervisor() {
	a.t.Helper()
	a.Signal(syscall.SIGKILL)
	<-a.exited
}

// KillAll kills every process of the agent at once.
func (a *Agent) KillAll() {
	for _, group := range a.groups {
		_ = syscall.Kill(-group, syscall.SIGKILL) // it may be empty by now
	}
	a.groups = nil
	if a.exited != nil {
		<-a.exited
	}
}

func (a *Agent) checkLog() {
	log, _ := os.ReadFile(a.Log) // it may never have been launched
	for _, sign := range []string{"WARNING: DATA RACE", "panic", "fatal error: "} {
		if _, report, found := bytes.Cut(log, []byte(sign)); found {
			a.t.Errorf("the agent: %s%s", sign, report[:min(len(report), 8000)])
		}
	}
	if a.t.Failed() {
		a.t.Logf("the end of the agent's log:\n%s", log[max(0, len(log)-6000):])
	}
}
