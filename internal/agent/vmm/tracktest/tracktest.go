// Package tracktest is for the tests that track a VM's writes.
package tracktest

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/base/testreport"
)

// Need skips a test on a machine whose agents rightly take only full captures, and names it in the report.
// It asks the kernel, and not the code under test.
func Need(t testing.TB) {
	t.Helper()
	if lack := lack(); lack != "" {
		testreport.Add(t, fmt.Sprintf("not run: %s: tracking writes needs %s", t.Name(), lack))
		t.SkipNow()
	}
}

func lack() string {
	switch {
	case runtime.GOARCH != "amd64":
		return "x86-64"
	case !hasAsynchronousProtection():
		return "userfaultfd with asynchronous protection"
	case isOldKernel():
		return "Linux 6.12"
	case !isMachinesRoot():
		return "the machine's root"
	case !fileHas("/proc/self/status", "\nSeccomp:\t0\n"):
		return "a process without a seccomp filter"
	case !fileHas("/proc/sys/kernel/ns_last_pid", "\n"):
		return "a kernel with CONFIG_CHECKPOINT_RESTORE"
	}
	return ""
}

func isOldKernel() bool {
	release, _ := os.ReadFile("/proc/sys/kernel/osrelease")
	version := make([]int, 2)
	_, _ = fmt.Sscanf(string(release), "%d.%d", &version[0], &version[1]) // an unreadable one counts as old
	return slices.Compare(version, []int{6, 12}) < 0
}

func fileHas(path, text string) bool {
	content, _ := os.ReadFile(path) // a missing file has nothing
	return strings.Contains(string(content), text)
}

func isMachinesRoot() bool {
	const needed = 1<<unix.CAP_SYS_ADMIN | 1<<unix.CAP_SYS_PTRACE
	var sets [2]unix.CapUserData
	err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0])
	hasCapabilities := err == nil && sets[0].Effective&needed == needed
	return hasCapabilities && fileHas("/proc/self/uid_map", " 4294967295")
}

func hasAsynchronousProtection() bool {
	const userModeOnly, uffdAPI, version, wpAsync = 1, 0xc018aa3f, 0xaa, 1 << 15
	fd, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, unix.O_CLOEXEC|userModeOnly, 0, 0)
	if errno != 0 {
		return false
	}
	defer unix.Close(int(fd))
	request := [3]uint64{version, wpAsync}
	_, _, errno = unix.Syscall(unix.SYS_IOCTL, fd, uffdAPI, uintptr(unsafe.Pointer(&request)))
	return errno == 0
}
