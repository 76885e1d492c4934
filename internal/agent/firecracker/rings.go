package firecracker

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/vmm"
)

// Before it saves an Async drive, Firecracker waits for the drive's io_uring. Before 1.19.0 a signal ends that wait, and
// the state then has requests that no resumed guest would ever see completed.

// drainTries is how often a VM is saved in one pause. Firecracker waits again each time.
const drainTries = 3

var errUndrained = errors.New("signals keep ending Firecracker's wait for the requests of an Async drive, so its state would lack them; try again")

var errUncounted = errors.New("the agent cannot tell whether an Async drive has requests that the VM's state lacks; " +
	"let the agent use io_uring, use Linux 5.16 or Sync drives, or save the disks with --no-vm")

// untilDrained repeats a capture that fails with errUndrained.
func untilDrained(capture func() error) (err error) {
	for range drainTries {
		if err = capture(); !errors.Is(err, errUndrained) {
			break
		}
	}
	return err
}

// checkDrained returns errUndrained unless Firecracker has collected the result of every request that it has submitted.
// While its VM is paused, it collects them only for a snapshot. So a request that has ended since then still shows.
func checkDrained(pid int) error {
	descriptors, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	if err != nil {
		return err
	}
	for _, descriptor := range descriptors {
		target, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%s", pid, descriptor.Name())) // a connection may just have been closed
		if target != "anon_inode:[io_uring]" {
			continue
		}
		ring, err := describeRing(fmt.Sprintf("/proc/%d/fdinfo/%s", pid, descriptor.Name()))
		if err != nil {
			return err
		}
		fd, _ := strconv.Atoi(descriptor.Name()) // the kernel names it
		if err := checkRing(pid, fd, ring); err != nil {
			return err
		}
	}
	return nil
}

// checkRing is checkDrained for one ring, given the fields of its fdinfo.
func checkRing(pid, fd int, fields map[string]string) (err error) {
	isDrained := fields["SqTail"] == fields["CqHead"]
	if fields["SqTail"] == "" { // Linux prints neither count before 5.16
		isDrained, err = isMappedRingDrained(pid, fd)
	}
	if err != nil {
		return fmt.Errorf("%w: %v", errUncounted, err)
	}
	if !isDrained {
		return errUndrained
	}
	return nil
}

// isMappedRingDrained reads the counts from the ring itself.
func isMappedRingDrained(pid, theirs int) (bool, error) {
	// The kernel tells the layout only to whoever makes a ring, but all its rings have the same.
	sample, layout, err := newRing()
	if err != nil {
		return false, err
	}
	unix.Close(sample)
	fd, err := vmm.CopyDescriptor(pid, theirs, "io_uring")
	if err != nil {
		return false, err
	}
	defer unix.Close(fd)
	queues, err := unix.Mmap(fd, 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return false, os.NewSyscallError("mmap", err)
	}
	submitted := binary.NativeEndian.Uint32(queues[layout.submitted:])
	collected := binary.NativeEndian.Uint32(queues[layout.collected:])
	return submitted == collected, unix.Munmap(queues)
}

// A ringLayout says where the first page of a ring has the tail of its submissions and the head of its completions.
type ringLayout struct{ submitted, collected uint32 }

func newRing() (fd int, _ ringLayout, _ error) {
	const submissionTail, completionHead = 44, 80 // where struct io_uring_params has their offsets
	var params [120]byte
	made, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&params)), 0)
	if errno != 0 {
		return 0, ringLayout{}, os.NewSyscallError("io_uring_setup", errno)
	}
	return int(made), ringLayout{
		submitted: binary.NativeEndian.Uint32(params[submissionTail:]),
		collected: binary.NativeEndian.Uint32(params[completionHead:]),
	}, nil
}

// describeRing returns the fields of a ring's fdinfo. It waits while the kernel leaves them out because the ring is locked.
func describeRing(path string) (map[string]string, error) {
	for deadline := time.Now().Add(settleTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		fields := map[string]string{}
		for line := range strings.Lines(string(text)) {
			name, value, _ := strings.Cut(line, ":")
			fields[name] = strings.TrimSpace(value)
		}
		if fields["UserFiles"] != "" {
			return fields, nil
		}
	}
	return nil, fmt.Errorf("%s does not say whether the requests of an Async drive have ended; try again", path)
}
