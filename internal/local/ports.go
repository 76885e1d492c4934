package local

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"syscall"
	"time"
)

// ports keeps a cluster's ports from other local clusters, even while the
// process that listens on one is down, by holding the UDP port of the same number.
type ports map[int]io.Closer

func address(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

// take reserves a port, or any free one if given 0.
func (held ports) take(port int) (int, error) {
	if port != 0 {
		return port, held.reserveSoon(port)
	}
	// The kernel's own choice would be in the range that it also uses for
	// outgoing connections, and one of those could keep a node from restarting.
	low := 10000
	high := 32768
	if text, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range"); err == nil {
		var first int
		if _, err := fmt.Sscan(string(text), &first); err == nil && first > 4096 {
			low = min(low, first/2)
			high = first
		}
	}
	var err error
	for range 1000 {
		port = low + rand.IntN(high-low)
		err = held.reserve(port)
		if err == nil {
			return port, nil
		}
	}
	return 0, errors.Join(errors.New("found no free port"), err)
}

// reserveSoon waits a little for a port that this process may just have given up. A child
// that is being started shares every socket until its exec, even one that is closed meanwhile.
func (held ports) reserveSoon(port int) error {
	deadline := time.Now().Add(3 * time.Second)
	for {
		err := held.reserve(port)
		if !errors.Is(err, syscall.EADDRINUSE) || time.Now().After(deadline) {
			return err
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func (held ports) reserve(port int) error {
	mark, err := net.ListenPacket("udp", address(port))
	if err != nil {
		return fmt.Errorf("port %d: %w", port, errors.Unwrap(err))
	}
	listener, err := net.Listen("tcp", address(port))
	if err != nil {
		mark.Close()
		return fmt.Errorf("port %d: %w", port, errors.Unwrap(err))
	}
	held[port] = mark
	return listener.Close()
}

func (held ports) release() {
	for _, mark := range held {
		mark.Close()
	}
}
