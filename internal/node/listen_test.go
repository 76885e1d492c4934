package node

import (
	"errors"
	"net"
	"syscall"
	"testing"
	"time"
)

func TestANodeWaitsForItsAddressButNotForEver(t *testing.T) {
	occupant, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer occupant.Close()
	address := occupant.Addr().String()
	if _, err := listenSoon(t.Context(), address); !errors.Is(err, syscall.EADDRINUSE) {
		t.Fatalf("listening beside a process that stays: %v", err)
	}

	time.AfterFunc(100*time.Millisecond, func() { occupant.Close() })
	listener, err := listenSoon(t.Context(), address)
	if err != nil {
		t.Fatalf("listening after a process that leaves: %v", err)
	}
	listener.Close()
}
