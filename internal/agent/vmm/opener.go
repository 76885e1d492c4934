package vmm

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/base/holes"
)

// The agent lets nobody open a mapped memory file for writing, because the kernel would let that
// process change the pages that all forks share. But QEMU before 8.2 always opens its memory with
// O_RDWR, although a read-only descriptor is enough for its private mapping.
//
// So a seccomp filter passes such calls to another process, the opener, which answers the one for
// the memory file with a read-only descriptor. The opener is a convenience and not a guard: without
// it, QEMU's call fails. It also serves a balloon; see balloon.go.

// listenerFD is the opener's descriptor of the filter's listener.
const listenerFD = 3

// largeFileFlag is the kernel's O_LARGEFILE on x86-64, which musl adds to every open.
const largeFileFlag = 0x8000

// filterForOpener installs the filter on this thread, and returns its listener.
func filterForOpener(balloon Balloon) (*os.File, error) {
	rules := []rule{{
		{offset: syscallNumber, value: unix.SYS_OPENAT},
		// QEMU adds O_CLOEXEC for nearly all its other files, so few calls reach the opener.
		{offset: thirdArgument, value: unix.O_RDWR, ignored: largeFileFlag},
	}}
	if balloon != NoBalloon {
		if flags, err := unix.FcntlInt(memoryFD, unix.F_GETFD, 0); err == nil && flags&unix.FD_CLOEXEC == 0 {
			return nil, fmt.Errorf("a QEMU with a balloon must not inherit descriptor %d", memoryFD)
		}
		rules = append(rules, punchingMemory)
	}
	listener, err := installFilter(unix.SECCOMP_RET_USER_NOTIF, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, rules...)
	if err != nil {
		return nil, fmt.Errorf("installing a filter, which needs Linux 5.9 and no other seccomp listener: %w", err)
	}
	return os.NewFile(listener, "seccomp listener"), nil
}

// startOpener starts the opener with the given command, and closes our descriptor of the listener.
func startOpener(command []string, balloon Balloon, listener *os.File) error {
	defer listener.Close()
	if balloon != NoBalloon {
		command = append(slices.Clip(command), "--balloon="+string(balloon))
	}
	cmd := exec.Command(command[0], command[1:]...)
	cmd.ExtraFiles = []*os.File{listener}
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=400") // QEMU waits for its start, which this shortens by a quarter
	// The opener must keep no mount busy, and must get none of a terminal's signals.
	cmd.Dir = "/"
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	// Another goroutine has another thread. If the opener inherited the filter, it would never see
	// the filter's last user exit.
	started := make(chan error)
	go func() { started <- cmd.Start() }()
	if err := <-started; err != nil {
		return fmt.Errorf("starting the process that opens the memory file for QEMU: %w", err)
	}
	// With Yama, the opener may read a path from its parent's memory only by permission. Without
	// Yama this fails, and is not needed.
	_ = unix.Prctl(unix.PR_SET_PTRACER, uintptr(cmd.Process.Pid), 0, 0, 0)
	return nil
}

// These are from the kernel's include/uapi/linux/seccomp.h.
type (
	seccompNotification struct {
		id                 uint64
		pid, flags         uint32
		number, arch       uint32
		instructionPointer uint64
		arguments          [6]uint64
	}
	seccompResponse struct {
		id    uint64
		value int64
		errno int32 // negated
		flags uint32
	}
	seccompAddFD struct {
		id                                 uint64
		flags, source, target, targetFlags uint32
	}
)

// passOn has the kernel carry a call out.
func (call seccompNotification) passOn() seccompResponse {
	return seccompResponse{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
}

// An opener is the state of RunOpener.
type opener struct {
	listener int
	memory   string
	balloon  Balloon
	// With a balloon, these are of the memory file once QEMU has asked for it.
	fd int
	id fileID
}

// RunOpener is the process that Launch.Opener starts. It returns once QEMU has exited.
func RunOpener(memory string, balloon Balloon) error {
	o := &opener{listener: listenerFD, memory: memory, balloon: balloon}
	if balloon != NoBalloon {
		if _, err := unix.FcntlInt(memoryFD, unix.F_SETFD, unix.FD_CLOEXEC); err == nil { // it is from startDaemon
			o.keep(memoryFD)
		}
	}
	closeInherited()
	return o.serve(-1)
}

// serve answers calls until QEMU has exited, or the descriptor ended is readable. That may be -1.
func (o *opener) serve(ended int) error {
	// An inflating balloon makes a call for each page. From Linux 6.6 on, this has them answered on the caller's core.
	_ = unix.IoctlSetInt(o.listener, unix.SECCOMP_IOCTL_NOTIF_SET_FLAGS, unix.SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP)
	for {
		fds := []unix.PollFd{{Fd: int32(o.listener), Events: unix.POLLIN}, {Fd: int32(ended), Events: unix.POLLIN}}
		_, err := unix.Poll(fds, -1)
		if err == unix.EINTR {
			continue
		}
		if err != nil || fds[0].Revents&unix.POLLIN == 0 {
			return err
		}
		var call seccompNotification
		_, err = o.control(unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&call))
		if err == unix.EINTR || err == unix.ENOENT { // ENOENT means that the caller has given up
			continue
		}
		if err != nil {
			return err
		}
		answer := o.answerOpen
		if call.number == unix.SYS_FALLOCATE {
			answer = o.answerPunch
		}
		response := answer(call)
		_, _ = o.control(unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&response)) // the caller may have given up
	}
}

// closeInherited closes the descriptors that were meant for QEMU, such as that of its saved state.
// Go opens its own with O_CLOEXEC.
func closeInherited() {
	entries, _ := os.ReadDir("/proc/self/fd") // if this fails, they stay open until QEMU exits
	for _, entry := range entries {
		fd, _ := strconv.Atoi(entry.Name())
		flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFD, 0)
		if err == nil && fd > listenerFD && flags&unix.FD_CLOEXEC == 0 {
			unix.Close(fd)
		}
	}
}

// answerOpen opens the memory file for a call that names it, and lets any other call go on.
func (o *opener) answerOpen(call seccompNotification) seccompResponse {
	path := make([]byte, len(o.memory)+1)
	err := readProcess(int(call.pid), path, []unix.RemoteIovec{{Base: uintptr(call.arguments[1]), Len: len(path)}})
	if err != nil || string(path) != o.memory+"\x00" {
		return call.passOn()
	}
	fd, err := o.passReadOnly(call)
	if errno, failed := errors.AsType[unix.Errno](err); failed {
		return seccompResponse{id: call.id, errno: -int32(errno)}
	}
	return seccompResponse{id: call.id, value: int64(fd)}
}

// passReadOnly gives a caller a read-only descriptor of the memory file, and returns its number there.
func (o *opener) passReadOnly(call seccompNotification) (uintptr, error) {
	fd, err := unix.Open(o.memory, unix.O_RDONLY|unix.O_CLOEXEC|holes.AsZeros, 0) // mayFree needs the holes
	if err != nil {
		return 0, err
	}
	request := seccompAddFD{id: call.id, source: uint32(fd)}
	if o.balloon == NoBalloon {
		defer unix.Close(fd)
	} else {
		request.flags, request.target = unix.SECCOMP_ADDFD_FLAG_SETFD, memoryFD
		o.keep(fd)
	}
	for {
		number, err := o.control(unix.SECCOMP_IOCTL_NOTIF_ADDFD, unsafe.Pointer(&request))
		if err != unix.EINTR {
			return number, err
		}
	}
}

// keep remembers a descriptor of the memory file for the balloon.
func (o *opener) keep(fd int) {
	o.forget()
	o.fd = fd
	o.id, _, _ = identifyFile(fmt.Sprint("/proc/self/fd/", fd)) // after an error the balloon frees nothing
}

// forget closes what keep was given.
func (o *opener) forget() {
	if o.fd != 0 {
		unix.Close(o.fd)
	}
}

func (o *opener) control(request uintptr, argument unsafe.Pointer) (uintptr, error) {
	result, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(o.listener), request, uintptr(argument))
	if errno != 0 {
		return 0, errno
	}
	return result, nil
}
