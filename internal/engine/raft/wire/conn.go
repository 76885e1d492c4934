package wire

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/socket"
)

const protocol = "tidemark-raft"

// A frame is its kind, the size and checksum of its payload, and the payload.
const (
	messagesFrame = 'm'
	rowsFrame     = 'r'
	chunkFrame    = 'c'

	headerSize = 9
	maxPayload = 256 << 20
	keptBuffer = 4 << 20
)

// Frames go one way. Single bytes come back: the first while frames arrive,
// which shows that both directions work, and the second after a rebuild.
const (
	receiving = '.'
	installed = '!'

	ackEvery = 200 * time.Millisecond
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	be         = binary.BigEndian
)

// A sender is the dialling end of a connection.
type sender struct {
	conn   net.Conn
	buffer []byte
	// ended is closed when the connection is. If that was because the other end
	// has installed a rebuild, err is nil.
	ended chan struct{}
	err   error
}

// dial connects and upgrades. The connection closes when ctx ends, or when the
// other end has not been heard for patience.
func dial(ctx context.Context, url string, opts Options, patience time.Duration) (*sender, error) {
	request, err := http.NewRequest(http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	request.Header = opts.Header.Clone()
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", protocol)
	address, dialer := request.URL.Host, socket.Dialer(dialPatience)
	if request.URL.Port() == "" {
		address += ":" + request.URL.Scheme
	}
	connect := dialer.DialContext
	if request.URL.Scheme == "https" {
		connect = (&tls.Dialer{NetDialer: dialer, Config: opts.TLS}).DialContext
	}
	conn, err := connect(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	unwatch := context.AfterFunc(ctx, func() { conn.Close() })
	reader := bufio.NewReader(conn)
	if err := upgrade(conn, reader, request); err != nil {
		unwatch()
		return nil, errors.Join(err, conn.Close())
	}
	s := &sender{conn: conn, ended: make(chan struct{})}
	go func() {
		defer close(s.ended)
		defer conn.Close()
		defer unwatch()
		for ack := byte(receiving); ack != installed && s.err == nil; {
			if s.err = conn.SetReadDeadline(time.Now().Add(patience)); s.err == nil {
				ack, s.err = reader.ReadByte()
			}
		}
	}()
	return s, nil
}

func upgrade(conn net.Conn, reader *bufio.Reader, request *http.Request) error {
	if err := errors.Join(conn.SetDeadline(time.Now().Add(dialPatience)), request.Write(conn)); err != nil {
		return err
	}
	response, err := http.ReadResponse(reader, request)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusSwitchingProtocols {
		return fmt.Errorf("%s: %s", request.URL, response.Status)
	}
	return conn.SetDeadline(time.Time{})
}

// send writes one frame, whose payload encode puts into at most limit bytes.
func (s *sender) send(kind byte, limit int, encode func([]byte) (int, error)) error {
	frame := slices.Grow(s.buffer[:0], headerSize+limit)[:headerSize+limit]
	if cap(frame) <= keptBuffer {
		s.buffer = frame
	}
	size, err := encode(frame[headerSize:])
	if err != nil {
		return err
	}
	frame = frame[:headerSize+size]
	frame[0] = kind
	be.PutUint32(frame[1:], uint32(size))
	be.PutUint32(frame[5:], crc32.Checksum(frame[headerSize:], castagnoli))
	_, err = s.conn.Write(frame)
	return err
}

// A receiver is the accepting end of a connection.
type receiver struct {
	conn   net.Conn
	reader *bufio.Reader
	acked  time.Time
}

func accept(w http.ResponseWriter, r *http.Request) (*receiver, error) {
	if r.Header.Get("Upgrade") != protocol {
		return nil, errors.New("this path needs an HTTP/1.1 upgrade to " + protocol)
	}
	// The sender waits for our answer, so nothing has been read ahead.
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return nil, err
	}
	// If this write fails, so does the first read.
	_, _ = io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+protocol+"\r\n\r\n")
	in := &receiver{conn: conn}
	in.reader = bufio.NewReaderSize(in, 64<<10)
	return in, nil
}

// Read acknowledges bytes and not frames, so that a large frame on a slow link
// does not look like a stall.
func (in *receiver) Read(p []byte) (int, error) {
	if err := in.conn.SetReadDeadline(time.Now().Add(receivePatience)); err != nil {
		return 0, err
	}
	n, err := in.conn.Read(p)
	if err == nil && time.Since(in.acked) >= ackEvery {
		err = in.ack(receiving)
	}
	return n, err
}

func (in *receiver) ack(b byte) error {
	in.acked = time.Now()
	if err := in.conn.SetWriteDeadline(in.acked.Add(receivePatience)); err != nil {
		return err
	}
	_, err := in.conn.Write([]byte{b})
	return err
}

// next reads a frame. It never returns a bare io.EOF, so that a broken
// connection cannot pass for the end of the rows.
func (in *receiver) next() (kind byte, payload []byte, err error) {
	var header [headerSize]byte
	if _, err := io.ReadFull(in.reader, header[:]); err != nil {
		return 0, nil, fmt.Errorf("reading a frame: %w", err)
	}
	size := be.Uint32(header[1:])
	if size > maxPayload {
		return 0, nil, fmt.Errorf("a frame of %d bytes", size)
	}
	payload = make([]byte, size)
	if _, err := io.ReadFull(in.reader, payload); err != nil {
		return 0, nil, fmt.Errorf("reading a frame: %w", err)
	}
	if crc32.Checksum(payload, castagnoli) != be.Uint32(header[5:]) {
		return 0, nil, errors.New("a frame with a wrong checksum")
	}
	return header[0], payload, nil
}
