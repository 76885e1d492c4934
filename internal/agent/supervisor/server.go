package supervisor

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/base/waits"
)

// A server inherits two descriptors, and the mount's ID in a variable.
const (
	deviceFD        = 3
	aliveFD         = 4
	mountIDVariable = "TIDEMARK_AGENT_MOUNT_ID"
)

// An Inheritance is what a server gets from its supervisor.
type Inheritance struct {
	// Device is the mount's descriptor.
	Device int
	// MountID differs for each time that the file system is mounted.
	MountID string
}

// Inherit returns the inheritance of this process, and false if it is not a server.
func Inherit() (Inheritance, bool) {
	id := os.Getenv(mountIDVariable)
	if id == "" {
		return Inheritance{}, false
	}
	// Programs that the server runs must not inherit these descriptors, or they would make a dead
	// server look alive.
	syscall.CloseOnExec(deviceFD)
	syscall.CloseOnExec(aliveFD)
	os.Unsetenv(mountIDVariable)
	return Inheritance{Device: deviceFD, MountID: id}, true
}

// CheckState returns an error unless a state directory is the one of the inherited mount. With any other,
// such as the empty mount point of a disk that is away, a server would not know the volumes that are in use.
// It would fail their requests and their writebacks, and no later server would learn of that.
func (i Inheritance) CheckState(state string) error {
	id, _, err := readRecord(state)
	if err == nil && id != i.MountID {
		err = errors.New("it is that of another mount")
	}
	if err != nil {
		return fmt.Errorf("%s is not the state directory with which the agent was started, so VMs wait: %w; "+
			"if its disk is not mounted, mount it; if it is lost, stop the VMs and the agent, unmount the agent's mount, and start the agent again", state, err)
	}
	return nil
}

// BecomeServer asks any earlier server to stop, and waits until no thread of it can read a request
// or write to the state directory. It does so by taking a file lock, which this process holds until
// it dies. The lock also tells a later supervisor which process has the device.
func BecomeServer(state string) error {
	// This must come first: closing any descriptor of the file would drop our own lock.
	if pid := runningServer(state); pid > 0 {
		_ = unix.Kill(pid, unix.SIGTERM) // it may have died meanwhile
	}
	fd, err := unix.Open(serverLockPath(state), unix.O_RDWR|unix.O_CREAT|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return fmt.Errorf("opening %s: %w", serverLockPath(state), err)
	}
	defer waits.Begin("the last server to end").End()
	for {
		err = unix.FcntlFlock(uintptr(fd), unix.F_SETLKW, &unix.Flock_t{Type: unix.F_WRLCK})
		if err != unix.EINTR {
			return err
		}
	}
}

// runningServer returns the process ID of the server of a state directory, or 0.
func runningServer(state string) int {
	file, err := os.Open(serverLockPath(state))
	if err != nil {
		return 0
	}
	defer file.Close()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	err = unix.FcntlFlock(file.Fd(), unix.F_GETLK, &lock)
	if err != nil || lock.Type == unix.F_UNLCK {
		return 0
	}
	return int(lock.Pid)
}
