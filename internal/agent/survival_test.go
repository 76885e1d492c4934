package agent_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/api"
)

func (h host) needResend() {
	if strings.Contains(strings.Join(h.Status().Lacks, ""), "resend") {
		h.w.Skip("this kernel cannot resend FUSE requests")
	}
}

func (h host) awaitExit() {
	h.w.Helper()
	h.w.eventually("the agent exits", h.hasExited)
}

func (h host) hasExited() bool {
	select {
	case <-h.Exited():
		return true
	default:
		return false
	}
}

func (h host) wantInLog(words string) {
	h.w.Helper()
	h.w.eventually("the agent says "+words, func() bool {
		log, _ := os.ReadFile(h.Log)
		return strings.Contains(string(log), words)
	})
}

func TestReadsSurviveAKillOfTheSupervisor(t *testing.T) {
	w := newWorld(t, 1)
	content := files{"memory": noise(mib), "disk": noise(mib)}
	h := w.startHost()
	h.needResend()
	h.openUnread("vm", w.push(content))
	memory, disk := h.beginReads("vm")
	orphan := h.Status().ServerPid
	h.KillSupervisor()
	memory.wantWaiting()
	h.Launch()
	h.AwaitSuccessor(orphan)
	h.KillServer()
	w.refusing.Store(false)
	memory.want(content["memory"])
	disk.want(content["disk"])
}

func TestAKillOfBothProcessesKeepsTheVolumes(t *testing.T) {
	w := newWorld(t, 1)
	content := files{"memory": noise(mib), "disk": noise(mib)}
	h := w.startHost()
	h.open("vm", w.push(content))
	w.writeAt(h.Path("vm", "disk"), content["disk"], noise(10000), 123)
	vm := w.mapMemory(h.Path("vm", "memory"))
	h.KillAll()
	h.start()

	w.check(vm.evict())
	_, err := vm.read(0, mib)
	w.wantError("memory on the dead mount", err, syscall.EFAULT)
	w.wantFile(h.Path("vm", "disk"), content["disk"])
	w.wantSnapshot(h.checkpoint("vm"), content)
	h.close("vm")
	w.eventually("the dead mount's mapping holds nothing", func() bool { return w.holds(h.Status().Holder) == 0 })
}

// The test plays systemd: it takes the descriptor as sd_notify(3) says, and passes it
// on as sd_listen_fds(3) says.
func TestReadsSurviveAKillOfBothWithADescriptorStore(t *testing.T) {
	w := newWorld(t, 1)
	content := files{"memory": noise(mib), "disk": noise(mib)}
	h := w.newHost()
	address := filepath.Join(filepath.Dir(h.State), "notify")
	systemd, err := net.ListenUnixgram("unixgram", &net.UnixAddr{Name: address})
	w.check(err)
	defer systemd.Close()
	h.Env = []string{"NOTIFY_SOCKET=" + address, "FDSTORE=1"}
	h.start()
	h.needResend()
	device := w.receiveDescriptor(systemd)
	defer device.Close()
	go func() {
		for err := error(nil); err == nil; {
			_, err = systemd.Read(make([]byte, 100))
		}
	}()
	h.openUnread("vm", w.push(content))
	memory, disk := h.beginReads("vm")

	h.Command = slices.Concat([]string{"sh", "-c", `LISTEN_PID=$$ LISTEN_FDS=1 LISTEN_FDNAMES=fuse exec "$@"`, "sh"}, h.Command)
	for _, end := range []func(){h.KillAll, func() { h.Signal(syscall.SIGTERM) }} {
		pid := h.Status().ServerPid
		end()
		h.awaitExit()
		memory.wantWaiting()
		h.Launch(device)
		h.AwaitSuccessor(pid)
	}
	w.refusing.Store(false)
	memory.want(content["memory"])
	disk.want(content["disk"])
}

func (w *world) receiveDescriptor(conn *net.UnixConn) *os.File {
	message := make([]byte, 100)
	control := make([]byte, 100)
	n, controlLength, _, _, err := conn.ReadMsgUnix(message, control)
	w.check(err)
	if string(message[:n]) != "FDSTORE=1\nFDNAME=fuse" {
		w.Fatalf("the agent said %q", message[:n])
	}
	controls, err := unix.ParseSocketControlMessage(control[:controlLength])
	w.check(err)
	fds, err := unix.ParseUnixRights(&controls[0])
	w.check(err)
	return os.NewFile(uintptr(fds[0]), "fuse")
}

func TestUpgradeRunsTheNewProgram(t *testing.T) {
	w := newWorld(t, 1)
	h := w.newHost()
	real := h.Command[0]
	h.Command[0] = filepath.Join(filepath.Dir(h.State), "tidemark")
	install := func(target string) {
		os.Remove(h.Command[0])
		w.check(os.Symlink(target, h.Command[0]))
	}
	install(real)
	h.start()
	h.create("vm", map[string]int64{"disk": page})
	disk, err := os.Open(h.Path("vm", "disk"))
	w.check(err)
	defer disk.Close()
	old := h.Status().ServerPid

	install(needProgram(t, "false"))
	h.Signal(syscall.SIGHUP)
	h.wantInLog("the new program does not run")
	if h.Status().ServerPid != old {
		t.Fatal("the server was stopped for a program that cannot replace it")
	}

	next := h.Command[0] + ".next"
	w.check(exec.Command("cp", real, next).Run())
	install(next)
	h.Signal(syscall.SIGHUP)
	h.AwaitSuccessor(old)
	running, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", h.Status().ServerPid))
	if running != next {
		t.Fatalf("the server runs %s (%v)", running, err)
	}
	_, err = disk.ReadAt(make([]byte, page), 0)
	w.check(err)
}

func TestWithoutResend(t *testing.T) {
	w := newWorld(t, 1)
	content := files{"memory": noise(mib), "disk": noise(mib)}
	h := w.startHost("--no-resend")
	if !strings.Contains(w.run("agent", "status", "--agent", h.Socket()), "needs Linux 6.9") {
		t.Fatal("the status does not say what the kernel lacks")
	}
	h.openUnread("vm", w.push(content))

	// A kill fails the read that the server had begun, and does not leave it hanging.
	// The kernel would try a read through its page cache a second time.
	direct, err := os.OpenFile(h.Path("vm", "disk"), os.O_RDONLY|unix.O_DIRECT, 0)
	w.check(err)
	defer direct.Close()
	doomed := w.begin("a read during a kill", func() ([]byte, error) { return io.ReadAll(direct) })
	doomed.wantWaiting()
	h.KillServer()
	w.wantError("a read during a kill", doomed.await(), syscall.ECONNABORTED)

	// An upgrade waits for such reads.
	memory, disk := h.beginReads("vm")
	disk.wantWaiting()
	old := h.Status().ServerPid
	h.Signal(syscall.SIGHUP)
	h.wantInLog("replacing the server")
	disk.wantWaiting()
	w.refusing.Store(false)
	memory.want(content["memory"])
	disk.want(content["disk"])
	h.AwaitSuccessor(old)
}

func TestStoppingWaitsForTheLastUser(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"disk": page})
	disk, err := os.OpenFile(h.Path("vm", "disk"), os.O_RDWR, 0)
	w.check(err)
	defer disk.Close()
	h.Signal(syscall.SIGTERM)
	h.wantInLog("stopping once")
	h.KillServer()
	data := noise(page)
	_, err = disk.Write(data)
	w.check(errors.Join(err, disk.Close()))
	h.awaitExit()

	h.start()
	w.wantFile(h.Path("vm", "disk"), data)
}

func TestASecondAgentIsRefused(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"disk": page})
	for words, flags := range map[string][]string{
		"in use by another agent": {"--state", h.State, "--mount", h.Mount + "2"},
		"mount of another agent":  {"--state", h.State + "2", "--mount", h.Mount},
		"cannot be the cache":     {"--state", h.State + "2", "--cache", h.State + "2", "--mount", h.Mount + "2"},
		"inside the mount":        {"--state", h.Mount + "/state", "--mount", h.Mount},
	} {
		output, err := w.tidemark(append([]string{"agent"}, flags...)...)
		if err == nil || !strings.Contains(output, words) {
			t.Errorf("with %v: %v\n%s", flags, err, output)
		}
	}
	w.wantFile(h.Path("vm", "disk"), make([]byte, page))
}

// isolate makes the agent run in namespaces of its own, after some shell commands.
func (h host) isolate(commands string) {
	program := slices.Index(h.Command, "agent") - 1
	h.Command = slices.Concat([]string{"unshare", "--mount", "--uts", "sh", "-ec", commands + `; exec "$@"`, "sh"}, h.Command[program:])
}

func TestMissingFUSEIsExplained(t *testing.T) {
	w := newWorld(t, 1)
	h := w.newHost()
	h.isolate("mount -t tmpfs none /dev")
	h.Launch()
	h.awaitExit()
	h.wantInLog("the agent needs FUSE, and cannot open /dev/fuse")
	_, err := h.ListVolumes(w.within(moment), &api.ListVolumesRequest{})
	w.wantError("a call with no agent", err, api.Unavailable)
}

// An upgrade stops no server unless the next one can start.
func TestTheServerStaysIfItsSuccessorCannotReadTheClusterFile(t *testing.T) {
	w := newWorld(t, 1)
	copied := filepath.Join(t.TempDir(), "cluster")
	w.check(exec.Command("cp", w.cluster.Path(), copied).Run())
	h := w.startHost("--cluster", copied)
	old := h.Status().ServerPid
	w.check(os.Remove(copied))
	h.Signal(syscall.SIGHUP)
	h.wantInLog("the server stays")
	if h.Status().ServerPid != old {
		t.Fatal("the server was replaced")
	}
}

// The check of a new program reads files, which may hang. A server that dies meanwhile is still replaced.
func TestAHungCheckOfTheSuccessorStopsNoRestart(t *testing.T) {
	w := newWorld(t, 1)
	copied := filepath.Join(t.TempDir(), "cluster")
	w.check(exec.Command("cp", w.cluster.Path(), copied).Run())
	h := w.startHost("--cluster", copied)
	w.check(os.Rename(copied, copied+".real"))
	w.check(syscall.Mkfifo(copied, 0o600))
	h.Signal(syscall.SIGHUP)
	pipe, err := os.OpenFile(copied, os.O_WRONLY, 0) // this returns once the check has opened it too
	w.check(err)
	defer pipe.Close()
	w.check(os.Rename(copied+".real", copied))
	h.KillServer()
}

// The agent may run as `tidemark agent 2>&1 | logger`, and the end of that program must harm no VM.
func TestVMsOutliveTheReaderOfTheAgentsLog(t *testing.T) {
	w := newWorld(t, 1)
	h := w.newHost()
	pipe := filepath.Join(filepath.Dir(h.State), "pipe")
	w.check(syscall.Mkfifo(pipe, 0o600))
	logger, err := os.OpenFile(pipe, os.O_RDWR, 0)
	w.check(err)
	go func() { _, _ = io.Copy(io.Discard, logger) }()
	h.Command = slices.Concat([]string{"sh", "-c", `exec "$@" 2>` + pipe, "sh"}, h.Command)
	h.start()
	h.create("vm", map[string]int64{"memory": mib, "disk": mib})
	disk, err := os.OpenFile(h.Path("vm", "disk"), os.O_RDWR, 0)
	w.check(err)
	defer disk.Close()
	server := h.Status().ServerPid

	w.check(logger.Close())
	// The server logs this refusal, and the supervisor logs the kill.
	_, err = os.OpenFile(h.Path("vm", "memory"), os.O_WRONLY, 0)
	w.wantError("opening the memory for writing", err, syscall.EROFS)
	if h.Status().ServerPid != server {
		t.Fatal("the server has died of its log")
	}
	h.KillServer()
	_, err = disk.WriteAt(noise(page), 0)
	w.check(err)
}
