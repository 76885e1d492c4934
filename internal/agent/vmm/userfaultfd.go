package vmm

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/vmm/remotecall"
)

// These are from the kernel's include/uapi/linux/userfaultfd.h.
const (
	uffdAPI          = 0xc018aa3f
	uffdRegister     = 0xc020aa00
	uffdWriteProtect = 0xc018aa06

	uffdVersion        = 0xaa
	uffdUserModeOnly   = 1
	uffdFeatureWPAsync = 1 << 15
	uffdRegisterModeWP = 1 << 1
	uffdProtect        = 1
)

// userfaultfdFlags need no privilege. Asynchronous protection notes the kernel's writes in spite of uffdUserModeOnly.
const userfaultfdFlags = unix.O_CLOEXEC | unix.O_NONBLOCK | uffdUserModeOnly

// A Userfaultfd protects pages of the process that has made it. The protection is asynchronous: a write ends
// a page's protection and goes on. So no write ever waits for the agent.
type Userfaultfd struct {
	fd       int
	features Features
}

// Features are what a Userfaultfd does besides protecting pages.
type Features int64

const (
	// ReportDiscards is for a VMM that may use MADV_DONTNEED where it maps the memory file. Each such call then waits
	// until a Tracker has noted it, or the last descriptor is closed. So the VMM must keep no descriptor itself.
	ReportDiscards Features = 1 << 3 // UFFD_FEATURE_EVENT_REMOVE
	// OnlyProtect is for any other VMM.
	OnlyProtect Features = 0
)

// checkKernel returns an error unless this host can protect pages asynchronously.
var checkKernel = sync.OnceValue(func() error {
	if os.Getpagesize() != pageSize {
		return errors.New("the host's pages do not have 4 KiB")
	}
	if !isLinuxAtLeast(6, 12) {
		// The calls came with 6.7. Lower this once TestRandomLivesOfATrackedVM has passed on an older kernel.
		return errors.New("that needs Linux 6.12")
	}
	own, err := ownUserfaultfd(ReportDiscards)
	if err != nil {
		return fmt.Errorf("that needs userfaultfd with write protection: %w", err)
	}
	defer own.Close()
	return checkMarkersShow(own)
})

func isLinuxAtLeast(major, minor int) bool {
	var system unix.Utsname
	_ = unix.Uname(&system) // it fails only for a bad pointer
	return isAtLeast(unix.ByteSliceToString(system.Release[:]), major, minor)
}

func ownUserfaultfd(features Features) (Userfaultfd, error) {
	fd, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, userfaultfdFlags, 0, 0)
	if errno != 0 {
		return Userfaultfd{}, errno
	}
	return Userfaultfd{fd: int(fd)}.enable(features)
}

// MakeUserfaultfd has a process make a Userfaultfd. It returns ours, and the number of the process's own descriptor.
func MakeUserfaultfd(ctx context.Context, process remotecall.Process, features Features) (ours Userfaultfd, theirs int, err error) {
	if err := checkKernel(); err != nil {
		return Userfaultfd{}, 0, err
	}
	theirs, err = process.Call(ctx, unix.SYS_USERFAULTFD, userfaultfdFlags)
	if err != nil {
		return Userfaultfd{}, 0, err
	}
	ours, err = CopyUserfaultfd(process.PID, theirs)
	if err != nil {
		return Userfaultfd{}, 0, err
	}
	ours, err = ours.enable(features)
	return ours, theirs, err
}

// CopyUserfaultfd returns a Userfaultfd that a process has kept open since MakeUserfaultfd.
func CopyUserfaultfd(pid, theirs int) (Userfaultfd, error) {
	fd, err := CopyDescriptor(pid, theirs, "userfaultfd")
	return Userfaultfd{fd: fd}, err
}

// enable makes a new descriptor usable, or else closes it.
func (u Userfaultfd) enable(features Features) (Userfaultfd, error) {
	if err := u.control("UFFDIO_API", uffdAPI, uffdVersion, uffdFeatureWPAsync|int64(features), 0); err != nil {
		u.Close()
		return Userfaultfd{}, err
	}
	u.features = features
	return u, nil
}

// register lets the areas of a region be protected. It fails if another Userfaultfd has one of them, so nobody
// else can protect a page again, and so hide a write from us.
func (u Userfaultfd) register(r Region) error {
	return u.control("UFFDIO_REGISTER", uffdRegister, r.Address, r.Size, uffdRegisterModeWP)
}

// protect fails with unix.ENOENT at an area that is not registered, and with unix.EAGAIN while a discard is being reported.
func (u Userfaultfd) protect(address, length int64) error {
	return u.control("UFFDIO_WRITEPROTECT", uffdWriteProtect, address, length, uffdProtect)
}

func (u Userfaultfd) control(name string, request uintptr, first, second, third int64) error {
	argument := [4]int64{first, second, third} // the last is for an answer
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(u.fd), request, uintptr(unsafe.Pointer(&argument)))
	if errno != 0 {
		return os.NewSyscallError(name, errno)
	}
	return nil
}

// Close ends all protection, unless the process has a descriptor too.
func (u Userfaultfd) Close() { unix.Close(u.fd) }
