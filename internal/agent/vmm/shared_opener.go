package vmm

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// A SharedOpener is one process that does an opener's work for all QEMUs that a server starts. A process for each
// would add to every VM's start and memory. It outlives the server, until the last of those QEMUs has exited.
//
// The server sends it a message for each QEMU, with the Balloon, a space and the memory's path, and with the listener.
type SharedOpener struct {
	// Command calls RunSharedOpener.
	Command []string

	mu     sync.Mutex
	socket *os.File // nil until the first Serve
}

// Serve has the process answer the listener that a Launch's Filter has returned. The caller still has to close that.
func (s *SharedOpener) Serve(l Launch, listener *os.File) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	send := func() error {
		message := fmt.Append(nil, l.balloon, " ", l.Memory)
		return unix.Sendmsg(int(s.socket.Fd()), message, unix.UnixRights(int(listener.Fd())), nil, unix.MSG_NOSIGNAL|unix.MSG_DONTWAIT)
	}
	if s.socket != nil && send() == nil {
		return nil
	}
	// There is no process yet, or it has been killed, or it takes no more messages.
	if err := s.start(); err != nil {
		return fmt.Errorf("starting the process that opens memory files for QEMU: %w", err)
	}
	return os.NewSyscallError("sendmsg", send())
}

func (s *SharedOpener) start() error {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	ours, theirs := os.NewFile(uintptr(pair[0]), "opener"), os.NewFile(uintptr(pair[1]), "opener")
	defer theirs.Close()
	cmd := exec.Command(s.Command[0], s.Command[1:]...)
	cmd.Stdin, cmd.Env, cmd.Dir = theirs, []string{}, "/"
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := cmd.Start(); err != nil {
		return errors.Join(err, ours.Close())
	}
	go func() { _ = cmd.Wait() }()
	_ = s.socket.Close() // it may be nil
	s.socket = ours
	return nil
}

// RunSharedOpener is the process of a SharedOpener.
func RunSharedOpener() error {
	var served sync.WaitGroup
	defer served.Wait()
	defer os.Stdin.Close() // After an error, the server must start another.
	message, control := make([]byte, 2*unix.PathMax), make([]byte, unix.CmsgSpace(4))
	for {
		length, controlLength, _, _, err := unix.Recvmsg(unix.Stdin, message, control, unix.MSG_CMSG_CLOEXEC)
		if err == unix.EINTR {
			continue
		}
		if err != nil || length == 0 {
			return err
		}
		listener, err := passedDescriptor(control[:controlLength])
		if err != nil {
			return err
		}
		balloon, memory, _ := strings.Cut(string(message[:length]), " ")
		served.Go(func() {
			o := &opener{listener: listener, memory: memory, balloon: Balloon(balloon)}
			_ = o.serve(-1) // QEMU's calls fail once the listener is closed, and it says so
			o.forget()
			unix.Close(listener)
		})
	}
}

func passedDescriptor(control []byte) (int, error) {
	messages, err := unix.ParseSocketControlMessage(control)
	if err != nil || len(messages) != 1 {
		return 0, errors.Join(err, errors.New("no descriptor has arrived"))
	}
	descriptors, err := unix.ParseUnixRights(&messages[0])
	if err != nil || len(descriptors) != 1 {
		return 0, errors.Join(err, errors.New("no descriptor has arrived"))
	}
	return descriptors[0], nil
}
