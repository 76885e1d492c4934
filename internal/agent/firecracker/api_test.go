package firecracker

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"testing"
)

// A fullListener turns its first connections away, as a Firecracker does that has ten.
type fullListener struct {
	net.Listener
	refusals int
}

func (l *fullListener) Accept() (net.Conn, error) {
	for ; ; l.refusals-- {
		conn, err := l.Listener.Accept()
		if err != nil || l.refusals == 0 {
			return conn, err
		}
		fmt.Fprint(conn, "HTTP/1.1 503\r\nConnection: close\r\nContent-Length: 40\r\n\r\n", `{ "error": "Too many open connections" }`)
		conn.Close()
	}
}

func TestAFirecrackerWithTooManyClientsIsResumedAndCanStillBeSaved(t *testing.T) {
	t.Chdir(t.TempDir()) // a socket's path must be short
	p := process{socket: "api", outOfStepNote: "note"}
	listener, err := net.Listen("unix", p.socket)
	if err != nil {
		t.Fatal(err)
	}
	var requests atomic.Int32
	server := &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { requests.Add(1) })}
	go func() { _ = server.Serve(&fullListener{listener, 10}) }()
	defer server.Close()

	if err := p.setState(t.Context(), "Paused"); err == nil {
		t.Error("a pause that was turned away has succeeded")
	}
	if err := p.resume(); err != nil || requests.Load() != 1 {
		t.Errorf("the resume has arrived %d times: %v", requests.Load(), err)
	}
	if err := p.checkInStep(os.Getpid()); err != nil {
		t.Error(err)
	}
}
