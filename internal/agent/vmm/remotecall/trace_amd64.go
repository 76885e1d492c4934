package remotecall

import (
	"context"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/vmm/tracee"
)

// A caller is the thread that is to make our call.
type caller struct{ *tracee.Thread }

func (p Process) try(ctx context.Context, number, argument uint64) (int, error) {
	thread, err := tracee.Seize(p.PID)
	if err != nil {
		return 0, err
	}
	t := caller{thread}
	defer t.Detach()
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

// awaitRegisters returns the thread's registers, once it has stopped with some signal.
func (t caller) awaitRegisters(want unix.Signal) (registers unix.PtraceRegs, err error) {
	signal, err := t.Await()
	if err != nil {
		return registers, err
	}
	if signal != want || t.Intercepted != 0 {
		return registers, errBusy
	}
	err = unix.PtraceGetRegs(t.ID, &registers)
	return registers, err
}

// step lets the thread run until it enters or leaves a system call.
func (t caller) step() (unix.PtraceRegs, error) {
	if err := t.Step(); err != nil {
		return unix.PtraceRegs{}, err
	}
	return t.awaitRegisters(tracee.AtSystemCall)
}

// stopAtEntryOf interrupts a thread that waits in a system call, and stops it as it begins that call again.
func (t caller) stopAtEntryOf(number uint64) (unix.PtraceRegs, error) {
	t.Interrupt()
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
func (t caller) replace(registers unix.PtraceRegs, number, argument uint64) error {
	registers.Orig_rax = number
	registers.Rdi = argument
	filters, err := t.Filters()
	if err != nil {
		return err
	}
	if err := filters.Check(registers); err != nil {
		return err
	}
	return unix.PtraceSetRegs(t.ID, &registers)
}

// finish lets the thread make our call, and sets it back to just before its own.
func (t caller) finish(own unix.PtraceRegs) (int, error) {
	exit, err := t.step()
	if err != nil {
		return 0, fmt.Errorf("the call may have been made, and is not repeated: %w", err)
	}
	own = tracee.BeforeCall(own)
	if err := unix.PtraceSetRegs(t.ID, &own); err != nil {
		return 0, err
	}
	if result := int(exit.Rax); result >= 0 {
		return result, nil
	}
	return 0, unix.Errno(-exit.Rax)
}
