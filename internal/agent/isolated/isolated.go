// Package isolated runs work on threads that have descriptor tables of their own.
//
// A server must wait for its own mount only on such a thread. That wait outlasts SIGKILL, and only
// the next server can end it, but that server must first take the file locks on the state
// directory. Since the thread does not have the lock files, the locks are released as soon as all
// the other threads have exited.
package isolated

import (
	"os"
	"runtime"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// Start runs work on a new thread that has only the descriptors to keep. The thread ends when work returns.
func Start(work func(), keep ...int) error {
	started := make(chan error)
	go runIsolated(keep, work, started)
	return <-started
}

func runIsolated(keep []int, work func(), started chan<- error) {
	runtime.LockOSThread()
	if unix.Gettid() == os.Getpid() {
		// /proc/self/fd shows the main thread's table, so that thread must keep the shared table.
		// While this goroutine stays locked to the main thread, a new goroutine is sure to get a
		// different one.
		started <- Start(work, keep...)
		runtime.UnlockOSThread()
		return
	}
	err := keepOnly(keep)
	started <- err
	if err == nil {
		work()
	}
}

// keepOnly gives this thread a private descriptor table. It keeps only some descriptors, and those
// that Go's runtime uses on any thread, which are standard error and the poller.
func keepOnly(keep []int) error {
	const table = "/proc/thread-self/fd/"
	// Opening a file makes the runtime create its poller, which must be in the shared table.
	null, err := os.Open(os.DevNull)
	if err != nil {
		return err
	}
	null.Close()
	err = unix.Unshare(unix.CLONE_FILES)
	if err != nil {
		return err
	}
	entries, err := os.ReadDir(table)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		fd, _ := strconv.Atoi(entry.Name())
		target, _ := os.Readlink(table + entry.Name())
		isPoller := target == "anon_inode:[eventpoll]" || target == "anon_inode:[eventfd]"
		if fd != unix.Stderr && !slices.Contains(keep, fd) && !isPoller {
			unix.Close(fd)
		}
	}
	return nil
}
