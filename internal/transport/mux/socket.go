package mux

import (
	"crypto/tls"
	"io"
	"net"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/transport/poll"
)

// stallTimeout is how long a client may take to send the rest of a frame, or to
// read one write's worth of replies. A mux connection that is merely idle stays open.
const stallTimeout = poll.StallTimeout

// maxWrite is the most that is written to a polled socket at once. That copies what the kernel does not take.
const maxWrite = 256 << 10

// takeSocket has a connection's socket polled. It returns that socket, and the stream to read and
// write instead of the connection. The socket is nil where the system cannot poll.
func takeSocket(conn net.Conn) (io.ReadWriteCloser, *poll.Conn) {
	if tcp, plain := conn.(*net.TCPConn); plain {
		if socket, err := poll.Take(tcp); err == nil {
			return socket, socket
		}
	}
	inner := conn
	if secure, ok := conn.(*tls.Conn); ok {
		inner = secure.NetConn()
	}
	if limited, ok := inner.(interface{ TakeSocket() (*poll.Conn, error) }); ok {
		if socket, err := limited.TakeSocket(); err == nil {
			return conn, socket
		}
	}
	return timedConn{conn}, nil
}

// A timedConn fails a write that stalls.
type timedConn struct{ net.Conn }

func (c timedConn) Write(p []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(stallTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}

// A drainedConn is a timedConn for a polled socket. Its writes wait, while those of its stream do not.
type drainedConn struct {
	io.ReadWriteCloser
	socket *poll.Conn
}

func (c drainedConn) Write(p []byte) (int, error) {
	if len(p) > maxWrite { // The socket times each piece, and this times them all.
		stalled := time.AfterFunc(stallTimeout, func() { c.socket.Close() })
		defer stalled.Stop()
	}
	for piece := range slices.Chunk(p, maxWrite) {
		if _, err := c.ReadWriteCloser.Write(piece); err != nil {
			return 0, err
		}
		if err := c.socket.Drain(); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

// Flush is flush for the end of a batch. It writes once, and leaves any waiting to a goroutine, so a slow reader stalls nobody.
func (s *session) Flush() {
	if s.socket == nil || s.unsentBytes() > maxWrite {
		go s.flush(false)
		return
	}
	frames := s.takeUnsent()
	if frames == nil {
		return
	}
	_, err := s.stream.Write(*frames)
	if s.socket.Backlogged() {
		go func() {
			s.sent(frames, s.socket.Drain())
			s.flush(false)
		}()
		return
	}
	s.sent(frames, err)
	if !s.endFlushing() {
		go s.flush(false)
	}
}
