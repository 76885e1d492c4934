package lean

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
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
	getName        byte = 14
	ridingRelease  byte = 19
)

var be = binary.BigEndian

// A trunk is a multiplexed connection to one node.
type trunk struct {
	socket      int
	knowsRiding bool
	// partial has the start of a frame. Only the poller uses it, and only the poller closes the socket.
	partial []byte
	// turnedAway is when the node last turned a call away, in Unix nanoseconds.
	turnedAway atomic.Int64

	mu      sync.Mutex
	last    uint32
	waiting map[uint32]*call // nil once the connection has ended
	unsent  []byte
	traffic mux.Traffic
}

type call struct {
	ctx        context.Context
	reply      proto.Message
	relayedTo  string
	ridesUntil time.Time // zero unless it rides
	succeeded  chan bool
}

var calls = sync.Pool{New: func() any { return &call{succeeded: make(chan bool, 1)} }}

func dial(ctx context.Context, url string) (*trunk, error) {
	host := strings.TrimPrefix(url, "http://")
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", host)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	const upgrade = "GET %s HTTP/1.1\r\nHost: %s\r\nConnection: Upgrade\r\nUpgrade: %s\r\n%s: %d\r\n\r\n"
	fmt.Fprintf(conn, upgrade, mux.Path, host, protocol, api.ProtocolHeader, api.Protocol)
	resp, err := http.ReadResponse(bufio.NewReader(conn), nil) // a node sends nothing more until it is called
	if err == nil && resp.StatusCode != http.StatusSwitchingProtocols {
		err = errors.New(resp.Status)
	}
	if err != nil {
		return nil, fmt.Errorf("%s does not speak %s, so use --sdk: %w", url, protocol, err)
	}
	raw, err := conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return nil, err
	}
	methods, _ := strconv.Atoi(resp.Header.Get("Tidemark-Methods")) // the last release does not say
	t := &trunk{waiting: map[uint32]*call{}, knowsRiding: methods > int(ridingRelease)}
	closed := raw.Control(func(socket uintptr) { t.socket, err = unix.FcntlInt(socket, unix.F_DUPFD_CLOEXEC, 0) })
	return t, errors.Join(closed, err)
}

// try makes one attempt at a call. It also returns the leader's URL, if that is another node.
func (t *trunk) try(ctx context.Context, method byte, request, reply proto.Message) (ok bool, relayedTo string) {
	c := calls.Get().(*call)
	defer calls.Put(c)
	*c = call{ctx: ctx, reply: reply, succeeded: c.succeeded}
	sent := ctx.Err() == nil && t.send(method, request, c)
	if !sent {
		return false, ""
	}
	ok = <-c.succeeded
	return ok, c.relayedTo
}

// send returns once the request is written or waits for a ride, or the connection has failed.
func (t *trunk) send(method byte, request proto.Message, c *call) (sent bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	carries := t.knowsRiding && t.traffic.CarriesRiders(now)
	if method == ridingRelease && !carries {
		return false
	}
	start := len(t.unsent)
	frames, err := proto.MarshalOptions{}.MarshalAppend(append(t.unsent, make([]byte, headerSize)...), request)
	if err != nil || t.waiting == nil {
		return false
	}
	t.last++
	t.waiting[t.last] = c
	be.PutUint32(frames[start:], uint32(len(frames)-start-headerSize))
	be.PutUint32(frames[start+4:], t.last)
	frames[start+8] = method
	t.unsent = frames
	if method == ridingRelease {
		c.ridesUntil = now.Add(mux.LongestRide)
		return true
	}
	t.traffic.Note(now)
	for len(t.unsent) > 0 && t.waiting != nil {
		n, errno := transfer(unix.SYS_WRITE, t.socket, t.unsent)
		t.unsent = slices.Delete(t.unsent, 0, n)
		switch {
		case errno == 0:
		case errno != unix.EAGAIN, c.ctx.Err() != nil:
			return true // the poller fails the call
		default:
			t.mu.Unlock()
			time.Sleep(sweepEvery / 10)
			t.mu.Lock()
		}
	}
	return true
}

// read takes what has arrived, and wakes the callers of the whole replies in it.
func (t *trunk) read(buffer []byte) {
	n, errno := transfer(unix.SYS_READ, t.socket, buffer)
	if n == 0 && errno != unix.EAGAIN {
		t.end()
		return
	}
	data := buffer[:n]
	if len(t.partial) > 0 {
		data = append(t.partial, data...)
	}
	for len(data) >= headerSize {
		size := headerSize + int(be.Uint32(data))
		if size > len(data) {
			break
		}
		t.deliver(data[:size])
		data = data[size:]
	}
	t.partial = append(t.partial[:0], data...)
}

func (t *trunk) deliver(frame []byte) {
	number := be.Uint32(frame[4:])
	t.mu.Lock()
	c := t.waiting[number]
	delete(t.waiting, number)
	t.mu.Unlock()
	if c == nil {
		return
	}
	payload := frame[headerSize:]
	if len(payload) < 2 || len(payload) < 2+int(be.Uint16(payload)) {
		c.succeeded <- false
		return
	}
	routeEnd := 2 + int(be.Uint16(payload))
	leader, _, _ := bytes.Cut(payload[2:routeEnd], []byte(" "))
	c.relayedTo = string(leader)
	if frame[8] != succeeded {
		t.noteFailure(payload[routeEnd:])
	}
	c.succeeded <- frame[8] == succeeded && proto.Unmarshal(payload[routeEnd:], c.reply) == nil
}

func (t *trunk) failOverdue() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.waiting) == 0 {
		return
	}
	for number, c := range t.waiting {
		missedRide := !c.ridesUntil.IsZero() && time.Now().After(c.ridesUntil)
		if missedRide || c.ctx.Err() != nil {
			delete(t.waiting, number)
			c.succeeded <- false
		}
	}
}

func (t *trunk) end() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.waiting != nil {
		unix.Close(t.socket)
	}
	for _, c := range t.waiting {
		c.succeeded <- false
	}
	t.waiting = nil
}
