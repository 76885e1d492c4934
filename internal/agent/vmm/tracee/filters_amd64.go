package tracee

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// Filters are the seccomp filters of a thread. One may kill the process, so we run them ourselves instead of trying a call.
type Filters []*bpf.VM

// Filters reads those of a stopped thread.
func (t *Thread) Filters() (filters Filters, err error) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", t.ID))
	if err != nil || bytes.Contains(status, []byte("\nSeccomp:\t0\n")) {
		return nil, err
	}
	for {
		filter, err := t.filter(len(filters))
		if err == unix.ENOENT {
			return filters, nil
		}
		if err != nil {
			return nil, fmt.Errorf("reading its seccomp filters, which needs CAP_SYS_ADMIN and an agent without a filter: %w", err)
		}
		filters = append(filters, filter)
	}
}

// Check returns an error unless each filter allows the system call that is being entered with some registers.
func (f Filters) Check(call unix.PtraceRegs) error {
	for _, filter := range f {
		action, err := filter.Run(describeCall(call))
		if err != nil {
			return err
		}
		if action&unix.SECCOMP_RET_ACTION_FULL != unix.SECCOMP_RET_ALLOW {
			return ErrForbidden
		}
	}
	return nil
}

// BeforeCall turns the registers with which a system call is entered into those that make a thread begin it.
func BeforeCall(call unix.PtraceRegs) unix.PtraceRegs {
	const instructionBytes, noSystemCall = 2, ^uint64(0)
	call.Rip -= instructionBytes
	call.Rax, call.Orig_rax = call.Orig_rax, noSystemCall
	return call
}

func (t *Thread) filter(index int) (*bpf.VM, error) {
	raw := make([]bpf.RawInstruction, unix.BPF_MAXINSNS)
	length, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_SECCOMP_GET_FILTER,
		uintptr(t.ID), uintptr(index), uintptr(unsafe.Pointer(&raw[0])), 0, 0)
	if errno != 0 {
		return nil, errno
	}
	instructions, _ := bpf.Disassemble(raw[:length]) // running one that was not understood is an error
	return bpf.NewVM(instructions)
}

// describeCall returns the kernel's struct seccomp_data. Package bpf is made for packets, so each word is big-endian.
func describeCall(call unix.PtraceRegs) []byte {
	data := binary.BigEndian.AppendUint32(nil, uint32(call.Orig_rax))
	data = binary.BigEndian.AppendUint32(data, unix.AUDIT_ARCH_X86_64)
	for _, register := range []uint64{call.Rip, call.Rdi, call.Rsi, call.Rdx, call.R10, call.R8, call.R9} {
		data = binary.BigEndian.AppendUint32(data, uint32(register))
		data = binary.BigEndian.AppendUint32(data, uint32(register>>32))
	}
	return data
}
