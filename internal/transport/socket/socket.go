// Package socket tunes TCP connections for low latency. It is used for the connections that grants
// wait on.
package socket

import (
	"context"
	"net"
	"syscall"
	"time"
)

// Dialer returns a dialer of tuned connections.
func Dialer(timeout time.Duration) *net.Dialer {
	return &net.Dialer{Timeout: timeout, Control: control}
}

// Listen returns a listener whose connections are tuned.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	return (&net.ListenConfig{Control: control}).Listen(ctx, "tcp", address)
}

func control(_, _ string, conn syscall.RawConn) error { return conn.Control(tune) }
