// Package mux carries the API's busiest calls, many at a time, on one
// upgraded HTTP connection. Their messages and meanings are unchanged. An HTTP
// request costs several times the CPU of the pin that it carries, most of it in
// headers and system calls (journal/trunk.md); here there are no headers, and
// frames that are ready together share one write.
package mux

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"runtime"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/internal/transport/limit"
)

// Path is where a node accepts mux connections.
const Path = "/trunk"

// protocol changes with the frames or the numbers of the methods. A client
// that is refused uses plain calls.
const protocol = "tidemark-trunk/4"

// A frame is the size of its payload, the number of its call, a kind, and the payload.
const headerSize = 4 + 4 + 1

// From the client, the kind is a method, and the payload its request.
const (
	ping    byte = iota
	abandon      // the caller of this number has given up; the call is still answered
	pin
	release
	addLayers
	publish
	deleteSnapshot
	seal
	getLayer
	getSnapshot
	heartbeat
	addForwarded
	pinForLink
	releaseLink
	getName
	getTopology
	methods
)

// From the node, the payload is the size of the leader's URL in two bytes,
// that URL if the call was relayed, and a reply or an error's message.
const (
	succeeded byte = iota
	failed
	failedElsewhere // the node does not lead the shard
	replyTooLarge   // the caller repeats the call over plain HTTP
)

const (
	maxPayload = 1 << 20
	maxMessage = 4 << 10 // of an error, which may quote its request
	// maxUnsent ends a connection whose other end has stopped reading.
	maxUnsent = 64 << 20
	// smallBacklog is how much a line may have unsent, whatever its account says.
	smallBacklog = 64 << 10
	// bufferSize is small, because a node has thousands of lines.
	bufferSize = 16 << 10
)

var (
	be = binary.BigEndian

	errTooLarge = errors.New("the message is too large for a trunk")
	errStalled  = errors.New("the other end of the trunk has stopped in the middle of a frame")
	errClogged  = errors.New("the other end of the trunk does not read")
)

// A line is a connection that many goroutines write frames to, and one reads.
type line struct {
	conn   io.ReadWriteCloser
	reader *bufio.Reader
	ended  chan struct{}

	// account is charged for frames until they are written. It is nil at the client's end.
	account *limit.Account

	mu       sync.Mutex
	unsent   *[]byte // from batches, or nil
	flushing bool    // some goroutine will write what is unsent
	err      error   // why it ended
}

func newLine(conn io.ReadWriteCloser, reader io.Reader) *line {
	return &line{conn: conn, reader: bufio.NewReaderSize(reader, bufferSize), ended: make(chan struct{})}
}

// Frames are made in buffers from batches, and read into buffers from payloads.
// So an idle line has no buffer for writing, and no goroutine for it either.
var (
	batches  = sync.Pool{New: func() any { return new([]byte) }}
	payloads = sync.Pool{New: func() any { return new([]byte) }}
)

func recycle(batch *[]byte) {
	if cap(*batch) <= maxPayload {
		batches.Put(batch)
	}
}

// send sends a frame whose payload is prefix and then m, which may be nil. It
// never waits for the connection, and fails only if the frame cannot be made.
func (l *line) send(call uint32, kind byte, prefix []byte, m proto.Message) error {
	mustFlush, err := l.queue(call, kind, prefix, m)
	if mustFlush {
		go l.flush(true)
	}
	return err
}

// queue adds a frame to what is unsent. It reports whether the caller must call flush.
func (l *line) queue(call uint32, kind byte, prefix []byte, m proto.Message) (mustFlush bool, err error) {
	buffer := batches.Get().(*[]byte)
	frame := append((*buffer)[:0], make([]byte, headerSize)...)
	frame, err = proto.MarshalOptions{}.MarshalAppend(append(frame, prefix...), m)
	if err != nil {
		return false, err
	}
	if len(frame) > headerSize+maxPayload {
		return false, errTooLarge
	}
	*buffer = frame
	be.PutUint32(frame, uint32(len(frame)-headerSize))
	be.PutUint32(frame[4:], call)
	frame[8] = kind

	l.mu.Lock()
	if l.err != nil {
		l.mu.Unlock()
		return false, nil
	}
	affordable := l.account.Charge(len(frame))
	if l.unsent == nil {
		l.unsent = buffer
	} else {
		*l.unsent = append(*l.unsent, frame...)
		recycle(buffer)
	}
	// Only a line that has a backlog of its own can be to blame.
	clogged := len(*l.unsent) > maxUnsent || !affordable && len(*l.unsent) > smallBacklog
	mustFlush = !l.flushing
	l.flushing = true
	l.mu.Unlock()
	if clogged {
		l.end(errClogged)
	}
	return mustFlush, nil
}

// flush writes until nothing is unsent. If the line is busy, it first lets other
// goroutines add their frames, since a commit wakes many callers at once.
func (l *line) flush(busy bool) {
	if busy {
		runtime.Gosched()
	}
	for {
		l.mu.Lock()
		batch := l.unsent
		l.unsent = nil
		l.flushing = batch != nil
		l.mu.Unlock()
		if batch == nil {
			return
		}
		_, err := l.conn.Write(*batch)
		l.account.Release(len(*batch))
		recycle(batch)
		if err != nil {
			l.end(err)
		}
	}
}

// A frame's payload is borrowed from payloads, until done.
type frame struct {
	call    uint32
	kind    byte
	payload *[]byte
}

// done leaves a large buffer to the garbage collector. In the pool it would be
// lent to a small request, and take memory that no account knows of.
func (f frame) done() {
	const largest = 16 << 10
	if cap(*f.payload) <= largest {
		payloads.Put(f.payload)
	}
}

func (l *line) read() (frame, error) {
	f, size, err := l.readHeader()
	if err != nil {
		return frame{}, err
	}
	f.payload, err = l.readPayload(size)
	return f, err
}

// readHeader returns a frame with no payload yet, and the size of that.
func (l *line) readHeader() (frame, int, error) {
	header, err := l.reader.Peek(headerSize)
	if err != nil {
		return frame{}, 0, err
	}
	f := frame{call: be.Uint32(header[4:]), kind: header[8]}
	size := int(be.Uint32(header))
	if size > maxPayload {
		return frame{}, 0, errTooLarge
	}
	_, _ = l.reader.Discard(headerSize) // it has just been peeked at
	return f, size, nil
}

func (l *line) readPayload(size int) (*[]byte, error) {
	payload := payloads.Get().(*[]byte)
	*payload = slices.Grow((*payload)[:0], size)[:size]
	_, err := io.ReadFull(l.reader, *payload)
	return payload, err
}

func (l *line) end(err error) {
	l.mu.Lock()
	first := l.err == nil
	if first {
		l.err = err
	}
	if l.unsent != nil {
		l.account.Release(len(*l.unsent))
		l.unsent = nil
	}
	l.mu.Unlock()
	if first {
		close(l.ended)
		l.conn.Close()
	}
}
