// Package qmp speaks the QEMU Machine Protocol on a Unix socket.
package qmp

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// Arguments are those of one command.
type Arguments = map[string]any

// A Monitor is a connection to QEMU. It is not safe for concurrent use.
//
// Commands have no deadline. QEMU drops the pending commands of a closed connection, so a caller
// that timed out on "stop" could not be sure that its "cont" would run.
type Monitor struct {
	conn    *net.UnixConn
	replies *json.Decoder
}

// Dial connects to the monitor at a path. QEMU serves one connection at a time
// on each socket, so this waits while another is open, until ctx ends.
func Dial(ctx context.Context, path string) (*Monitor, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "unix", path)
	if err != nil {
		return nil, err
	}
	return New(ctx, conn.(*net.UnixConn))
}

// New takes over a connection, and waits until QEMU accepts commands on it.
func New(ctx context.Context, conn *net.UnixConn) (*Monitor, error) {
	m := &Monitor{conn: conn, replies: json.NewDecoder(conn)}
	keepOpen := context.AfterFunc(ctx, m.Close)
	err := m.Run("qmp_capabilities", nil, nil)
	stillOpen := keepOpen()
	if !stillOpen {
		err = fmt.Errorf("QEMU's monitor did not answer; is another program connected to it? %w", ctx.Err())
	}
	if err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

// Close ends the connection.
func (m *Monitor) Close() { _ = m.conn.Close() }

// PID returns the ID of the process that listens on the socket.
func (m *Monitor) PID() (int, error) {
	raw, err := m.conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	var peer *unix.Ucred
	var peerErr error
	err = raw.Control(func(fd uintptr) {
		peer, peerErr = unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED)
	})
	if err != nil {
		return 0, err
	}
	if peerErr != nil {
		return 0, peerErr
	}
	return int(peer.Pid), nil
}

// Run runs a command, and decodes what it returns into result, unless that is nil.
func (m *Monitor) Run(command string, arguments Arguments, result any) error {
	return m.run(command, arguments, nil, result)
}

// RunWithFile is Run for a command that receives a file descriptor.
func (m *Monitor) RunWithFile(command string, arguments Arguments, file *os.File, result any) error {
	return m.run(command, arguments, unix.UnixRights(int(file.Fd())), result)
}

// Human runs a command of the human monitor, and returns what it prints.
func (m *Monitor) Human(line string) (string, error) {
	var text string
	err := m.Run("human-monitor-command", Arguments{"command-line": line}, &text)
	return text, err
}

// Status returns the VM's run state, such as "running", "paused" or "inmigrate".
func (m *Monitor) Status() (string, error) {
	var reply struct{ Status string }
	err := m.Run("query-status", nil, &reply)
	return reply.Status, err
}

func (m *Monitor) run(command string, arguments Arguments, rights []byte, result any) error {
	id := rand.Text()
	request, err := json.Marshal(struct {
		Execute   string    `json:"execute"`
		Arguments Arguments `json:"arguments,omitempty"`
		ID        string    `json:"id"`
	}{command, arguments, id})
	if err != nil {
		return err
	}
	_, _, err = m.conn.WriteMsgUnix(request, rights, nil)
	if err == nil {
		err = m.awaitReply(id, result)
	}
	if err != nil {
		return fmt.Errorf("QEMU's %s: %w", command, err)
	}
	return nil
}

func (m *Monitor) awaitReply(id string, result any) error {
	for {
		var reply struct {
			ID     any
			Return json.RawMessage
			Error  *struct{ Desc string }
		}
		err := m.replies.Decode(&reply)
		switch {
		case err != nil:
			return err
		case reply.ID != id:
			// This is the greeting, an event, or the answer to a caller that died before it came.
		case reply.Error != nil:
			return errors.New(reply.Error.Desc)
		case result == nil:
			return nil
		default:
			return json.Unmarshal(reply.Return, result)
		}
	}
}
