package vmm

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/volume/cache"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A host has volumes, as an agent does, but no mount.
type host struct {
	*volume.Manager
	options volume.Options
	names   int
}

func newHost(t *testing.T) *host {
	cluster := localtest.Start(t, local.Options{Nodes: 1, Shards: 1})
	sdk, err := client.New(client.Config{Nodes: cluster.File().URLs()})
	must(t, err)
	h := &host{options: volume.Options{Dir: t.TempDir()}}
	h.options.Host, err = sdk.Register(t.Context(), "host", "boot")
	must(t, err)
	h.options.Cache, err = cache.Open(t.TempDir(), cache.Options{})
	must(t, err)
	h.Manager, err = volume.NewManager(t.Context(), h.options)
	must(t, err)
	t.Cleanup(func() {
		must(t, h.Close())
		must(t, h.options.Cache.Close())
	})
	return h
}

// restart forgets all that is only in the agent's memory.
func (h *host) restart(t *testing.T) {
	must(t, h.Close())
	var err error
	h.Manager, err = volume.NewManager(t.Context(), h.options)
	must(t, err)
}

func (h *host) newName() string {
	h.names++
	return fmt.Sprint("volume-", h.names)
}

func (h *host) open(t *testing.T, snapshot string) *volume.Volume {
	v, err := h.Open(t.Context(), h.newName(), snapshot, volume.OpenOptions{Memory: "memory"})
	must(t, err)
	return v
}

// snapshotOf publishes a memory with these bytes, and an empty disk.
func (h *host) snapshotOf(t *testing.T, memory []byte) string {
	v, err := h.Create(t.Context(), h.newName(), map[string]int64{"memory": int64(len(memory)), "disk": pageSize}, volume.OpenOptions{})
	must(t, err)
	_, err = v.File("memory").WriteAt(t.Context(), memory, 0)
	must(t, err)
	checkpoint, err := v.Freeze()
	must(t, err)
	return publish(t, checkpoint)
}

func publish(t *testing.T, checkpoint *volume.Checkpoint) string {
	snapshot, err := checkpoint.Publish(t.Context(), volume.PublishOptions{})
	must(t, err)
	return snapshot.Id
}

func (h *host) read(t *testing.T, snapshot, file string) []byte {
	v := h.open(t, snapshot)
	data, err := readAtMost(t.Context(), v.File(file), 64<<20)
	must(t, err)
	must(t, v.Close(t.Context()))
	return data
}

// copyOut puts a volume's files into a plain directory, which stands for the mount, and is the WorkDir too.
func copyOut(t *testing.T, v *volume.Volume) QEMUOptions {
	dir := t.TempDir()
	for _, file := range v.Files() {
		data, err := readAtMost(t.Context(), file, 64<<20)
		must(t, err)
		must(t, os.WriteFile(filepath.Join(dir, file.Name()), data, 0o600))
	}
	// A test's own directory can be too long a path for a socket.
	sockets, err := os.MkdirTemp("", "qmp")
	must(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(sockets) })
	begin := func() error { return nil }
	return QEMUOptions{QMP: filepath.Join(sockets, "qmp"), Files: filesIn(t, dir), WorkDir: dir, Begin: begin, Freeze: freezerOf(v)}
}

func freezerOf(v *volume.Volume) func(context.Context) (*volume.Checkpoint, error) {
	return func(context.Context) (*volume.Checkpoint, error) { return v.Freeze() }
}

func filesIn(t *testing.T, dir string) Files {
	var memory, disk unix.Stat_t
	must(t, unix.Stat(filepath.Join(dir, "memory"), &memory))
	_ = unix.Stat(filepath.Join(dir, "disk"), &disk) // there may be none
	return Files{Device: memory.Dev, Memory: memory.Ino, MemorySize: memory.Size, Others: []uint64{disk.Ino}}
}

// A standIn maps a memory file as QEMU does, in the test's own process, and
// answers QEMU's commands. The page tables that a capture reads are real.
type standIn struct {
	host    *host
	volume  string
	options QEMUOptions
	memory  []byte

	mu      sync.Mutex
	stopped bool
	// before is called for each command, and can make it fail.
	before func(command string) error
}

func startStandIn(t *testing.T, h *host, snapshot string) *standIn {
	v := h.open(t, snapshot)
	s := &standIn{host: h, volume: v.Name(), options: copyOut(t, v)}
	s.memory = mapFile(t, filepath.Join(s.options.WorkDir, "memory"), unix.MAP_PRIVATE)
	disk, err := os.Open(filepath.Join(s.options.WorkDir, "disk"))
	must(t, err)
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: s.options.QMP})
	must(t, err)
	t.Cleanup(func() {
		_ = listener.Close()
		_ = disk.Close()
	})
	go func() {
		for {
			conn, err := listener.AcceptUnix()
			if err != nil {
				return
			}
			s.serve(conn)
		}
	}()
	return s
}

func mapFile(t *testing.T, path string, flags int) []byte {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	must(t, err)
	defer file.Close()
	info, err := file.Stat()
	must(t, err)
	memory, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ|unix.PROT_WRITE, flags)
	must(t, err)
	t.Cleanup(func() { _ = unix.Munmap(memory) })
	return memory
}

func (s *standIn) serve(conn *net.UnixConn) {
	defer conn.Close()
	message := make([]byte, 4096)
	control := make([]byte, unix.CmsgSpace(4))
	var passed *os.File
	// QEMU sends a new connection the answer that its last one did not wait for.
	_, _ = conn.Write([]byte(`{"return": {}, "id": "earlier"}`))
	for {
		n, controlSize, _, _, err := conn.ReadMsgUnix(message, control)
		var request struct{ Execute, ID string }
		if err != nil || json.Unmarshal(message[:n], &request) != nil {
			return
		}
		if controlSize > 0 {
			messages, _ := unix.ParseSocketControlMessage(control[:controlSize])
			fds, _ := unix.ParseUnixRights(&messages[0])
			passed = os.NewFile(uintptr(fds[0]), "passed")
			defer passed.Close()
		}
		result, err := s.execute(request.Execute, passed)
		reply := map[string]any{"return": result}
		if err != nil {
			reply = map[string]any{"error": map[string]string{"desc": err.Error()}}
		}
		reply["id"] = request.ID
		_ = json.NewEncoder(conn).Encode(reply) // the next read fails too
	}
}

func (s *standIn) execute(command string, passed *os.File) (any, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if command == "stop" {
		s.stopped = true // as in QEMU, even if flushing the disks then fails
	}
	if s.before != nil {
		err := s.before(command)
		if err != nil {
			return nil, err
		}
	}
	switch command {
	case "cont":
		s.stopped = false
	case "query-status":
		return map[string]string{"status": map[bool]string{true: "paused", false: "running"}[s.stopped]}, nil
	case "query-named-block-nodes":
		return []blockNode{{Driver: "raw", File: "disk"}, {Driver: "file", File: "disk"}}, nil
	case "qom-get":
		return "microvm-machine", nil
	case "human-monitor-command":
		return fmt.Sprintf("Block Name PSize Offset Used Total\r\nram 4 KiB 0x0 %#x %#[1]x\r\n", len(s.memory)), nil
	case "xen-save-devices-state":
		_, err := passed.WriteString(streamHeader)
		return struct{}{}, err
	}
	return struct{}{}, nil
}

func (s *standIn) setBefore(before func(command string) error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.before = before
}

func (s *standIn) isStopped() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.stopped
}

func (s *standIn) page(number int) []byte {
	return s.memory[number*pageSize:][:pageSize]
}

func (s *standIn) capture(t *testing.T) (*volume.Checkpoint, error) {
	v := s.host.Volume(s.volume) // a restart of the host replaces it
	s.options.Freeze = freezerOf(v)
	checkpoint, _, err := CaptureQEMU(t.Context(), v, s.options)
	return checkpoint, err
}

// checkpoint publishes a snapshot, and requires that it has the memory as the VM sees it.
func (s *standIn) checkpoint(t *testing.T) string {
	t.Helper()
	checkpoint, err := s.capture(t)
	must(t, err)
	snapshot := publish(t, checkpoint)
	requireSameMemory(t, s.host.read(t, snapshot, "memory"), s.memory)
	return snapshot
}

func requireSameMemory(t *testing.T, got, want []byte) {
	t.Helper()
	if len(got) != len(want) {
		t.Fatalf("the snapshot's memory has %d bytes, and the VM's has %d", len(got), len(want))
	}
	for i := range want {
		if got[i] != want[i] {
			t.Fatalf("the snapshot differs from the VM's memory in page %d", i/pageSize)
		}
	}
}
