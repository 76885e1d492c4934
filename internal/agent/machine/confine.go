package machine

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A saved Firecracker's state names files and sockets of the host, and a load opens or creates them before the agent can
// look. Whoever may push a snapshot chooses those paths. So Landlock keeps the VMM from writing anywhere but in its own places.

// devices are those that any Firecracker may write, where the host has them.
var devices = []string{"/dev/kvm", "/dev/net/tun", "/dev/null", "/dev/userfaultfd"}

const directoryChanges = unix.LANDLOCK_ACCESS_FS_REMOVE_DIR | unix.LANDLOCK_ACCESS_FS_REMOVE_FILE |
	unix.LANDLOCK_ACCESS_FS_MAKE_CHAR | unix.LANDLOCK_ACCESS_FS_MAKE_DIR | unix.LANDLOCK_ACCESS_FS_MAKE_REG | unix.LANDLOCK_ACCESS_FS_MAKE_SOCK |
	unix.LANDLOCK_ACCESS_FS_MAKE_FIFO | unix.LANDLOCK_ACCESS_FS_MAKE_BLOCK | unix.LANDLOCK_ACCESS_FS_MAKE_SYM

// ErrNoLandlock says that the kernel cannot confine a process.
var ErrNoLandlock = errors.New("this kernel has no Landlock, which needs Linux 5.13, so a saved VM could write any file of the host; " +
	"if you trust all who may push snapshots, give the machine `unconfined = true`")

// ExecConfined replaces this process with a command that can write only beneath some paths. It returns only if that fails.
func ExecConfined(writable, command []string) error {
	runtime.LockOSThread() // The rules belong to one thread, which must be the one that calls exec.
	handled := unix.LandlockRulesetAttr{Access_fs: directoryChanges | unix.LANDLOCK_ACCESS_FS_WRITE_FILE}
	rules, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, uintptr(unsafe.Pointer(&handled)), unsafe.Sizeof(handled.Access_fs), 0)
	if errno != 0 {
		return fmt.Errorf("%w (%v)", ErrNoLandlock, errno)
	}
	for _, device := range devices {
		if err := allow(rules, device); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	for _, path := range writable {
		if err := allow(rules, path); err != nil {
			return err
		}
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	if _, _, errno := unix.Syscall(unix.SYS_LANDLOCK_RESTRICT_SELF, rules, 0, 0); errno != 0 {
		return fmt.Errorf("confining the VMM: %w", errno)
	}
	return syscall.Exec(command[0], command, os.Environ())
}

func allow(rules uintptr, path string) error {
	place, err := os.OpenFile(path, unix.O_PATH, 0)
	if err != nil {
		return err
	}
	defer place.Close()
	info, err := place.Stat()
	if err != nil {
		return err
	}
	rule := unix.LandlockPathBeneathAttr{Allowed_access: unix.LANDLOCK_ACCESS_FS_WRITE_FILE, Parent_fd: int32(place.Fd())}
	if info.IsDir() {
		rule.Allowed_access |= directoryChanges
	}
	if _, _, errno := unix.Syscall6(unix.SYS_LANDLOCK_ADD_RULE, rules, unix.LANDLOCK_RULE_PATH_BENEATH, uintptr(unsafe.Pointer(&rule)), 0, 0, 0); errno != 0 {
		return &os.PathError{Op: "allowing writes to", Path: path, Err: errno}
	}
	return nil
}
