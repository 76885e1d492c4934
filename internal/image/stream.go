package image

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/opencontainers/go-digest"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/waits"
)

const (
	pieceSize   = 512 << 10
	piecesAhead = 8
	maxWindow   = 128 << 20 // of zstd, as in its own command
)

var errStalled = fmt.Errorf("%w: the image's source has sent nothing for %v", api.Unavailable, stallTimeout)

// read gives a layer's archive to use, and then checks its digest. Another goroutine decompresses it meanwhile.
func (l Layer) read(ctx context.Context, advance func(int64), use func(io.Reader) error) error {
	group, ctx := errgroup.WithContext(ctx)
	s := &stream{ctx: ctx, full: make(chan []byte, piecesAhead), verifier: l.Digest.Verifier()}
	group.Go(func() error { return s.fill(l, advance) })
	group.Go(func() error { return use(s) })
	if err := group.Wait(); err != nil {
		return withReason(err)
	}
	if !s.verifier.Verified() {
		return invalid("its bytes do not match its digest %s; fetch or build the image again", l.Digest)
	}
	return nil
}

// A stream passes a layer's bytes from one goroutine to another, which must read them to their end or fail.
type stream struct {
	ctx      context.Context
	full     chan []byte // it is closed only after the last byte
	rest     []byte
	verifier digest.Verifier
}

func (s *stream) Read(p []byte) (int, error) {
	if s.ctx.Err() != nil {
		return 0, context.Cause(s.ctx)
	}
	for len(s.rest) == 0 {
		select {
		case <-s.ctx.Done():
			return 0, context.Cause(s.ctx)
		case piece, more := <-s.full:
			if !more {
				return 0, io.EOF
			}
			s.rest = piece
			_, _ = s.verifier.Write(piece) // a hash never fails
		}
	}
	n := copy(p, s.rest)
	s.rest = s.rest[n:]
	return n, nil
}

func (s *stream) fill(l Layer, advance func(int64)) (err error) {
	ctx, cancel := context.WithCancelCause(s.ctx)
	defer cancel(nil)
	defer func() { err = cmp.Or(context.Cause(ctx), err) }()
	stall := time.AfterFunc(stallTimeout, func() { cancel(errStalled) })
	defer stall.Stop()
	opening := waits.Begin(waitedFor)
	blob, err := l.open(ctx)
	opening.End()
	if err != nil {
		return err
	}
	defer blob.Close()
	plain, err := decompress(watched{ctx, io.LimitReader(blob, l.Size), stall, advance})
	if err != nil {
		return err
	}
	defer plain.Close()
	var pieces [piecesAhead + 2][]byte // one more is being read, and one filled
	for i := 0; err == nil; i = (i + 1) % len(pieces) {
		if pieces[i] == nil {
			pieces[i] = make([]byte, pieceSize)
		}
		// io.ReadFull would make a layer that is cut short look like one that has ended.
		filled := 0
		for n := 0; filled < pieceSize && err == nil; filled += n {
			n, err = plain.Read(pieces[i][filled:])
		}
		select {
		case s.full <- pieces[i][:filled]:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if err != io.EOF {
		return err
	}
	close(s.full)
	return nil
}

func isGzip(magic []byte) bool { return bytes.HasPrefix(magic, []byte{0x1F, 0x8B, 0x08}) }

// isZstd also accepts a skippable frame, with which pzstd begins.
func isZstd(magic []byte) bool {
	isSkippable := len(magic) == 4 && magic[0]&0xF0 == 0x50 && bytes.Equal(magic[1:], []byte{0x2A, 0x4D, 0x18})
	return isSkippable || bytes.Equal(magic, []byte{0x28, 0xB5, 0x2F, 0xFD})
}

// decompress goes by the first bytes, because Docker's archives do not say how their layers are compressed.
func decompress(blob io.Reader) (io.ReadCloser, error) {
	buffered := bufio.NewReaderSize(blob, 256<<10)
	magic, err := buffered.Peek(4)
	switch {
	case err != nil && err != io.EOF:
		return nil, err
	case isGzip(magic):
		return gzip.NewReader(buffered)
	case isZstd(magic):
		decoder, err := zstd.NewReader(buffered, zstd.WithDecoderMaxWindow(maxWindow), zstd.WithDecoderConcurrency(1))
		if err != nil {
			return nil, err
		}
		return decoder.IOReadCloser(), nil
	}
	return io.NopCloser(buffered), nil
}

// watched reports the progress of a reader, and runs a timer during each read.
type watched struct {
	ctx     context.Context
	blob    io.Reader
	stall   *time.Timer
	advance func(int64)
}

func (w watched) Read(p []byte) (int, error) {
	defer waits.Begin(waitedFor).End()
	w.stall.Reset(stallTimeout)
	n, err := w.blob.Read(p)
	w.stall.Stop()
	w.advance(int64(n))
	return n, cmp.Or(w.ctx.Err(), err)
}
