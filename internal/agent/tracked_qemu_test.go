package agent_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/vmm/tracktest"
)

var trackedLaps = flag.Int("tracked-laps", 1, "how often each fault occurs in the random life of a tracked VM; give a long run a -duration too")

func (w *world) newTrackingHost(flags ...string) host {
	w.Helper()
	tracktest.Need(w)
	return w.newHost(flags...)
}

func (w *world) startTrackingHost() host {
	w.Helper()
	h := w.newTrackingHost()
	h.start()
	h.needResend()
	return h
}

// pushQEMUFiles returns a snapshot from which a drivenQEMU boots.
func (w *world) pushQEMUFiles() string {
	memory := noise(qemuMemory)
	clear(memory[:busyBytes])
	return w.push(files{"memory": memory, "disk": noise(mib)})
}

// wantCopied takes a checkpoint, and requires that it is right and has copied about so many bytes.
func (q *drivenQEMU) wantCopied(h host, want int64) {
	q.w.Helper()
	resp, err := h.CheckpointVolume(h.w.ctx, &api.CheckpointVolumeRequest{Name: "vm"})
	q.w.check(err)
	q.wantMemoryIn(resp.Snapshot.Id)
	// The firmware's pages may be copied in each round.
	if got := resp.DirtyMemoryBytes; got < want || got > want+mib/2 {
		q.w.Fatalf("the checkpoint copied %d bytes of memory, and not about %d", got, want)
	}
}

func TestATrackedQEMUCostsWhatHasChanged(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startTrackingHost()
	h.open("vm", w.pushQEMUFiles())
	q := h.startDrivenQEMU("vm", "cache=writeback")
	w.awaitRegistration(q.cmd.Process.Pid)
	q.write(freeAt, noise(4*mib))
	q.wantCopied(h, 4*mib)
	q.wantCopied(h, 0)
	q.write(freeAt+mib, noise(mib))
	h.wantRefusal(2, "pause it", "checkpoint", "vm", "--last")
	q.wantCopied(h, mib)

	// After each doubt, one capture takes all that the VM has written.
	h.KillServer()
	q.wantCopied(h, 4*mib)
	h.intrudeOnMemory()
	q.wantCopied(h, 4*mib)
	q.wantCopied(h, 0)

	// The next VM begins with the mapped file again.
	q.kill()
	h.volume("checkpoint", "vm", "--no-vm")
	h.startDrivenQEMU("vm", "cache=writeback").wantCopied(h, 0)
}

// holdMappings starts a read of a VMM's page, which waits for the refusing store with the VMM's lock on its mappings.
// The page must lie beyond the offset coldFrom of the memory file.
func (h host) holdMappings(pid int, address, coldFrom int64) (reader *exec.Cmd) {
	w := h.w
	memory, err := os.Open(h.Path("vm", "memory"))
	w.check(err)
	w.check(errors.Join(unix.Fadvise(int(memory.Fd()), coldFrom, 0, unix.FADV_DONTNEED), memory.Close()))
	// The kernel keeps the lock throughout a read of this kind.
	reader = exec.Command("dd", fmt.Sprintf("if=/proc/%d/mem", pid), "bs=4096", "count=1", fmt.Sprint("skip=", address/page))
	w.check(reader.Start())
	w.Cleanup(func() {
		w.refusing.Store(false)
		if w.Failed() {
			_ = unix.Unmount(h.Mount, unix.MNT_FORCE) // the VMM cannot even be killed before that
		}
	})
	w.eventually("the read waits for the store", func() bool {
		stack, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stack", reader.Process.Pid))
		return strings.Contains(string(stack), "access_remote_vm")
	})
	return reader
}

// A fault can wait for the store while it holds QEMU's lock on its mappings. Closing a userfaultfd needs that lock.
func TestAServerIsReplacedWhileItsTrackedQEMUWaitsForTheStore(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startTrackingHost()
	h.open("vm", w.pushQEMUFiles())
	q := h.startDrivenQEMU("vm", "cache=writeback")
	w.refusing.Store(true)
	h.KillServer()
	w.check(os.RemoveAll(h.State + "/cache"))
	h.KillServer()
	awaitStop := q.expectStop()
	caller, leave := context.WithCancel(w.ctx)
	defer leave()
	go func() { _, _ = h.CheckpointVolume(caller, &api.CheckpointVolumeRequest{Name: "vm"}) }()
	awaitStop()
	q.awaitRunning()

	const last = qemuMemory - page
	reader := h.holdMappings(q.cmd.Process.Pid, q.address+last, qemuMemory/2)
	leave()
	h.KillServer()
	w.refusing.Store(false)
	w.check(reader.Wait())
	q.write(last, noise(page))
	q.wantMemoryIn(h.checkpoint("vm"))
}

// startLockedQEMU starts one whose memory is locked, and so is all written and cannot be tracked.
func (h host) startLockedQEMU(volume string) *qemu {
	cmd, dir := h.qemuCommand(volume)
	cmd.Args = append(cmd.Args, "-overcommit", "mem-lock=on")
	cmd.Args[slices.Index(cmd.Args, "tcg")] += ",tb-size=8" // all of that is locked too
	q := h.launchQEMU(cmd, dir)
	q.awaitRunning()
	return q
}

func TestAQEMUThatCannotBeTrackedIsCapturedInFull(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startTrackingHost()
	h.create("vm", map[string]int64{"memory": qemuMemory, "disk": mib})
	q := h.startLockedQEMU("vm")
	q.wantCheckpoint(h, "vm")
	if !h.hasLogged("pinned or locked memory") {
		t.Error("the agent has not said why it took a full capture")
	}
}

func (h host) hasLogged(words string) bool {
	log, err := os.ReadFile(h.Log)
	h.w.check(err)
	return strings.Contains(string(log), words)
}

// The read has pinned its pages before they are protected, and fills them only once the VM is being stopped.
func TestADirectReadThatOutlastsTheCopyIsCaptured(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startTrackingHost()
	h.open("vm", w.pushQEMUFiles())
	q := h.startDrivenQEMU("vm", "cache=none")
	q.memory() // so that only the disk has to wait for the store
	w.refusing.Store(true)
	h.KillServer()
	w.check(os.RemoveAll(h.State + "/cache"))
	h.KillServer()
	q.beginRead(freeAt, 4*page, mib/2)
	w.eventually("the read has pinned its pages", func() bool { return q.hasOwnPage(freeAt + 3*page) })
	awaitStop := q.expectStop()
	checkpoint := h.beginCheckpoint("vm")
	awaitStop()
	w.refusing.Store(false)
	w.check(checkpoint.await())
	q.wantMemoryIn(string(checkpoint.data))
}

// The capture fails after it has protected the pages, and before it has copied them.
func TestATrackedCaptureThatFailsLosesNoPage(t *testing.T) {
	w := newWorld(t, 1)
	h := w.newTrackingHost("--cache", t.TempDir()+"/cache")
	setFull := w.diskOfSize(h.State, 64*mib)
	h.start()
	h.open("vm", w.pushQEMUFiles())
	q := h.startDrivenQEMU("vm", "cache=writeback")
	q.write(freeAt, noise(6*mib))
	q.wantCopied(h, 6*mib)
	q.write(freeAt, noise(6*mib))

	// The first checkpoint's files are freed in the background.
	w.eventually("the disk is nearly empty", func() bool {
		var disk syscall.Statfs_t
		w.check(syscall.Statfs(h.State, &disk))
		return (disk.Blocks-disk.Bfree)*page < mib
	})
	setFull(true)
	filler, err := os.Stat(h.State + "/filler")
	w.check(err)
	w.check(os.Truncate(h.State+"/filler", filler.Size()-3*mib))
	w.eventually("a capture has filled the disk", func() bool {
		_, _ = h.CheckpointVolume(w.within(2*moment), &api.CheckpointVolumeRequest{Name: "vm"}) // the log says how it has ended
		return h.hasLogged("no space left")
	})
	setFull(false)
	q.wantMemoryIn(h.checkpoint("vm"))
}

// captureFaults are those that suit any VMM.
var captureFaults = []string{"nothing", "a restart", "a kill", "a new supervisor", "a failed upload", "an impatient caller", "another writer", "no VM"}

// checkpointDespite returns a snapshot that was taken during a fault, or after it.
func (h host) checkpointDespite(fault string, request *api.CheckpointVolumeRequest, random *rand.Rand) string {
	w := h.w
	soon := time.Duration(random.Int64N(int64(40 * time.Millisecond)))
	switch fault {
	case "a restart":
		h.KillServer()
	case "a kill":
		server := h.Status().ServerPid
		time.AfterFunc(soon, func() { _ = syscall.Kill(int(server), syscall.SIGKILL) })
		defer h.AwaitSuccessor(server)
	case "a new supervisor":
		server := h.Status().ServerPid
		h.KillSupervisor()
		h.Launch()
		h.AwaitSuccessor(server)
	case "a failed upload":
		store := w.cluster.Stores()[0]
		store.Freeze()
		_, _ = h.CheckpointVolume(w.within(moment), request) // it fails, unless nothing has changed
		store.Thaw()
	case "an impatient caller":
		_, _ = h.CheckpointVolume(w.within(soon), request) // it may fail at any step
	case "another writer":
		h.intrudeOnMemory()
	case "no VM":
		h.volume("checkpoint", "vm", "--no-vm")
	}
	resp, err := h.CheckpointVolume(w.ctx, request)
	w.check(err)
	return resp.Snapshot.Id
}

// inRandomOrder returns each fault once for each lap.
func inRandomOrder(faults []string, random *rand.Rand) (order []string) {
	for range *trackedLaps {
		for _, i := range random.Perm(len(faults)) {
			order = append(order, faults[i])
		}
	}
	return order
}

func TestRandomLifeOfATrackedQEMU(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startTrackingHost()
	h.open("vm", w.pushQEMUFiles())
	q := h.startDrivenQEMU("vm", "cache=none")
	random := rand.New(rand.NewPCG(*seed, 0))
	somewhere := func() (address, length int) {
		const longest = 64
		return freeAt + page*random.IntN((qemuMemory-freeAt)/page-longest), page * (1 + random.IntN(longest))
	}
	for _, fault := range inRandomOrder(captureFaults, random) {
		t.Log("a checkpoint with", fault)
		for range 1 + random.IntN(20) {
			address, length := somewhere()
			q.ask("memset %d %d %d", address+random.IntN(page), length-page+1, random.IntN(256))
			q.evict(somewhere())
		}
		address, length := somewhere()
		q.beginRead(address, length, page*random.IntN(128))
		q.wantMemoryIn(h.checkpointDespite(fault, &api.CheckpointVolumeRequest{Name: "vm"}, random))
		q.awaitRunning()
	}
	h.checkpoint("vm")
	q.wantCopied(h, 0)
}
