package remap

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/vmm/tracee"
)

// errBroken means that a thread cannot be left as it was found, and so must not go on.
var errBroken = errors.New("the VMM was ended before its VM had started")

// A puppet is a thread that has stopped at the exit of a system call, and makes ours with the same instruction.
type puppet struct {
	*tracee.Thread
	own     unix.PtraceRegs
	blocked uint64 // the signals that it had blocked itself
	filters tracee.Filters
}

// takeOver keeps signals from a thread, and has the kernel kill its process if we die before letGo.
func takeOver(thread *tracee.Thread, own unix.PtraceRegs) (p *puppet, err error) {
	p = &puppet{Thread: thread, own: own}
	if p.filters, err = thread.Filters(); err != nil {
		return nil, err
	}
	if err := thread.DieWithUs(true); err != nil {
		return nil, err
	}
	p.blocked, err = thread.Block(^uint64(0))
	return p, err
}

// letGo puts everything back.
func (p *puppet) letGo() error {
	_, err := p.Block(p.blocked)
	if err == nil {
		err = unix.PtraceSetRegs(p.ID, &p.own)
	}
	if err == nil {
		err = p.DieWithUs(false)
	}
	if err != nil {
		return fmt.Errorf("%w: %v", errBroken, err)
	}
	return nil
}

// call makes a system call. Its error is a unix.Errno only if the kernel has refused that.
func (p *puppet) call(number uint64, arguments ...uint64) (uint64, error) {
	registers := p.own
	registers.Orig_rax = number
	for i, register := range []*uint64{&registers.Rdi, &registers.Rsi, &registers.Rdx, &registers.R10, &registers.R8, &registers.R9}[:len(arguments)] {
		*register = arguments[i]
	}
	if err := p.filters.Check(registers); err != nil {
		return 0, err
	}
	registers = tracee.BeforeCall(registers)
	if err := p.run(&registers); err != nil {
		return 0, fmt.Errorf("%w: %v", errBroken, err)
	}
	if result := int64(registers.Rax); result < 0 {
		return 0, unix.Errno(-result)
	}
	return registers.Rax, nil
}

// run gives the thread some registers, and returns those that it has after its next system call.
func (p *puppet) run(registers *unix.PtraceRegs) error {
	if err := unix.PtraceSetRegs(p.ID, registers); err != nil {
		return err
	}
	for left := 2; left > 0; { // the entry and the exit; a SIGSTOP adds others
		if err := p.Step(); err != nil {
			return err
		}
		why, err := p.Await()
		if err != nil {
			return err
		}
		if why == tracee.AtSystemCall {
			left--
		}
	}
	return unix.PtraceGetRegs(p.ID, registers)
}
