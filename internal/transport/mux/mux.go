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

// protocol must change whenever the format of frames or the numbers of the methods change. A client
// whose protocol is refused uses plain HTTP.
const protocol = "tidemark-trunk/4"

// A frame is the size of its payload, the number of its call, a kind, and the payload.
const headerSize = 4 + 4 + 1

// In a frame from the client, the kind is one of these methods, and the payload is its request.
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
	witness
	confirmLosses
	answerRollCall
	ridingRelease // a release whose success waits for another reply
	getHold
	createSandbox
	getSandbox
	confirmSandbox
	closeSandbox
	deleteSandbox
	placeSandbox
	findSandbox
	lookUpSource
	lookUpHold
	lookUpAge
	openNewSandbox
	methods
)

// methodsHeader, in the reply to an upgrade, says how many methods the node knows.
const methodsHeader = "Tidemark-Methods"

// retryFlag is added to the method, as api.RetryHeader is to an HTTP request.
const retryFlag byte = 0x80

// In a frame from the node, the kind is one of these outcomes. The payload has the length of the
// call's route in two bytes, then that route (see Wrapper), and then the reply or an
// error's message.
const (
	succeeded byte = iota
	failed
	failedElsewhere // the node does not lead the shard
	replyTooLarge   // the caller repeats the call over plain HTTP
	failedWithCause // the message follows the cause and a space
)

const (
	maxPayload = 1 << 20
	maxMessage = 4 << 10 // the longest error message, which may quote its request
	// maxUnsent ends a connection whose other end has stopped reading.
	maxUnsent = 64 << 20
	// smallBacklog is how much a connection may have unsent, even if its account is over its limit.
	smallBacklog = 64 << 10
	// bufferSize is small, because a node has thousands of connections.
	bufferSize = 16 << 10
)

var (
	be = binary.BigEndian

	errTooLarge = errors.New("the message is too large for a trunk")
	errStalled  = errors.New("the other end of the trunk has stopped in the middle of a frame")
	errClogged  = errors.New("the other end of the trunk does not read")
)

// A framedConn is a connection that many goroutines write frames to, and one goroutine reads frames
// from.
type framedConn struct {
	conn   io.ReadWriteCloser
	reader *bufio.Reader
	ended  chan struct{}

	// account is charged for frames until they are written. It is nil at the client's end.
	account *limit.Account

	mu       sync.Mutex
	unsent   *[]byte // a buffer from the pool batches, or nil
	riders   []byte  // frames that leave with the next one
	gathered gathered
	flushing bool  // some goroutine will write what is unsent
	err      error // why it ended
}

func newFramedConn(conn io.ReadWriteCloser, reader io.Reader) *framedConn {
	return &framedConn{conn: conn, reader: bufio.NewReaderSize(reader, bufferSize), ended: make(chan struct{})}
}

// Frames are made in buffers from batches, and read into buffers from payloads. So an idle
// connection has no buffer for writing, and no goroutine for it either.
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
func (l *framedConn) send(call uint32, kind byte, prefix []byte, m proto.Message) error {
	mustFlush, err := l.queue(call, kind, prefix, m)
	if mustFlush {
		go l.flush(true)
	}
	return err
}

func appendFrame(frames []byte, call uint32, kind byte, prefix []byte, m proto.Message) ([]byte, error) {
	start := len(frames)
	frames = append(frames, make([]byte, headerSize)...)
	frames, err := proto.MarshalOptions{}.MarshalAppend(append(frames, prefix...), m)
	if err != nil {
		return nil, err
	}
	frame := frames[start:]
	if len(frame) > headerSize+maxPayload {
		return nil, errTooLarge
	}
	be.PutUint32(frame, uint32(len(frame)-headerSize))
	be.PutUint32(frame[4:], call)
	frame[8] = kind
	return frames, nil
}

// queue adds a frame to what is unsent. It reports whether the caller must call flush.
func (l *framedConn) queue(call uint32, kind byte, prefix []byte, m proto.Message) (mustFlush bool, err error) {
	buffer := batches.Get().(*[]byte)
	frame, err := appendFrame((*buffer)[:0], call, kind, prefix, m)
	if err != nil {
		return false, err
	}
	*buffer = frame
	return l.queueFrames(buffer), nil
}

// queueFrames takes over a buffer from batches, which may be empty. The frames that have waited leave with those in it.
func (l *framedConn) queueFrames(buffer *[]byte) (mustFlush bool) {
	l.mu.Lock()
	frame := slices.Insert(*buffer, 0, l.gathered.frames...)
	l.gathered.frames = l.gathered.frames[:0]
	if l.err != nil || len(frame) == 0 {
		l.mu.Unlock()
		recycle(buffer)
		return false
	}
	frame = append(frame, l.riders...)
	l.riders = l.riders[:0]
	*buffer = frame
	affordable := l.account.Charge(len(frame))
	if l.unsent == nil {
		l.unsent = buffer
	} else {
		*l.unsent = append(*l.unsent, frame...)
		recycle(buffer)
	}
	// The account is shared, so close this connection only if it has a real backlog of its own.
	clogged := len(*l.unsent) > maxUnsent || !affordable && len(*l.unsent) > smallBacklog
	mustFlush = !l.flushing
	l.flushing = true
	l.mu.Unlock()
	if clogged {
		l.end(errClogged)
	}
	return mustFlush
}

// flush writes until nothing is unsent. If the connection is busy, it first lets other goroutines
// add their frames, since a commit wakes many callers at once.
func (l *framedConn) flush(busy bool) {
	if busy {
		runtime.Gosched()
	}
	for frames := l.takeUnsent(); frames != nil; frames = l.takeUnsent() {
		_, err := l.conn.Write(*frames)
		l.sent(frames, err)
	}
}

// takeUnsent returns the frames to write next. If there are none, the caller's flushing has ended.
func (l *framedConn) takeUnsent() *[]byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	frames := l.unsent
	l.unsent = nil
	l.flushing = frames != nil
	return frames
}

// endFlushing ends the caller's flushing and returns true, unless frames are unsent.
func (l *framedConn) endFlushing() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.flushing = l.unsent != nil
	return !l.flushing
}

func (l *framedConn) unsentBytes() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.unsent == nil {
		return 0
	}
	return len(*l.unsent)
}

// sent follows the write of some frames.
func (l *framedConn) sent(frames *[]byte, err error) {
	l.account.Release(len(*frames))
	recycle(frames)
	if err != nil {
		l.end(err)
	}
}

// A frame is one message. Its payload is borrowed from the pool payloads until done is called.
type frame struct {
	call    uint32
	kind    byte
	payload *[]byte
}

// done returns the frame's buffer to the pool, unless it is large. A large buffer in the pool would
// be lent to a small request, and use memory that no account has been charged for.
func (f frame) done() {
	const largest = 16 << 10
	if cap(*f.payload) <= largest {
		payloads.Put(f.payload)
	}
}

func (l *framedConn) read() (frame, error) {
	f, size, err := l.peekHeader()
	if err != nil {
		return frame{}, err
	}
	f.payload, err = l.readPayload(size)
	return f, err
}

// hasFrame reports whether read would return without waiting.
func (l *framedConn) hasFrame() bool {
	if l.reader.Buffered() < headerSize {
		return false
	}
	_, size, _ := l.peekHeader() // After an error, read fails at once.
	return l.reader.Buffered() >= headerSize+size
}

// peekHeader returns a frame without its payload, and the size of the payload. The frame stays unread.
func (l *framedConn) peekHeader() (frame, int, error) {
	header, err := l.reader.Peek(headerSize)
	if err != nil {
		return frame{}, 0, err
	}
	f := frame{call: be.Uint32(header[4:]), kind: header[8]}
	size := int(be.Uint32(header))
	if size > maxPayload {
		return frame{}, 0, errTooLarge
	}
	return f, size, nil
}

// readPayload reads the frame that peekHeader has found.
func (l *framedConn) readPayload(size int) (*[]byte, error) {
	_, _ = l.reader.Discard(headerSize) // it is in the buffer
	payload := payloads.Get().(*[]byte)
	*payload = slices.Grow((*payload)[:0], size)[:size]
	_, err := io.ReadFull(l.reader, *payload)
	return payload, err
}

func (l *framedConn) end(err error) {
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
