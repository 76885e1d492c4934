package agent_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/lab/knownbug"
)

// These writers take their writes for durable, although the kernel sends the agent no FSYNC.

// crashAfter returns a host that has rebooted after a write to the disk of its volume "vm".
func crashAfter(t *testing.T, write func(h host, model []byte)) (host, files) {
	w := newWorld(t, 1)
	h := w.startHost()
	content := files{"disk": noise(4 * page)}
	h.open("vm", w.push(content))
	write(h, content["disk"])
	h.KillAll()
	h.boot(recoveredCard)
	return h, content
}

func (h host) wantRecovered(content files) {
	h.w.wantError("a close", h.closeIfSaved("vm"), api.UnsavedWrites)
	h.w.wantSnapshot(h.volume("checkpoint", "vm", "--as-is"), content)
}

func TestWritesToADriveWithoutFlushesOutlastAReboot(t *testing.T) {
	h, content := crashAfter(t, func(h host, model []byte) {
		copy(model, "the guest")
		h.playFirecracker("vm", "use:disk")
	})
	h.wantRecovered(content)
}

func TestAnAsynchronousWriteWithDsyncOutlastsAReboot(t *testing.T) {
	h, content := crashAfter(t, func(h host, model []byte) {
		copy(model, noise(page))
		disk, err := os.OpenFile(h.Path("vm", "disk"), os.O_WRONLY|unix.O_DIRECT|unix.O_DSYNC, 0)
		h.w.check(err)
		defer disk.Close()
		h.w.writeAsynchronously(disk, model[:page])
	})
	h.wantRecovered(content)
}

// writeAsynchronously writes to the start of a file with io_submit, and waits for the result.
func (w *world) writeAsynchronously(file *os.File, data []byte) {
	memory, err := unix.Mmap(-1, 0, len(data)+page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	w.check(err)
	defer func() { w.check(unix.Munmap(memory)) }()
	copy(memory, data)
	// These are as in linux/aio_abi.h. They lie in the mapping, where the runtime does not move them.
	call := (*struct {
		context, list uintptr
		request       [8]uint64
		event         [4]int64
	})(unsafe.Pointer(&memory[len(data)]))
	const pwrite = 1
	call.request = [8]uint64{2: pwrite | uint64(file.Fd())<<32, 3: uint64(uintptr(unsafe.Pointer(&memory[0]))), 4: uint64(len(data))}
	call.list = uintptr(unsafe.Pointer(&call.request))
	_, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&call.context)), 0)
	if errno == 0 {
		defer unix.Syscall(unix.SYS_IO_DESTROY, call.context, 0, 0)
		_, _, errno = unix.Syscall(unix.SYS_IO_SUBMIT, call.context, 1, uintptr(unsafe.Pointer(&call.list)))
	}
	for waits := errno == 0; waits; waits = errno == unix.EINTR {
		_, _, errno = unix.Syscall6(unix.SYS_IO_GETEVENTS, call.context, 1, 1, uintptr(unsafe.Pointer(&call.event)), 0, 0)
	}
	if written := call.event[2]; errno != 0 || written != int64(len(data)) {
		w.Fatalf("the asynchronous write gave %d, %v", written, errno)
	}
}

func writeAndSyncTheMount(h host, model []byte) {
	copy(model, noise(page))
	disk, err := os.OpenFile(h.Path("vm", "disk"), os.O_WRONLY, 0)
	h.w.check(err)
	_, err = disk.Write(model[:page])
	h.w.check(errors.Join(err, unix.Syncfs(int(disk.Fd())), disk.Close()))
}

func TestAVolumeThatARebootHasRobbedOfWritesIsNotClosedAsIfSaved(t *testing.T) {
	h, _ := crashAfter(t, writeAndSyncTheMount)
	h.w.wantError("a close", h.closeIfSaved("vm"), api.UnsavedWrites)
	h.close("vm")
}

func TestASyncOfTheWholeMountKeepsItsWrites(t *testing.T) {
	bug := knownbug.Open(t, "syncfs-of-volumes")
	h, content := crashAfter(t, writeAndSyncTheMount)
	if problem := h.listed("vm").GetError(); !strings.Contains(problem, "save them") {
		bug.Errorf("the reboot has dropped a write that came before a successful syncfs: %s", problem)
		return
	}
	h.wantRecovered(content)
}

func TestWritesThatNobodySyncsOutlastARebootAfterAWhile(t *testing.T) {
	h, content := crashAfter(t, func(h host, model []byte) {
		writeAndSyncTheMount(h, model)
		h.w.eventually("the agent has synced the volume", func() bool {
			logs, _ := filepath.Glob(filepath.Join(h.State, "volumes", "*", "*", "flushed"))
			return len(logs) > 0
		})
	})
	h.wantRecovered(content)
}
