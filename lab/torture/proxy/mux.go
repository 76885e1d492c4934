package proxy

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
)

// A frame is one message on a multiplexed connection. It has the size of its payload in four bytes,
// the number of its call in four more, one byte for its kind, and then the payload. Pings, their
// answers and cancellations have no payload, and no fault is applied to them.
type frame []byte

const frameHeader = 4 + 4 + 1

func readFrame(r io.Reader) (frame, error) {
	f := make(frame, frameHeader)
	if _, err := io.ReadFull(r, f); err != nil {
		return nil, err
	}
	f = append(f, make([]byte, binary.BigEndian.Uint32(f))...)
	_, err := io.ReadFull(r, f[frameHeader:])
	return f, err
}

// A muxProxy applies the faults of calls to each frame of a multiplexed connection.
type muxProxy struct {
	*Network
	// Both take each write whole, from any number of goroutines.
	caller, node net.Conn
	upgrade      *http.Request
	from, to     string
}

func (s *muxProxy) run() {
	defer s.caller.Close()
	replies := bufio.NewReader(s.node)
	response, err := http.ReadResponse(replies, s.upgrade)
	if err == nil {
		err = response.Write(s.caller)
	}
	if err != nil {
		return
	}
	go eachFrame(bufio.NewReader(s.caller), s.node, s.request)
	eachFrame(replies, s.caller, s.reply)
}

func eachFrame(src io.Reader, dst io.Writer, carry func(frame)) {
	for f, err := readFrame(src); err == nil; f, err = readFrame(src) {
		if len(f) == frameHeader {
			dst.Write(f)
		} else {
			carry(f)
		}
	}
}

func (s *muxProxy) request(f frame) {
	if _, lost := s.injects(LoseRequest); lost {
		s.lose(f)
		return
	}
	if delay, ok := s.injects(Repeat); ok {
		s.later(delay, func(ctx context.Context) { s.alone(ctx, f) })
	}
	delay, late := s.injects(DelayRequest)
	if !late {
		s.node.Write(f)
		return
	}
	s.later(delay, func(ctx context.Context) {
		if answer, err := s.alone(ctx, f); err != nil {
			go s.lose(f)
		} else {
			go s.reply(answer)
		}
	})
}

func (s *muxProxy) reply(f frame) {
	if _, lost := s.injects(LoseReply); lost {
		s.lose(f)
	} else if delay, ok := s.injects(DelayReply); ok {
		go func() {
			s.hold(context.Background(), delay)
			s.caller.Write(f)
		}()
	} else {
		s.caller.Write(f)
	}
}

// lose leaves a call without an outcome. Mostly it gets an empty reply, which
// fails it alone as a reset stream would, and sometimes the whole mux connection breaks.
func (s *muxProxy) lose(f frame) {
	if rand.N(20) == 0 {
		s.caller.Close()
		return
	}
	empty := make(frame, frameHeader)
	copy(empty[4:8], f[4:8])
	s.caller.Write(empty)
}

// alone makes a call on a multiplexed connection of its own, because the caller's connection may be
// gone by now.
func (s *muxProxy) alone(ctx context.Context, f frame) (frame, error) {
	if !s.pass(ctx, s.from, s.to) {
		return nil, net.ErrClosed
	}
	conn, err := s.upstreamFor(s.from).dial(s.node.RemoteAddr().String())
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if err := s.upgrade.Clone(ctx).Write(conn); err != nil {
		return nil, err
	}
	replies := bufio.NewReader(conn)
	if _, err := http.ReadResponse(replies, nil); err != nil {
		return nil, err
	}
	if _, err := conn.Write(f); err != nil {
		return nil, err
	}
	return readFrame(replies)
}
