package supervisor

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/fusedev"
	"github.com/tidemark/tidemark/internal/base/dirs"
)

// takeOverTime is how long to wait for an earlier agent's processes to finish
// starting or dying.
const takeOverTime = 3 * time.Second

// obtainMount sets s.device. It prefers the mount of an earlier agent, because VMs
// may be using that one.
func (s *supervisor) obtainMount() error {
	s.device = storedWithSystemd()
	if s.device != nil {
		return s.adopt("systemd")
	}
	deadline := time.Now().Add(takeOverTime)
	for {
		server := func() (pid, fd int) { return runningServer(s.State), deviceFD }
		err := s.takeFrom("the running server", server)
		if errors.Is(err, errNoDevice) {
			err = s.takeFrom("its keeper", s.roles.keeper)
		}
		if !errors.Is(err, errNoDevice) {
			return err
		}
		if runningServer(s.State) == 0 && s.clearMountPoint() {
			return s.mount()
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%s is the mount of another agent, or of one that is still stopping; stop that one or choose another directory", s.Mount)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// recordPath returns the file that has the ID and the path of the state directory's latest mount.
func recordPath(state string) string { return filepath.Join(state, "mount") }

func readRecord(state string) (id, path string, err error) {
	record, err := os.ReadFile(recordPath(state))
	id, path, _ = strings.Cut(string(record), " ")
	return id, path, err
}

func (s *supervisor) mount() error {
	err := os.MkdirAll(s.Mount, 0o700)
	if err != nil {
		return err
	}
	s.mountID = rand.Text()
	err = dirs.WriteFile(recordPath(s.State), []byte(s.mountID+" "+s.Mount))
	if err != nil {
		return err
	}
	s.device, err = fusedev.Mount(s.Mount)
	return err
}

// adopt takes over the existing mount that s.device belongs to.
func (s *supervisor) adopt(from string) error {
	id, path, err := readRecord(s.State)
	if err != nil {
		return fmt.Errorf("%s has a mount that this state directory does not know: %w", from, err)
	}
	if path != s.Mount {
		return errMountedAt(path)
	}
	s.mountID = id
	s.Log.Info("took over the mount", "from", from, "mount", s.Mount)
	return nil
}

func errMountedAt(path string) error {
	return fmt.Errorf("this agent is still mounted at %s; give that as --mount, or unmount it first", path)
}

// takeFrom adopts the mount of a process that has outlived its supervisor.
func (s *supervisor) takeFrom(whom string, find func() (pid, fd int)) (err error) {
	s.device, err = copyDevice(find)
	if err != nil {
		return err
	}
	return s.adopt(whom)
}

var errNoDevice = errors.New("no such process has a live mount")

// copyDevice copies the device from the process that find names, whose PID is 0 if there is none.
func copyDevice(find func() (pid, fd int)) (*os.File, error) {
	pid, theirs := find()
	if pid == 0 {
		return nil, errNoDevice
	}
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return nil, takeOverError(pid, err)
	}
	defer unix.Close(process)
	fd, err := unix.PidfdGetfd(process, theirs, 0)
	if err != nil {
		return nil, takeOverError(pid, err)
	}
	device := os.NewFile(uintptr(fd), "/dev/fuse")
	pidNow, theirsNow := find() // either number may have been reused
	if pidNow != pid || theirsNow != theirs || !fusedev.Connected(device) {
		device.Close()
		return nil, errNoDevice
	}
	return device, nil
}

func takeOverError(pid int, err error) error {
	if err == unix.ESRCH || err == unix.EBADF {
		return errNoDevice
	}
	return fmt.Errorf("process %d still has the mount, and cannot be taken over: %w; that needs Linux 5.6 and CAP_SYS_PTRACE", pid, err)
}

// clearMountPoint reports whether no agent's file system is at the mount point. If it finds a
// mount whose processes have all died, it detaches it, because nothing can revive such a mount.
func (s *supervisor) clearMountPoint() bool {
	mounts, _ := procfs.GetMounts() // without the table, mounting on top is the best guess
	mounted := false
	for _, m := range mounts {
		path := strings.ReplaceAll(m.MountPoint, `\040`, " ")
		mounted = mounted || m.FSType == fusedev.Type && path == s.Mount
	}
	if !mounted {
		return true
	}
	// Statfs blocks on a mount that is alive but has no server, so we call it with a timeout.
	answer := make(chan error, 1)
	go func() { answer <- unix.Statfs(s.Mount, new(unix.Statfs_t)) }()
	select {
	case err := <-answer:
		if err == unix.ENOTCONN || err == unix.ECONNABORTED {
			s.Log.Warn("replacing a dead mount; the VMs that used it must be restarted", "mount", s.Mount)
			_ = unix.Unmount(s.Mount, unix.MNT_DETACH) // the caller's next try shows whether it worked
		}
	case <-time.After(200 * time.Millisecond):
	}
	return false
}
