package volumefs

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tidemark/tidemark/internal/agent/fusedev"
)

// processOf returns the process that a thread belongs to, or 0 if it cannot be seen from here.
func processOf(thread uint32) int {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", thread))
	_, rest, _ := strings.Cut(string(status), "\nTgid:")
	var pid int
	_, _ = fmt.Sscan(rest, &pid)
	return pid
}

// killCheckInterval is how often a waiting request checks whether its caller is being killed.
const killCheckInterval = 250 * time.Millisecond

// A callerContext ends when the thread that made a request is being killed. That thread cannot exit
// until its request is answered, so without this an outage of the store would make a VMM
// unkillable. It costs nothing until somebody waits on it.
type callerContext struct {
	context.Context
	thread uint32
	// endsWithThread makes it end also when the thread has exited.
	endsWithThread bool
	// impatient makes it end also at its first check, which comes after fusedev.Patience.
	impatient bool

	mu       sync.Mutex
	done     chan struct{} // made by the first call of Done
	timer    *time.Timer
	err      error
	finished bool
}

func newCallerContext(request *fuse.InHeader) *callerContext {
	return &callerContext{Context: context.Background(), thread: request.Pid, impatient: fusedev.Impatient(request)}
}

// newReaderContext returns the context of a read. The kernel fills its page cache in the
// background, so a buffered read can outlive its thread, and it keeps the file open until it is
// answered. It is safe to fail such a read once its thread has exited, because the kernel reads the
// page again for any other thread that wants it. That is not true of an O_DIRECT read.
func newReaderContext(in *fuse.ReadIn) *callerContext {
	c := newCallerContext(&in.InHeader)
	c.endsWithThread = in.Flags&syscall.O_DIRECT == 0
	return c
}

func (c *callerContext) Done() <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.done == nil {
		c.done = make(chan struct{})
		wait := killCheckInterval
		if c.impatient {
			wait = fusedev.Patience
		}
		c.timer = time.AfterFunc(wait, c.check)
	}
	return c.done
}

func (c *callerContext) Err() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.err
}

func (c *callerContext) check() {
	abandoned := isBeingKilled(c.thread) || c.endsWithThread && hasExited(c.thread)
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.finished:
	case abandoned:
		c.err = context.Canceled
		close(c.done)
	case c.impatient:
		c.err = context.DeadlineExceeded
		close(c.done)
	default:
		c.timer.Reset(killCheckInterval)
	}
}

// wouldWait reports whether an impatient request has ended only because it had to wait. That is no
// failure, because the request will be carried out again.
func (c *callerContext) wouldWait(err error) bool {
	return err == errLocked || err != nil && c.Err() == context.DeadlineExceeded
}

// finish must be called when the request has its answer.
func (c *callerContext) finish() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.finished = true
	if c.timer != nil {
		c.timer.Stop()
	}
}

// isBeingKilled reports whether SIGKILL is pending for a thread. The kernel gives it
// to all threads of a process that is ending, whatever the reason.
func isBeingKilled(thread uint32) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", thread)) // an unknown thread is not being killed
	for line := range strings.Lines(string(status)) {
		key, value, _ := strings.Cut(line, ":")
		if key != "SigPnd" && key != "ShdPnd" {
			continue
		}
		pending, _ := strconv.ParseUint(strings.TrimSpace(value), 16, 64)
		if pending&(1<<(syscall.SIGKILL-1)) != 0 {
			return true
		}
	}
	return false
}

// hasExited reports whether a thread is certainly gone or a zombie. A thread that is
// only hidden from the agent has not exited, and a failed read would crash its VM.
func hasExited(thread uint32) bool {
	if thread == 0 { // it is in a PID namespace that cannot be seen from here
		return false
	}
	// Signal 0 is never delivered. Unlike /proc, it also finds other users' hidden threads.
	err := syscall.Kill(int(thread), 0)
	if err == syscall.ESRCH {
		return true
	}
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", thread)) // if this fails, the next check decides
	return strings.Contains(string(status), "\nState:\tZ")
}
