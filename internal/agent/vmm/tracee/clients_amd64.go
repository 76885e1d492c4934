package tracee

import "golang.org/x/sys/unix"

// epollResult returns the events of a thread that is leaving epoll_wait. At any other system call there are none.
func (t *Thread) epollResult() (address uintptr, count int, err error) {
	var registers unix.PtraceRegs
	err = unix.PtraceGetRegs(t.ID, &registers)
	isEpoll := registers.Orig_rax == unix.SYS_EPOLL_WAIT || registers.Orig_rax == unix.SYS_EPOLL_PWAIT
	if err != nil || !isEpoll {
		return 0, 0, err
	}
	return uintptr(registers.Rsi), max(0, int(registers.Rax)), nil // at the call's entry, the result is -ENOSYS
}

// setResult changes what the system call returns that the thread is leaving.
func (t *Thread) setResult(result int) error {
	var registers unix.PtraceRegs
	if err := unix.PtraceGetRegs(t.ID, &registers); err != nil {
		return err
	}
	registers.Rax = uint64(result)
	return unix.PtraceSetRegs(t.ID, &registers)
}
