package agent_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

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
	beforePause  func()
	patchError   error // the answer to a pause or a resume, which still takes effect
	afterPatch   func(was string)
	duringCreate func()
	afterSync    func()   // it runs before the reply
	kinds        []string // of the snapshots so far
	config       string   // the answer to GET /vm/config, or "" to refuse that call
	// receives makes a packet arrive during each snapshot, as in a VM that was loaded and has had no request to pause.
	receives bool
	// unplugged is how many pages at the end of the memory no snapshot writes.
	unplugged int
	// hasVsock makes saving the state write to vsockPage. That is how a guest learns that its connections have ended.
	hasVsock bool
}

const vsockPage = 77

func (w *world) startFirecracker(dir string, memory []byte) *fakeFirecracker {
	f := &fakeFirecracker{
		socket: filepath.Join(dir, "firecracker.sock"), version: "1.15.0", tracksPages: true,
		state: "Running", memory: slices.Clone(memory), dirty: map[int]bool{}, config: "{}",
	}
	listener, err := net.Listen("unix", f.socket)
	w.check(err)
	server := &http.Server{Handler: f}
	go func() { _ = server.Serve(listener) }()
	w.Cleanup(func() { server.Close() })
	return f
}

// loadFirecracker starts one whose guest runs on a private mapping of a memory file.
func (w *world) loadFirecracker(dir, memory string) *fakeFirecracker {
	m := w.mapMemory(memory)
	_, err := m.read(0, len(m.pages)) // so that no later fault has to wait
	w.check(err)
	f := w.startFirecracker(dir, nil)
	f.change(func() { f.memory = m.pages })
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

func (f *fakeFirecracker) wantKinds(w *world, want ...string) {
	w.Helper()
	var kinds []string
	f.change(func() { kinds = slices.Clone(f.kinds) })
	if !slices.Equal(kinds, want) {
		w.Fatalf("Firecracker was asked for the snapshots %v, and not %v", kinds, want)
	}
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
	case "GET /vm/config":
		if f.config != "" {
			_, err = w.Write([]byte(f.config))
		}
	case "PATCH /vm":
		if f.beforePause != nil && body["state"] == "Paused" {
			f.beforePause()
		}
		was := f.state
		f.state = strings.Replace(body["state"], "Resumed", "Running", 1)
		if f.afterPatch != nil {
			f.afterPatch(was)
		}
		f.receives = false
		err = f.patchError
	case "PUT /snapshot/create":
		err = f.create(body)
	}
	if err != nil {
		w.WriteHeader(http.StatusBadRequest)
		_ = json.NewEncoder(w).Encode(map[string]string{"fault_message": err.Error()}) // the agent may have been killed
	}
}

func (f *fakeFirecracker) create(body map[string]string) error {
	if f.state != "Paused" {
		return errors.New("save/restore unavailable while running")
	}
	f.kinds = append(f.kinds, body["snapshot_type"])
	if f.hasVsock {
		copy(f.memory[vsockPage*page:], noise(page))
		f.dirty[vsockPage] = true
	}
	err := f.writeState(body["snapshot_path"])
	if err != nil {
		return err
	}
	return f.writeMemory(body["mem_file_path"], body["snapshot_type"] == "Full")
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
	for number := 0; err == nil && number < len(f.memory)/page-f.unplugged; number++ {
		if full || f.dirty[number] {
			_, err = file.WriteAt(f.memory[number*page:][:page], int64(number*page))
		}
	}
	if err != nil {
		return err
	}
	clear(f.dirty)
	if f.receives {
		copy(f.memory, noise(page))
	}
	err = file.Sync()
	if f.afterSync != nil {
		f.afterSync()
	}
	return err
}

func TestFirecracker(t *testing.T) {
	w := newWorld(t, 1)
	content := files{"memory": noise(mib), "disk": noise(mib)}
	h := w.startHost()
	h.open("vm", w.push(content))
	f := w.startFirecracker(filepath.Dir(h.State), content["memory"])
	h.attach("vm", f)
	checkpoint := func() {
		t.Helper()
		id := h.volume("checkpoint", "vm", "--firecracker", f.socket)
		w.wantSnapshot(id, files{"memory": f.memory, "disk": content["disk"], "state": f.devices})
	}
	w.mapMemory(h.Path("vm", "memory")) // as a Firecracker that has loaded the snapshot does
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
	checkpoint()
	f.wantKinds(w, "Diff", "Diff", "Diff", "Full", "Diff")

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
	h.wantRefusal(1, "VMM of another volume", "checkpoint", "other", "--firecracker", f.socket)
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
	h.attach("vm", f)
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
	w.wantSnapshot(h.volume("checkpoint", "vm", "--no-vm"), files{"memory": make([]byte, mib), "disk": content["disk"]})
}

// A capture that fails has given the volume some of the VM's pages, and not the state that belongs to them.
func TestWhatAFailedCaptureLeavesIsNotPublishedAsItIs(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.open("vm", w.push(files{"memory": noise(mib), "state": noise(100)}))
	f := w.loadFirecracker(filepath.Dir(h.State), h.Path("vm", "memory"))
	h.attach("vm", f)
	f.run(1, 2)
	h.wantRefusal(1, "/missing/state", "checkpoint", "vm", "--firecracker", f.socket, "--firecracker-dir", "/missing")
	h.KillServer()
	h.wantRefusal(2, "has failed while it saved the VM", "checkpoint", "vm", "--as-is")

	w.check(os.Remove(h.Path("vm", "state")))
	w.check(errors.Join(f.writeState(h.Path("vm", "state")), f.writeMemory(h.Path("vm", "memory.diff"), true)))
	w.wantSnapshot(h.volume("checkpoint", "vm", "--as-is"), files{"memory": f.memory, "state": f.devices})
}

// A state file can have any name, and then only the caller knows whether the volume has a VM.
func TestAStateOfAnotherNameIsNotPairedWithANewerDisk(t *testing.T) {
	w := newWorld(t, 1)
	content := files{"memory": noise(mib), "vmstate": noise(100), "disk": noise(mib)}
	h := w.startHost()
	h.open("vm", w.push(content))
	w.writeAt(h.Path("vm", "disk"), content["disk"], noise(page), 0)
	h.wantRefusal(2, "older than its disks", "checkpoint", "vm")
	w.wantSnapshot(h.volume("checkpoint", "vm", "--as-is"), content)
}

// A checkpoint that fails loses nothing, not even the state that it was to leave out.
func TestAFailedCheckpointWithoutTheVMKeepsItsState(t *testing.T) {
	w := newWorld(t, 1)
	content := files{"memory": noise(mib), "disk": noise(mib), "state": noise(20000)}
	h := w.startHost()
	h.open("vm", w.push(content))
	store := w.cluster.Stores()[0]
	withoutVM := &api.CheckpointVolumeRequest{Name: "vm", Vmm: &api.CheckpointVolumeRequest_NoVm{NoVm: &api.NoVm{}}}
	for _, size := range []int{30000, 0, page} {
		content["state"] = noise(size)
		w.check(os.WriteFile(h.Path("vm", "state"), content["state"], 0o600))
		store.Freeze()
		_, err := h.CheckpointVolume(w.within(2*moment), withoutVM)
		store.Thaw()
		w.wantError("a checkpoint without the store", err, api.Unavailable)
		h.KillServer()
		w.wantSnapshot(h.volume("checkpoint", "vm", "--as-is"), content)
	}

	// A state that is saved during the upload is not the one that was left out.
	w.writeAt(h.Path("vm", "disk"), content["disk"], noise(page), 0)
	store.Freeze()
	checkpoint := w.begin("the checkpoint", func() ([]byte, error) {
		_, err := h.CheckpointVolume(w.ctx, withoutVM)
		return nil, err
	})
	w.eventually("the state has been kept", func() bool {
		listed, err := h.ListVolumes(w.ctx, &api.ListVolumesRequest{})
		w.check(err)
		return listed.Volumes[0].DirtyBytes == 2*page
	})
	w.writeAt(h.Path("vm", "state"), content["state"], noise(page), 0)
	store.Thaw()
	w.check(checkpoint.await())
	w.wantSnapshot(h.volume("checkpoint", "vm", "--as-is"), content)

	delete(content, "state")
	w.wantSnapshot(h.volume("checkpoint", "vm", "--no-vm"), files{"memory": make([]byte, mib), "disk": content["disk"]})
	w.wantSnapshot(h.checkpoint("vm"), content)
}

// A checkpoint without the VM copies the state onto itself, which must undo nobody's write.
func TestKeepingTheStateUndoesNoWrite(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"memory": mib, "state": mib})
	state, err := os.OpenFile(h.Path("vm", "state"), os.O_RDWR, 0)
	w.check(err)
	defer state.Close()
	withoutVM := &api.CheckpointVolumeRequest{Name: "vm", Vmm: &api.CheckpointVolumeRequest_NoVm{NoVm: &api.NoVm{}}}
	store := w.cluster.Stores()[0]
	store.Freeze()
	defer store.Thaw()
	checkpoints := w.begin("the checkpoints", func() ([]byte, error) {
		for range 20 {
			ctx, cancel := context.WithTimeout(w.ctx, moment/5)
			_, _ = h.CheckpointVolume(ctx, withoutVM) // it fails for want of the store
			cancel()
		}
		return nil, nil
	})
	defer func() { w.check(checkpoints.await()) }()
	want := make([]byte, mib)
	got := make([]byte, mib)
	for !checkpoints.isDone() {
		for offset := 0; offset < mib; offset += page {
			copy(want[offset:], noise(page))
			_, err = state.WriteAt(want[offset:][:page], int64(offset))
			w.check(err)
		}
		_, err = state.ReadAt(got, 0)
		w.check(err)
		w.wantBytes("the state", got, want)
	}
}

// A Firecracker that boots begins with zeros, whatever the volume's memory file has. Its checkpoint
// must have no page of an earlier VM.
func TestABootedFirecrackerGetsNoMemoryOfAnEarlierVM(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	bootAndSave := func(volume string, pages ...int) {
		t.Helper()
		dir, err := os.MkdirTemp(filepath.Dir(h.State), "fc")
		w.check(err)
		defer h.writeTo(volume).Close()
		f := w.startFirecracker(dir, make([]byte, mib))
		for range 2 {
			f.run(pages...)
			w.wantSnapshot(h.volume("checkpoint", volume, "--firecracker", f.socket), files{"memory": f.memory, "state": f.devices})
		}
		f.wantKinds(w, "Full", "Full")
	}
	h.create("first", map[string]int64{"memory": mib})
	bootAndSave("first", 1, 10, 11, 12)
	h.KillServer()
	bootAndSave("first", 1, 20, 21)
	h.open("second", h.volume("checkpoint", "first", "--no-vm"))
	bootAndSave("second", 1, 2, 3)

	h.create("written", map[string]int64{"memory": mib})
	w.writeAt(h.Path("written", "memory.diff"), make([]byte, mib), noise(mib), 0)
	bootAndSave("written", 1, 2, 3)
}

// If Firecracker's owner resumes the VM before the freeze, its disk may be newer than its memory.
func TestAFirecrackerThatIsResumedDuringItsCaptureIsRefused(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"memory": mib, "disk": mib, "log": 0})
	f := w.startFirecracker(filepath.Dir(h.State), make([]byte, mib))
	h.attach("vm", f)
	disk := make([]byte, mib)
	f.run(1, 2)
	f.change(func() { f.afterSync = func() { w.writeAt(h.Path("vm", "disk"), disk, noise(page), 0) } })
	h.wantRefusal(1, "disk was written after", "checkpoint", "vm", "--firecracker", f.socket)

	// A guest changes its persistent memory through a shared mapping.
	mapped := w.mapShared(h.Path("vm", "disk"))
	copy(disk, noise(page))
	stored := slices.Clone(disk)
	f.change(func() { f.afterSync = func() { copy(mapped, stored) } })
	h.wantRefusal(1, "disk was written after", "checkpoint", "vm", "--firecracker", f.socket)

	// Firecracker itself may write to its log at that moment.
	log := []byte("the snapshot is made")
	f.run(3, 4)
	f.change(func() { f.afterSync = func() { w.writeAt(h.Path("vm", "log"), log, log, 0) } })
	w.wantSnapshot(h.volume("checkpoint", "vm", "--firecracker", f.socket), files{"memory": f.memory, "state": f.devices, "disk": disk, "log": log})

	f.change(func() { f.afterSync = nil })
	h.wantRefusal(2, "pause it", "checkpoint", "vm", "--firecracker", f.socket, "--last")
	f.change(func() { f.state = "Paused" })
	h.volume("checkpoint", "vm", "--firecracker", f.socket, "--last")
}

// Nothing shows whether a Firecracker has booted, or was loaded from a file outside the volume. In
// the second case its first diff lacks all the pages that it was loaded with.
func TestAFirecrackerThatWasLoadedElsewhereIsSavedWhole(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"memory": mib})
	f := w.startFirecracker(filepath.Dir(h.State), noise(mib))
	h.attach("vm", f)
	f.run(1, 2, 3)
	w.wantSnapshot(h.volume("checkpoint", "vm", "--firecracker", f.socket), files{"memory": f.memory, "state": f.devices})
}

// What somebody else writes to memory.diff is not the VM's memory, so its checkpoint must not have it.
func TestAFirecrackerGetsNoMemoryThatAnotherProcessWrote(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.open("vm", w.push(files{"memory": noise(mib)}))
	f := w.loadFirecracker(filepath.Dir(h.State), h.Path("vm", "memory"))
	h.attach("vm", f)
	checkpoint := func() {
		t.Helper()
		f.run(1, 2, 3)
		w.wantSnapshot(h.volume("checkpoint", "vm", "--firecracker", f.socket), files{"memory": f.memory, "state": f.devices})
	}
	checkpoint()
	w.writeAt(h.Path("vm", "memory.diff"), make([]byte, mib), noise(page), 100*page)
	h.KillServer()
	checkpoint()
	h.KillServer()
	checkpoint()
	f.wantKinds(w, "Diff", "Full", "Diff")
}

// Another process writes to the memory diff while the agent is saving the VM. Neither that checkpoint nor a later one may have its bytes.
func TestAFirecrackerGetsNoMemoryThatIsWrittenDuringItsCapture(t *testing.T) {
	for name, set := range map[string]func(*fakeFirecracker, func()){
		"BeforeItsPages": func(f *fakeFirecracker, hook func()) { f.duringCreate = hook },
		"AfterItsSync":   func(f *fakeFirecracker, hook func()) { f.afterSync = hook },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			h := w.startHost()
			h.open("vm", w.push(files{"memory": noise(mib)}))
			f := w.loadFirecracker(filepath.Dir(h.State), h.Path("vm", "memory"))
			h.attach("vm", f)
			f.run(1, 2, 3)
			f.change(func() { set(f, h.intrudeOnMemory) })
			h.wantRefusal(1, "memory", "checkpoint", "vm", "--firecracker", f.socket)
			f.change(func() { set(f, nil) })
			for range 2 {
				w.wantSnapshot(h.volume("checkpoint", "vm", "--firecracker", f.socket), files{"memory": f.memory, "state": f.devices})
			}
			f.wantKinds(w, "Diff", "Full", "Diff")
		})
	}
}

// The VM has changed no page, so Firecracker writes none, and the other process is the only writer.
func TestAnIdleFirecrackerGetsNoMemoryThatIsWrittenDuringItsCapture(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.open("vm", w.push(files{"memory": noise(mib)}))
	f := w.loadFirecracker(filepath.Dir(h.State), h.Path("vm", "memory"))
	h.attach("vm", f)
	f.run(1, 2, 3)
	h.volume("checkpoint", "vm", "--firecracker", f.socket)
	f.change(func() { f.duringCreate = h.intrudeOnMemory })
	h.wantRefusal(1, "another process", "checkpoint", "vm", "--firecracker", f.socket)
	f.change(func() { f.duringCreate = nil })
	w.wantSnapshot(h.volume("checkpoint", "vm", "--firecracker", f.socket), files{"memory": f.memory, "state": f.devices})
}

// intrudeOnMemory has another process write a page of the memory diff of the volume vm.
func (h host) intrudeOnMemory() {
	dd := exec.Command("dd", "if=/dev/urandom", "of="+h.Path("vm", "memory.diff"), "bs=4096", "seek=100", "count=1", "conv=notrunc")
	if output, err := dd.CombinedOutput(); err != nil {
		h.w.Errorf("dd: %v: %s", err, output)
	}
}

// A checkpoint must have every drive that the guest can write.
func TestAFirecrackerWithADriveOutsideItsVolumeIsRefused(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"memory": mib, "root-drive": mib})
	f := w.startFirecracker(filepath.Dir(h.State), make([]byte, mib))
	h.attach("vm", f)
	outside := filepath.Join(t.TempDir(), "scratch-drive")
	for _, path := range []string{h.Path("vm", "root-drive"), outside} {
		drive, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
		w.check(err)
		defer drive.Close()
	}
	const root = `{"path_on_host": "root-drive", "is_read_only": false}`
	configure := func(format string, readOnly bool) {
		f.change(func() { f.config = fmt.Sprintf(format, root, outside, readOnly) })
	}
	for _, format := range []string{
		`{"drives": [%s, {"path_on_host": %q, "is_read_only": %t}]}`,
		`{"drives": [%s], "pmem": [{"path_on_host": %q, "read_only": %t}]}`,
	} {
		configure(format, false)
		h.wantRefusal(1, "is not a file of the volume", "checkpoint", "vm", "--firecracker", f.socket)
		configure(format, true)
		h.volume("checkpoint", "vm", "--firecracker", f.socket)
	}
}

// A drive that cannot be checked may be outside the volume.
func TestAFirecrackerWhoseDrivesCannotBeCheckedIsRefused(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	f := w.startFirecracker(filepath.Dir(h.State), make([]byte, mib))
	f.run(1, 2)
	h.create("vm", map[string]int64{"memory": mib})
	h.attach("vm", f)
	f.change(func() { f.config = "" })
	h.wantRefusal(1, "/vm/config", "checkpoint", "vm", "--firecracker", f.socket)

	f.change(func() { f.config = `{"drives": [{"path_on_host": "/elsewhere/disk", "is_read_only": false}]}` })
	contained := w.startContainedHost()
	contained.create("vm", map[string]int64{"memory": mib})
	contained.wantRefusal(1, "PID namespace", "checkpoint", "vm", "--firecracker", f.socket)
}

// startContainedHost starts an agent from which the test's processes are hidden.
func (w *world) startContainedHost() host {
	w.Helper()
	h := w.newHost()
	h.Command = slices.Concat([]string{needProgram(w.T, "unshare"), "--pid", "--fork", "--kill-child"}, h.Command)
	h.start()
	return h
}

// A link to a file outside must not pass for a file of the volume that the VMM has open for another purpose.
func TestALinkOutOfTheVolumeDoesNotPassForAnotherOpenFile(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"memory": mib, "vmm-log": 0})
	f := w.startFirecracker(filepath.Dir(h.State), make([]byte, mib))
	h.attach("vm", f)
	f.run(1, 2)
	dir := t.TempDir()
	for _, path := range []string{h.Path("vm", "vmm-log"), dir + "/scratch-drive"} {
		file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
		w.check(err)
		defer file.Close()
	}
	checkpoint := []string{"checkpoint", "vm", "--firecracker", f.socket}
	configure := func(link string) {
		f.change(func() { f.config = fmt.Sprintf(`{"drives": [{"path_on_host": %q}]}`, filepath.Join(dir, link)) })
	}
	w.check(os.Symlink("scratch-drive", dir+"/link"))
	w.check(os.Symlink(dir+"/link", dir+"/vmm-log"))
	for _, link := range []string{"link", "vmm-log", "removed-link"} {
		configure(link)
		h.wantRefusal(1, "is not a file of the volume", checkpoint...)
	}
	w.check(os.Symlink(h.Path("vm", "vmm-log"), dir+"/inside"))
	configure("inside")
	h.volume(checkpoint...)

	h.create("other", map[string]int64{"drive": mib})
	w.check(os.Symlink(h.Path("other", "drive"), dir+"/to-another-volume"))
	drive, err := os.OpenFile(dir+"/to-another-volume", os.O_RDWR, 0)
	w.check(err)
	defer drive.Close()
	configure("to-another-volume")
	h.wantRefusal(1, "is not a file of the volume", checkpoint...)
}

// A checkpoint into one volume takes the dirty pages that the next diff into another would need.
func TestAFirecrackerThatIsSavedInTwoVolumesIsWholeInBoth(t *testing.T) {
	w := newWorld(t, 1)
	content := files{"memory": noise(mib)}
	h := w.startHost()
	pushed := w.push(content)
	for _, name := range []string{"one", "two", "three"} {
		h.open(name, pushed)
	}
	f := w.loadFirecracker(filepath.Dir(h.State), h.Path("one", "memory"))
	checkpoint := func(volume string, pages ...int) {
		t.Helper()
		defer h.writeTo(volume).Close()
		f.run(pages...)
		w.wantSnapshot(h.volume("checkpoint", volume, "--firecracker", f.socket), files{"memory": f.memory, "state": f.devices})
	}
	checkpoint("one", 1, 2)
	checkpoint("two", 3, 4)
	checkpoint("one", 5, 6)
	h.close("one")
	h.close("two")
	h.KillServer()
	checkpoint("three", 7, 8)
	checkpoint("three", 9, 10)
	f.wantKinds(w, "Diff", "Diff", "Diff", "Diff", "Diff")
}

// snapshotElsewhere takes a snapshot as a Firecracker's owner might, which clears its record of dirty pages.
func (f *fakeFirecracker) snapshotElsewhere(w *world) {
	w.Helper()
	var err error
	f.change(func() { err = f.writeMemory(w.TempDir()+"/diff", false) })
	w.check(err)
}

// A snapshot that a Firecracker's owner takes elsewhere must cost the next checkpoint no page.
func TestAFirecrackerThatWasSnapshottedElsewhereIsSavedWhole(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	for name, kind := range map[string]string{"booted": "Full", "loaded": "Diff", "two-regions": "Diff", "ballooned": "Full"} {
		dir, err := os.MkdirTemp(filepath.Dir(h.State), "fc")
		w.check(err)
		h.open(name, w.push(files{"memory": noise(mib)}))
		h.writeTo(name)
		var f *fakeFirecracker
		if name == "booted" {
			f = w.startFirecracker(dir, make([]byte, mib))
		} else {
			f = w.loadFirecracker(dir, h.Path(name, "memory"))
		}
		switch name {
		case "two-regions": // the kernel splits the mapping here
			w.check(unix.Madvise(f.memory[:100*page], unix.MADV_DONTDUMP))
		case "ballooned":
			const anonymous = unix.MAP_FIXED | unix.MAP_ANONYMOUS | unix.MAP_PRIVATE
			_, err = unix.MmapPtr(-1, 0, unsafe.Pointer(&f.memory[200*page]), 10*page, unix.PROT_READ|unix.PROT_WRITE, anonymous)
			w.check(err)
		}
		for round := range 3 {
			f.run(1, 2, 10+round, 205)
			f.snapshotElsewhere(w)
			f.run(3, 4+round)
			w.wantSnapshot(h.volume("checkpoint", name, "--firecracker", f.socket), files{"memory": f.memory, "state": f.devices})
		}
		f.wantKinds(w, kind, kind, kind)
	}
}

// The owner's snapshot may also come during a checkpoint, and the owner may resume the VM too early.
func TestAFirecrackerWhoseDiffLacksAPageIsRefused(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.open("vm", w.push(files{"memory": noise(mib)}))
	f := w.loadFirecracker(filepath.Dir(h.State), h.Path("vm", "memory"))
	h.attach("vm", f)
	for _, number := range []int{2, 100} {
		f.run(1, 2)
		f.change(func() { f.duringCreate = nil })
		w.wantSnapshot(h.volume("checkpoint", "vm", "--firecracker", f.socket), files{"memory": f.memory, "state": f.devices})
		f.change(func() { f.duringCreate = func() { copy(f.memory[number*page:], noise(page)) } })
		h.wantRefusal(1, "differs from the VM's", "checkpoint", "vm", "--firecracker", f.socket)
		if !f.isRunning() {
			t.Fatal("the VM was left paused")
		}
	}
}

// A full snapshot reads all memory, so a VM must not be paused for one until the host has all of it.
func TestAFirecrackerIsNotPausedToWaitForTheStore(t *testing.T) {
	w := newWorld(t, 1)
	content := files{"memory": noise(mib)}
	h := w.startHost()
	h.openUnread("vm", w.push(content))
	f := w.startFirecracker(filepath.Dir(h.State), content["memory"])
	h.attach("vm", f)
	w.mapMemory(h.Path("vm", "memory"))
	w.writeAt(h.Path("vm", "memory.diff"), make([]byte, mib), noise(page), 0)
	f.run(1, 2)
	vmm := &api.CheckpointVolumeRequest_Firecracker{Firecracker: &api.Firecracker{Socket: f.socket}}
	_, err := h.CheckpointVolume(w.within(2*moment), &api.CheckpointVolumeRequest{Name: "vm", Vmm: vmm})
	w.wantError("a checkpoint without the store", err, api.Unavailable)
	f.wantKinds(w)
	w.refusing.Store(false)
	w.wantSnapshot(h.volume("checkpoint", "vm", "--firecracker", f.socket), files{"memory": f.memory, "state": f.devices})
}

// KVM may fault a page in for writing although the guest only reads it. The VM then has a copy of its own, which is in
// no diff. If that happens just before the pause, the VM must not stay paused until the store gives us that page.
func TestAFirecrackerIsNotKeptPausedByAPageThatNoDiffHas(t *testing.T) {
	w := newWorld(t, 1)
	content := files{"memory": noise(mib)}
	h := w.startHost()
	h.open("vm", w.push(content))
	f := w.loadFirecracker(filepath.Dir(h.State), h.Path("vm", "memory"))
	h.attach("vm", f)
	w.refusing.Store(true)
	h.KillServer()
	w.check(os.RemoveAll(filepath.Join(h.State, "cache")))
	h.KillServer()
	f.run(1, 2)
	paused := make(chan struct{})
	f.change(func() {
		f.beforePause = func() {
			copy(f.memory[200*page:], content["memory"][200*page:][:page])
			close(paused)
		}
	})
	var snapshot string
	checkpoint := w.begin("the checkpoint", func() ([]byte, error) {
		vmm := &api.CheckpointVolumeRequest_Firecracker{Firecracker: &api.Firecracker{Socket: f.socket}}
		reply, err := h.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: "vm", Vmm: vmm})
		snapshot = reply.GetSnapshot().GetId()
		return nil, err
	})
	select {
	case <-paused:
	case <-w.ctx.Done():
		t.Fatalf("the VM was not paused: %v", checkpoint.await())
	}
	w.eventually("the VM runs while the store is away", f.isRunning)
	w.refusing.Store(false)
	w.check(checkpoint.await())
	w.wantSnapshot(snapshot, files{"memory": f.memory, "state": f.devices})
}
