package remotecall

import (
	"context"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

const (
	// atSystemCall is the signal of a thread that has stopped at the entry or the exit of a system call.
	atSystemCall = unix.SIGTRAP | 0x80
	// instructionBytes is the length of the instruction "syscall".
	instructionBytes = 2
)

// A tracee is a thread to which this one has attached.
type tracee struct {
	id int
	// intercepted is a signal that the thread was about to get, and must get when we let it go.
	intercepted unix.Signal
}

func (p Process) try(ctx context.Context, number, argument uint64) (int, error) {
	t := &tracee{id: p.PID}
	if err := t.request(unix.PTRACE_SEIZE, unix.PTRACE_O_TRACESYSGOOD); err != nil {
		return 0, err
	}
	defer t.detach()
	wait, err := t.stopAtEntryOf(p.WaitsIn)
	if err != nil {
		return 0, err
	}
	if ctx.Err() != nil {
		return 0, ctx.Err()
	}
	if err := t.replace(wait, number, argument); err != nil {
		return 0, err
	}
	return t.finish(wait)
}

func (t *tracee) request(request int, data uintptr) error {
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, uintptr(request), uintptr(t.id), 0, data, 0, 0)
	if errno != 0 {
		return os.NewSyscallError("ptrace", errno)
	}
	return nil
}

func (t *tracee) detach() {
	if t.request(unix.PTRACE_DETACH, uintptr(t.intercepted)) != nil {
		// The process has been killed, and its parent does not learn of that before we do.
		_, _ = t.await()
	}
}

// await returns the signal with which the thread has next stopped for us.
func (t *tracee) await() (unix.Signal, error) {
	var status unix.WaitStatus
	_, err := unix.Wait4(t.id, &status, unix.WALL, nil)
	for err == unix.EINTR {
		_, err = unix.Wait4(t.id, &status, unix.WALL, nil)
	}
	if err != nil {
		return 0, os.NewSyscallError("wait4", err)
	}
	if !status.Stopped() {
		return 0, os.ErrProcessDone
	}
	isEvent := status>>16 != 0
	if isEvent || status.StopSignal() == atSystemCall {
		return status.StopSignal(), nil
	}
	t.intercepted = status.StopSignal()
	return 0, errBusy
}

// awaitRegisters returns the thread's registers, once it has stopped with some signal.
func (t *tracee) awaitRegisters(want unix.Signal) (registers unix.PtraceRegs, err error) {
	signal, err := t.await()
	if err != nil {
		return registers, err
	}
	if signal != want {
		return registers, errBusy
	}
	err = unix.PtraceGetRegs(t.id, &registers)
	return registers, err
}

// step lets the thread run until it enters or leaves a system call.
func (t *tracee) step() (unix.PtraceRegs, error) {
	if err := t.request(unix.PTRACE_SYSCALL, 0); err != nil {
		return unix.PtraceRegs{}, err
	}
	return t.awaitRegisters(atSystemCall)
}

// stopAtEntryOf interrupts a thread that waits in a system call, and stops it as it begins that call again.
func (t *tracee) stopAtEntryOf(number uint64) (unix.PtraceRegs, error) {
	if err := t.request(unix.PTRACE_INTERRUPT, 0); err != nil {
		return unix.PtraceRegs{}, err
	}
	registers, err := t.awaitRegisters(unix.SIGTRAP)
	if err == nil && registers.Orig_rax == number {
		registers, err = t.step()
	}
	if err == nil && registers.Orig_rax != number {
		err = errBusy
	}
	return registers, err
}

// replace changes the system call that the thread is entering.
func (t *tracee) replace(registers unix.PtraceRegs, number, argument uint64) error {
	registers.Orig_rax = number
	registers.Rdi = argument
	if err := t.checkFilters(registers); err != nil {
		return err
	}
	return unix.PtraceSetRegs(t.id, &registers)
}

// finish lets the thread make our call, and sets it back to just before its own.
func (t *tracee) finish(own unix.PtraceRegs) (int, error) {
	exit, err := t.step()
	if err != nil {
		return 0, fmt.Errorf("the call may have been made, and is not repeated: %w", err)
	}
	const noSystemCall = ^uint64(0)
	own.Rip -= instructionBytes
	own.Rax = own.Orig_rax
	own.Orig_rax = noSystemCall
	if err := unix.PtraceSetRegs(t.id, &own); err != nil {
		return 0, err
	}
	if result := int(exit.Rax); result >= 0 {
		return result, nil
	}
	return 0, unix.Errno(-exit.Rax)
}
