package agent_test

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A drivenQEMU is a qemu for which the test also plays the guest's drivers, through QEMU's protocol "qtest".
type drivenQEMU struct {
	*qemu
	qtest    *bufio.ReadWriter
	device   uint64 // the address of its one device's registers
	queue    uint64 // the number of the one queue that is used
	requests uint16 // how many that has been given
	address  int64  // of the guest's memory in QEMU
}

// These are the guest's addresses of the disk's queue, which takes one request at a time.
const (
	queueLength = 4
	queueAt     = 2 * mib
	availableAt = queueAt + 16*queueLength
	usedAt      = queueAt + page
	requestAt   = queueAt + 2*page
	// freeAt begins the memory that is neither the firmware's nor the queue's.
	freeAt = 3 * mib
)

// startDrivenQEMU gives the disk some more options, such as its cache's mode.
func (h host) startDrivenQEMU(volume, diskOptions string) *drivenQEMU {
	cmd, dir := h.qemuCommand(volume)
	*diskOption(cmd) += "," + diskOptions
	cmd.Args = append(cmd.Args, "-device", "virtio-blk-device,drive=disk")
	const blockDevice = 2
	return h.drive(cmd, dir, blockDevice, 0)
}

// drive starts a command from qemuCommand, and sets up one queue of its device of some kind.
func (h host) drive(cmd *exec.Cmd, dir string, kind, queue uint64) *drivenQEMU {
	cmd.Args = append(cmd.Args, "-global", "virtio-mmio.ioeventfd=off", "-qtest", "unix:"+dir+"/qtest,server=on,wait=off", "-qtest-log", os.DevNull)
	q := &drivenQEMU{qemu: h.launchQEMU(cmd, dir), queue: queue}
	q.awaitRunning()
	conn, err := net.Dial("unix", dir+"/qtest")
	h.w.check(err)
	h.w.Cleanup(func() { conn.Close() })
	q.qtest = bufio.NewReadWriter(bufio.NewReader(conn), bufio.NewWriter(conn))
	q.setUpDevice(kind)

	process, err := procfs.NewProc(cmd.Process.Pid)
	h.w.check(err)
	areas, err := process.ProcMaps()
	h.w.check(err)
	isMemory := func(area *procfs.ProcMap) bool { return strings.HasSuffix(area.Pathname, "/memory") }
	q.address = int64(areas[slices.IndexFunc(areas, isMemory)].StartAddr)
	return q
}

// ask returns the number in the answer to a command, if it has one.
func (q *drivenQEMU) ask(format string, arguments ...any) (number uint64) {
	q.w.Helper()
	fmt.Fprintf(q.qtest, format+"\n", arguments...)
	q.w.check(q.qtest.Flush())
	answer, err := q.qtest.ReadString('\n')
	q.w.check(err)
	rest, isOK := strings.CutPrefix(answer, "OK")
	if !isOK {
		q.w.Fatalf("QEMU has answered %q", answer)
	}
	_, _ = fmt.Sscan(rest, &number)
	return number
}

// setUpDevice follows the legacy interface of virtio over MMIO.
func (q *drivenQEMU) setUpDevice(kind uint64) {
	const firstSlot, slotBytes = 0xfeb00000, 512
	const deviceID, pageSize, chosen, length, alignment, queuePage, status, ready = 0x08, 0x28, 0x30, 0x38, 0x3c, 0x40, 0x70, 7
	q.device = firstSlot
	for q.ask("readl %d", q.device+deviceID) != kind {
		q.device += slotBytes
	}
	q.write(queueAt, make([]byte, 3*page))
	for _, set := range [][2]uint64{
		{pageSize, page}, {chosen, q.queue}, {length, queueLength}, {alignment, page}, {queuePage, queueAt / page}, {status, ready},
	} {
		q.ask("writel %d %d", q.device+set[0], set[1])
	}
}

func (q *drivenQEMU) write(address int, data []byte) {
	q.ask("write %d %d 0x%x", address, len(data), data)
}

// A descriptor is one buffer of a request.
type descriptor struct {
	Address     uint64
	Length      uint32
	Flags, Next uint16
}

// These are a descriptor's flags.
const hasNext, isWritten = 1, 2

// submit gives the device a request. The one before must have ended.
func (q *drivenQEMU) submit(request ...descriptor) {
	const notify = 0x50
	descriptors, err := binary.Append(nil, binary.LittleEndian, request)
	q.w.check(err)
	q.write(queueAt, descriptors)
	q.requests++
	q.ask("writew %d %d", availableAt+2, q.requests)
	q.ask("writel %d %d", q.device+notify, q.queue)
}

// beginRead asks the disk to read into the guest's memory.
func (q *drivenQEMU) beginRead(address, length, diskOffset int) {
	q.ask("writeq %d %d", requestAt+8, diskOffset/512)
	q.submit(
		descriptor{requestAt, 16, hasNext, 1},
		descriptor{uint64(address), uint32(length), hasNext | isWritten, 2},
		descriptor{requestAt + 16, 1, isWritten, 0})
}

// memory returns the guest's memory as the process has it now.
func (q *drivenQEMU) memory() []byte {
	file, err := os.Open(fmt.Sprintf("/proc/%d/mem", q.cmd.Process.Pid))
	q.w.check(err)
	defer file.Close()
	memory := make([]byte, qemuMemory)
	_, err = file.ReadAt(memory, q.address)
	q.w.check(err)
	return memory
}

// hasOwnPage reports whether the guest has written a page, or the kernel has pinned it in order to.
func (q *drivenQEMU) hasOwnPage(address int) bool {
	pagemap, err := os.Open(fmt.Sprintf("/proc/%d/pagemap", q.cmd.Process.Pid))
	q.w.check(err)
	defer pagemap.Close()
	var entry [8]byte
	_, err = pagemap.ReadAt(entry[:], (q.address+int64(address))/page*8)
	q.w.check(err)
	const present, file = 1 << 63, 1 << 61
	return binary.NativeEndian.Uint64(entry[:])&(present|file) == present
}

// evict sends some of the guest's memory to swap space, where the machine has some.
func (q *drivenQEMU) evict(address, length int) {
	process, err := unix.PidfdOpen(q.cmd.Process.Pid, 0)
	q.w.check(err)
	defer unix.Close(process)
	span := [2]int64{q.address + int64(address), int64(length)}
	_, _, errno := unix.Syscall6(unix.SYS_PROCESS_MADVISE, uintptr(process), uintptr(unsafe.Pointer(&span)), 1, unix.MADV_PAGEOUT, 0, 0)
	if errno != 0 {
		q.w.Fatal("process_madvise: ", errno)
	}
}

// expectStop returns a function that waits until the VM has next been stopped.
func (q *qemu) expectStop() (await func()) {
	events, err := net.Dial("unix", q.events)
	q.w.check(err)
	q.w.Cleanup(func() { events.Close() })
	q.w.check(events.SetDeadline(time.Now().Add(timeout)))
	_, err = events.Write([]byte(`{"execute": "qmp_capabilities"}`))
	q.w.check(err)
	lines := bufio.NewReader(events)
	awaitLine := func(with string) {
		for line := ""; !strings.Contains(line, with); {
			line, err = lines.ReadString('\n')
			q.w.check(err)
		}
	}
	awaitLine(`"return"`)
	return func() { awaitLine(`"STOP"`) }
}

// wantMemoryIn compares every page of a snapshot with the process. The firmware has gone on changing its
// busyBytes, so those must be as it leaves them at some one moment.
func (q *drivenQEMU) wantMemoryIn(snapshot string) {
	q.w.Helper()
	dir := q.w.TempDir()
	defer os.RemoveAll(dir)
	q.w.run("restore", snapshot, dir, "memory")
	saved, err := os.ReadFile(dir + "/memory")
	q.w.check(err)
	want := q.memory()
	// The firmware adds one to each of those bytes in turn, so the bytes that it has not reached yet are one behind.
	const stride = 0x1001
	var behind byte
	for turn := range busyBytes {
		at := turn * stride % busyBytes
		if saved[at] != saved[0] {
			behind = 1
		}
		want[at] = saved[0] - behind
	}
	q.w.wantBytes("the snapshot's memory", saved, want)
}
