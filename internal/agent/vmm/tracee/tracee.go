// Package tracee stops one thread of another process.
//
// The process is a VMM with unsaved work, and the caller may be killed at any moment. The kernel then lets the
// thread go on, so only a caller that uses DieWithUs may change what would have to be put back.
package tracee

import (
	"errors"
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// AtSystemCall is the signal of a thread that has stopped at the entry or the exit of a system call.
const AtSystemCall = unix.SIGTRAP | 0x80

// ErrForbidden means that a seccomp filter of the process does not allow the call, which was therefore not made.
var ErrForbidden = errors.New("its seccomp filter does not allow that")

// A Thread is one to which this one has attached. No other thread of ours may use it.
type Thread struct {
	ID int
	// Intercepted is a signal that the thread was about to get, and must get when we let it go.
	Intercepted unix.Signal
}

// Seize attaches to a thread.
func Seize(id int) (*Thread, error) {
	t := &Thread{ID: id}
	if err := t.request(unix.PTRACE_SEIZE, unix.PTRACE_O_TRACESYSGOOD); err != nil {
		return nil, err
	}
	return t, nil
}

// Interrupt asks the thread to stop. If it has been killed, Await says so.
func (t *Thread) Interrupt() { _ = t.request(unix.PTRACE_INTERRUPT, 0) }

func (t *Thread) request(request int, data uintptr) error {
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, uintptr(request), uintptr(t.ID), 0, data, 0, 0)
	if errno != 0 {
		return os.NewSyscallError("ptrace", errno)
	}
	return nil
}

// DieWithUs says whether the kernel is to kill a stopped thread's process if we exit.
func (t *Thread) DieWithUs(dies bool) error {
	if dies {
		return t.request(unix.PTRACE_SETOPTIONS, unix.PTRACE_O_TRACESYSGOOD|unix.PTRACE_O_EXITKILL)
	}
	return t.request(unix.PTRACE_SETOPTIONS, unix.PTRACE_O_TRACESYSGOOD)
}

// Block sets which signals a stopped thread blocks, and returns those that it did.
func (t *Thread) Block(signals uint64) (before uint64, err error) {
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_GETSIGMASK, uintptr(t.ID), unsafe.Sizeof(before), uintptr(unsafe.Pointer(&before)), 0, 0)
	if errno == 0 {
		_, _, errno = unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_SETSIGMASK, uintptr(t.ID), unsafe.Sizeof(signals), uintptr(unsafe.Pointer(&signals)), 0, 0)
	}
	if errno != 0 {
		return 0, os.NewSyscallError("ptrace", errno)
	}
	return before, nil
}

// Detach lets a stopped thread go.
func (t *Thread) Detach() {
	if t.request(unix.PTRACE_DETACH, uintptr(t.Intercepted)) != nil {
		// The process has been killed, and its parent does not learn of that before we do.
		_, _ = t.Await()
	}
}

// Await returns the signal with which the thread has next stopped for us.
func (t *Thread) Await() (unix.Signal, error) {
	var status unix.WaitStatus
	_, err := unix.Wait4(t.ID, &status, unix.WALL, nil)
	for err == unix.EINTR {
		_, err = unix.Wait4(t.ID, &status, unix.WALL, nil)
	}
	if err != nil {
		return 0, os.NewSyscallError("wait4", err)
	}
	if !status.Stopped() {
		return 0, os.ErrProcessDone
	}
	t.Intercepted = 0
	isEvent := status>>16 != 0
	if !isEvent && status.StopSignal() != AtSystemCall {
		t.Intercepted = status.StopSignal()
	}
	return status.StopSignal(), nil
}

// Step lets a stopped thread run until it enters or leaves a system call.
func (t *Thread) Step() error { return t.request(unix.PTRACE_SYSCALL, uintptr(t.Intercepted)) }

// Hold keeps a thread stopped during a call. The other threads of its process run on.
func Hold(id int, during func()) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	t, err := Seize(id)
	if err != nil {
		return err
	}
	defer t.Detach()
	t.Interrupt()
	if _, err := t.Await(); err != nil {
		return err
	}
	during()
	return nil
}
