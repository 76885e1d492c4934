package supervisor

import (
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// The processes around one state directory find each other by their locks on the bytes of one file.
// The kernel says who has a lock, and drops it when that process dies.
const (
	supervisorByte = 0
	standbyByte    = 1
	// A process that keeps the device locks this byte plus the number of its descriptor.
	firstKeeperByte = 2
)

// A roles is that file. A process opens it only once, because closing any descriptor of it drops all its locks.
type roles struct{ *os.File }

func openRoles(state string) (roles, error) {
	if err := os.MkdirAll(state, 0o700); err != nil {
		return roles{}, err
	}
	file, err := os.OpenFile(filepath.Join(state, "roles.lock"), os.O_RDWR|os.O_CREATE, 0o600)
	return roles{file}, err
}

func (r roles) take(place int64) error { return r.set(unix.F_RDLCK, place) }

func (r roles) giveUp(place int64) { _ = r.set(unix.F_UNLCK, place) } // unlocking an open file cannot fail

func (r roles) set(kind int16, place int64) error {
	return unix.FcntlFlock(r.Fd(), unix.F_SETLK, &unix.Flock_t{Type: kind, Start: place, Len: 1})
}

// other finds another process's lock on so many bytes, where 0 means all that follow. Its PID is 0 if it is in another namespace.
func (r roles) other(first, bytes int64) (lock unix.Flock_t, found bool) {
	lock = unix.Flock_t{Type: unix.F_WRLCK, Start: first, Len: bytes}
	err := unix.FcntlFlock(r.Fd(), unix.F_GETLK, &lock)
	return lock, err == nil && lock.Type != unix.F_UNLCK
}

// keep tells later supervisors that they can copy a device from this process.
func (r roles) keep(device *os.File) (release func(), _ error) {
	place := firstKeeperByte + int64(device.Fd())
	return func() { r.giveUp(place) }, r.take(place)
}

// keeper returns a process that keeps the device, and its descriptor. The PID is 0 if there is none.
func (r roles) keeper() (pid, fd int) {
	lock, found := r.other(firstKeeperByte, 0)
	if !found {
		return 0, 0
	}
	return int(lock.Pid), int(lock.Start - firstKeeperByte)
}
