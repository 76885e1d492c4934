package mux

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/base/panics"
	"github.com/tidemark/tidemark/internal/transport/limit"
	"github.com/tidemark/tidemark/internal/transport/poll"
)

// A session's frames are usually read in batches, together with those of other sessions. Its own
// goroutine takes over whenever that would mean waiting, or there are too many.

// maxPaidFrames caps a session's credit of free control frames (see receiveControl). It is more
// than a client abandons at once when a shard fails over.
const maxPaidFrames = 4096

// framesInTurn is how many of one session's frames a shared batch reads.
const framesInTurn = 16

// errMustWait leaves a frame unread, for the session's goroutine.
var errMustWait = errors.New("the frame cannot be read without waiting")

// serve answers calls until the connection or ctx ends, and then stops the rest.
func (s *session) serve(ctx context.Context) {
	defer context.AfterFunc(ctx, func() { s.end(ctx.Err()) })()
	for s.readErr == nil {
		if s.socket != nil {
			s.socket.Poll(s.receiveReady)
		}
		if s.readErr == nil {
			s.readErr = s.receiveAlone(ctx)
		}
	}
	s.end(s.readErr)
	s.calls.Lock()
	running := slices.Collect(maps.Values(s.running))
	if s.sweep != nil {
		s.sweep.Stop()
	}
	s.calls.Unlock()
	stopAll(running, context.Canceled)
}

// receiveReady reads the frames that have arrived. It returns false if the session's goroutine must go on.
func (s *session) receiveReady(b *batch.Batch) bool {
	defer panics.Recover("reading a trunk", &s.readErr)
	ctx := new(batch.Hurry)
	for range framesInTurn {
		f, size, err := s.peekHeader()
		if errors.Is(err, poll.ErrEmpty) {
			return true
		}
		if err == nil {
			err = s.receive(ctx, b, f, size)
		}
		if err == errMustWait {
			break
		}
		if err != nil {
			s.readErr = err
			break
		}
	}
	return false
}

// A flushing context ends a batch before its goroutine waits. Only that goroutine may ask it for Done.
type flushing struct {
	context.Context
	batch batch.Batch
}

func (f *flushing) Done() <-chan struct{} {
	f.batch.End()
	return f.Context.Done()
}

// receiveAlone waits for a frame, and reads on until the buffer is empty.
func (s *session) receiveAlone(parent context.Context) error {
	ctx := &flushing{Context: parent}
	defer ctx.batch.End()
	for frames := 1; ; frames++ {
		if frames%batch.Size == 0 || s.reader.Buffered() < headerSize {
			ctx.batch.End()
		}
		f, size, err := s.peekHeader()
		if err == nil {
			err = s.receive(ctx, &ctx.batch, f, size)
		}
		if err != nil || s.reader.Buffered() == 0 {
			return err
		}
	}
}

// receive deals with one frame, whose header has been peeked at. Any error but errMustWait ends the connection.
func (s *session) receive(ctx context.Context, b *batch.Batch, f frame, size int) error {
	if headerSize+size > s.reader.Buffered() {
		if batch.WouldWait(ctx) {
			return errMustWait
		}
		b.End()
		stalled := time.AfterFunc(stallTimeout, func() { s.end(errStalled) })
		defer stalled.Stop()
	}
	isRetry := f.kind&retryFlag != 0
	f.kind &^= retryFlag
	switch {
	case f.kind >= methods:
		return errors.ErrUnsupported
	case f.kind == ping, f.kind == abandon:
		return s.receiveControl(ctx, b, f, size)
	}
	return s.receiveCall(ctx, b, f, size, isRetry)
}

// receiveControl also slows down a flood of pings or abandons. Each call earns one free control frame,
// and any others wait for their turn as calls do.
func (s *session) receiveControl(ctx context.Context, b *batch.Batch, f frame, size int) error {
	if s.paidFrames > 0 && size == 0 {
		s.paidFrames--
	} else if _, err := s.checker.Allow(ctx, "", size); mustWait(ctx, err) { // There is nothing to refuse.
		return errMustWait
	}
	if f.kind == abandon {
		s.abandon(b, f.call)
	} else if mustFlush, _ := s.queue(f.call, succeeded, nil, nil); mustFlush { // a frame with no payload cannot fail to encode
		b.AtEnd(s)
	}
	return s.skip(b, size)
}

// mustWait reports whether Allow has failed only because its context is a batch.Hurry.
func mustWait(ctx context.Context, refusal error) bool {
	return refusal != nil && ctx.Err() != nil && batch.WouldWait(ctx)
}

// skip discards a frame.
func (s *session) skip(b *batch.Batch, size int) error {
	if headerSize+size > s.reader.Buffered() {
		b.End()
	}
	_, err := s.reader.Discard(headerSize + size)
	return err
}

func (s *session) abandon(b *batch.Batch, number uint32) {
	s.calls.Lock()
	c := s.running[number]
	s.calls.Unlock()
	if c != nil {
		c.stop(b, context.Canceled)
	}
}

// receiveCall reads a call's request and starts the call. If the call is refused, it skips the
// request, so that it costs no memory.
func (s *session) receiveCall(ctx context.Context, b *batch.Batch, f frame, size int, isRetry bool) error {
	procedure := s.methods[f.kind].procedure
	reserved := limit.CallCost(procedure) + size
	ended, refusal := s.checker.Allow(ctx, procedure, size)
	if mustWait(ctx, refusal) {
		return errMustWait
	}
	s.paidFrames = min(s.paidFrames+1, maxPaidFrames)
	if refusal == nil {
		refusal = s.account.ReserveFor(procedure, reserved)
	}
	if refusal != nil {
		ended(refusal)
		if mustFlush := s.reply(f.call, "", nil, refusal); mustFlush {
			b.AtEnd(s)
		}
		return s.skip(b, size)
	}
	var err error
	f.payload, err = s.readPayload(size)
	c := &Call{job: job{frame: f, session: s, reserved: reserved, ended: ended, isRetry: isRetry}, began: time.Now()}
	if err == nil && !s.register(c) {
		err = errors.ErrUnsupported
	}
	if err != nil {
		s.account.Release(reserved)
		return err
	}
	s.dispatch(b, c)
	return nil
}
