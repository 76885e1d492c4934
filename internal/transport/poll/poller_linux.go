package poll

import (
	"cmp"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/base/batch"
)

const (
	// A busy poller looks at its sockets only once in each beat. That delays a call by half as much
	// on average, and saves a wake-up for each.
	beat = time.Millisecond
	// It is busy while events have moved from one socket to another so often in a window. So a single caller never waits.
	busySwitches = 32
	window       = 16 * beat
)

// A poller watches all the polled sockets of the process.
type poller struct {
	sockets int // an epoll instance
	// Go's poller watches alarm, a second instance, which watches the first only while it is armed.
	// If Go watched the first itself, each packet would wake a thread even between beats.
	alarm syscall.RawConn

	mu    sync.Mutex
	conns map[int32]*Conn // by descriptor
}

var shared struct {
	sync.Mutex
	*poller
}

// thePoller starts the poller if it does not run yet.
func thePoller() (*poller, error) {
	shared.Lock()
	defer shared.Unlock()
	if shared.poller != nil {
		return shared.poller, nil
	}
	sockets, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	alarm, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		unix.Close(sockets)
		return nil, err
	}
	err = cmp.Or(unix.EpollCtl(alarm, unix.EPOLL_CTL_ADD, sockets, &unix.EpollEvent{}), unix.SetNonblock(alarm, true))
	file := os.NewFile(uintptr(alarm), "the poller's alarm")
	raw, _ := file.SyscallConn()                         // it fails only for a nil file
	err = cmp.Or(err, file.SetReadDeadline(time.Time{})) // it fails unless Go's poller has accepted the file
	if err != nil {
		file.Close()
		unix.Close(sockets)
		return nil, err
	}
	shared.poller = &poller{sockets: sockets, alarm: raw, conns: map[int32]*Conn{}}
	go shared.poller.run()
	return shared.poller, nil
}

// Take closes a connection, and returns its socket. After an error the connection is unchanged.
func Take(tcp *net.TCPConn) (*Conn, error) {
	p, err := thePoller()
	if err != nil {
		return nil, err
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil, err
	}
	var fd int
	closed := raw.Control(func(original uintptr) { fd, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err := cmp.Or(closed, err); err != nil {
		return nil, err
	}
	c := newConn(fd)
	p.mu.Lock()
	p.conns[int32(fd)] = c
	p.mu.Unlock()
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(fd)}
	if err := unix.EpollCtl(p.sockets, unix.EPOLL_CTL_ADD, fd, &event); err != nil {
		c.Close()
		return nil, err
	}
	tcp.Close()
	return c, nil
}

func unwatch(fd int) error {
	p, _ := thePoller() // it runs already
	p.mu.Lock()
	delete(p.conns, int32(fd))
	p.mu.Unlock()
	_ = unix.EpollCtl(p.sockets, unix.EPOLL_CTL_DEL, fd, nil) // it may never have been added
	return unix.Close(fd)
}

func (p *poller) run() {
	events := make([]unix.EpollEvent, 1024)
	var load load
	for {
		n, _ := unix.EpollWait(p.sockets, events, 0) // it does not wait, and so is not interrupted
		p.dispatch(events[:max(n, 0)], &load)
		if now := time.Now(); load.isBusy(now) && n < len(events) {
			time.Sleep(pause(now))
		}
		p.awaitEvent()
	}
}

// pause returns the time until a busy poller's next look. Under the node's longest beat it looks only
// twice in each, and the second time early enough for the shards' next cut.
func pause(now time.Time) time.Duration {
	const beforeCut = 2 * time.Millisecond
	if batch.NodeTempo.Beat(now) < batch.LongestBeat {
		return beat
	}
	return batch.UntilNext(batch.LongestBeat/2, now.Add(beforeCut))
}

// awaitEvent goes through Go's poller, even if events are waiting. Go looks at that only when it has little else to do, and
// then wakes Raft's sockets too. If a timer alone began each round, new calls would starve the work on the earlier ones.
func (p *poller) awaitEvent() {
	armed := false
	_ = p.alarm.Read(func(alarm uintptr) (done bool) { // the file is never closed, and has no deadline
		if !armed {
			armed = true
			err := unix.EpollCtl(int(alarm), unix.EPOLL_CTL_MOD, p.sockets, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
			if err != nil {
				time.Sleep(beat)
			}
			return err != nil
		}
		// Only taking the alarm's event disarms it. If it stayed armed, the next event could come before the next wait, and be missed.
		var rung [1]unix.EpollEvent
		n, _ := unix.EpollWait(int(alarm), rung[:], 0) // after an error, the caller just looks again
		return n != 0
	})
}

// dispatch may give a socket an event of an earlier one with the same descriptor. That only costs it needless reads.
func (p *poller) dispatch(events []unix.EpollEvent, load *load) {
	const ended = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
	ready := make([]*Conn, 0, len(events))
	p.mu.Lock()
	for _, e := range events {
		c := p.conns[e.Fd]
		if c == nil {
			continue
		}
		load.note(e.Fd)
		if e.Events&ended != 0 {
			c.hungUp.Store(true)
		}
		if c.Backlogged() {
			signal(c.writable)
		}
		if e.Events&(unix.EPOLLIN|ended) == 0 {
			continue
		}
		if wasIdle := c.noteReadable(); wasIdle {
			ready = append(ready, c)
		}
	}
	p.mu.Unlock()
	batch.Run(ready, nil)
}

// A load counts how often events move from one socket to another.
type load struct {
	last     int32
	switches int
	since    time.Time
	wasBusy  bool
}

func (l *load) note(fd int32) {
	if fd != l.last {
		l.last = fd
		l.switches++
	}
}

func (l *load) isBusy(now time.Time) bool {
	if now.Sub(l.since) >= window {
		l.wasBusy = l.switches >= busySwitches
		batch.NodeTempo.Note(l.switches, now)
		l.switches = 0
		l.since = now
	}
	return l.wasBusy
}

// The sockets never block, so these calls need not tell Go's scheduler. They also skip the checks that read and write make for files.

func receive(fd int, p []byte) (int, error) { return rawCall(unix.SYS_RECVFROM, fd, p, 0) }

func send(fd int, p []byte) (int, error) { return rawCall(unix.SYS_SENDTO, fd, p, unix.MSG_NOSIGNAL) }

func rawCall(number uintptr, fd int, p []byte, flags uintptr) (int, error) {
	for {
		n, _, errno := unix.RawSyscall6(number, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), flags|unix.MSG_DONTWAIT, 0, 0)
		if errno == 0 {
			return int(n), nil
		}
		if errno != unix.EINTR {
			return 0, errno
		}
	}
}
