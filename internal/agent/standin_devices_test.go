package agent_test

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"log"
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// busyPort is a quirk: two of three pauses come in the middle of an access to a port.
const busyPort = "its guest keeps reading a port"

// unfinishedPage begins with a 1 while a standIn has begun some I/O that its state would lack, and with a 0 afterwards.
const unfinishedPage = 5

// startProcessor starts a thread that has a processor's name, and wakes whenever the VM is resumed.
func (s *standIn) startProcessor() {
	wake := make([]int, 2)
	fd, err := unix.MemfdCreate("kvm-vcpu:0", 0)
	err = errors.Join(err, unix.Ftruncate(fd, page), unix.Pipe(wake))
	run, mapErr := unix.Mmap(fd, 0, page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err := errors.Join(err, mapErr); err != nil {
		log.Fatal(err)
	}
	named := make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		named <- os.WriteFile("/proc/thread-self/comm", []byte("fc_vcpu 0"), 0)
		for {
			_, _ = unix.Read(wake[0], make([]byte, 1)) // it only has to wake
		}
	}()
	if err := <-named; err != nil {
		log.Fatal(err)
	}
	pauses := 0
	s.afterPatch = func(was string) {
		const exitReason, exitIO, exitInterrupted = 8, 2, 10
		if s.state == "Running" {
			_, _ = unix.Write(wake[1], []byte{0})
		} else if was == "Running" && s.quirk == busyPort {
			pauses++
			run[exitReason], s.page(unfinishedPage)[0] = exitIO, 1
			if pauses%3 == 0 {
				run[exitReason], s.page(unfinishedPage)[0] = exitInterrupted, 0
			}
		}
	}
}

func (s *standIn) addDevices(o order) (err error) {
	var drives []map[string]string
	for _, path := range o.Drives {
		if _, err := unix.Open(path, unix.O_RDWR, 0); err != nil {
			return err
		}
		drives = append(drives, map[string]string{"path_on_host": path})
		config, _ := json.Marshal(map[string]any{"drives": drives})
		s.config = string(config)
	}
	if o.Undrained > 0 {
		s.page(unfinishedPage)[0] = 1
		s.ring, err = newRing(o.Undrained)
	}
	return err
}

// A ring is a real io_uring with one request.
type ring struct {
	collected *byte // the low byte of the head of its queue of completions
	undrained int
}

func newRing(undrained int) (*ring, error) {
	const submissionTail, completionHead = 44, 80 // where struct io_uring_params has their offsets
	var params [120]byte
	fd, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&params)), 0)
	if errno != 0 {
		return nil, errno
	}
	queues, err := unix.Mmap(int(fd), 0, page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	queues[binary.NativeEndian.Uint32(params[submissionTail:])]++ // an entry of zeros asks for nothing
	if _, _, errno := unix.Syscall6(unix.SYS_IO_URING_ENTER, fd, 1, 0, 0, 0, 0); errno != 0 {
		return nil, errno
	}
	return &ring{&queues[binary.NativeEndian.Uint32(params[completionHead:])], undrained}, nil
}

func (s *standIn) drain() {
	if s.ring == nil {
		return
	}
	if s.ring.undrained--; s.ring.undrained < 0 {
		*s.ring.collected, s.page(unfinishedPage)[0] = 1, 0
	}
}
