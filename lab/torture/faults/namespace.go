package faults

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"

	"golang.org/x/sys/unix"
)

// A namespace is a network with only a loopback of its own. It belongs to one
// thread, and so do the sockets and processes that this thread makes.
type namespace struct {
	work   chan func()
	closed chan struct{}
}

// newNamespace needs the privileges of root.
func newNamespace() (*namespace, error) {
	ns := &namespace{work: make(chan func()), closed: make(chan struct{})}
	entered := make(chan error)
	go func() {
		runtime.LockOSThread() // never unlocked, so that no other goroutine gets the thread
		err := enterNamespace()
		entered <- err
		for err == nil {
			select {
			case do := <-ns.work:
				do()
			case <-ns.closed:
				return
			}
		}
	}()
	if err := <-entered; err != nil {
		return nil, fmt.Errorf("make a network namespace: %w", err)
	}
	return ns, nil
}

func enterNamespace() error {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return err
	}
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	loopback, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	loopback.SetUint16(unix.IFF_UP)
	return unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, loopback)
}

// CanClone returns why this process cannot run a copy of a cluster, or nil if it can.
func CanClone() error {
	ns, err := newNamespace()
	if err == nil {
		ns.close()
	}
	return err
}

func (ns *namespace) close() { close(ns.closed) }

// do runs a function inside the namespace.
func (ns *namespace) do(f func() error) error {
	result := make(chan error)
	select {
	case ns.work <- func() { result <- f() }:
		return <-result
	case <-ns.closed:
		return errors.New("the namespace is closed")
	}
}

func (ns *namespace) dial(ctx context.Context, network, address string) (conn net.Conn, err error) {
	err = ns.do(func() (err error) {
		conn, err = new(net.Dialer).DialContext(ctx, network, address)
		return err
	})
	return conn, err
}

func (ns *namespace) listen(address string) (listener net.Listener, err error) {
	err = ns.do(func() (err error) {
		listener, err = net.Listen("tcp", address)
		return err
	})
	return listener, err
}
