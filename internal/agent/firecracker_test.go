package agent_test

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/tidemark/tidemark/api"
)

// A fakeFirecracker does to files what Firecracker's source does, call for call.
type fakeFirecracker struct {
	socket string

	mu           sync.Mutex // Firecracker takes one call at a time
	version      string
	tracksPages  bool
	truncates    bool // as versions before 1.6 did, it opens the memory file with O_TRUNC
	state        string
	memory       []byte
	devices      []byte
	dirty        map[int]bool
	duringCreate func()
}

func (w *world) startFirecracker(dir string, memory []byte) *fakeFirecracker {
	f := &fakeFirecracker{
		socket: filepath.Join(dir, "firecracker.sock"), version: "1.15.0", tracksPages: true,
		state: "Running", memory: slices.Clone(memory), dirty: map[int]bool{},
	}
	listener, err := net.Listen("unix", f.socket)
	w.check(err)
	server := &http.Server{Handler: f}
	go func() { _ = server.Serve(listener) }()
	w.Cleanup(func() { server.Close() })
	return f
}

func (f *fakeFirecracker) change(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
}

// run has the guest write some pages and zero another.
func (f *fakeFirecracker) run(pages ...int) {
	f.change(func() {
		for _, number := range pages {
			copy(f.memory[number*page:], noise(page))
			f.dirty[number] = true
		}
		clear(f.memory[pages[0]*page:][:page])
		f.devices = noise(20000 - pages[0])
	})
}

func (f *fakeFirecracker) isRunning() (running bool) {
	f.change(func() { running = f.state == "Running" })
	return running
}

func (f *fakeFirecracker) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	f.mu.Lock()
	defer f.mu.Unlock()
	var body map[string]string
	_ = json.NewDecoder(r.Body).Decode(&body) // a GET has none
	err := errors.New("no such call")
	switch r.Method + " " + r.URL.Path {
	case "GET /":
		err = json.NewEncoder(w).Encode(map[string]any{"state": f.state, "vmm_version": f.version})
	case "GET /machine-config":
		err = json.NewEncoder(w).Encode(map[string]any{"track_dirty_pages": f.tracksPages})
	case "PATCH /vm":
		f.state = strings.Replace(body["state"], "Resumed", "Running", 1)
		err = nil
	case "PUT /snapshot/create":
		if f.state == "Paused" {
			err = errors.Join(f.writeState(body["snapshot_path"]), f.writeMemory(body["mem_file_path"], body["snapshot_type"] == "Full"))
		}
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	}
}

func (f *fakeFirecracker) writeState(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o666)
	if err != nil {
		return err
	}
	_, err = file.Write(f.devices)
	return errors.Join(err, file.Sync(), file.Close())
}

func (f *fakeFirecracker) writeMemory(path string, full bool) error {
	flags := os.O_WRONLY | os.O_CREATE
	if f.truncates {
		flags |= os.O_TRUNC
	}
	file, err := os.OpenFile(path, flags, 0o666)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err == nil && info.Size() != int64(len(f.memory)) {
		err = file.Truncate(0)
	}
	err = errors.Join(err, file.Truncate(int64(len(f.memory))))
	if f.duringCreate != nil {
		f.duringCreate()
	}
	for number := 0; err == nil && number < len(f.memory)/page; number++ {
		if full || f.dirty[number] {
			_, err = file.WriteAt(f.memory[number*page:][:page], int64(number*page))
		}
	}
	if err != nil {
		return err
	}
	clear(f.dirty)
	return file.Sync()
}

func TestFirecracker(t *testing.T) {
	w := newWorld(t, 1)
	content := files{"memory": noise(mib), "disk": noise(mib)}
	h := w.startHost()
	h.open("vm", w.push(content))
	f := w.startFirecracker(filepath.Dir(h.State), content["memory"])
	checkpoint := func() {
		t.Helper()
		id := h.volume("checkpoint", "vm", "--firecracker", f.socket)
		w.wantSnapshot(id, files{"memory": f.memory, "disk": content["disk"], "state": f.devices})
	}
	f.run(1, 2, 3, 200)
	checkpoint()
	f.run(3, 4, 255)
	f.change(func() { f.truncates = true })
	checkpoint()
	w.wantFile(h.Path("vm", "memory"), content["memory"])

	// A diff that goes astray clears Firecracker's record of dirty pages.
	f.run(10, 11)
	h.wantRefusal(1, "is not volume vm", "checkpoint", "vm", "--firecracker", f.socket, "--firecracker-dir", t.TempDir())
	h.KillServer()
	checkpoint()

	f.change(func() { f.version = "1.14.2" })
	h.wantRefusal(1, "before 1.15.0", "checkpoint", "vm", "--firecracker", f.socket)
	f.change(func() {
		f.version = "1.16.1"
		f.tracksPages = false
	})
	h.wantRefusal(1, "track_dirty_pages", "checkpoint", "vm", "--firecracker", f.socket)
	f.change(func() { f.tracksPages = true })

	h.create("other", map[string]int64{"memory": mib})
	w.wantError("a diff of another size", os.Truncate(h.Path("other", "memory.diff"), 2*mib), syscall.EINVAL)
	drive, err := os.Open(h.Path("vm", "disk"))
	w.check(err)
	defer drive.Close()
	h.wantRefusal(1, "in another volume", "checkpoint", "other", "--firecracker", f.socket)
	if !f.isRunning() {
		t.Fatal("the VM was left paused")
	}
}

func TestFirecrackerRunsDuringTheUploadAndAfterAKill(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.needResend()
	h.create("vm", map[string]int64{"memory": mib})
	f := w.startFirecracker(filepath.Dir(h.State), make([]byte, mib))
	request := &api.CheckpointVolumeRequest{Name: "vm", Vmm: &api.CheckpointVolumeRequest_Firecracker{Firecracker: &api.Firecracker{Socket: f.socket}}}

	// This caller does not come back, so only the next server can resume the VM.
	f.run(1, 2, 3)
	server := h.Status().ServerPid
	caller, leave := context.WithCancel(w.ctx)
	defer leave()
	f.change(func() {
		f.duringCreate = func() {
			leave()
			_ = syscall.Kill(int(server), syscall.SIGKILL)
		}
	})
	_, err := h.CheckpointVolume(caller, request)
	w.wantError("the abandoned checkpoint", err, api.Unavailable)
	h.AwaitSuccessor(server)
	w.eventually("the VM runs again", f.isRunning)

	f.run(7, 8)
	want := files{"memory": slices.Clone(f.memory), "state": f.devices}
	paused := make(chan bool, 1)
	f.change(func() { f.duringCreate = func() { paused <- true } })
	store := w.cluster.Stores()[0]
	store.Freeze()
	checkpoint := w.begin("the checkpoint", func() ([]byte, error) {
		resp, err := h.CheckpointVolume(w.ctx, request)
		return []byte(resp.GetSnapshot().GetId()), err
	})
	<-paused
	w.eventually("the VM runs during the upload", f.isRunning)
	w.check(os.WriteFile(h.Path("vm", "later"), nil, 0o600))
	checkpoint.wantWaiting()
	store.Thaw()
	w.check(checkpoint.await())
	w.wantSnapshot(string(checkpoint.data), want)
}

// A pushed snapshot has no description of its VMM, but its memory grows old like any other.
func TestAPushedVMIsNotCheckpointedWithoutItsVMM(t *testing.T) {
	w := newWorld(t, 1)
	content := files{"memory": noise(mib), "state": noise(100), "disk": noise(mib)}
	pushed := w.push(content)
	h := w.startHost()
	h.open("vm", pushed)
	h.volume("open", "unmapped", pushed, "--memory", "")
	w.writeAt(h.Path("vm", "disk"), content["disk"], noise(page), 0)
	for _, name := range []string{"vm", "unmapped"} {
		h.wantRefusal(2, "older than its disks", "checkpoint", name)
	}
	if listed := w.snapshots(); len(listed) != 1 {
		t.Fatalf("the catalog has %d snapshots after the refusals", len(listed))
	}
	w.wantSnapshot(h.volume("checkpoint", "vm", "--as-is"), content)
	w.wantSnapshot(h.volume("checkpoint", "vm", "--no-vm"), files{"memory": content["memory"], "disk": content["disk"]})
}
