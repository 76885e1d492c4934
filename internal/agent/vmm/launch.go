package vmm

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// StateFile is the file of a volume that has the state of the VM's devices and processors.
const StateFile = "state"

// A Launch says how QEMU runs on the files of a volume.
type Launch struct {
	Memory     string // the path of the memory file
	MemorySize int64
	QMP        string // where QEMU is to listen for the agent
	State      string // the path of the state to resume from, or "" to boot
}

// Arguments returns what QEMU needs besides the description of its machine. If
// there is a state to resume from, QEMU must inherit it as the descriptor stateFD.
func (l Launch) Arguments(stateFD int) []string {
	// In QEMU's options, a comma that is part of a value is doubled.
	escape := strings.NewReplacer(",", ",,").Replace
	arguments := []string{
		"-m", fmt.Sprintf("%dB", l.MemorySize),
		"-object", fmt.Sprintf("memory-backend-file,id=tidemark-memory,share=off,size=%d,mem-path=%s", l.MemorySize, escape(l.Memory)),
		"-machine", "memory-backend=tidemark-memory",
		"-qmp", "unix:" + escape(l.QMP) + ",server=on,wait=off",
	}
	if l.State != "" {
		arguments = append(arguments, "-incoming", fmt.Sprintf("fd:%d", stateFD))
	}
	return arguments
}

// Exec replaces this process with QEMU. It returns only if that fails.
func (l Launch) Exec(program string, arguments []string) error {
	stateFD := -1
	if l.State != "" {
		// Unlike os.Open, this leaves the descriptor open across exec.
		fd, err := unix.Open(l.State, unix.O_RDONLY, 0)
		if err != nil {
			return &os.PathError{Op: "open", Path: l.State, Err: err}
		}
		stateFD = fd
	}
	// A filter belongs to one thread, which must be the one that calls exec.
	runtime.LockOSThread()
	err := refuseHugePages(l.MemorySize)
	if err != nil {
		return fmt.Errorf("installing the filter for MADV_HUGEPAGE: %w", err)
	}
	argv := append([]string{program}, arguments...)
	return syscall.Exec(program, append(argv, l.Arguments(stateFD)...), os.Environ())
}

// refuseHugePages makes madvise(MADV_HUGEPAGE) fail for a range of one length.
// QEMU always gives that advice for the guest's memory and ignores the result.
// On a file, the advice makes the kernel read 4 MiB for each page fault, whatever
// the read-ahead. QEMU's other memory, such as its translated code, keeps its huge pages.
func refuseHugePages(length int64) error {
	// These are offsets in struct seccomp_data, on a little-endian machine.
	const number, lengthLow, lengthHigh, advice = 0, 24, 28, 32
	conditions := []struct{ offset, value uint32 }{
		{number, unix.SYS_MADVISE},
		{advice, unix.MADV_HUGEPAGE},
		{lengthLow, uint32(length)},
		{lengthHigh, uint32(length >> 32)},
	}
	var filter []unix.SockFilter
	for i, condition := range conditions {
		toAllow := uint8(2*(len(conditions)-i) - 1)
		filter = append(filter,
			unix.SockFilter{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: condition.offset},
			unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: condition.value, Jf: toAllow})
	}
	filter = append(filter,
		unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EINVAL)},
		unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW})
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}

	err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
	if err != nil {
		return err
	}
	// This filter is not a sandbox, so it must not turn on the speculation mitigations that seccomp
	// normally enables.
	_, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return errno
	}
	return nil
}
