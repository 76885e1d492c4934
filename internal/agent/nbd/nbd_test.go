package nbd

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// These tests send what a sound client never does. QEMU is the sound client,
// in the tests of tidemark attach.

type exportFunc func(p []byte, offset int64) (int, error)

func (f exportFunc) ReadAt(p []byte, offset int64) (int, error) { return f(p, offset) }
func (exportFunc) Size() int64                                  { return 1 << 40 }

type peer struct {
	*testing.T
	connection
}

// dial serves one export, and chooses it in the oldest way there is.
func dial(t *testing.T, export Export) *peer { return dialWithin(t.Context(), t, export) }

func dialWithin(ctx context.Context, t *testing.T, export Export) *peer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	served := make(chan error)
	go func() { served <- Serve(ctx, listener, map[string]Export{"disk": export}) }()
	socket, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { // with the client still connected
		if err := errors.Join(<-served, socket.Close()); err != nil {
			t.Error(err)
		}
	})
	p := &peer{t, connection{in: bufio.NewReader(socket), out: bufio.NewWriter(socket)}}
	p.put(uint32(fixedNewstyle), optionMagic, uint32(optExportName), uint32(0))
	var hello struct {
		_    [18]byte
		Size int64
		_    [126]byte
	}
	if err := errors.Join(socket.SetDeadline(time.Now().Add(time.Minute)), p.ask(&hello)); err != nil || hello.Size != export.Size() {
		t.Fatalf("the handshake gave size %d and error %v", hello.Size, err)
	}
	return p
}

func (p *peer) send(cookie uint64, command uint16, offset uint64, length uint32) {
	p.put(request{Magic: requestMagic, Command: command, Cookie: cookie, Offset: offset, Length: length})
}

func (p *peer) expect(cookie uint64, code uint32, data string) {
	p.Helper()
	want := binary.BigEndian.AppendUint64(nil, uint64(replyMagic)<<32|uint64(code))
	want = append(binary.BigEndian.AppendUint64(want, cookie), data...)
	got := make([]byte, len(want))
	if err := p.ask(got); err != nil || !bytes.Equal(got, want) {
		p.Fatalf("got %q and error %v, want %q", got, err, want)
	}
}

func TestBadRequestsAreRefusedAndTheConnectionLives(t *testing.T) {
	p := dial(t, strings.NewReader("low tide"))
	p.send(1, cmdWrite, 0, 4)
	p.put([]byte("high"))
	p.expect(1, errPermission, "")
	for _, offset := range []uint64{5, 9, math.MaxUint64 - 1} {
		p.send(2, cmdRead, offset, 4)
		p.expect(2, errInvalid, "")
	}
	p.send(3, 99, 0, 0)
	p.expect(3, errInvalid, "")
	p.send(4, cmdRead, 4, 4)
	p.expect(4, 0, "tide")
}

func TestAFailedReadSendsNoBytes(t *testing.T) {
	p := dial(t, exportFunc(func(p []byte, _ int64) (int, error) {
		if n := copy(p, "ebb"); n < len(p) {
			return n, io.ErrUnexpectedEOF
		}
		return len(p), nil
	}))
	p.send(1, cmdRead, 0, 4)
	p.expect(1, errIO, "")
	p.send(2, cmdRead, 0, maxRead+1)
	p.expect(2, errInvalid, "")
	p.send(3, cmdRead, 0, 3)
	p.expect(3, 0, "ebb")
}

// A client repeats a read after it has reconnected, but would give an error to its guest.
func TestAReadThatAShutdownEndsIsNotAnswered(t *testing.T) {
	ctx, shutDown := context.WithCancel(t.Context())
	var requests, replies bytes.Buffer
	if err := binary.Write(&requests, binary.BigEndian, request{Magic: requestMagic, Length: 3}); err != nil {
		t.Fatal(err)
	}
	c := &connection{in: bufio.NewReader(&requests), out: bufio.NewWriter(&replies)}
	_ = c.transmit(ctx, exportFunc(func([]byte, int64) (int, error) {
		shutDown()
		return 0, ctx.Err()
	}))
	if ctx.Err() == nil || replies.Len() > 0 {
		t.Errorf("the context says %v, and the client has got %q", ctx.Err(), replies.Bytes())
	}
}

// An endingContext has ended once ended is set, but has not told its children yet.
type endingContext struct {
	context.Context
	ended atomic.Bool
}

func (c *endingContext) Err() error {
	if c.ended.Load() {
		return context.Canceled
	}
	return c.Context.Err()
}

func TestAReadThatHearsOfAShutdownFirstIsNotAnswered(t *testing.T) {
	ctx := &endingContext{Context: t.Context()}
	p := dialWithin(ctx, t, exportFunc(func([]byte, int64) (int, error) {
		ctx.ended.Store(true)
		return 0, ctx.Err()
	}))
	p.send(1, cmdRead, 0, 1)
	p.send(2, cmdDisconnect, 0, 0)
	_ = p.out.Flush() // the read reports a broken connection
	if reply, err := io.ReadAll(p.in); err != nil || len(reply) > 0 {
		t.Errorf("the client has got %q (%v)", reply, err)
	}
}

func TestASlowReadHoldsUpNoOther(t *testing.T) {
	slow, finish := context.WithCancel(t.Context())
	defer finish()
	p := dial(t, exportFunc(func(p []byte, offset int64) (int, error) {
		if offset == 0 {
			<-slow.Done()
		}
		return copy(p, "x"), nil
	}))
	p.send(1, cmdRead, 0, 1)
	p.send(2, cmdRead, 1, 1)
	p.expect(2, 0, "x")
	finish()
	p.expect(1, 0, "x")
}

func FuzzConnection(f *testing.F) {
	var seed bytes.Buffer
	c := connection{out: bufio.NewWriter(&seed)}
	c.put(uint32(fixedNewstyle), optionMagic, uint32(optList), uint32(0), optionMagic, uint32(optGo), uint32(10), uint32(4), []byte("disk"), uint16(0))
	c.put(request{Magic: requestMagic, Length: 3})
	_ = c.out.Flush()
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, input []byte) {
		c := &connection{
			exports: map[string]Export{"disk": strings.NewReader("low tide")},
			in:      bufio.NewReader(bytes.NewReader(input)), out: bufio.NewWriter(io.Discard),
		}
		if export, err := c.handshake(); err == nil {
			_ = c.transmit(t.Context(), export) // it only has to end
		}
	})
}
