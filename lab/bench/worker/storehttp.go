package worker

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
)

// maxStoreRequests bounds a worker's requests to the stores. Without a bound, a store that stalls
// for a moment would be buried under new connections.
const maxStoreRequests = 1024

// leanTransport is an HTTP client for a memory store, whose replies are small and state their length.
// It writes a request at once and reads the reply in the caller's goroutine, whereas http.Transport
// passes each through two more.
type leanTransport struct {
	slots chan struct{}

	mu   sync.Mutex
	idle map[string][]*storeConn // by host
}

func newLeanTransport() *leanTransport {
	return &leanTransport{slots: make(chan struct{}, maxStoreRequests), idle: map[string][]*storeConn{}}
}

type storeConn struct {
	net.Conn
	host    string
	replies *bufio.Reader
	request []byte
}

func (t *leanTransport) RoundTrip(req *http.Request) (*http.Response, error) {
	if req.Body != nil {
		defer req.Body.Close()
	}
	c, err := t.take(req.Context(), req.URL.Host)
	if err != nil {
		return nil, err
	}
	body := &leanBody{transport: t, conn: c, unwatch: context.AfterFunc(req.Context(), func() { c.Close() })}
	resp, err := c.exchange(req)
	if err != nil {
		body.Close()
		return nil, err
	}
	body.rest = io.LimitedReader{R: c.replies, N: resp.ContentLength}
	body.reusable = !resp.Close
	resp.Body = body
	return resp, nil
}

func (t *leanTransport) take(ctx context.Context, host string) (*storeConn, error) {
	select {
	case t.slots <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	t.mu.Lock()
	if idle := t.idle[host]; len(idle) > 0 {
		defer t.mu.Unlock()
		t.idle[host] = idle[:len(idle)-1]
		return idle[len(idle)-1], nil
	}
	t.mu.Unlock()
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", host)
	if err != nil {
		<-t.slots
		return nil, err
	}
	return &storeConn{Conn: conn, host: host, replies: bufio.NewReaderSize(conn, largestLayer+1<<10)}, nil
}

func (c *storeConn) exchange(req *http.Request) (*http.Response, error) {
	text := c.request[:0]
	add := func(parts ...string) {
		for _, part := range parts {
			text = append(text, part...)
		}
	}
	add(req.Method, " ", req.URL.EscapedPath(), "?", req.URL.RawQuery, " HTTP/1.1\r\nHost: ", c.host, "\r\n")
	for name, values := range req.Header {
		if name != "Content-Length" {
			add(name, ": ", values[0], "\r\n")
		}
	}
	size := int(req.ContentLength)
	add("Content-Length: ", strconv.Itoa(size), "\r\n\r\n")
	c.request = slices.Grow(text, size)[:len(text)+size]
	if _, err := io.ReadFull(req.Body, c.request[len(text):]); err != nil {
		return nil, err
	}
	if _, err := c.Write(c.request); err != nil {
		return nil, err
	}
	return c.readHeader(req)
}

// readHeader keeps only the status and the length, which are all that the SDK needs for a whole layer.
func (c *storeConn) readHeader(req *http.Request) (*http.Response, error) {
	line, err := c.replies.ReadSlice('\n')
	if err != nil {
		return nil, err
	}
	_, status, _ := bytes.Cut(bytes.TrimSpace(line), []byte(" "))
	code, _, _ := bytes.Cut(status, []byte(" "))
	resp := &http.Response{Status: string(status), Request: req, ContentLength: -1}
	resp.StatusCode, err = strconv.Atoi(string(code))
	for err == nil {
		line, err = c.replies.ReadSlice('\n')
		name, value, isHeader := bytes.Cut(bytes.TrimSpace(line), []byte(": "))
		switch {
		case err != nil:
		case string(name) == "Content-Length":
			resp.ContentLength, err = strconv.ParseInt(string(value), 10, 64)
		case string(name) == "Connection":
			resp.Close = string(value) == "close"
		case isHeader:
		case resp.ContentLength < 0:
			err = errors.New("it states no length")
		default:
			return resp, nil
		}
	}
	return nil, fmt.Errorf("the store's reply: %w", err)
}

// A leanBody has its connection until it is closed.
type leanBody struct {
	rest      io.LimitedReader
	transport *leanTransport
	conn      *storeConn
	reusable  bool
	unwatch   func() (wasOpen bool)
}

func (b *leanBody) Read(p []byte) (int, error) {
	n, err := b.rest.Read(p)
	if err == io.EOF && b.rest.N > 0 {
		err = io.ErrUnexpectedEOF // or the SDK would take the object for too short
	}
	return n, err
}

func (b *leanBody) Close() error {
	c, t := b.conn, b.transport
	if c == nil {
		return nil
	}
	b.conn = nil
	defer func() { <-t.slots }()
	isAtNextReply := b.reusable && b.rest.N == 0
	if wasOpen := b.unwatch(); !wasOpen || !isAtNextReply {
		return c.Close()
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.idle[c.host] = append(t.idle[c.host], c)
	return nil
}
