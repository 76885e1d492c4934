package peers

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync"
)

// TLS makes a system call for each 16 KiB that it sends, and each becomes a packet of its own. So an answer's records are sent together.

const corkSize = 256 << 10

var corks = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, corkSize) }}

// A corkedConn lies below TLS.
type corkedConn struct {
	net.Conn
	mu   sync.Mutex    // TLS may also write while it reads
	cork *bufio.Writer // or nil
}

type corkedListener struct{ net.Listener }

func (l corkedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &corkedConn{Conn: conn}, nil
}

func (c *corkedConn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cork == nil {
		return c.Conn.Write(p)
	}
	return c.cork.Write(p)
}

type connKey struct{}

// withConn is an http.Server's ConnContext.
func withConn(ctx context.Context, conn net.Conn) context.Context {
	if secure, isSecure := conn.(*tls.Conn); isSecure {
		return context.WithValue(ctx, connKey{}, secure.NetConn())
	}
	return ctx
}

// send writes the body of an answer.
func send(w http.ResponseWriter, r *http.Request, body []byte) error {
	c, isCorked := r.Context().Value(connKey{}).(*corkedConn)
	if !isCorked {
		_, err := w.Write(body)
		return err
	}
	cork := corks.Get().(*bufio.Writer)
	defer corks.Put(cork)
	cork.Reset(c.Conn)
	c.mu.Lock()
	c.cork = cork
	c.mu.Unlock()
	_, err := w.Write(body)
	err = errors.Join(err, http.NewResponseController(w).Flush())
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cork = nil
	if err = errors.Join(err, cork.Flush()); err != nil {
		c.Close() // TLS takes the records for sent
	}
	return err
}
