package agent_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/vmm/qmp"
)

// relativeOf returns a snapshot that differs from another in some scattered pages of noise and of zeros, and its memory.
func (h host) relativeOf(snapshot string, memory []byte, from int) (string, []byte) {
	h.w.Helper()
	memory = slices.Clone(memory)
	h.open("editor", snapshot)
	defer h.close("editor")
	for i := range 20 {
		data := noise(page * (1 + rand.IntN(3)))
		if i%4 == 0 {
			clear(data)
		}
		h.w.writeAt(h.Path("editor", "memory.diff"), memory, data, from+page*rand.IntN((len(memory)-from-len(data))/page))
	}
	return h.volume("checkpoint", "editor", "--as-is"), memory
}

// basesOf returns how many bytes a process maps of each base, by its inode.
func (w *world) basesOf(pid int) map[uint64]int {
	w.Helper()
	process, err := procfs.NewProc(pid)
	w.check(err)
	areas, err := process.ProcMaps()
	w.check(err)
	bases := map[uint64]int{}
	for _, area := range areas {
		if strings.Contains(area.Pathname, ".tidemark.base-") {
			bases[area.Inode] += int(area.EndAddr - area.StartAddr)
		}
	}
	return bases
}

// wantBase requires that a process maps most of its memory from one base, and returns its inode.
func (w *world) wantBase(pid, memorySize int) uint64 {
	w.Helper()
	bases := w.basesOf(pid)
	for inode, size := range bases {
		if len(bases) == 1 && size > memorySize*3/4 {
			return inode
		}
	}
	w.Fatalf("process %d maps these bytes of bases: %v", pid, bases)
	return 0
}

// A qemuFamily is some relatives on one host, of which "vm" and "sibling" run.
type qemuFamily struct {
	h           host
	vm, sibling *drivenQEMU
	memories    map[*drivenQEMU][]byte
	snapshots   []string
}

func (w *world) startQEMUFamily(h host) qemuFamily {
	memory := noise(qemuMemory)
	clear(memory[:busyBytes])
	template := w.push(files{"memory": memory, "disk": noise(mib)})
	first, firstMemory := h.relativeOf(template, memory, freeAt)
	second, secondMemory := h.relativeOf(template, memory, freeAt)
	h.open("vm", first)
	h.open("sibling", second)
	f := qemuFamily{h: h, vm: h.startDrivenQEMU("vm", "cache=writeback"), sibling: h.startDrivenQEMU("sibling", "cache=writeback")}
	f.memories, f.snapshots = map[*drivenQEMU][]byte{f.vm: firstMemory, f.sibling: secondMemory}, []string{template, first, second}
	return f
}

func (f qemuFamily) wantMemoryOf(q *drivenQEMU) {
	f.h.w.Helper()
	f.h.w.wantBytes("a relative's memory", q.memory()[freeAt:], f.memories[q][freeAt:])
}

func TestRelativesShareWhatTheyHaveInheritedAndNothingElse(t *testing.T) {
	w := newWorld(t, 1)
	f := w.startQEMUFamily(w.startTrackingHost())
	if w.wantBase(f.vm.cmd.Process.Pid, qemuMemory) != w.wantBase(f.sibling.cmd.Process.Pid, qemuMemory) {
		t.Fatal("the relatives map different bases")
	}
	f.wantMemoryOf(f.vm)
	w.awaitRegistration(f.vm.cmd.Process.Pid)
	written := noise(4 * mib)
	f.vm.write(freeAt, written)
	copy(f.memories[f.vm][freeAt:], written)
	f.wantMemoryOf(f.sibling)
	f.vm.wantCopied(f.h, 4*mib)
	f.vm.wantCopied(f.h, 0)
	f.h.KillServer()
	f.vm.wantCopied(f.h, 4*mib)
	f.wantMemoryOf(f.vm)

	// A relative's QEMU is not this volume's, although it maps the same base.
	request := &api.CheckpointVolumeRequest{Name: "vm", Vmm: &api.CheckpointVolumeRequest_Qemu{Qemu: &api.Qemu{Socket: f.sibling.events}}}
	if _, err := f.h.CheckpointVolume(w.ctx, request); err == nil {
		t.Error("one volume was saved with the memory of another's VM")
	}
	bases, err := filepath.Glob(fmt.Sprintf("/proc/%d/map_files/*", f.vm.cmd.Process.Pid))
	w.check(err)
	for _, link := range bases {
		if path, _ := os.Readlink(link); strings.Contains(path, ".tidemark.base-") {
			_, err := os.Open(path)
			w.wantError("opening a base", err, os.ErrPermission)
		}
	}
}

func TestABaseOutlivesItsOtherRelativesAndTheServerAndKeepsNoHold(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startTrackingHost()
	holder := h.Status().Holder
	f := w.startQEMUFamily(h)
	w.wantBase(f.sibling.cmd.Process.Pid, qemuMemory)
	f.vm.kill()
	h.volume("close", "vm", "--discard")
	for _, snapshot := range f.snapshots {
		w.check(w.sdk.DeleteSnapshot(w.ctx, snapshot))
	}
	w.eventually("only the sibling's hold is left", func() bool { return w.holds(holder) == 1 })
	w.check(os.RemoveAll(filepath.Join(h.State, "cache")))
	h.KillServer()
	f.wantMemoryOf(f.sibling) // none of which has been read before

	f.sibling.kill()
	h.volume("close", "sibling", "--discard")
	w.eventually("the last hold is released", func() bool { return w.holds(holder) == 0 })
}

func TestTheForksOfACaptureShareNoPageThatItHasWrittenOrZeroed(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startTrackingHost()
	h.open("vm", w.pushQEMUFiles())
	parent := h.startDrivenQEMU("vm", "cache=writeback")
	parent.write(freeAt+mib, noise(3*page))
	parent.write(freeAt+2*mib, make([]byte, 16*page))
	w.refusingUploads.Store(true) // so the fork cannot be opened from a snapshot
	defer w.refusingUploads.Store(false)
	h.volume("fork", "vm", "child")
	child := h.startDrivenQEMU("child", "cache=writeback")
	w.wantBase(child.cmd.Process.Pid, qemuMemory)
	w.wantBytes("the fork's memory", child.memory()[freeAt:], parent.memory()[freeAt:])

	h.volume("fork", "vm", "a", "b", "c", "d")
	if bases := w.basesOf(h.startDrivenQEMU("a", "cache=writeback").cmd.Process.Pid); len(bases) > 0 {
		t.Errorf("one of four forks, which share their file already, maps %v", bases)
	}
}

func TestAVMMThatIsBeingRemappedOutlivesTheServer(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startTrackingHost()
	memory := noise(qemuMemory)
	clear(memory[:busyBytes])
	template := w.push(files{"memory": memory, "disk": noise(mib)})
	h.open("editor", template)
	for offset := freeAt; offset < qemuMemory; offset += 4 * page { // many runs take long
		w.writeAt(h.Path("editor", "memory.diff"), memory, noise(page), offset)
	}
	h.open("vm", h.volume("checkpoint", "editor", "--as-is"))
	cmd, dir := h.qemuCommand("vm")
	w.check(cmd.Start())
	defer (&qemu{cmd: cmd}).kill()
	var areas []byte
	for !bytes.Contains(areas, []byte(".tidemark.base-")) {
		areas, _ = os.ReadFile(fmt.Sprintf("/proc/%d/maps", cmd.Process.Pid)) // it may be starting another program
		w.check(w.ctx.Err())
	}
	h.KillServer()
	q := &qemu{w: w, cmd: cmd}
	w.eventually("QEMU's monitor answers", func() bool {
		q.Monitor, _ = qmp.Dial(w.ctx, dir+"/test")
		return q.Monitor != nil
	})
	defer q.Close()
	q.awaitRunning()
	w.wantBase(cmd.Process.Pid, qemuMemory*7/8)
	w.check(q.Run("pmemsave", qmp.Arguments{"val": freeAt, "size": qemuMemory - freeAt, "filename": dir + "/seen"}, nil))
	w.wantFile(dir+"/seen", memory[freeAt:])
}

func TestNoSharedMemoryLeavesAVMMAlone(t *testing.T) {
	w := newWorld(t, 1)
	f := w.startQEMUFamily(w.startHost("--no-shared-memory"))
	f.wantMemoryOf(f.vm)
	if bases := w.basesOf(f.vm.cmd.Process.Pid); len(bases) > 0 {
		t.Errorf("QEMU maps %v", bases)
	}
}

func TestAFirecrackerThatSharesItsMemoryIsCapturedWhole(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startTrackingHost()
	memory := noise(standInMemory)
	template := w.push(files{"memory": memory, "state": noise(100)})
	for _, name := range []string{"vm", "sibling", "cousin", "nephew"} {
		snapshot, _ := h.relativeOf(template, memory, 0)
		h.open(name, snapshot)
	}
	f := h.launchStandIn()
	resp, err := f.attach("vm", "")
	w.check(err)
	if !resp.Loaded || resp.Untracked != "" {
		t.Fatalf("attaching has answered %v", resp)
	}
	w.wantBase(f.pid, standInMemory)
	f.wantCostOfChanges()
	f.wantFullCapturesInDoubt()
	f.liveAtRandom()
}

func TestAProgramThatMapsNoBaseStillGetsItsWorkingSet(t *testing.T) {
	w := newWorld(t, 1)
	memory := noise(16 * mib)
	hot := []int{3 * mib, 9*mib + 5*page, 13 * mib}
	h := w.startHost(noFill)
	template := h.learn(w.push(files{"memory": memory, "state": noise(100)}), hot...)
	relative, changed := h.relativeOf(template, memory, 14*mib)
	cold := w.startHost(noFill)
	cold.open("template", template)
	vm := cold.resumeVM("vm", relative)
	vm.touch(6 * mib)
	w.eventually("the working set is in the program's own file", func() bool { return vm.isCached(hot...) })
	vm.want("the memory", changed)
}
