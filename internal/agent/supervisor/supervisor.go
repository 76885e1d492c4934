// Package supervisor is the agent's small parent process. It keeps the mount's
// descriptor open, and starts a new server whenever the last one dies. VMs then
// see a short wait, where they would otherwise lose their memory and disks.
package supervisor

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/fusedev"
)

const (
	// A server that dies sooner than minUptime is probably failing to start, so the
	// delay before the next one doubles, up to maxRestartDelay.
	minUptime       = 250 * time.Millisecond
	maxRestartDelay = 2 * time.Second

	unmountInterval = 100 * time.Millisecond
)

// CheckFlag makes the program exit as soon as it knows whether a server could start with its other
// flags, and with the credential and the cluster file as they are now.
const CheckFlag = "check"

// Options configure Run. All paths must be absolute.
type Options struct {
	Mount, State string
	// Program and Args start a server, which calls Inherit. The program is looked up again for each
	// start, so that it can be upgraded in place.
	Program string
	Args    []string
	Log     *slog.Logger
	// TakeOver has a running agent of the same state directory hand its mount over.
	//
	// A container can then be replaced under running VMs, which is not a gain that was measured. It is off because a
	// second agent is otherwise a mistake. Turn it on where the program cannot be replaced in place. See journal/kubernetes.md.
	TakeOver bool
}

type supervisor struct {
	Options
	roles   roles
	lock    *os.File // of the state directory
	device  *os.File
	mountID string
	// stored is true if systemd holds a copy of the device, which it will pass to the next
	// supervisor.
	stored bool
	// stopping is true once the agent has been asked to stop.
	stopping bool

	server  *os.Process   // nil between servers
	died    chan struct{} // closed when the server has died
	started time.Time
	delay   time.Duration
}

// Run mounts the file system, or takes over the one that an earlier agent left,
// and keeps a server running. SIGHUP replaces the server. Run returns after SIGINT
// or SIGTERM, as soon as that harms no VM, or at once after a second such signal.
func Run(o Options) error {
	signals := make(chan os.Signal, 4)
	signal.Notify(signals, syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM, standBySignal)
	defer signal.Stop(signals)
	roles, err := openRoles(o.State)
	if err != nil {
		return err
	}
	defer roles.Close()
	s := &supervisor{Options: o, roles: roles}
	if o.TakeOver {
		err = s.displace()
	} else {
		err = s.lockState()
	}
	if err != nil {
		return err
	}
	defer func() { s.lock.Close() }()
	err = s.obtainMount()
	if err != nil {
		return err
	}
	defer s.device.Close()
	s.stored = storeWithSystemd(s.device)
	return s.supervise(signals)
}

func (s *supervisor) supervise(signals <-chan os.Signal) error {
	restart := time.After(0)
	checked := make(chan struct{}, 1)
	unmountTicker := time.NewTicker(unmountInterval)
	defer unmountTicker.Stop()
	for {
		var unmountTicks <-chan time.Time
		if s.stopping {
			unmountTicks = unmountTicker.C
		}
		select {
		case <-checked:
			s.Log.Info("replacing the server", "program", s.Program)
			s.signalServer(syscall.SIGTERM)
		case <-restart:
			s.startServer()
		case <-s.died:
			s.died = nil
			s.server = nil
			if !fusedev.Connected(s.device) {
				return s.mountEnded(s.stopping)
			}
			restart = time.After(s.nextDelay())
		case <-unmountTicks:
			s.unmountIfUnused()
			if !fusedev.Connected(s.device) {
				s.stopServer()
				return nil
			}
		case received := <-signals:
			switch {
			case received == syscall.SIGHUP:
				go s.checkProgram(checked)
			case received == standBySignal, !s.stopping && s.hasStandby():
				s.stopping = s.stopping || received != standBySignal
				done, err := s.standBy(signals)
				if done || err != nil {
					return err
				}
				restart = nil
				if s.died == nil {
					restart = time.After(0)
				}
			case s.stored:
				s.Log.Info("stopping; systemd keeps the mount, and VMs wait for the next agent")
				s.stopServer()
				return nil
			case !s.stopping:
				s.Log.Info("stopping once no process uses the mount; a second signal stops at once, and breaks their files")
				s.unmountIfUnused()
				s.stopping = true
			default:
				_ = unix.Unmount(s.Mount, unix.MNT_FORCE|unix.MNT_DETACH)
				s.signalServer(syscall.SIGKILL)
				return nil
			}
		}
	}
}

// unusedLink names the last mount that no process was using when it ended.
const unusedLink = "unused-mount"

// UnusedMount returns the ID of a mount whose end has taken nothing from any process, or "".
func UnusedMount(state string) string {
	id, _ := os.Readlink(filepath.Join(state, unusedLink))
	return id
}

// ForgetUnusedMount makes UnusedMount return "".
func ForgetUnusedMount(state string) error { return os.RemoveAll(filepath.Join(state, unusedLink)) }

// unmountIfUnused does nothing if the mount is busy, or already gone. If unmounting it ends the
// connection, no other copy of the mount was left, and so no process had a file open.
func (s *supervisor) unmountIfUnused() {
	wasConnected := fusedev.Connected(s.device)
	err := unix.Unmount(s.Mount, 0)
	if err != nil || !wasConnected || fusedev.Connected(s.device) {
		return
	}
	// If this fails, the next agent assumes that files may have been open.
	path := filepath.Join(s.State, unusedLink)
	_ = os.Remove(path)
	_ = os.Symlink(s.mountID, path)
}

func (s *supervisor) mountEnded(wanted bool) error {
	if wanted {
		return nil
	}
	return fmt.Errorf("%s was unmounted, or its connection aborted; the volumes are kept for the next agent", s.Mount)
}

func (s *supervisor) nextDelay() time.Duration {
	if time.Since(s.started) > minUptime {
		s.delay = 0
		return 0
	}
	s.delay = min(2*s.delay+10*time.Millisecond, maxRestartDelay)
	return s.delay
}

// startServer starts a server. It sets s.died even if it fails, so that the start is tried again.
func (s *supervisor) startServer() {
	died := make(chan struct{})
	s.died = died
	s.started = time.Now()
	// We detect the server's death by the closing of a pipe. Waiting for the process to exit could
	// take for ever, because a thread that was pushing pages may be blocked until the next server
	// starts.
	alive, childEnd, err := os.Pipe()
	if err != nil {
		s.Log.Error("cannot start a server", "error", err)
		close(died)
		return
	}
	defer childEnd.Close()
	go func() {
		_, _ = io.Copy(io.Discard, alive)
		alive.Close()
		close(died)
	}()
	cmd := exec.Command(s.Program, s.Args...)
	cmd.Env = append(os.Environ(), mountIDVariable+"="+s.mountID)
	cmd.Stderr = os.Stderr
	cmd.ExtraFiles = []*os.File{s.device, childEnd}
	err = cmd.Start()
	if err != nil {
		s.Log.Error("cannot start a server", "error", err)
		return
	}
	s.server = cmd.Process
	go func() {
		err := cmd.Wait()
		if err != nil {
			s.Log.Warn("the server ended", "pid", cmd.Process.Pid, "how", err)
		}
	}()
}

// checkProgram sends on passed if the program that would replace the server can run. It reads files,
// which may hang, and the supervisor must go on restarting servers meanwhile.
func (s *supervisor) checkProgram(passed chan<- struct{}) {
	output, err := exec.Command(s.Program, slices.Concat(s.Args, []string{"--" + CheckFlag})...).CombinedOutput()
	if err != nil {
		s.Log.Error("the server stays, because the new program does not run with these flags", "error", err, "output", string(output))
		return
	}
	passed <- struct{}{}
}

func (s *supervisor) stopServer() {
	if s.server != nil {
		s.signalServer(syscall.SIGTERM)
		<-s.died
	}
}

func (s *supervisor) signalServer(signal syscall.Signal) {
	if s.server == nil {
		return
	}
	err := s.server.Signal(signal)
	if err != nil && !errors.Is(err, os.ErrProcessDone) {
		s.Log.Error("cannot signal the server", "error", err)
	}
}

func serverLockPath(state string) string { return filepath.Join(state, "server.lock") }
