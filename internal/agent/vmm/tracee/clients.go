package tracee

import (
	"net"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/isolated"
)

const (
	// maxEvents bounds what a VMM can make us allocate, since its guest may have taken it over.
	maxEvents = 1024
	// idleInterval is how long a server stays stopped while only its other clients have something for it.
	idleInterval = 10 * time.Millisecond
	// detachTimeout bounds the wait for a server that is blocked in the kernel. It is let go once it returns.
	detachTimeout = 10 * time.Second
)

// An exclusiveConn is a connection whose server leaves the other processes' connections alone until it is closed.
type exclusiveConn struct {
	net.Conn
	isClosed atomic.Bool
	active   chan struct{} // has a value if there may be something new for the server
	detached chan struct{}
}

// Exclusive makes a server's other clients wait until the returned connection is closed. The server must have
// accepted conn. It must serve all connections on one thread, which waits for them in a level-triggered epoll.
//
// We remove the other clients' events from what epoll_wait returns. The kernel reports those again each time,
// so the server finds them as soon as we have let go or died.
func Exclusive(conn net.Conn, pid, thread int) (net.Conn, error) {
	c := &exclusiveConn{Conn: conn, active: make(chan struct{}, 1), detached: make(chan struct{})}
	attached := make(chan error, 1)
	err := isolated.Start(func() {
		defer close(c.detached)
		c.trace(pid, thread, attached)
	})
	if err == nil {
		err = <-attached
	}
	if err != nil {
		return nil, err
	}
	return c, nil
}

func (c *exclusiveConn) Write(data []byte) (int, error) {
	defer c.wake()
	return c.Conn.Write(data)
}

func (c *exclusiveConn) Close() error {
	c.isClosed.Store(true)
	err := c.Conn.Close() // this ends the server's wait, so it stops for us
	c.wake()
	select {
	case <-c.detached:
	case <-time.After(detachTimeout):
	}
	return err
}

func (c *exclusiveConn) wake() {
	select {
	case c.active <- struct{}{}:
	default:
	}
}

func (c *exclusiveConn) trace(pid, thread int, attached chan<- error) {
	pidfd, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		attached <- os.NewSyscallError("pidfd_open", err)
		return
	}
	defer unix.Close(pidfd)
	t, err := Seize(thread)
	if err != nil {
		attached <- err
		return
	}
	defer t.Detach()
	t.Interrupt()
	signal, err := t.Await()
	if err == nil {
		_, _, err = t.epollResult() // this fails on an architecture that we do not know
	}
	attached <- err
	for err == nil && !c.isClosed.Load() {
		if err = c.proceed(t, pidfd, signal); err == nil {
			signal, err = t.Await()
		}
	}
}

// proceed lets a server go on that has stopped with some signal.
func (c *exclusiveConn) proceed(t *Thread, pidfd int, signal unix.Signal) error {
	switch {
	case signal == AtSystemCall:
		if err := c.hideOthers(t, pidfd); err != nil {
			return err
		}
	case t.Intercepted == 0 && signal != unix.SIGTRAP:
		// The whole process has been stopped, as by SIGSTOP, and this thread must stay so too.
		return t.request(unix.PTRACE_LISTEN, 0)
	}
	return t.Step()
}

func (c *exclusiveConn) hideOthers(t *Thread, pidfd int) error {
	address, count, err := t.epollResult()
	if err != nil || count == 0 {
		return err
	}
	events := make([]unix.EpollEvent, min(count, maxEvents))
	if err := t.copyEvents(unix.ProcessVMReadv, events, address); err != nil {
		return err
	}
	var ours, others []unix.EpollEvent
	for _, event := range events {
		if isAnothers(pidfd, int(event.Fd)) {
			others = append(others, event)
		} else {
			ours = append(ours, event)
		}
	}
	if len(others) == 0 {
		return nil
	}
	// If we die between these two steps, the server gets all its events in another order.
	if err := t.copyEvents(unix.ProcessVMWritev, append(ours, others...), address); err != nil {
		return err
	}
	if err := t.setResult(len(ours)); err != nil || len(ours) > 0 {
		return err
	}
	select { // or else the server would spin
	case <-c.active:
	case <-time.After(idleInterval):
	}
	return nil
}

func (t *Thread) copyEvents(transfer func(int, []unix.Iovec, []unix.RemoteIovec, uint) (int, error), events []unix.EpollEvent, address uintptr) error {
	size := len(events) * int(unsafe.Sizeof(events[0]))
	local := unix.Iovec{Base: (*byte)(unsafe.Pointer(&events[0]))}
	local.SetLen(size)
	n, err := transfer(t.ID, []unix.Iovec{local}, []unix.RemoteIovec{{Base: address, Len: size}}, 0)
	if err == nil && n < size {
		return unix.EFAULT
	}
	return err
}

// isAnothers reports whether a server's descriptor is known to be its listener, or a connection of another process than
// ours. Hiding one of our own by mistake would make us wait for ever.
func isAnothers(pidfd, theirs int) bool {
	fd, err := unix.PidfdGetfd(pidfd, theirs, 0)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	peer, err := unix.GetsockoptUcred(fd, unix.SOL_SOCKET, unix.SO_PEERCRED)
	return err == nil && int(peer.Pid) != os.Getpid()
}
