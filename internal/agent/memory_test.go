package agent_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// asQEMU tries to change a file through the writable descriptor that only QEMU gets.
const asQEMU = `
import ctypes, errno, os, sys
fd = os.open(sys.argv[1], os.O_RDWR)
def punch():
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.fallocate(fd, 3, ctypes.c_long(0), ctypes.c_long(1 << 20)):
        raise OSError(ctypes.get_errno(), "")
for change in punch, lambda: os.ftruncate(fd, 4096), lambda: os.posix_fallocate(fd, 0, 1 << 30), lambda: os.pwrite(fd, b"x", 1 << 30):
    try:
        change()
        print("changed")
    except OSError as e:
        print(errno.errorcode[e.errno])
`

func TestMappedMemoryNeverChanges(t *testing.T) {
	w := newWorld(t, 1)
	memory := noise(2 * mib)
	snapshot := w.push(files{"memory": memory})
	h := w.startHost()
	h.open("a", snapshot)
	h.open("b", snapshot)
	path := h.Path("a", "memory")
	fork := w.mapMemory(h.Path("b", "memory"))
	fork.want("the fork's memory", memory)
	guest := slices.Clone(memory)
	copy(fork.pages[mib:], "the guest's own write")
	copy(guest[mib:], "the guest's own write")

	for _, flags := range []int{os.O_WRONLY, os.O_RDWR, os.O_RDONLY | os.O_TRUNC} {
		_, err := os.OpenFile(path, flags, 0)
		w.wantError(fmt.Sprintf("opening with flags %#x", flags), err, syscall.EROFS)
	}
	w.wantError("truncating", os.Truncate(path, page), syscall.EROFS)
	w.wantError("removing", os.Remove(path), syscall.EPERM)

	standIn := filepath.Join(t.TempDir(), "qemu-system-stand-in")
	w.check(exec.Command(needProgram(t, "python3"), "-c", "import shutil, sys; shutil.copy(sys.executable, sys.argv[1])", standIn).Run())
	output, err := exec.Command(standIn, "-c", asQEMU, path, "mem-path").CombinedOutput()
	if err != nil || string(output) != strings.Repeat("EROFS\n", 4) {
		t.Fatalf("changes through a writable descriptor were not all refused: %v\n%s", err, output)
	}

	// Neither the volume's own diff and checkpoint, nor a new server, may reach the mapping.
	w.writeAt(path+".diff", slices.Clone(memory), noise(2*mib), 0)
	h.checkpoint("a")
	h.close("b")
	h.KillServer()
	var stat unix.Statx_t
	w.check(unix.Statx(int(fork.file.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_SIZE, &stat))
	if stat.Size != uint64(len(memory)) {
		t.Fatalf("the memory file now has %d bytes", stat.Size)
	}
	fork.want("the fork's memory", guest)
	w.check(fork.evict())
	w.wantFile(path, memory)
}

func TestQEMUMayMapMemoryOnlyPrivately(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"memory": 16 * mib})
	for share, allowed := range map[string]bool{"": true, ",share=off": true, ",share=on": false, ",share": false} {
		qemu := exec.CommandContext(w.ctx, needProgram(t, "qemu-system-x86_64"), "-machine", "none", "-display", "none", "-monitor", "stdio",
			"-object", "memory-backend-file,id=ram,size=16M,mem-path="+h.Path("vm", "memory")+share)
		qemu.Stdin = strings.NewReader("quit\n")
		output, err := qemu.CombinedOutput()
		if allowed && err != nil || !allowed && !strings.Contains(string(output), "Read-only file system") {
			t.Errorf("with %q: %v\n%s", share, err, output)
		}
	}
	output, _ := exec.Command(needProgram(t, "qemu-io"), "-f", "raw", "-c", "write 0 4k", h.Path("vm", "memory")).CombinedOutput()
	if !strings.Contains(string(output), "Read-only file system") {
		t.Errorf("qemu-io was not refused: %s", output)
	}
}

func TestForksShareOneMemoryFile(t *testing.T) {
	w := newWorld(t, 1)
	memory := noise(mib)
	snapshot := w.push(files{"memory": memory})
	h := w.startHost()
	h.open("a", snapshot)
	w.mapMemory(h.Path("a", "memory")).want("the first fork's memory", memory)
	h.KillServer()
	h.open("b", snapshot)
	resident := make([]byte, mib/page)
	second := w.mapMemory(h.Path("b", "memory"))
	w.check(mincore(second.pages, resident))
	if slices.Contains(resident, 0) {
		t.Fatal("the second fork does not have the pages that the first one read")
	}
}

func TestMappedMemoryKeepsItsChain(t *testing.T) {
	w := newWorld(t, 1)
	memory := noise(2 * mib)
	snapshot := w.push(files{"memory": memory})
	h := w.startHost()
	holder := h.Status().Holder
	h.open("vm", snapshot)
	vm := w.mapMemory(h.Path("vm", "memory"))
	w.check(vm.file.Close()) // a mapping alone must be enough

	// The volume replaces every page, so its own chain no longer needs the first layer.
	w.writeAt(h.Path("vm", "memory.diff"), slices.Clone(memory), noise(2*mib), 0)
	later := h.checkpoint("vm")
	w.check(w.sdk.DeleteSnapshot(w.ctx, snapshot))
	w.check(w.sdk.DeleteSnapshot(w.ctx, later))
	h.close("vm")
	h.KillServer()
	w.eventually("only the mapping's hold is left", func() bool { return w.holds(holder) <= 1 })
	w.check(os.RemoveAll(filepath.Join(h.State, "cache")))
	h.KillServer()
	if w.holds(holder) != 1 {
		t.Fatal("the mapped memory file has lost its hold")
	}
	vm.want("the mapped memory", memory)

	vm.unmap()
	w.eventually("the last hold is released", func() bool { return w.holds(holder) == 0 })
}

func TestReadsWaitThroughAnOutageAndKills(t *testing.T) {
	w := newWorld(t, 1)
	content := files{"memory": noise(8 * mib), "disk": noise(2 * mib)}
	snapshot := w.push(content)
	h := w.startHost()
	h.needResend()
	h.create("other", map[string]int64{"memory": mib})
	h.openUnread("vm", snapshot)
	memory, disk := h.beginReads("vm")

	// More faults stall than the kernel allows by default, and no other volume may notice.
	stalled := w.mapMemory(h.Path("vm", "memory"))
	w.begin("asking for 512 pages", func() (_ []byte, err error) {
		for offset := 4 * mib; offset < 8*mib && err == nil; offset += 2 * page {
			err = unix.Fadvise(int(stalled.file.Fd()), int64(offset), page, unix.FADV_WILLNEED)
		}
		return nil, err
	}).want(nil)
	other := w.mapMemory(h.Path("other", "memory"))
	w.begin("a read of another volume", func() ([]byte, error) { return other.read(0, mib) }).want(make([]byte, mib))

	for range 3 {
		memory.wantWaiting()
		h.KillServer()
	}
	disk.wantWaiting()
	w.refusing.Store(false)
	memory.want(content["memory"])
	disk.want(content["disk"])
}

// openUnread opens a volume, and then leaves the store refusing and the host with
// none of the volume's bytes, whatever the agent has fetched ahead.
func (h host) openUnread(name, snapshot string) {
	h.w.Helper()
	h.open(name, snapshot)
	h.w.refusing.Store(true)
	h.KillServer()
	h.w.check(os.RemoveAll(filepath.Join(h.State, "cache")))
	h.KillServer()
	m := h.w.mapMemory(h.Path(name, "memory"))
	h.w.check(m.evict())
	m.unmap()
}

func TestAWaitingProcessCanBeKilled(t *testing.T) {
	w := newWorld(t, 1)
	snapshot := w.push(files{"memory": noise(mib), "disk": noise(mib)})
	h := w.startHost()
	h.openUnread("vm", snapshot)
	for _, name := range []string{"memory", "disk"} {
		r := w.startReader(name, "dd", "if="+h.Path("vm", name), "of=/dev/null", "iflag=direct", "bs=4k")
		r.exit.wantWaiting()
		w.check(r.process.Signal(syscall.SIGUSR1)) // dd handles it, as a VMM handles its own signals
		r.exit.wantWaiting()
		r.kill()
	}
}

// A reader is a process that reads a whole file.
type reader struct {
	process *os.Process
	exit    *pending
}

func (w *world) startReader(name, program string, args ...string) reader {
	w.Helper()
	cmd := exec.Command(needProgram(w.T, program), args...)
	w.check(cmd.Start())
	return reader{cmd.Process, w.begin("the reader of "+name, func() ([]byte, error) { return nil, cmd.Wait() })}
}

func (r reader) kill() {
	r.exit.w.Helper()
	r.exit.w.check(r.process.Kill())
	_ = r.exit.await() // it says that it was killed
}
