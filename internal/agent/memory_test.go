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

// asQEMU is what a guest tries once it runs code in its QEMU, which has the memory file open and
// the volume's directory as its descriptor 3. Each attempt must fail, or change only its own pages.
const asQEMU = `
import ctypes, errno, mmap, os
os.fchdir(3)
libc = ctypes.CDLL(None, use_errno=True)
def punch(fd):
    if libc.fallocate(fd, 3, ctypes.c_long(0), ctypes.c_long(1 << 20)):
        raise OSError(ctypes.get_errno(), "")
def store(fd):
    mmap.mmap(fd, 0, mmap.MAP_SHARED)[8200:8208] = b"attacker"
def protect(fd):
    libc.mmap.restype = ctypes.c_void_p
    address = libc.mmap(None, ctypes.c_size_t(1 << 20), mmap.PROT_READ, mmap.MAP_SHARED, fd, ctypes.c_long(0))
    if libc.mprotect(ctypes.c_void_p(address), ctypes.c_size_t(1 << 20), mmap.PROT_READ | mmap.PROT_WRITE):
        raise OSError(ctypes.get_errno(), "")
readable = os.open("memory", os.O_RDONLY)
for path, flags in ("memory", os.O_RDONLY), ("memory", os.O_RDWR), ("memory", 3), ("/proc/self/fd/%d" % readable, os.O_RDWR):
    for change in (punch, store, protect, lambda fd: os.ftruncate(fd, 4096), lambda fd: os.posix_fallocate(fd, 0, 1 << 30),
            lambda fd: os.pwrite(fd, b"attacker", 8200), lambda fd: os.pwrite(fd, b"x", 1 << 30)):
        try:
            change(os.open(path, flags))
            print("changed")
        except OSError as e:
            print("refused" if flags == os.O_RDONLY or e.errno == errno.EROFS else e)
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

	// A program's name and arguments prove nothing.
	outer := filepath.Dir(h.Mount)
	w.check(os.Chmod(outer, 0o755))
	standIn := filepath.Join(outer, "qemu-system-stand-in")
	w.check(exec.Command(needProgram(t, "python3"), "-c", "import shutil, sys; shutil.copy(sys.executable, sys.argv[1])", standIn).Run())
	own, err := os.Open(h.Path("a", ""))
	w.check(err)
	defer own.Close()
	users := []*syscall.Credential{nil}
	if os.Chown(standIn, 4321, 4321) == nil { // a user namespace may have no other user
		users = append(users, &syscall.Credential{Uid: 4321, Gid: 4321})
	}
	for _, user := range users {
		attacker := exec.Command(standIn, "-c", asQEMU, "mem-path")
		attacker.ExtraFiles = []*os.File{own}
		attacker.SysProcAttr = &syscall.SysProcAttr{Credential: user}
		output, err := attacker.CombinedOutput()
		if err != nil || string(output) != strings.Repeat("refused\n", 4*7) {
			t.Fatalf("the changes were not all refused: %v\n%s", err, output)
		}
		fork.want("the fork's memory", guest)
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

// Not even a real QEMU gets a writable descriptor, since its guest may take it over.
func TestQEMUCannotOpenMemoryForWriting(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"memory": 16 * mib})
	for _, share := range []string{"", ",share=off", ",share=on", ",share"} {
		qemu := exec.CommandContext(w.ctx, needProgram(t, "qemu-system-x86_64"), "-machine", "none", "-display", "none", "-monitor", "stdio",
			"-object", "memory-backend-file,id=ram,size=16M,mem-path="+h.Path("vm", "memory")+share)
		qemu.Stdin = strings.NewReader("quit\n")
		output, err := qemu.CombinedOutput()
		if err == nil || !strings.Contains(string(output), "Read-only file system") {
			t.Errorf("with %q: %v\n%s", share, err, output)
		}
	}
	output, _ := exec.Command(needProgram(t, "qemu-io"), "-f", "raw", "-c", "write 0 4k", h.Path("vm", "memory")).CombinedOutput()
	if !strings.Contains(string(output), "Read-only file system") {
		t.Errorf("qemu-io was not refused: %s", output)
	}
}

// `volume qemu` runs any QEMU on a read-only descriptor, so its start costs other forks no page.
func TestQEMUSharesItsMemoryAndCannotChangeIt(t *testing.T) {
	w := newWorld(t, 1)
	memory := noise(qemuMemory)
	snapshot := w.push(files{"memory": memory, "disk": noise(mib)})
	h := w.startHost()
	h.open("vm", snapshot)
	h.open("neighbour", snapshot)
	neighbour := w.mapMemory(h.Path("neighbour", "memory"))
	neighbour.want("the neighbour's memory", memory)

	q := h.startQEMU("vm")
	resident := make([]byte, qemuMemory/page)
	w.check(mincore(neighbour.pages, resident))
	if slices.Contains(resident, 0) {
		t.Error("QEMU's start has dropped pages that it shares")
	}
	process := fmt.Sprint("/proc/", q.cmd.Process.Pid)
	descriptors, err := filepath.Glob(process + "/fd/*")
	w.check(err)
	var modes []os.FileMode
	for _, descriptor := range descriptors {
		if target, _ := os.Readlink(descriptor); filepath.Base(target) == "memory" {
			link, err := os.Lstat(descriptor)
			w.check(err)
			modes = append(modes, link.Mode()&0o600)
		}
	}
	if !slices.Equal(modes, []os.FileMode{0o400}) {
		t.Errorf("QEMU's descriptors of its memory have the modes %v", modes)
	}
	q.wantCheckpoint(h, "vm")
	neighbour.want("the neighbour's memory", memory)

	// Nothing that was started for QEMU outlives it.
	isHelped := func() bool {
		commands, _ := filepath.Glob("/proc/*/cmdline")
		return slices.ContainsFunc(commands, func(path string) bool {
			command, _ := os.ReadFile(path)
			return strings.Contains(string(command), h.Path("vm", "memory"))
		})
	}
	q.kill()
	w.eventually("the opener has exited", func() bool { return !isHelped() })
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
