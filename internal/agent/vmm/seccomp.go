package vmm

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// These are offsets in struct seccomp_data, on a little-endian machine. Those of arguments are of
// their low 32 bits, which the high ones follow.
const (
	syscallNumber  = 0
	firstArgument  = 16
	secondArgument = 24
	thirdArgument  = 32
)

// A condition says that 32 bits of struct seccomp_data have a value, apart from some ignored bits.
type condition struct{ offset, value, ignored uint32 }

// A rule matches the system calls that meet all its conditions.
type rule []condition

// installFilter gives this thread a seccomp filter, which takes an action for the system calls that
// match a rule, and allows all others. It returns the listener, if flags ask for one.
func installFilter(action uint32, flags uintptr, rules ...rule) (listener uintptr, err error) {
	var filter []unix.SockFilter
	for _, conditions := range rules {
		for i, c := range conditions {
			toNextRule := uint8(3*(len(conditions)-i) - 2)
			filter = append(filter,
				unix.SockFilter{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: c.offset},
				unix.SockFilter{Code: unix.BPF_ALU | unix.BPF_AND | unix.BPF_K, K: ^c.ignored},
				unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: c.value, Jf: toNextRule})
		}
		filter = append(filter, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: action})
	}
	filter = append(filter, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW})
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}

	err = unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
	if err != nil {
		return 0, err
	}
	// Our filters are no sandbox, so they must not turn on the speculation mitigations that seccomp
	// normally enables.
	flags |= unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return 0, errno
	}
	return listener, nil
}
