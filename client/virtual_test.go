package client_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/client/route"
)

// inVirtualTime runs a test on a fake that is reached through pipes. Time then passes only while everything waits,
// so a busy machine makes no try time out, and no deadline pass before a request is sent.
func inVirtualTime(t *testing.T, test func(t *testing.T, f *fake, c *client.Client, host *client.Host)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Hour) }) // Time stops with the test, so the closed client's pauses must end first.
		var network pipeNetwork
		piped := route.DefaultHTTP(nil)
		piped.Transport.(*http.Transport).DialContext = network.dial
		f, c, host := startOn(t, network.serve, piped)
		test(t, f, c, host)
	})
}

// A pipeNetwork connects clients to servers without sockets. Its zero value is ready.
type pipeNetwork struct {
	listeners sync.Map // by address
	servers   int
}

func (n *pipeNetwork) serve(handler http.Handler) *httptest.Server {
	n.servers++
	l := &pipeListener{
		addr:   &net.UnixAddr{Name: "fake:" + strconv.Itoa(n.servers)},
		conns:  make(chan net.Conn),
		closed: make(chan struct{}),
	}
	n.listeners.Store(l.addr.String(), l)
	server := &httptest.Server{Listener: l, Config: &http.Server{Handler: handler}}
	server.Start()
	return server
}

func (n *pipeNetwork) dial(_ context.Context, _, address string) (net.Conn, error) {
	found, _ := n.listeners.Load(address)
	l := found.(*pipeListener)
	near, far := net.Pipe()
	select {
	case l.conns <- far:
		return near, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

type pipeListener struct {
	addr    net.Addr
	conns   chan net.Conn
	closed  chan struct{}
	closing sync.Once
}

func (l *pipeListener) Addr() net.Addr { return l.addr }

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error {
	l.closing.Do(func() { close(l.closed) })
	return nil
}
