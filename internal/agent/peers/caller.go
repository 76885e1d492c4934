package peers

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidemark/tidemark/internal/security/certs"
)

// callersBuffers is how many of the server's buffers one caller may have, so one that stops reading holds up no other.
const callersBuffers = 8

// A caller is a connection that another host has made to this one.
type caller struct {
	// credential is the ID of that host's, or empty in a cluster that has none.
	credential string
	turns      *semaphore.Weighted
	patience   time.Duration // for one answer
	conn       net.Conn
	below      *corkedConn

	writing sync.Mutex

	mu      sync.Mutex
	working int // requests
	beat    *time.Timer
}

// greet does the handshake, if there is a config.
func greet(ctx context.Context, conn net.Conn, config *tls.Config, patience time.Duration) (*caller, error) {
	c := &caller{turns: semaphore.NewWeighted(callersBuffers), patience: patience, conn: conn}
	if config == nil {
		return c, nil
	}
	ctx, cancel := context.WithTimeout(ctx, relayPatience)
	defer cancel()
	c.below = &corkedConn{Conn: conn}
	secure := tls.Server(c.below, config)
	if err := secure.HandshakeContext(ctx); err != nil {
		return nil, err
	}
	c.conn, c.credential = secure, certs.IdentityOf(secure.ConnectionState().PeerCertificates[0]).ID
	return c, nil
}

// beginWork has the caller told now and then that this host is alive, until each such call has had its endWork.
func (c *caller) beginWork() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.working++
	if c.beat == nil {
		c.beat = time.AfterFunc(beatInterval, c.sayAlive)
	}
}

func (c *caller) endWork() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.working--
	if c.working == 0 && c.beat != nil && c.beat.Stop() {
		c.beat = nil
	}
}

func (c *caller) sayAlive() {
	c.sendStatus(statusAlive, 0)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.working == 0 {
		c.beat = nil
		return
	}
	c.beat.Reset(beatInterval)
}

// sendStatus sends an answer that has no bytes.
func (c *caller) sendStatus(s status, id uint32) {
	var answer [answerHeaderSize]byte
	putAnswerHeader(answer[:], s, id)
	c.send(answer[:])
}

// send writes a whole answer, or closes the connection.
func (c *caller) send(answer []byte) (isSent bool) {
	c.writing.Lock()
	defer c.writing.Unlock()
	err := c.conn.SetWriteDeadline(time.Now().Add(c.patience))
	plain := c.conn
	if c.below != nil {
		plain = c.below.Conn
		c.below.cork()
	}
	_, writeErr := c.conn.Write(answer)
	if c.below != nil {
		err = errors.Join(err, c.below.uncork())
	}
	if err != nil || writeErr != nil {
		plain.Close()
		return false
	}
	return true
}

// TLS makes a system call for each 16 KiB that it sends, and each becomes a packet of its own. So an answer's records are sent together.

const corkSize = 256 << 10

var corks = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, corkSize) }}

// A corkedConn lies below TLS.
type corkedConn struct {
	net.Conn
	mu   sync.Mutex    // TLS may also write while it reads
	held *bufio.Writer // or nil
}

func (c *corkedConn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held == nil {
		return c.Conn.Write(p)
	}
	return c.held.Write(p)
}

func (c *corkedConn) cork() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held = corks.Get().(*bufio.Writer)
	c.held.Reset(c.Conn)
}

func (c *corkedConn) uncork() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	err := c.held.Flush()
	c.held.Reset(nil)
	corks.Put(c.held)
	c.held = nil
	return err
}
