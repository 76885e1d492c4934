package wire

import (
	"bufio"
	"bytes"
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

	"github.com/tidemark/tidemark/internal/transport/socket"
)

const protocol = "tidemark-raft"

// A Kind says what a frame has.
type Kind byte

// A Link sends only Messages. A rebuild is Rows, and then one frame of Messages.
const (
	Messages Kind = 'm'
	Rows     Kind = 'r'
)

// A frame is its kind, the size and checksum of its payload, and the payload.
const (
	headerSize = 9
	maxPayload = 256 << 20
	keptBuffer = 4 << 20
)

// Frames go one way. Only single bytes come back. The byte receiving is sent while frames arrive,
// which shows that both directions work. The byte confirmed is sent when the receiver confirms that
// it is done.
const (
	receiving = '.'
	confirmed = '!'

	ackEvery = 800 * time.Millisecond
)

// ErrRefused means that the other end has answered, and turned the connection down.
var ErrRefused = errors.New("the connection was refused")

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	be         = binary.BigEndian
)

// A Sender is the dialling end of a connection.
type Sender struct {
	conn   net.Conn
	buffer []byte
	// ended is closed when the connection is. If that was because the other end
	// has confirmed, err is nil.
	ended chan struct{}
	err   error
}

// Dial connects and upgrades. The connection closes when ctx ends, or when the
// other end has not been heard for timeout.
func (d Dialer) Dial(ctx context.Context, url string, timeout time.Duration) (*Sender, error) {
	request, err := http.NewRequest(http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	request.Header = d.Header()
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", protocol)
	address := request.URL.Host
	dialer := socket.Dialer(dialTimeout)
	if request.URL.Port() == "" {
		address += ":" + request.URL.Scheme
	}
	connect := dialer.DialContext
	if request.URL.Scheme == "https" {
		connect = (&tls.Dialer{NetDialer: dialer, Config: d.TLS}).DialContext
	}
	conn, err := connect(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	unwatch := context.AfterFunc(ctx, func() { conn.Close() })
	reader := bufio.NewReader(conn)
	if err := d.upgrade(conn, reader, request); err != nil {
		unwatch()
		return nil, errors.Join(err, conn.Close())
	}
	s := &Sender{conn: conn, ended: make(chan struct{})}
	go func() {
		defer close(s.ended)
		defer conn.Close()
		defer unwatch()
		for ack := byte(receiving); ack != confirmed && s.err == nil; {
			s.err = conn.SetReadDeadline(time.Now().Add(timeout))
			if s.err == nil {
				ack, s.err = reader.ReadByte()
			}
		}
	}()
	return s, nil
}

func (d Dialer) upgrade(conn net.Conn, reader *bufio.Reader, request *http.Request) error {
	if err := errors.Join(conn.SetDeadline(time.Now().Add(dialTimeout)), request.Write(conn)); err != nil {
		return err
	}
	response, err := http.ReadResponse(reader, request)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusSwitchingProtocols {
		why, _ := io.ReadAll(io.LimitReader(response.Body, 300)) // the status says enough without it
		return fmt.Errorf("%w: %s: %s", ErrRefused, response.Status, bytes.TrimSpace(why))
	}
	if d.Accepted != nil {
		d.Accepted(response.Header)
	}
	return conn.SetDeadline(time.Time{})
}

// Send writes one frame.
func (s *Sender) Send(kind Kind, payload []byte) error {
	s.buffer = append(slices.Grow(s.buffer[:0], headerSize)[:headerSize], payload...)
	return s.write(kind, s.buffer)
}

// write fills in the header at the start of a frame, and sends it.
func (s *Sender) write(kind Kind, frame []byte) error {
	frame[0] = byte(kind)
	be.PutUint32(frame[1:], uint32(len(frame)-headerSize))
	be.PutUint32(frame[5:], crc32.Checksum(frame[headerSize:], castagnoli))
	_, err := s.conn.Write(frame)
	return err
}

// AwaitConfirmation returns nil if the receiver calls Confirm before the connection ends.
func (s *Sender) AwaitConfirmation() error {
	<-s.ended
	return s.err
}

// Close ends the connection.
func (s *Sender) Close() { s.conn.Close() }

// A Receiver is the accepting end of a connection.
type Receiver struct {
	conn    net.Conn
	reader  *bufio.Reader
	acked   time.Time
	renewed time.Time // when its read deadline was last extended
	buffer  []byte
}

// Accept takes a connection from a Dialer. It answers the request itself if it fails.
func Accept(w http.ResponseWriter, r *http.Request) (*Receiver, error) {
	in, err := accept(w, r)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	}
	return in, err
}

func accept(w http.ResponseWriter, r *http.Request) (*Receiver, error) {
	if r.Header.Get("Upgrade") != protocol {
		return nil, errors.New("this path needs an HTTP/1.1 upgrade to " + protocol)
	}
	// The sender waits for our answer, so nothing has been read ahead.
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return nil, err
	}
	answer := bytes.NewBufferString("HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + protocol + "\r\n")
	_ = w.Header().Write(answer) // A buffer takes everything.
	answer.WriteString("\r\n")
	_, _ = answer.WriteTo(conn) // If this fails, so does the first read.
	in := &Receiver{conn: conn}
	in.reader = bufio.NewReaderSize(in, 64<<10)
	return in, nil
}

// Close ends the connection.
func (in *Receiver) Close() { in.conn.Close() }

// Confirm tells the sender that all went well, and is the last thing sent on the connection.
func (in *Receiver) Confirm() error { return in.ack(confirmed) }

// Read acknowledges bytes and not frames, so that a large frame on a slow link
// does not look like a stall.
func (in *Receiver) Read(p []byte) (int, error) {
	now := time.Now()
	if now.Sub(in.renewed) >= ackEvery {
		in.renewed = now
		if err := in.conn.SetReadDeadline(now.Add(receiveTimeout)); err != nil {
			return 0, err
		}
	}
	n, err := in.conn.Read(p)
	if err == nil && time.Since(in.acked) >= ackEvery {
		err = in.ack(receiving)
	}
	return n, err
}

func (in *Receiver) ack(b byte) error {
	in.acked = time.Now()
	if err := in.conn.SetWriteDeadline(in.acked.Add(receiveTimeout)); err != nil {
		return err
	}
	_, err := in.conn.Write([]byte{b})
	return err
}

// Next reads a frame, whose payload is valid until the next call. It never returns a bare io.EOF, so that a broken
// connection cannot pass for the end of the rows.
func (in *Receiver) Next() (kind Kind, payload []byte, err error) {
	var header [headerSize]byte
	if _, err := io.ReadFull(in.reader, header[:]); err != nil {
		return 0, nil, fmt.Errorf("reading a frame: %w", err)
	}
	size := be.Uint32(header[1:])
	if size > maxPayload {
		return 0, nil, fmt.Errorf("a frame of %d bytes", size)
	}
	payload = slices.Grow(in.buffer[:0], int(size))[:size]
	if size <= keptBuffer {
		in.buffer = payload
	}
	if _, err := io.ReadFull(in.reader, payload); err != nil {
		return 0, nil, fmt.Errorf("reading a frame: %w", err)
	}
	if crc32.Checksum(payload, castagnoli) != be.Uint32(header[5:]) {
		return 0, nil, errors.New("a frame with a wrong checksum")
	}
	return Kind(header[0]), payload, nil
}
