package lean

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
)

const (
	// maxStoreRequests bounds the requests in flight. Without a bound, a store that stalls for a moment
	// would be buried under new connections.
	maxStoreRequests = 1024
	// replyBuffer has room for the reply with the largest of the benchmark's layers.
	replyBuffer = 17 << 10
)

// stores is an HTTP client for memory stores, whose replies are small and state their length. It writes
// a request at once and reads the reply in the caller's goroutine, whereas http.Transport uses two more.
type stores struct {
	slots chan struct{}

	mu   sync.Mutex
	idle map[string][]*storeConn // by host
}

type storeConn struct {
	net.Conn
	replies *bufio.Reader
	request []byte
}

type storeRequest struct {
	method, url string
	headers     map[string]string // with Content-Length, if there is a body
	body        io.ReaderAt
	size        int
}

// do passes the reply to a function, which must not keep the body. A request that has been sent
// ends at the context's deadline, but not when the context is cancelled.
func (s *stores) do(ctx context.Context, r storeRequest, use func(status int, body []byte) error) error {
	select {
	case s.slots <- struct{}{}:
		defer func() { <-s.slots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	host, path, _ := strings.Cut(strings.TrimPrefix(r.url, "http://"), "/")
	c, err := s.take(ctx, host)
	if err != nil {
		return err
	}
	deadline, _ := ctx.Deadline()
	if err := errors.Join(c.SetDeadline(deadline), c.write(r, host, path)); err != nil {
		c.Close()
		return err
	}
	status, body, err := c.read()
	if err != nil {
		c.Close()
		return fmt.Errorf("the store's reply: %w", err)
	}
	err = use(status, body)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.idle[host] = append(s.idle[host], c)
	return err
}

func (s *stores) take(ctx context.Context, host string) (*storeConn, error) {
	s.mu.Lock()
	if idle := s.idle[host]; len(idle) > 0 {
		defer s.mu.Unlock()
		s.idle[host] = idle[:len(idle)-1]
		return idle[len(idle)-1], nil
	}
	s.mu.Unlock()
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", host)
	if err != nil {
		return nil, err
	}
	return &storeConn{Conn: conn, replies: bufio.NewReaderSize(conn, replyBuffer)}, nil
}

func (c *storeConn) write(r storeRequest, host, path string) error {
	text := c.request[:0]
	add := func(parts ...string) {
		for _, part := range parts {
			text = append(text, part...)
		}
	}
	add(r.method, " /", path, " HTTP/1.1\r\nHost: ", host, "\r\n")
	for name, value := range r.headers {
		add(name, ": ", value, "\r\n")
	}
	add("\r\n")
	c.request = slices.Grow(text, r.size)[:len(text)+r.size]
	if r.size > 0 {
		if _, err := r.body.ReadAt(c.request[len(text):], 0); err != nil {
			return err
		}
	}
	_, err := c.Write(c.request)
	return err
}

func (c *storeConn) read() (status int, body []byte, err error) {
	length := -1
	for err == nil {
		var line []byte
		line, err = c.replies.ReadSlice('\n')
		name, rest, _ := bytes.Cut(bytes.TrimSpace(line), []byte(" "))
		value, _, _ := bytes.Cut(rest, []byte(" "))
		switch {
		case err != nil:
		case string(name) == "HTTP/1.1":
			status, err = strconv.Atoi(string(value))
		case string(name) == "Content-Length:":
			length, err = strconv.Atoi(string(value))
		case len(name) > 0:
		case length < 0:
			err = errors.New("it states no length")
		default:
			body, err = next(c.replies, length)
			return status, body, err
		}
	}
	return 0, nil, err
}
