package audit

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"
)

// killBoth is the one fault of an agent during which its files may fail.
const killBoth = "kill the agent's server and supervisor"

// A machine is a host that runs `tidemark agent`, in a mount namespace of its own.
type machine struct {
	*audit
	name       string
	credential string
	home       string
	anchor     *exec.Cmd // keeps the namespace while the agent is dead
	supervisor *exec.Cmd
	socket     *http.Client
}

func (f *fleet) newMachine(t *testing.T, name string) *machine {
	home, err := os.MkdirTemp("", "host") // the path of a socket must be short
	if err != nil {
		t.Fatal(err)
	}
	m := &machine{audit: f.audit, name: name, credential: f.hostCredential(t, name), home: home}
	m.socket = &http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return dial(ctx, "unix", filepath.Join(home, "state", "agent.sock"))
	}}}
	m.anchor = exec.Command("sleep", "infinity")
	m.anchor.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	if err := errors.Join(os.Mkdir(filepath.Join(home, "mount"), 0o700), m.anchor.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		m.killAgent()
		_ = m.anchor.Process.Kill() // nothing depends on how it ends
		_ = m.anchor.Wait()
		if t.Failed() {
			t.Logf("the log and the state of %s are in %s", name, home)
		} else if err := os.RemoveAll(home); err != nil {
			t.Error(err)
		}
	})
	m.startAgent()
	return m
}

func (m *machine) startAgent() {
	args := []string{"--mount", "--target", strconv.Itoa(m.anchor.Process.Pid), m.binary, "agent",
		"--mount", filepath.Join(m.home, "mount"), "--state", filepath.Join(m.home, "state"),
		"--cache-size", "64MiB", "--nice", "0", "--credential", m.credential}
	for _, node := range m.file.URLs() {
		args = append(args, "--node", node)
	}
	log, err := os.OpenFile(filepath.Join(m.home, "agent.log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	m.local(err)
	defer log.Close()
	supervisor := exec.Command("nsenter", args...)
	supervisor.Stderr = log
	m.local(supervisor.Start())
	m.supervisor = supervisor
	m.awaitServer(0)
}

// awaitServer waits until the mount is served by another process than the given one.
func (m *machine) awaitServer(old int) {
	m.await("an agent serves again", func() bool {
		if m.status().ServerPid == old {
			return false
		}
		var mount syscall.Stat_t
		var home syscall.Stat_t
		return syscall.Stat(m.path(""), &mount) == nil && syscall.Stat(m.home, &home) == nil && mount.Dev != home.Dev
	})
}

// processes returns those in the machine's namespace but its anchor. Only the agent's are there.
func (m *machine) processes() (pids []int) {
	namespace, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/mnt", m.anchor.Process.Pid))
	if err != nil {
		return nil
	}
	entries, _ := os.ReadDir("/proc") // with no entries, there is nothing to kill
	for _, entry := range entries {
		pid, _ := strconv.Atoi(entry.Name())
		other, _ := os.Readlink(fmt.Sprintf("/proc/%d/ns/mnt", pid))
		if other == namespace && pid != m.anchor.Process.Pid {
			pids = append(pids, pid)
		}
	}
	return pids
}

func (m *machine) killSupervisor() {
	_ = m.supervisor.Process.Kill() // it may have ended already
	_ = m.supervisor.Wait()
}

func (m *machine) killAgent() {
	m.killSupervisor()
	for pids := m.processes(); len(pids) > 0; pids = m.processes() {
		for _, pid := range pids {
			_ = syscall.Kill(pid, syscall.SIGKILL) // it may have ended already
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// reboot kills the agent, and starts it under a new boot ID, which only its namespace sees.
func (m *machine) reboot() {
	e := m.begin(event{Op: "fault", Name: "reboot a host", Holder: m.name})
	m.killAgent()
	id := token()
	path := filepath.Join(m.home, id)
	m.local(os.WriteFile(path, []byte(id+"\n"), 0o600))
	target := strconv.Itoa(m.anchor.Process.Pid)
	m.local(exec.Command("nsenter", "--mount", "--target", target, "mount", "--bind", path, "/proc/sys/kernel/random/boot_id").Run())
	m.startAgent()
	m.end(e)
}

// path returns how a file of the mount is reached from outside the namespace.
func (m *machine) path(name string) string {
	return filepath.Join(fmt.Sprintf("/proc/%d/root", m.anchor.Process.Pid), m.home, "mount", name)
}

// ask repeats a call to the agent until it is answered, and says whether the first try was.
func (m *machine) ask(method string, req fields, reply any) (reason string, atOnce bool) {
	for tries := 0; m.ctx.Err() == nil; tries++ {
		limit := time.Minute
		if method == "CheckpointVolume" && rand.N(10) == 0 {
			limit = rand.N(40 * time.Millisecond)
		}
		if reason := m.try(m.socket, limit, "http://agent", "AgentService/"+method, req, reply); reason != noAnswer {
			return reason, tries == 0
		}
		time.Sleep(20 * time.Millisecond)
	}
	return noAnswer, false
}

// require is for a call that the agent may not refuse.
func (m *machine) require(method string, req fields, reply any) {
	e := m.begin(event{Op: "call", Name: method, Holder: m.name})
	e.Err, _ = m.ask(method, req, reply)
	m.end(e)
}

type agentStatus struct {
	Holder    string
	ServerPid int
	Volumes   int
}

func (m *machine) status() (s agentStatus) {
	m.require("GetAgentStatus", fields{}, &s)
	return s
}

func (m *machine) signalServer(pid int, signal syscall.Signal) {
	if pid > 0 {
		m.local(syscall.Kill(pid, signal))
	}
}

// spoilCache changes a byte in every 4 KiB that is in use near the start of the cache's files.
func (m *machine) spoilCache() {
	// The agent adds and removes files meanwhile, so errors mean nothing here.
	_ = filepath.WalkDir(filepath.Join(m.home, "state", "cache"), func(path string, _ fs.DirEntry, _ error) error {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return nil
		}
		defer file.Close()
		one := make([]byte, 1)
		for offset := rand.N[int64](4096); offset < 8<<20; offset += 4096 {
			if _, err := file.ReadAt(one, offset); err != nil {
				break
			}
			if one[0] != 0 {
				_, _ = file.WriteAt([]byte{^one[0]}, offset)
			}
		}
		return nil
	})
}

// breakAgent makes in turn each fault of docs/how-to/agent.md that volumes outlive.
func (m *machine) breakAgent(stream uint64) {
	random := rand.New(rand.NewPCG(*seed, stream))
	faults := []struct {
		name string
		do   func(server int)
	}{
		{"kill the agent's server", func(server int) {
			m.signalServer(server, syscall.SIGKILL)
			m.awaitServer(server)
		}},
		{"upgrade the agent", func(server int) {
			m.local(m.supervisor.Process.Signal(syscall.SIGHUP))
			m.awaitServer(server)
		}},
		{"freeze the agent's server", func(server int) {
			m.signalServer(server, syscall.SIGSTOP)
			time.Sleep(spell(random) / 3)
			m.signalServer(server, syscall.SIGCONT)
		}},
		{"kill the agent's supervisor", func(server int) {
			m.killSupervisor()
			time.Sleep(spell(random) / 3)
			m.startAgent()
			m.awaitServer(server)
		}},
		{killBoth, func(int) {
			m.killAgent()
			m.startAgent()
		}},
		{"corrupt the cache", func(int) { m.spoilCache() }},
		{"delete the cache", func(int) {
			_ = os.RemoveAll(filepath.Join(m.home, "state", "cache")) // the agent may be filling it
		}},
	}
	for m.stormy() {
		for _, i := range random.Perm(len(faults)) {
			time.Sleep(spell(random) / 2)
			if !m.stormy() {
				return
			}
			server := m.status().ServerPid
			e := m.begin(event{Op: "fault", Name: faults[i].name, Holder: m.name})
			faults[i].do(server)
			m.end(e)
		}
	}
}
