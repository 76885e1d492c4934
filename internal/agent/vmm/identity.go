package vmm

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"syscall"

	"github.com/prometheus/procfs"

	"github.com/tidemark/tidemark/internal/agent/vmm/qmp"
)

// A Process identifies a VMM. Its ID alone would not, because IDs are reused.
type Process struct {
	PID       int
	StartTime uint64
}

// Identify returns the process that has an ID now. It fails for one that has exited.
func Identify(pid int) (Process, error) {
	if pid == 0 { // This is what a socket says of a peer in another PID namespace.
		return Process{}, fmt.Errorf("the agent cannot see the VMM's process; give it the host's PID namespace, which a pod gets with hostPID (%w)", syscall.ENOENT)
	}
	process, err := procfs.NewProc(pid)
	if err != nil {
		return Process{}, err
	}
	stat, err := process.Stat()
	if err == nil && stat.State == "Z" {
		err = fmt.Errorf("process %d has exited: %w", pid, syscall.ENOENT)
	}
	return Process{PID: pid, StartTime: stat.Starttime}, err
}

// IsAlive reports whether the process still exists, or may do so.
func (p Process) IsAlive() bool {
	now, err := Identify(p.PID)
	if err != nil {
		return !errors.Is(err, syscall.ENOENT) && !errors.Is(err, syscall.ESRCH)
	}
	return now == p
}

// Listener returns the ID of the process that listens on a socket, or 0 if that is hidden from the agent.
func Listener(ctx context.Context, socket string) (int, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "unix", socket)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	return qmp.PeerOf(conn.(*net.UnixConn))
}

// IsGone reports whether a call has failed because its VMM has exited, or was exiting.
func IsGone(err error) bool {
	signs := []error{ErrNotRunning, syscall.ENOENT, syscall.ECONNREFUSED, syscall.ECONNRESET, syscall.EPIPE, io.EOF}
	return slices.ContainsFunc(signs, func(sign error) bool { return errors.Is(err, sign) })
}
