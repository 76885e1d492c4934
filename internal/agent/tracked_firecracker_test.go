package agent_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/vmm"
)

// A standInProcess is a standIn, as its owner sees it.
type standInProcess struct {
	h     host
	where *api.Firecracker
	pid   int
}

func (h host) launchStandIn(inherited ...*os.File) standInProcess {
	socket := fmt.Sprint(filepath.Dir(h.State), "/fc", rand.Uint32())
	cmd := exec.CommandContext(h.w.ctx, os.Args[0])
	cmd.Env = append(os.Environ(), standInVariable+"="+socket, "TIDEMARK_SHARE_MEMORY=1")
	cmd.Stderr = h.w.Output()
	cmd.ExtraFiles = inherited
	_, err := cmd.StdinPipe()
	h.w.check(err)
	h.w.check(cmd.Start())
	h.w.Cleanup(func() {
		_ = cmd.Process.Kill() // it may be gone already
		_ = cmd.Wait()
	})
	h.w.eventually("the stand-in listens", func() bool {
		conn, err := net.Dial("unix", socket)
		return err == nil && conn.Close() == nil
	})
	return standInProcess{h, &api.Firecracker{Socket: socket}, cmd.Process.Pid}
}

// runStandIn starts an attached VM on a new volume "vm", whose memory file has noise.
func (h host) runStandIn(boots bool) standInProcess {
	content := files{"memory": noise(standInMemory)}
	if !boots {
		content["state"] = noise(100)
	}
	h.open("vm", h.w.push(content))
	f := h.launchStandIn()
	resp, err := f.attach("vm", "")
	h.w.check(err)
	if resp.Loaded == boots || resp.Untracked != "" {
		h.w.Fatalf("attaching has answered %v", resp)
	}
	if boots {
		f.call("PUT", "/actions", struct{}{})
	}
	return f
}

func (f standInProcess) attach(volume, loadOptions string) (*api.AttachFirecrackerResponse, error) {
	return f.h.AttachFirecracker(f.h.w.ctx, &api.AttachFirecrackerRequest{Name: volume, Firecracker: f.where, LoadOptions: loadOptions})
}

func (f standInProcess) call(method, path string, body any) string {
	w := f.h.w
	w.Helper()
	encoded, err := json.Marshal(body)
	w.check(err)
	req, err := http.NewRequestWithContext(w.ctx, method, "http://localhost"+path, bytes.NewReader(encoded))
	w.check(err)
	dial := func(context.Context, string, string) (net.Conn, error) { return net.Dial("unix", f.where.Socket) }
	resp, err := (&http.Transport{DialContext: dial, DisableKeepAlives: true}).RoundTrip(req)
	w.check(err)
	defer resp.Body.Close()
	answer, err := io.ReadAll(resp.Body)
	if err != nil || resp.StatusCode != http.StatusOK {
		w.Fatalf("%s %s: %s, %v", method, path, answer, err)
	}
	return string(answer)
}

func (f standInProcess) order(o order) { f.call("PUT", "/test", o) }

func (f standInProcess) isRunning() bool { return strings.Contains(f.call("GET", "/", nil), "Running") }

func (f standInProcess) request() *api.CheckpointVolumeRequest {
	return &api.CheckpointVolumeRequest{Name: "vm", Vmm: &api.CheckpointVolumeRequest_Firecracker{Firecracker: f.where}}
}

// wantMemoryOfItsState compares every page of a snapshot with what the stand-in had when it saved its state.
func (w *world) wantMemoryOfItsState(snapshot string) {
	w.Helper()
	dir := w.TempDir()
	defer os.RemoveAll(dir)
	w.run("restore", snapshot, dir)
	memory, err := os.ReadFile(dir + "/memory")
	w.check(err)
	state, err := os.ReadFile(dir + "/state")
	w.check(err)
	sums := appendPageSums(nil, memory)
	w.wantBytes("the checksums of the snapshot's pages", sums, state[:len(sums)])
}

// untracked is what wantCopied expects if Firecracker is to write the memory itself.
const untracked = -1

// wantCopied takes a checkpoint, and requires that it is right and has copied so many of the guest's pages.
func (f standInProcess) wantCopied(want int64) {
	w := f.h.w
	w.Helper()
	resp, err := f.h.CheckpointVolume(w.ctx, f.request())
	w.check(err)
	w.wantMemoryOfItsState(resp.Snapshot.Id)
	// The page that the devices write is copied in the pause, and perhaps ahead of it too.
	least, most := want+1, want+2
	if want == untracked {
		least, most = 0, 0
	}
	if got := resp.DirtyMemoryBytes / page; got < least || got > most {
		w.Fatalf("the checkpoint copied %d pages, and not %d to %d", got, least, most)
	}
	if !f.isRunning() {
		w.Fatal("the VM was left paused")
	}
}

func TestATrackedFirecracker(t *testing.T) {
	for name, boots := range map[string]bool{"Loaded": false, "Booted": true} {
		t.Run(name, func(t *testing.T) {
			f := newWorld(t, 1).startTrackingHost().runStandIn(boots)
			f.wantCostOfChanges()
			f.wantFullCapturesInDoubt()
			f.liveAtRandom()
			f.order(order{Quirk: directDrive})
			f.wantCopied(untracked)
		})
	}
}

func (f standInProcess) wantCostOfChanges() {
	f.order(order{Write: [2]int{100, 300}})
	f.wantCopied(300)
	f.wantCopied(0)
	f.order(order{Write: [2]int{250, 10}, Balloon: [2]int{50, 100}})
	f.wantCopied(10)
	f.order(order{Write: [2]int{140, 10}})
	f.wantCopied(10)
}

func (f standInProcess) wantFullCapturesInDoubt() {
	const written = 260
	f.h.KillServer()
	f.wantCopied(written)
	f.h.intrudeOnMemory()
	f.wantCopied(written)
	for _, quirk := range []string{memoryFirst, wrongChecksum} {
		f.order(order{Write: [2]int{200, 10}, Quirk: quirk})
		f.wantCopied(untracked)
	}
	f.order(order{})
	f.wantCopied(written)
	f.wantCopied(0)
}

func (f standInProcess) liveAtRandom() {
	f.order(order{KeepBusy: true})
	random := rand.New(rand.NewPCG(*seed, 0))
	somewhere := func() [2]int { return [2]int{random.IntN(standInPages - 32), random.IntN(32)} }
	for _, fault := range inRandomOrder(captureFaults, random) {
		f.h.w.Log("a checkpoint with", fault)
		f.order(order{Write: somewhere(), Balloon: somewhere()})
		f.h.w.wantMemoryOfItsState(f.h.checkpointDespite(fault, f.request(), random))
		f.h.w.eventually("the VM runs", f.isRunning)
	}
}

func TestAttachingAFirecracker(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startTrackingHost()
	f := h.runStandIn(false)
	_, err := f.attach("vm", "")
	w.check(err) // a repeat does nothing
	snapshot := h.volume("checkpoint", "vm", "--firecracker", f.where.Socket)
	for _, name := range []string{"fork", "twin", "plain"} {
		h.open(name, snapshot)
	}
	_, err = f.attach("fork", "")
	w.wantError("a Firecracker that has a VM", err, api.InvalidArgument)

	second := h.launchStandIn()
	_, err = second.attach("vm", "")
	w.wantError("a volume that has changed", err, api.DoesNotFit)
	for _, options := range []string{"[]", `{"snapshot_path": "elsewhere"}`} {
		_, err = second.attach("fork", options)
		w.wantError("the load options "+options, err, api.InvalidArgument)
	}
	h.volume("firecracker", "fork", second.where.Socket, "--paused")
	if state := second.call("GET", "/", nil); !strings.Contains(state, "Paused") {
		t.Fatalf("the command has not loaded a paused VM: %s", state)
	}

	third := h.launchStandIn()
	_, err = third.attach("fork", "")
	w.wantError("a volume that has a Firecracker", err, api.AlreadyExists)
	third.order(order{Version: "1.18.99"})
	resp, err := third.attach("twin", "")
	w.check(err)
	if !resp.Loaded || !strings.Contains(resp.Untracked, "not been tested") {
		t.Errorf("a release that is not known got %v", resp)
	}
	w.wantMemoryOfItsState(h.volume("checkpoint", "twin", "--firecracker", third.where.Socket))

	byHand := h.launchStandIn()
	byHand.call("PUT", "/snapshot/load", loadRequest{Backend: map[string]string{"backend_path": h.Path("plain", "memory")}})
	byHand.order(order{Write: [2]int{10, 10}})
	h.volume("attach", "plain", "--firecracker", byHand.where.Socket) // Its state was not the volume's, and it has no drive.
	w.wantMemoryOfItsState(h.volume("checkpoint", "plain", "--firecracker", byHand.where.Socket))
}

// A server that died just after it had resumed the VM leaves an attachment to be repeated. Registering
// the VM's memory needs Firecracker's lock on its mappings, which a fault may hold by then.
func TestAServerIsReplacedWhileItAttachesAFirecrackerThatWaitsForTheStore(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startTrackingHost()
	f := h.runStandIn(false)
	notes, err := filepath.Glob(h.State + "/firecracker/*.attached")
	w.check(err)
	note, err := os.ReadFile(notes[0])
	w.check(err)
	var attachment struct{ Regions []vmm.Region }
	w.check(json.Unmarshal(note, &attachment))
	w.refusing.Store(true)
	h.KillServer()
	w.check(os.RemoveAll(h.State + "/cache"))
	h.KillServer()

	// The stand-in may need that lock to answer. The server reads its note after the last answer, so a pipe stops it there.
	w.check(errors.Join(os.Remove(notes[0]), unix.Mkfifo(notes[0], 0o600)))
	caller, leave := context.WithCancel(w.ctx)
	defer leave()
	go func() {
		_, _ = h.AttachFirecracker(caller, &api.AttachFirecrackerRequest{Name: "vm", Firecracker: f.where})
	}()
	var pipe *os.File
	w.eventually("the server reads its note", func() bool {
		pipe, err = os.OpenFile(notes[0], os.O_WRONLY|unix.O_NONBLOCK, 0)
		return err == nil
	})
	region := attachment.Regions[0]
	reader := h.holdMappings(f.pid, region.Address+region.Size/2, 0)
	note = bytes.Replace(note, []byte(`"IsLoaded":true`), []byte(`"IsLoaded":false`), 1)
	_, err = pipe.Write(note)
	w.check(errors.Join(err, os.Remove(notes[0]), os.WriteFile(notes[0], note, 0o600), pipe.Close()))
	w.eventually("the server waits for that lock", func() bool {
		stacks, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stack", h.Status().ServerPid))
		w.check(err)
		return slices.ContainsFunc(stacks, func(path string) bool {
			stack, _ := os.ReadFile(path) // the thread may have ended
			return bytes.Contains(stack, []byte("userfaultfd_"))
		})
	})
	leave()
	h.KillServer()
	w.refusing.Store(false)
	w.check(reader.Wait())
	_, err = f.attach("vm", "")
	w.check(err)
	f.wantCopied(0)
}
