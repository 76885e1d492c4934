package agent_test

import (
	"bufio"
	"errors"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// serveOnOneThread serves a socket as Firecracker does, on a thread named fc_api that waits in epoll.
func serveOnOneThread(socket string, handler http.Handler) error {
	runtime.LockOSThread()
	epoll, epollErr := unix.EpollCreate1(0)
	listener, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	watch := func(fd int) error {
		return unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)})
	}
	err = errors.Join(err, epollErr, os.WriteFile("/proc/thread-self/comm", []byte("fc_api"), 0),
		unix.Bind(listener, &unix.SockaddrUnix{Name: socket}), unix.Listen(listener, 128), watch(listener))
	conns := map[int32]*os.File{}
	events := make([]unix.EpollEvent, 12)
	for err == nil {
		count, _ := unix.EpollWait(epoll, events, -1) // it fails only if a signal comes
		for _, event := range events[:max(0, count)] {
			if conn := conns[event.Fd]; conn != nil {
				answerOrClose(conn, handler)
				continue
			}
			fd, _, acceptErr := unix.Accept(listener)
			conns[int32(fd)] = os.NewFile(uintptr(fd), "connection")
			err = errors.Join(acceptErr, watch(fd))
		}
	}
	return err
}

func answerOrClose(conn *os.File, handler http.Handler) {
	req, err := http.ReadRequest(bufio.NewReader(conn))
	if err == nil {
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, req)
		resp := recorder.Result()
		resp.ContentLength = int64(recorder.Body.Len())
		err = errors.Join(resp.Write(conn), resp.Body.Close())
	}
	if err != nil {
		conn.Close()
	}
}

// onMainThread takes work for a standIn's main thread.
var onMainThread = make(chan func())

// processorTimeout is how long a standIn waits for a processor. Firecracker waits 30 s.
const processorTimeout = 5 * time.Second

// pauseStalledProcessor asks a processor to pause that takes no signal until the main thread's deadline has passed.
func pauseStalledProcessor() error {
	answer := make([]int, 2)
	if err := unix.Pipe(answer); err != nil {
		return err
	}
	thread := make(chan int)
	go stallProcessor(thread, answer[1])
	outcome := make(chan error)
	onMainThread <- func() {
		err := unix.Tgkill(os.Getpid(), <-thread, unix.SIGWINCH)
		ready := -1
		for deadline := time.Now().Add(processorTimeout); ready < 0; {
			left := max(0, int(time.Until(deadline).Milliseconds()))
			ready, _ = unix.Poll([]unix.PollFd{{Fd: int32(answer[0]), Events: unix.POLLIN}}, left) // it fails only if a signal comes
		}
		if ready == 0 {
			err = errors.New("failed to message the vCPUs")
		}
		outcome <- err
	}
	return <-outcome
}

func stallProcessor(thread chan<- int, answer int) {
	runtime.LockOSThread()
	kick := unix.Sigset_t{Val: [16]uint64{1 << (unix.SIGWINCH - 1)}}
	err := errors.Join(os.WriteFile("/proc/thread-self/comm", []byte("fc_vcpu 1"), 0), unix.PthreadSigmask(unix.SIG_BLOCK, &kick, nil))
	thread <- unix.Gettid()
	time.Sleep(processorTimeout + 2*time.Second)
	_, writeErr := unix.Write(answer, []byte{0})
	if err := errors.Join(err, writeErr, unix.PthreadSigmask(unix.SIG_UNBLOCK, &kick, nil)); err != nil {
		log.Fatal(err)
	}
}
