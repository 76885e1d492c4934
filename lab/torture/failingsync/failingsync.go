// Package failingsync lets a test make the syncs of a running node or store fail with EIO.
//
// The process gives itself a seccomp filter that stops each call of fsync, fdatasync and syncfs, and
// then decides whether the call goes on or fails. That needs no privileges and no hook in the product,
// and it reaches the syncs of libraries too. What was written stays in the page cache, as it does
// after a real failure until the machine is rebooted.
package failingsync

import (
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"
)

const suffix = ".failing-syncs"

// Set makes a share of the syncs fail, in the process that has this configuration file. It takes
// effect at once, and lasts across restarts. The first call must come before the process starts.
func Set(config string, share float64) error {
	path := config + suffix
	err := os.WriteFile(path+".new", strconv.AppendFloat(nil, share, 'g', -1, 64), 0o600)
	if err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// Obey makes this process follow Set. It does nothing unless Set has been called for the file.
func Obey(config string) error {
	path := config + suffix
	if _, err := os.Stat(path); err != nil {
		return nil
	}
	listener, err := stopSyncs()
	if err != nil {
		return fmt.Errorf("install the seccomp filter that fails syncs: %w", err)
	}
	go func() {
		for {
			decideNext(listener, path)
		}
	}()
	return nil
}

// Available returns why this kernel cannot fail syncs, or nil if it can.
func Available() error {
	action := uint32(unix.SECCOMP_RET_USER_NOTIF)
	_, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_GET_ACTION_AVAIL, 0, uintptr(unsafe.Pointer(&action)))
	if errno != 0 {
		return fmt.Errorf("failing syncs need seccomp's notifications: %w", errno)
	}
	return nil
}

// stopSyncs makes each sync of any thread wait for an answer from the listener that it returns.
func stopSyncs() (listener uintptr, err error) {
	const isEqual = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the number of the call
		{Code: isEqual, K: unix.SYS_FSYNC, Jt: 3},
		{Code: isEqual, K: unix.SYS_FDATASYNC, Jt: 2},
		{Code: isEqual, K: unix.SYS_SYNCFS, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}

	runtime.LockOSThread() // both calls must be made by one thread
	defer runtime.UnlockOSThread()
	err = unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
	if err != nil {
		return 0, err
	}
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_TSYNC |
		unix.SECCOMP_FILTER_FLAG_TSYNC_ESRCH | unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return 0, errno
	}
	return listener, nil
}

// A notification is the kernel's struct seccomp_notif, and a response its struct seccomp_notif_resp.
type (
	notification struct {
		id uint64
		_  [72]byte
	}
	response struct {
		id    uint64
		_     int64
		errno int32
		flags uint32
	}
)

// decideNext waits for one sync, and lets it go on or fails it. A sync that a signal interrupts
// meanwhile is withdrawn, and comes again.
func decideNext(listener uintptr, path string) {
	var call notification
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&call)))
	if errno == unix.EINTR || errno == unix.ENOENT {
		return
	}
	if errno != 0 {
		panic(fmt.Errorf("wait for a sync: %w", errno))
	}
	answer := response{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
	if rand.Float64() < share(path) {
		answer = response{id: call.id, errno: -int32(unix.EIO)}
	}
	errno = unix.EINTR
	for errno == unix.EINTR {
		_, _, errno = unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&answer)))
	}
}

func share(path string) float64 {
	text, _ := os.ReadFile(path) // no file means no failures
	share, _ := strconv.ParseFloat(string(text), 64)
	return share
}
