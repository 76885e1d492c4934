package supervisor

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/tidemark/tidemark/internal/agent/fusedev"
	"github.com/tidemark/tidemark/internal/base/dirs"
)

// A container's program cannot be replaced in place, so a new agent starts beside the old one, and asks it to stand by.
// The old supervisor gives up the state directory's lock, and the new one takes the mount as if the old had been killed.
// The old one does not exit, because it would be restarted, and would take the mount back. See journal/kubernetes.md.

const (
	standBySignal   = syscall.SIGUSR1
	standbyInterval = 50 * time.Millisecond
)

// lockState makes this process the state directory's supervisor.
func (s *supervisor) lockState() (err error) {
	s.lock, err = dirs.Lock(s.State, "another agent")
	if err != nil {
		return err
	}
	return s.roles.take(supervisorByte)
}

// displace is lockState for a directory that another supervisor may have.
func (s *supervisor) displace() error {
	for deadline := time.Now().Add(takeOverTime); ; time.Sleep(standbyInterval) {
		err := s.lockState()
		if !errors.Is(err, syscall.EWOULDBLOCK) || time.Now().After(deadline) {
			return err
		}
		rival, found := s.roles.other(supervisorByte, 1)
		if !found {
			continue // It is starting or stopping, or is of a release that cannot stand by.
		}
		if rival.Pid <= 0 {
			return fmt.Errorf("%s is in use by an agent whose processes this one cannot see; give both the host's PID namespace (hostPID)", s.State)
		}
		if _, path, err := readRecord(s.State); err == nil && path != s.Mount {
			return errMountedAt(path)
		}
		if err := syscall.Kill(int(rival.Pid), standBySignal); err != nil && err != syscall.ESRCH {
			return fmt.Errorf("asking the agent with process %d to stand by: %w", rival.Pid, err)
		}
	}
}

// hasStandby reports whether another supervisor is waiting to take this one's place.
func (s *supervisor) hasStandby() bool {
	_, found := s.roles.other(standbyByte, 1)
	return found
}

// standBy leaves the mount to another supervisor, and keeps only its device. If no other has the directory after a while,
// this one takes it back. It returns done if it has been asked to stop, and another's server has the mount.
func (s *supervisor) standBy(signals <-chan os.Signal) (done bool, _ error) {
	release, err := s.roles.keep(s.device)
	if err != nil {
		return false, err
	}
	defer release()
	if !s.stopping {
		if err := s.roles.take(standbyByte); err != nil {
			return false, err
		}
		defer s.roles.giveUp(standbyByte)
	}
	s.roles.giveUp(supervisorByte)
	if err := dirs.Unlock(s.lock); err != nil {
		return false, err
	}
	s.Log.Info("standing by, while another agent takes the mount over")
	began := time.Now()
	for ticks := time.Tick(standbyInterval); ; {
		select {
		case <-s.died:
			s.died, s.server = nil, nil
		case received := <-signals:
			if received == syscall.SIGINT || received == syscall.SIGTERM {
				s.stopping = true
				s.roles.giveUp(standbyByte)
			}
		case <-ticks:
		}
		if !fusedev.Connected(s.device) {
			s.stopServer()
			return true, nil
		}
		_, hasSuccessor := s.roles.other(supervisorByte, 1)
		if s.stopping && hasSuccessor && s.server == nil && runningServer(s.State) != 0 {
			return true, nil
		}
		if !hasSuccessor && time.Since(began) > takeOverTime && s.lockState() == nil {
			s.Log.Warn("taking the mount back, because no other agent has it")
			return false, nil
		}
	}
}
