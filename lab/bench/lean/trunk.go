package lean

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/internal/transport/mux"
)

// These are as in package mux, which describes the frames. A node that speaks another protocol refuses the connection.
const (
	protocol   = "tidemark-trunk/4"
	headerSize = 4 + 4 + 1

	succeeded byte = 0

	pin            byte = 2
	release        byte = 3
	addLayers      byte = 4
	publish        byte = 5
	deleteSnapshot byte = 6
)

var be = binary.BigEndian

// A trunk is a multiplexed connection to one node.
type trunk struct {
	conn    net.Conn
	replies *bufio.Reader

	mu            sync.Mutex
	last          uint32
	waiting       map[uint32]*call // nil once the connection has ended
	unsent, spare []byte
	writing       bool
}

type call struct {
	reply     proto.Message
	relayedTo string
	succeeded chan bool
}

var calls = sync.Pool{New: func() any { return &call{succeeded: make(chan bool, 1)} }}

func dial(ctx context.Context, url string) (*trunk, error) {
	host := strings.TrimPrefix(url, "http://")
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", host)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	t := &trunk{conn: conn, replies: bufio.NewReaderSize(conn, 8<<10), waiting: map[uint32]*call{}}
	fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: %s\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", mux.Path, host, protocol)
	resp, err := http.ReadResponse(t.replies, nil)
	if err == nil && resp.StatusCode != http.StatusSwitchingProtocols {
		err = errors.New(resp.Status)
	}
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("%s does not speak %s, so use --sdk: %w", url, protocol, err)
	}
	go func() {
		for t.deliver() == nil {
		}
		t.end()
	}()
	return t, nil
}

// try makes one attempt at a call. It also returns the leader's URL, if that is another node.
func (t *trunk) try(ctx context.Context, method byte, request, reply proto.Message) (ok bool, relayedTo string) {
	c := calls.Get().(*call)
	defer calls.Put(c)
	c.reply = reply
	c.relayedTo = ""
	number, sent := t.send(method, request, c)
	if !sent {
		return false, ""
	}
	select {
	case ok = <-c.succeeded:
	case <-ctx.Done():
		if t.take(number) == nil { // its answer is being delivered
			ok = <-c.succeeded
		}
	}
	return ok, c.relayedTo
}

// send writes a request, or leaves it to a goroutine that is writing already.
func (t *trunk) send(method byte, request proto.Message, c *call) (number uint32, sent bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	start := len(t.unsent)
	frames, err := proto.MarshalOptions{}.MarshalAppend(append(t.unsent, make([]byte, headerSize)...), request)
	if err != nil || t.waiting == nil {
		return 0, false
	}
	t.last++
	number = t.last
	t.waiting[number] = c
	be.PutUint32(frames[start:], uint32(len(frames)-start-headerSize))
	be.PutUint32(frames[start+4:], number)
	frames[start+8] = method
	t.unsent = frames
	for !t.writing && len(t.unsent) > 0 {
		batch := t.unsent
		t.unsent = t.spare[:0]
		t.writing = true
		t.mu.Unlock()
		if _, err := t.conn.Write(batch); err != nil {
			t.conn.Close() // the reader then fails the calls
		}
		t.mu.Lock()
		t.spare = batch
		t.writing = false
	}
	return number, true
}

// take returns a call and forgets it, or returns nil if it waits no longer.
func (t *trunk) take(number uint32) *call {
	t.mu.Lock()
	defer t.mu.Unlock()
	c := t.waiting[number]
	delete(t.waiting, number)
	return c
}

// deliver reads one reply, and wakes its caller.
func (t *trunk) deliver() error {
	frame, err := t.read()
	if err != nil {
		return err
	}
	payload := frame[headerSize:]
	if len(payload) < 2 || len(payload) < 2+int(be.Uint16(payload)) {
		return errors.New("the reply is garbled")
	}
	routeEnd := 2 + int(be.Uint16(payload))
	if c := t.take(be.Uint32(frame[4:])); c != nil {
		leader, _, _ := bytes.Cut(payload[2:routeEnd], []byte(" "))
		c.relayedTo = string(leader)
		c.succeeded <- frame[8] == succeeded && proto.Unmarshal(payload[routeEnd:], c.reply) == nil
	}
	return nil
}

// read returns a frame that is valid until the next one is read.
func (t *trunk) read() ([]byte, error) {
	header, err := t.replies.Peek(headerSize)
	if err != nil {
		return nil, err
	}
	return next(t.replies, headerSize+int(be.Uint32(header)))
}

// next reads n bytes, without a copy if they fit into the reader's buffer.
func next(r *bufio.Reader, n int) ([]byte, error) {
	if n > r.Size() {
		data := make([]byte, n)
		_, err := io.ReadFull(r, data)
		return data, err
	}
	data, err := r.Peek(n)
	_, _ = r.Discard(len(data)) // they are in the buffer
	return data, err
}

func (t *trunk) end() {
	t.conn.Close()
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, c := range t.waiting {
		c.succeeded <- false
	}
	t.waiting = nil
}
