package limit

import (
	"errors"

	"github.com/tidemark/tidemark/internal/transport/poll"
)

// TakeSocket is poll.Take for a connection of a Listener. The connection stays open, and reads and
// writes through the returned socket, so TLS goes on above it. Its deadlines no longer apply.
func (c *conn) TakeSocket() (*poll.Conn, error) {
	if c.paced.Load() {
		return nil, errors.ErrUnsupported // Its reads sleep.
	}
	c.closing.Lock()
	defer c.closing.Unlock()
	socket, err := poll.Take(c.TCPConn)
	c.polled.Store(socket)
	return socket, err
}

func (c *conn) Write(p []byte) (int, error) {
	if socket := c.polled.Load(); socket != nil {
		return socket.Write(p)
	}
	return c.TCPConn.Write(p)
}

func (c *conn) closeSocket() error {
	c.closing.Lock()
	defer c.closing.Unlock()
	if socket := c.polled.Load(); socket != nil {
		return socket.Close()
	}
	return c.TCPConn.Close()
}
