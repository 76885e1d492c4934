package firecracker

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"

	"github.com/prometheus/procfs"

	"github.com/tidemark/tidemark/internal/agent/vmm/tracee"
)

// Firecracker does not count pauses, and does not say who has asked for one. So our resume would undo a pause of the VM's
// owner that came after our look at the VM's state. Instead, the owner's requests wait from that look until our resume.

// connectAlone returns a connection to a Firecracker, which serves no other process until that is closed.
// One that we cannot trace goes on serving them, since its VM must still be saved.
func (c Capturer) connectAlone(ctx context.Context, p process, pid int) (_ net.Conn, err error) {
	p.conn, err = p.dial(ctx)
	if err != nil {
		return nil, fmt.Errorf("calling Firecracker: %w", err)
	}
	// An answer shows that Firecracker has accepted the connection.
	if err := p.call(ctx, http.MethodGet, "/", nil, nil); err != nil {
		p.conn.Close()
		return nil, err
	}
	exclusive, err := makeExclusive(p.conn, pid)
	if err != nil {
		c.Log.Warn("cannot make a Firecracker's other clients wait, so a checkpoint would undo a pause that came during its own",
			"socket", p.socket, "error", err)
		return p.conn, nil
	}
	return exclusive, nil
}

func makeExclusive(conn net.Conn, pid int) (net.Conn, error) {
	threads, err := procfs.AllThreads(pid)
	if err != nil {
		return nil, err
	}
	for _, thread := range threads {
		if name, _ := thread.Comm(); name == "fc_api" { // the workers of io_uring come and go
			return tracee.Exclusive(conn, pid, thread.PID)
		}
	}
	return nil, errors.New("it has no thread named fc_api")
}
