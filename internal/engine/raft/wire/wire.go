// Package wire carries frames of bytes from one node to another over its HTTP port, on
// connections that are upgraded from HTTP/1.1. It knows nothing of what is in them.
package wire

import (
	"context"
	"crypto/tls"
	"net/http"
	"os"
	"sync"
	"time"
)

const (
	dialTimeout    = 2 * time.Second
	linkTimeout    = 2 * time.Second
	receiveTimeout = 5 * time.Second
	redialAfter    = 25 * time.Millisecond

	// A link drops what it is given while this much waits to be sent.
	maxQueued = 64 << 20
)

// A Dialer says how to call other nodes.
type Dialer struct {
	Header func() http.Header // says who is calling
	TLS    *tls.Config        // for https URLs
	// Accepted sees the header of the answer before any frame is sent. It may be nil.
	Accepted func(http.Header)
}

// Refuses reports whether a URL turns down a connection. One that only stays silent does not.
func (d Dialer) Refuses(ctx context.Context, url string) bool {
	out, err := d.Dial(ctx, url, linkTimeout)
	if err != nil {
		return !os.IsTimeout(err) && ctx.Err() == nil
	}
	out.Close()
	return false
}

// A Link sends frames to one URL. It has a connection and a goroutine of its own, so one that
// stalls holds up no other. All that it is given while it is busy goes out in one frame. It redials
// when it must, and meanwhile drops what it is given, which Raft expects.
type Link struct {
	dialer Dialer
	url    string
	work   chan struct{}
	stop   context.CancelFunc

	mu     sync.Mutex
	queued []byte // the next frame, with room for its header

	// Only run uses the remaining fields.
	out    *Sender
	failed time.Time
}

// NewLink returns a link that works until ctx ends or it is closed.
func NewLink(ctx context.Context, dialer Dialer, url string) *Link {
	l := &Link{dialer: dialer, url: url, work: make(chan struct{}, 1), queued: make([]byte, headerSize)}
	ctx, l.stop = context.WithCancel(ctx)
	go l.run(ctx)
	return l
}

// Close ends the link.
func (l *Link) Close() { l.stop() }

// Send has encode append to the next frame, and does not wait. A frame goes out even if
// nothing is appended, and that keeps the connection open.
func (l *Link) Send(encode func([]byte) []byte) {
	l.mu.Lock()
	if len(l.queued) < maxQueued {
		l.queued = encode(l.queued)
	}
	l.mu.Unlock()
	select {
	case l.work <- struct{}{}:
	default:
	}
}

func (l *Link) run(ctx context.Context) {
	var frame []byte
	for {
		select {
		case <-l.work:
		case <-ctx.Done():
			return
		}
		if cap(frame) < headerSize || cap(frame) > keptBuffer {
			frame = make([]byte, headerSize, 4096)
		}
		l.mu.Lock()
		empty := frame[:headerSize]
		frame = l.queued
		l.queued = empty
		select {
		case <-l.work: // drop the wake-up, whose data is already in this frame
		default:
		}
		l.mu.Unlock()
		l.deliver(ctx, frame)
	}
}

func (l *Link) deliver(ctx context.Context, frame []byte) {
	if l.out != nil {
		sent := l.write(frame)
		if sent {
			return
		}
	}
	if time.Since(l.failed) < redialAfter {
		return
	}
	var err error
	l.out, err = l.dialer.Dial(ctx, l.url, linkTimeout)
	if err != nil {
		l.failed = time.Now()
		return
	}
	sent := l.write(frame)
	if !sent {
		l.failed = time.Now()
	}
}

func (l *Link) write(frame []byte) bool {
	err := l.out.write(Messages, frame)
	if err != nil {
		l.out.Close()
		l.out = nil
	}
	return err == nil
}
