package vmm

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// StateFile is the file of a volume that has the state of the VM's devices and processors.
const StateFile = "state"

// A Launch says how QEMU runs on the files of a volume.
type Launch struct {
	Memory     string // the path of the memory file
	MemorySize int64
	QMP        string // where QEMU is to listen for the agent
	State      string // the path of the state to resume from, or "" to boot
	// Version is QEMU's, such as "8.2.1". Without it, QEMU counts as older than 8.2.
	Version string
	// Opener is a command that calls RunOpener with Memory, and with any flag --balloon that Exec appends.
	// Exec needs it for a QEMU before 8.2, and for one with a balloon.
	Opener []string
	// Lock, if set, is from LockMonitor. QEMU inherits it, and so keeps it until it exits.
	Lock *os.File

	balloon Balloon
}

// LockMonitor reserves the path at which a QEMU is to listen, for as long as the returned file is open. A second
// QEMU would replace the first one's socket before it failed to start. The error is then unix.EWOULDBLOCK.
func LockMonitor(socket string) (*os.File, error) {
	lock, err := os.OpenFile(socket+".lock", os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	err = unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if err != nil {
		lock.Close()
		return nil, &os.PathError{Op: "lock", Path: lock.Name(), Err: err}
	}
	return lock, nil
}

// opensReadOnly reports whether QEMU is told to map a read-only file as the VM's memory. Its balloon would then free nothing.
func (l Launch) opensReadOnly() bool { return isAtLeast(l.Version, 8, 2) && l.balloon == NoBalloon }

// opensState reports whether QEMU can be told to resume from a path. QEMU 11 can resume from a plain file in no other way.
func (l Launch) opensState() bool { return isAtLeast(l.Version, 8, 2) }

func isAtLeast(version string, leastMajor, leastMinor int) bool {
	var major, minor int
	_, _ = fmt.Sscanf(version, "%d.%d", &major, &minor) // an unreadable version counts as old
	return major > leastMajor || major == leastMajor && minor >= leastMinor
}

// Arguments returns what QEMU needs besides the description of its machine. If
// there is a state to resume from, a QEMU before 8.2 must inherit it as the descriptor stateFD.
func (l Launch) Arguments(stateFD int) []string {
	// In QEMU's options, a comma that is part of a value is doubled.
	escape := strings.NewReplacer(",", ",,").Replace
	backend := fmt.Sprintf("memory-backend-file,id=tidemark-memory,share=off,size=%d,mem-path=%s", l.MemorySize, escape(l.Memory))
	if l.opensReadOnly() {
		backend += ",readonly=on,rom=off"
	}
	arguments := []string{
		"-m", fmt.Sprintf("%dB", l.MemorySize),
		"-object", backend,
		"-machine", "memory-backend=tidemark-memory",
		"-qmp", "unix:" + escape(l.QMP) + ",server=on,wait=off",
	}
	switch {
	case l.State == "":
		return arguments
	case l.opensState():
		return append(arguments, "-incoming", "file:"+l.State)
	}
	return append(arguments, "-incoming", fmt.Sprintf("fd:%d", stateFD))
}

// InheritsState reports whether QEMU needs a descriptor of State.
func (l Launch) InheritsState() bool { return l.State != "" && !l.opensState() }

// CommandLine returns all arguments of a QEMU whose machine the given ones describe. Call it after Filter.
func (l Launch) CommandLine(program string, arguments []string, stateFD int) []string {
	return slices.Concat([]string{program}, arguments, generationArguments(arguments), l.Arguments(stateFD))
}

// Filter installs QEMU's seccomp filters on this thread, which must be locked, and must be the one that starts QEMU.
// If it returns a listener, an opener must serve that.
func (l *Launch) Filter(arguments []string) (listener *os.File, err error) {
	if err := refuseHugePages(l.MemorySize); err != nil {
		return nil, fmt.Errorf("installing the filter for MADV_HUGEPAGE: %w", err)
	}
	l.balloon = balloonIn(arguments)
	if l.opensReadOnly() {
		return nil, nil
	}
	listener, err = filterForOpener(l.balloon)
	if errors.Is(err, unix.EBUSY) && isAtLeast(l.Version, 8, 2) {
		fmt.Fprintf(os.Stderr, "The VM's balloon will free no memory: %v.\n", err)
		l.balloon, err = NoBalloon, nil
	}
	if err != nil {
		return nil, fmt.Errorf("preparing to open the memory file for QEMU: %w", err)
	}
	return listener, nil
}

// Exec replaces this process with QEMU. It returns only if that fails, or once a QEMU with -daemonize has started.
func (l Launch) Exec(program string, arguments []string) error {
	stateFD := -1
	if l.InheritsState() {
		// Unlike os.Open, this leaves the descriptor open across exec.
		fd, err := unix.Open(l.State, unix.O_RDONLY, 0)
		if err != nil {
			return &os.PathError{Op: "open", Path: l.State, Err: err}
		}
		stateFD = fd
	}
	runtime.LockOSThread()
	listener, err := l.Filter(arguments)
	if err != nil {
		return err
	}
	isAdopted := listener != nil && daemonizes(arguments)
	if listener != nil && !isAdopted {
		if err := startOpener(l.Opener, l.balloon, listener); err != nil {
			return err
		}
	}
	if l.Lock != nil {
		// This comes last, so that the opener does not inherit the lock too.
		_, err = unix.FcntlInt(l.Lock.Fd(), unix.F_SETFD, 0)
		if err != nil {
			return fmt.Errorf("passing %s on to QEMU: %w", l.Lock.Name(), err)
		}
	}
	argv := l.CommandLine(program, arguments, stateFD)
	if isAdopted {
		return l.startDaemon(argv, listener)
	}
	return syscall.Exec(program, argv, os.Environ())
}

// refuseHugePages makes madvise(MADV_HUGEPAGE) fail for a range of one length.
// QEMU always gives that advice for the guest's memory and ignores the result.
// On a file, the advice makes the kernel read 4 MiB for each page fault, whatever
// the read-ahead. QEMU's other memory, such as its translated code, keeps its huge pages.
func refuseHugePages(length int64) error {
	_, err := installFilter(unix.SECCOMP_RET_ERRNO|uint32(unix.EINVAL), 0, rule{
		{offset: syscallNumber, value: unix.SYS_MADVISE},
		{offset: thirdArgument, value: unix.MADV_HUGEPAGE},
		{offset: secondArgument, value: uint32(length)},
		{offset: secondArgument + 4, value: uint32(length >> 32)},
	})
	return err
}
