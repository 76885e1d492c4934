package machine

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/isolated"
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

// Confine lets this thread, and the processes that it starts, write only beneath some paths. The thread must be locked.
func Confine(writable []string) error {
	handled := unix.LandlockRulesetAttr{Access_fs: directoryChanges | unix.LANDLOCK_ACCESS_FS_WRITE_FILE}
	rules, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, uintptr(unsafe.Pointer(&handled)), unsafe.Sizeof(handled.Access_fs), 0)
	if errno != 0 {
		return fmt.Errorf("%w (%v)", ErrNoLandlock, errno)
	}
	defer unix.Close(int(rules))
	added := make(chan error, 1)
	// In the server, the volume's path is in its own mount.
	if err := isolated.Start(func() { added <- allowAll(rules, writable) }, int(rules)); err != nil {
		return err
	}
	if err := <-added; err != nil {
		return err
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	if _, _, errno := unix.Syscall(unix.SYS_LANDLOCK_RESTRICT_SELF, rules, 0, 0); errno != 0 {
		return fmt.Errorf("confining the VMM: %w", errno)
	}
	return nil
}

// ExecConfined replaces this process with a command under Confine. It returns only if that fails.
func ExecConfined(writable, command []string) error {
	runtime.LockOSThread()
	if err := Confine(writable); err != nil {
		return err
	}
	return syscall.Exec(command[0], command, os.Environ())
}

func allowAll(rules uintptr, writable []string) error {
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
	return nil
}

// allow makes no os.File, because the runtime's poller must not get a descriptor of an isolated thread.
func allow(rules uintptr, path string) error {
	place, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return &os.PathError{Op: "open", Path: path, Err: err}
	}
	defer unix.Close(place)
	var stat unix.Stat_t
	if err := unix.Fstat(place, &stat); err != nil {
		return &os.PathError{Op: "stat", Path: path, Err: err}
	}
	rule := unix.LandlockPathBeneathAttr{Allowed_access: unix.LANDLOCK_ACCESS_FS_WRITE_FILE, Parent_fd: int32(place)}
	if stat.Mode&unix.S_IFMT == unix.S_IFDIR {
		rule.Allowed_access |= directoryChanges
	}
	if _, _, errno := unix.Syscall6(unix.SYS_LANDLOCK_ADD_RULE, rules, unix.LANDLOCK_RULE_PATH_BENEATH, uintptr(unsafe.Pointer(&rule)), 0, 0, 0); errno != 0 {
		return &os.PathError{Op: "allowing writes to", Path: path, Err: errno}
	}
	return nil
}
