package vmm

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"

	"golang.org/x/sys/unix"
)

// With Yama, a process that is not root may read the memory only of its descendants, and of a process that has named it.
// A QEMU that forks into the background is neither to the opener. So its parent adopts it, and does the opener's work
// until QEMU has started.

func daemonizes(arguments []string) bool {
	return slices.Contains(arguments, "-daemonize") || slices.Contains(arguments, "--daemonize")
}

// startDaemon returns once a QEMU has gone into the background. It must run on the thread that has the filter.
func (l Launch) startDaemon(argv []string, listener *os.File) error {
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return os.NewSyscallError("prctl", err)
	}
	ended, end, err := os.Pipe()
	if err != nil {
		return err
	}
	defer ended.Close()
	o := &opener{listener: int(listener.Fd()), memory: l.Memory, balloon: l.balloon}
	served := make(chan error)
	go func() { served <- o.serve(int(ended.Fd())) }()
	qemu := exec.Command(argv[0], argv[1:]...)
	qemu.Stdin, qemu.Stdout, qemu.Stderr = os.Stdin, os.Stdout, os.Stderr
	err = qemu.Run()
	end.Close()
	if err := errors.Join(err, <-served); err != nil {
		return fmt.Errorf("starting QEMU: %w", err)
	}
	if l.Lock != nil {
		unix.CloseOnExec(int(l.Lock.Fd())) // only QEMU may keep it
	}
	if o.fd != 0 { // The opener inherits the balloon's memory file.
		if err := unix.Dup3(o.fd, memoryFD, 0); err != nil {
			return os.NewSyscallError("dup3", err)
		}
	}
	return startOpener(l.Opener, l.balloon, listener)
}
