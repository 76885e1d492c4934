// Package poll reads many sockets in a few goroutines. With a goroutine for each socket, nearly every
// packet wakes a thread, and is followed by a read that finds nothing. Here the sockets that have
// become ready are read together, in batches.
package poll

import (
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tidemark/tidemark/internal/base/batch"
)

// ErrEmpty is what Read returns during Poll, instead of waiting. It is a timeout, after which a TLS connection can be read again.
var ErrEmpty = os.ErrDeadlineExceeded

// StallTimeout is how long the other end may take to read what is backlogged. The socket is then closed.
const StallTimeout = 20 * time.Second

// A Conn is a socket that Go's own poller no longer watches. One goroutine reads it, or lends it to
// the batches. All other methods are safe for concurrent use.
type Conn struct {
	fdMu   sync.RWMutex // held for reading during a system call, so that fd is not closed and reused
	fd     int          // -1 once it is closed
	closed chan struct{}

	mayHaveBytes atomic.Bool
	hungUp       atomic.Bool   // so the end of the stream may follow a short read, with no further event
	idle         atomic.Bool   // it is lent, and no batch has it
	readable     chan struct{} // wakes a Read that waits
	returned     chan struct{} // ends Poll
	read         func(*batch.Batch) bool

	writeMu    sync.Mutex
	backlog    []byte
	drained    chan struct{} // closed once the backlog is written
	backlogged atomic.Bool
	writable   chan struct{}
}

func newConn(fd int) *Conn {
	return &Conn{
		fd: fd, closed: make(chan struct{}),
		readable: make(chan struct{}, 1), returned: make(chan struct{}, 1), writable: make(chan struct{}, 1),
	}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Poll calls read now, and then in some batch whenever bytes may have arrived. That function returns true
// once it has met ErrEmpty. Poll returns when it returns false, or when the socket is closed.
func (c *Conn) Poll(read func(*batch.Batch) bool) {
	c.read = read
	var b batch.Batch
	c.Continue(&b, nil)
	b.End()
	select {
	case <-c.returned:
	case <-c.closed:
		if !c.noteReadable() { // A batch has the socket, and will find it closed.
			<-c.returned
		}
	}
	c.read = nil
}

// Continue implements batch.Step.
func (c *Conn) Continue(b *batch.Batch, _ error) {
	const mostTurns = 4 // A socket that stays busy goes back to its own goroutine.
	for range mostTurns {
		if !c.read(b) {
			break
		}
		c.idle.Store(true)
		if !c.mayHaveBytes.Load() {
			return
		}
		if retaken := c.idle.Swap(false); !retaken {
			return
		}
	}
	c.returned <- struct{}{}
}

// noteReadable reports whether the socket was idle. If so, it is now the caller's to read.
func (c *Conn) noteReadable() bool {
	c.mayHaveBytes.Store(true)
	if c.idle.Swap(false) {
		return true
	}
	signal(c.readable)
	return false
}

// Read implements io.Reader.
func (c *Conn) Read(p []byte) (int, error) {
	for {
		if c.mayHaveBytes.Swap(false) {
			n, err := c.transfer(receive, p)
			// A short read has emptied the socket, and the next bytes will cause an event.
			if n == len(p) || c.hungUp.Load() && err != syscall.EAGAIN {
				c.mayHaveBytes.Store(true)
			}
			if n == 0 && err == nil {
				return 0, io.EOF
			}
			if err != syscall.EAGAIN {
				return n, err
			}
		}
		if polled := c.read != nil; polled {
			return 0, ErrEmpty
		}
		select {
		case <-c.readable:
		case <-c.closed:
			return 0, net.ErrClosed
		}
	}
}

func (c *Conn) transfer(call func(fd int, p []byte) (int, error), p []byte) (int, error) {
	c.fdMu.RLock()
	defer c.fdMu.RUnlock()
	if c.fd < 0 {
		return 0, net.ErrClosed
	}
	return call(c.fd, p)
}

// Write never waits. What the socket does not take becomes its backlog, so the caller must Drain before it writes more.
func (c *Conn) Write(p []byte) (int, error) {
	c.writeMu.Lock()
	defer c.writeMu.Unlock()
	if len(c.backlog) > 0 {
		c.backlog = append(c.backlog, p...)
		return len(p), nil
	}
	n, err := c.transfer(send, p)
	if err != nil && err != syscall.EAGAIN {
		return 0, err
	}
	if n < len(p) {
		c.backlog = append(c.backlog, p[n:]...)
		c.drained = make(chan struct{})
		c.backlogged.Store(true)
		go c.writeBacklog()
	}
	return len(p), nil
}

func (c *Conn) writeBacklog() {
	stalled := time.AfterFunc(StallTimeout, func() { c.Close() })
	defer stalled.Stop()
	for !c.writeSome() {
		select {
		case <-c.writable:
		case <-c.closed:
			return
		}
	}
}

// writeSome writes until the socket is full. It reports whether the backlog is gone.
func (c *Conn) writeSome() bool {
	c.writeMu.Lock()
	defer c.writeMu.Unlock()
	for len(c.backlog) > 0 {
		n, err := c.transfer(send, c.backlog)
		if err != nil {
			if err != syscall.EAGAIN {
				c.Close()
			}
			return false
		}
		c.backlog = c.backlog[n:]
	}
	c.backlog = nil
	c.backlogged.Store(false)
	close(c.drained)
	return true
}

// Backlogged reports whether Drain would wait.
func (c *Conn) Backlogged() bool { return c.backlogged.Load() }

// Drain waits until the socket has taken all that was written.
func (c *Conn) Drain() error {
	if !c.Backlogged() {
		return nil
	}
	c.writeMu.Lock()
	drained := c.drained
	c.writeMu.Unlock()
	select {
	case <-drained:
		return nil
	case <-c.closed:
		return net.ErrClosed
	}
}

// Close implements io.Closer.
func (c *Conn) Close() error {
	c.fdMu.Lock()
	defer c.fdMu.Unlock()
	fd := c.fd
	if fd < 0 {
		return net.ErrClosed
	}
	c.fd = -1
	close(c.closed)
	return unwatch(fd)
}
