package lean

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	// maxStoreConns bounds the connections in use. Without a bound, a store that stalls for a moment
	// would be buried under new ones.
	maxStoreConns = 1024
	// replyBuffer has room for several replies with the largest of the benchmark's layers.
	replyBuffer = 64 << 10
	// uploadTimeout ends a batch of uploads, long after its callers have given up.
	uploadTimeout = time.Minute
)

// stores is an HTTP client for memory stores, whose replies are small and state their length. It pipelines
// requests, since their packets would cost more than all else that the generator and the store do with them.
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
	// use gets the reply, and must not keep the body.
	use func(status int, body []byte) error
	err error
}

func (r *storeRequest) hostAndPath() (host, path string) {
	host, path, _ = strings.Cut(strings.TrimPrefix(r.url, "http://"), "/")
	return host, path
}

func firstError(requests []*storeRequest) (err error) {
	for _, r := range requests {
		err = cmp.Or(err, r.err)
	}
	return err
}

// An upload is the PUTs of one draft.
type upload struct {
	puts []*storeRequest
	done chan struct{}
}

// upload sends PUTs together with those of the process's other drafts.
func (c *Cluster) upload(ctx context.Context, puts []*storeRequest) error {
	if c.DistantStores {
		var all sync.WaitGroup
		for put := range slices.Chunk(puts, 1) {
			all.Go(func() { c.stores.do(ctx, put) })
		}
		all.Wait()
		return firstError(puts)
	}
	u := &upload{puts, make(chan struct{})}
	c.uploads.Add(u)
	select {
	case <-u.done:
		return firstError(puts)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *Cluster) uploadTogether(uploads []*upload) {
	var puts []*storeRequest
	for _, u := range uploads {
		puts = append(puts, u.puts...)
	}
	ctx, cancel := context.WithTimeout(c.life, uploadTimeout)
	defer cancel()
	c.stores.do(ctx, puts)
	for _, u := range uploads {
		close(u.done)
	}
}

// do sends some PUTs or some GETs, and sets their errors. A request that has been sent
// ends at the context's deadline, but not when the context is cancelled.
func (s *stores) do(ctx context.Context, requests []*storeRequest) {
	byHost := map[string][]*storeRequest{}
	for _, r := range requests {
		host, _ := r.hostAndPath()
		byHost[host] = append(byHost[host], r)
	}
	for host, some := range byHost {
		answered, err := s.pipeline(ctx, host, some)
		for _, r := range some[answered:] {
			r.err = err
		}
	}
}

func (s *stores) pipeline(ctx context.Context, host string, requests []*storeRequest) (answered int, _ error) {
	select {
	case s.slots <- struct{}{}:
		defer func() { <-s.slots }()
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	c, err := s.take(ctx, host)
	if err != nil {
		return 0, err
	}
	deadline, _ := ctx.Deadline()
	if err := errors.Join(c.SetDeadline(deadline), c.write(requests)); err != nil {
		c.Close()
		return 0, err
	}
	for i, r := range requests {
		status, body, err := c.read()
		if err != nil {
			c.Close()
			return i, fmt.Errorf("the store's reply: %w", err)
		}
		r.err = r.use(status, body)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.idle[host] = append(s.idle[host], c)
	return len(requests), nil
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

func (c *storeConn) write(requests []*storeRequest) (err error) {
	for i, r := range requests {
		c.request, err = r.appendTo(c.request)
		if err == nil && (len(c.request) >= replyBuffer || i == len(requests)-1) {
			_, err = c.Write(c.request)
			c.request = c.request[:0]
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *storeRequest) appendTo(text []byte) ([]byte, error) {
	host, path := r.hostAndPath()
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
	if r.size == 0 {
		return text, nil
	}
	whole := slices.Grow(text, r.size)[:len(text)+r.size]
	_, err := r.body.ReadAt(whole[len(text):], 0)
	return whole, err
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
			body, err = c.replies.Peek(length)
			_, _ = c.replies.Discard(len(body)) // they are in the buffer
			return status, body, err
		}
	}
	return 0, nil, err
}
