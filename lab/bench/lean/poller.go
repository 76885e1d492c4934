package lean

import (
	"context"
	"os"
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/base/clock"
)

// sweepEvery is how long a call may outlast its context.
const sweepEvery = 100 * time.Millisecond

// A poller reads all the trunks of a process in one goroutine, into one buffer. A goroutine
// for each would be woken with a cold stack, and would read once more to find nothing.
type poller struct {
	epoll int

	mu     sync.Mutex
	trunks []*trunk // it only grows, and an event has an index of it
}

// startPoller returns a poller that ends with ctx, and its trunks with it.
func startPoller(ctx context.Context) (*poller, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	if err := unix.SetNonblock(epoll, true); err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(epoll), "epoll") // Go's own poller waits for it, so it blocks no thread.
	waiter, err := file.SyscallConn()
	if err != nil {
		return nil, err
	}
	p := &poller{epoll: epoll}
	go func() {
		// A busy process gives the poller few turns, so each must take all that is ready.
		events := make([]unix.EpollEvent, 16<<10)
		buffer := make([]byte, 64<<10)
		_ = waiter.Read(func(uintptr) bool { // it fails once the file is closed
			for p.readReady(events, buffer) {
				runtime.Gosched()
			}
			return false
		})
		for _, t := range p.all() {
			t.end()
		}
	}()
	go func() {
		defer file.Close()
		for clock.Sleep(ctx, sweepEvery) {
			for _, t := range p.all() {
				t.failOverdue()
			}
		}
	}()
	return p, nil
}

func (p *poller) all() []*trunk {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.trunks
}

func (p *poller) add(t *trunk) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.trunks = append(p.trunks, t)
	return unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, t.socket, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(len(p.trunks) - 1)})
}

// readReady reads once from each trunk that has something, and reports whether more may be ready.
func (p *poller) readReady(events []unix.EpollEvent, buffer []byte) bool {
	ready, err := unix.EpollWait(p.epoll, events, 0)
	if err != nil {
		return err == unix.EINTR
	}
	trunks := p.all()
	for _, event := range events[:ready] {
		trunks[event.Fd].read(buffer)
	}
	return ready > 0
}

// transfer reads or writes on a socket that never blocks. Go's scheduler is not told, or it would often wake another thread.
func transfer(call uintptr, socket int, data []byte) (int, unix.Errno) {
	n, _, errno := unix.RawSyscall(call, uintptr(socket), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), 0
}
