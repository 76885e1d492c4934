package peers

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"time"
)

// lineLife is for how long a line takes new requests. So it takes none when the peer closes it
// for being idle, and a host whose credential has been replaced soon shows the new one.
const lineLife = idleTimeout / 2

// A line is a host's connection to a peer. A request that is given up ends the line, and so all its other requests.
type line struct {
	dialedAt time.Time
	ctx      context.Context
	end      context.CancelCauseFunc

	writing sync.Mutex

	mu sync.Mutex
	// Until conn is set, requests collect in unsent.
	conn   net.Conn
	unsent []byte
	calls  map[uint32]*call // nil once the line has ended
	lastID uint32
	// heardAt is when the peer last showed that it is alive. sendingSince is when it began the bytes that are being read, or zero.
	heardAt, sendingSince time.Time
}

// A call is a request that has no answer yet. Only the line's reader answers it, so nothing writes to into after that.
type call struct {
	into []byte
	done chan error
}

// dial returns at once. The config is nil in a cluster with no credentials.
func dial(address string, config *tls.Config) *line {
	l := &line{dialedAt: time.Now(), calls: map[uint32]*call{}}
	l.ctx, l.end = context.WithCancelCause(context.Background())
	go func() {
		l.end(l.run(address, config))
		l.mu.Lock()
		defer l.mu.Unlock()
		for _, c := range l.calls {
			c.done <- context.Cause(l.ctx)
		}
		l.calls = nil
	}()
	return l
}

func (l *line) isUsable() bool {
	return l != nil && l.ctx.Err() == nil && time.Since(l.dialedAt) < lineLife
}

// run connects, and then reads answers until the line ends.
func (l *line) run(address string, config *tls.Config) error {
	plain, err := new(net.Dialer).DialContext(l.ctx, "tcp", address)
	if err != nil {
		return err
	}
	context.AfterFunc(l.ctx, func() { plain.Close() })
	conn := plain
	if config != nil {
		l.hear()
		secure := tls.Client(plain, config)
		if err := secure.Handshake(); err != nil {
			return err
		}
		conn = secure
	}
	l.mu.Lock()
	unsent := l.unsent
	l.conn, l.unsent, l.heardAt = conn, nil, time.Now()
	l.mu.Unlock()
	go l.write(conn, unsent) // the peer may take no more until we read
	for {
		if err := l.readAnswer(conn); err != nil {
			return err
		}
	}
}

func (l *line) hear() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.heardAt = time.Now()
}

func (l *line) write(conn net.Conn, requests []byte) {
	l.writing.Lock()
	defer l.writing.Unlock()
	_ = conn.SetWriteDeadline(time.Now().Add(relayPatience)) // if it fails, so does the write
	if _, err := conn.Write(requests); err != nil {
		l.end(err)
	}
}

func (l *line) readAnswer(conn net.Conn) error {
	s, id, err := readAnswerHeader(conn)
	if err != nil {
		return err
	}
	if s == statusAlive {
		l.hear()
		return nil
	}
	l.mu.Lock()
	c := l.calls[id]
	l.sendingSince = time.Now()
	l.mu.Unlock()
	if c == nil {
		return errMalformed
	}
	var refusal error = s
	if s == statusOK {
		if _, err := io.ReadFull(conn, c.into); err != nil {
			return err
		}
		refusal = nil
	}
	l.mu.Lock()
	delete(l.calls, id)
	l.heardAt, l.sendingSince = time.Now(), time.Time{}
	l.mu.Unlock()
	c.done <- refusal
	return nil
}

// get fills p with the answer to a request, whose ID and length it sets.
func (l *line) get(ctx context.Context, r request, p []byte, limits patience) error {
	c, began := &call{into: p, done: make(chan error, 1)}, time.Now()
	if isSent := l.send(r, c); !isSent {
		return context.Cause(l.ctx)
	}
	check := time.NewTimer(beatInterval)
	defer check.Stop()
	for {
		var err error
		select {
		case err := <-c.done:
			return err
		case <-ctx.Done():
			err = context.Cause(ctx)
		case <-check.C:
			err = l.lateness(began, limits)
		}
		if err != nil {
			l.end(err)
			return <-c.done
		}
		check.Reset(beatInterval)
	}
}

func (l *line) send(r request, c *call) (isSent bool) {
	l.mu.Lock()
	if l.calls == nil {
		l.mu.Unlock()
		return false
	}
	l.lastID++
	r.id, r.length = l.lastID, int64(len(c.into))
	l.calls[r.id] = c
	conn := l.conn
	if conn == nil {
		l.unsent = append(l.unsent, r.encode()...)
	}
	l.mu.Unlock()
	if conn != nil {
		l.write(conn, r.encode())
	}
	return true
}

// lateness returns why a call that began then should be given up, or nil.
func (l *line) lateness(began time.Time, limits patience) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	isSending := !l.sendingSince.IsZero()
	switch {
	case !isSending && min(time.Since(began), time.Since(l.heardAt)) > limits.silence:
		return errSilent
	case isSending && time.Since(l.sendingSince) > limits.sending, time.Since(began) > relayPatience:
		return errSlow
	}
	return nil
}
