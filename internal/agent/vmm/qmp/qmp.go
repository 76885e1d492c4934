// Package qmp speaks the QEMU Machine Protocol on a Unix socket.
package qmp

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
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
	unread  *io.LimitedReader // what the next message may take of conn
	replies *json.Decoder

	disturbances int
}

// maxMessageBytes bounds what one message from QEMU costs us, since its guest may have taken it over.
const maxMessageBytes = 4 << 20

// maxValues bounds what is decoded of a message, because a value of three bytes can take forty in memory.
const maxValues = 1 << 16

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
	unread := &io.LimitedReader{R: conn}
	m := &Monitor{conn: conn, unread: unread, replies: json.NewDecoder(unread)}
	keepOpen := context.AfterFunc(ctx, m.Close)
	// QEMU may first send us the answer to a caller that died before it came. Since it answers in order, only
	// this command needs an ID. The others gain by having none, because QEMU reads a byte at a time.
	err := m.run(rand.Text(), "qmp_capabilities", nil, nil, nil)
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
func (m *Monitor) PID() (int, error) { return PeerOf(m.conn) }

// PeerOf returns the ID of the process at the other end of a connection.
func PeerOf(conn *net.UnixConn) (int, error) {
	raw, err := conn.SyscallConn()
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
	return m.run("", command, arguments, nil, result)
}

// RunWithFile is Run for a command that receives a file descriptor.
func (m *Monitor) RunWithFile(command string, arguments Arguments, file *os.File, result any) error {
	return m.run("", command, arguments, unix.UnixRights(int(file.Fd())), result)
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

// Disturbances returns how often the VM had been resumed or reset, by anybody, between the start of
// this connection and its last answer.
func (m *Monitor) Disturbances() int { return m.disturbances }

func (m *Monitor) run(id, command string, arguments Arguments, rights []byte, result any) error {
	request, err := json.Marshal(struct {
		Execute   string    `json:"execute"`
		Arguments Arguments `json:"arguments,omitempty"`
		ID        string    `json:"id,omitempty"`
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
			ID     json.RawMessage
			Event  string
			Return json.RawMessage
			Error  *struct{ Desc string }
		}
		m.unread.N = maxMessageBytes
		err := m.replies.Decode(&reply)
		switch {
		case err != nil && m.unread.N == 0:
			return fmt.Errorf("a message has more than %d MiB", maxMessageBytes>>20)
		case err != nil:
			return err
		case reply.Event == "RESUME" || reply.Event == "RESET":
			m.disturbances++
		case reply.Return == nil && reply.Error == nil: // the greeting, or another event
		case id != "" && string(reply.ID) != `"`+id+`"`: // the answer to an earlier caller
		case reply.Error != nil:
			return errors.New(reply.Error.Desc)
		case result == nil:
			return nil
		case bytes.Count(reply.Return, []byte(",")) >= maxValues:
			return fmt.Errorf("the answer has more than %d values", maxValues)
		default:
			return json.Unmarshal(reply.Return, result)
		}
	}
}
