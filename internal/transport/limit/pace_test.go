package limit

import (
	"io"
	"net"
	"testing"
	"time"
)

// This asserts only that reading is slow, which holds on a machine of any speed.
func TestACallersPacedConnectionsShareOneRate(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	listener := NewListener(inner)
	defer listener.Close()
	const connections = 4
	began := time.Now()
	done := make(chan error)
	for range connections {
		sender, err := net.Dial("tcp", inner.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer sender.Close()
		go sender.Write(make([]byte, pacedBytesPerSecond))
		accepted, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer accepted.Close()
		Pace(accepted)
		go func() {
			_, err := io.ReadFull(accepted, make([]byte, pacedBytesPerSecond/connections))
			done <- err
		}()
	}
	for range connections {
		if err := <-done; err != nil {
			t.Fatal(err)
		}
	}
	if took := time.Since(began); took < 900*time.Millisecond {
		t.Errorf("a second's worth of bytes was read in %v", took)
	}
}
