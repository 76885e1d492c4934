// Package isolated runs work on threads that have descriptor tables of their own.
//
// A server must wait for its own mount only on such a thread. That wait outlasts SIGKILL, and only
// the next server can end it, but that server must first take the file locks on the state
// directory. Since the thread does not have the lock files, the locks are released as soon as all
// the other threads have exited.
package isolated

import (
	"math"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"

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
	candidates, err := pollers()
	if err != nil {
		return err
	}
	if err := unix.Unshare(unix.CLONE_FILES); err != nil {
		return err
	}
	keep = append(slices.Clone(keep), unix.Stderr)
	for _, fd := range candidates {
		if isPoller(fd) { // One that was not the runtime's may be another file by now.
			keep = append(keep, fd)
		}
	}
	slices.Sort(keep)
	first := 0
	for _, fd := range append(keep, math.MaxInt32) {
		if first < fd && unix.CloseRange(uint(first), uint(fd-1), 0) != nil { // Linux has it from 5.9 on.
			return closeOneByOne(keep)
		}
		first = fd + 1
	}
	return nil
}

func closeOneByOne(keep []int) error {
	all, err := descriptors()
	for _, fd := range all {
		if !slices.Contains(keep, fd) {
			unix.Close(fd)
		}
	}
	return err
}

const table = "/proc/thread-self/fd/"

func descriptors() (all []int, _ error) {
	entries, err := os.ReadDir(table)
	for _, entry := range entries {
		fd, _ := strconv.Atoi(entry.Name()) // the kernel lists only numbers
		all = append(all, fd)
	}
	return all, err
}

func isPoller(fd int) bool {
	target, _ := os.Readlink(table + strconv.Itoa(fd))
	return target == "anon_inode:[eventpoll]" || target == "anon_inode:[eventfd]"
}

var knownPollers atomic.Pointer[[]int]

// pollers returns the descriptors that may be the runtime's poller. It looks only once, since a server may have many thousands.
func pollers() ([]int, error) {
	if known := knownPollers.Load(); known != nil {
		return *known, nil
	}
	// Opening a file makes the runtime create its poller, which must be in the shared table.
	null, err := os.Open(os.DevNull)
	if err != nil {
		return nil, err
	}
	null.Close()
	all, err := descriptors()
	if err != nil {
		return nil, err
	}
	found := slices.DeleteFunc(all, func(fd int) bool { return !isPoller(fd) })
	knownPollers.Store(&found)
	return found, nil
}
