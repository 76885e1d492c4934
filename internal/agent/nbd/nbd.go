// Package nbd serves read-only images over the Network Block Device protocol, with the fixed
// newstyle handshake. The reads of one connection run concurrently, because each
// may wait for a distant store.
package nbd

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"

	"golang.org/x/sync/semaphore"
)

// An Export is one image. It must be safe for concurrent use.
type Export interface {
	io.ReaderAt
	Size() int64
}

const (
	requestMagic uint32 = 0x25609513
	replyMagic   uint32 = 0x67446698

	cmdRead       = 0
	cmdWrite      = 1
	cmdDisconnect = 2

	errPermission uint32 = 1
	errIO         uint32 = 5
	errInvalid    uint32 = 22

	// maxRead is the size of read that the protocol asks every server to accept. A connection has
	// at most that many bytes, and at most maxReads reads, in flight.
	maxRead  = 32 << 20
	maxReads = 64
)

// Serve serves the exports, by name, until its context ends or the listener fails. It
// closes the listener and every connection, and returns once no read is running.
func Serve(outer context.Context, listener net.Listener, exports map[string]Export) error {
	var connections sync.WaitGroup
	defer connections.Wait()
	ctx, cancel := context.WithCancel(outer)
	defer cancel()
	defer listener.Close()
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		socket, err := listener.Accept()
		if err != nil {
			if ctx.Err() != nil {
				return nil
			}
			return err
		}
		connections.Go(func() {
			defer socket.Close()
			defer context.AfterFunc(ctx, func() { socket.Close() })()
			c := &connection{exports: exports, in: bufio.NewReader(socket), out: bufio.NewWriter(socket)}
			export, err := c.handshake()
			if err == nil {
				// A read can hear of the outer context's end before ctx does.
				err = c.transmit(outer, export)
			}
			if err != nil && err != io.EOF && ctx.Err() == nil {
				slog.Warn("an NBD connection ended", "error", err)
			}
		})
	}
}

type connection struct {
	exports map[string]Export
	in      *bufio.Reader
	// The client has chosen these in the handshake.
	structured, showsHoles bool

	replying sync.Mutex
	out      *bufio.Writer
}

// put buffers fields of fixed size. The writer remembers any error, and Flush returns it.
func (c *connection) put(fields ...any) {
	for _, field := range fields {
		_ = binary.Write(c.out, binary.BigEndian, field)
	}
}

type request struct {
	Magic          uint32
	Flags, Command uint16
	Cookie, Offset uint64
	Length         uint32
}

func (c *connection) transmit(ctx context.Context, export Export) error {
	var reads sync.WaitGroup
	defer reads.Wait()
	room := semaphore.NewWeighted(maxRead)
	size := uint64(export.Size())
	for {
		var req request
		if err := binary.Read(c.in, binary.BigEndian, &req); err != nil {
			return err
		}
		switch {
		case req.Magic != requestMagic:
			return errors.New("the client sent something other than a request")
		case req.Command == cmdDisconnect:
			return nil
		case req.Command == cmdWrite:
			if _, err := io.CopyN(io.Discard, c.in, int64(req.Length)); err != nil {
				return err
			}
			c.reply(req, errPermission, nil)
		case req.Offset > size, uint64(req.Length) > size-req.Offset:
			c.reply(req, errInvalid, nil)
		case req.Command == cmdBlockStatus:
			c.replyWithStatus(export, req)
		case req.Command != cmdRead, req.Length > maxRead:
			c.reply(req, errInvalid, nil)
		default:
			weight := max(int64(req.Length), maxRead/maxReads)
			if err := room.Acquire(ctx, weight); err != nil {
				return err
			}
			reads.Go(func() {
				defer room.Release(weight)
				c.read(ctx, export, req)
			})
		}
	}
}

// read answers one read request. It reads all the bytes before it sends any, because a simple reply
// cannot report an error once it has begun.
func (c *connection) read(ctx context.Context, export Export, req request) {
	data := make([]byte, req.Length)
	if n, err := export.ReadAt(data, int64(req.Offset)); n < len(data) {
		if ctx.Err() != nil {
			return // a client repeats an unanswered read after it has reconnected, but passes an error on
		}
		slog.Error("a read failed, and its client gets an I/O error", "offset", req.Offset, "error", err)
		c.reply(req, errIO, nil)
		return
	}
	c.reply(req, 0, data)
}

func (c *connection) reply(req request, code uint32, data []byte) {
	c.replying.Lock()
	defer c.replying.Unlock()
	if c.structured {
		c.putStructured(req, code, data)
	} else {
		c.put(replyMagic, code, req.Cookie)
		_, _ = c.out.Write(data)
	}
	_ = c.out.Flush() // a broken socket also ends the loop that reads from it
}
