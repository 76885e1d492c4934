package volumefs

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// sharedMemoryBackend matches a QEMU argument, in either syntax, that maps a file shared.
var sharedMemoryBackend = regexp.MustCompile(`\bshare"?\s*(=|:|,|$)\s*(on|yes|y|true|$|\w[\w-]*=)`)

// mayOpenWritable reports whether a thread may open a mapped memory file with O_RDWR.
//
// A writable descriptor is a danger to every fork: the kernel changes the shared page
// cache first and asks the file system afterwards, both for write and for a shared
// mapping. But QEMU before 8.2 cannot open its memory in any other way, even to map
// it privately. So QEMU may, unless it has been told to map the file shared.
func mayOpenWritable(thread uint32, name string) bool {
	program, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", thread))
	if err != nil || !strings.Contains(filepath.Base(program), "qemu") {
		return false
	}
	commandLine, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", thread))
	return err == nil && !sharesMemory(strings.Split(string(commandLine), "\x00"), name)
}

func sharesMemory(args []string, name string) bool {
	namesFile := regexp.MustCompile(`mem-path"?\s*[=:]\s*"?([^,"]*/)?` + regexp.QuoteMeta(name) + `("|,|$)`)
	for _, arg := range args {
		if namesFile.MatchString(arg) && sharedMemoryBackend.MatchString(arg) {
			return true
		}
	}
	return false
}

// killCheckInterval is how often a waiting request looks whether its caller is being killed.
const killCheckInterval = 250 * time.Millisecond

// A callerContext ends only when the thread that made a request is being killed. The
// kernel keeps that thread until it has an answer, so without this an outage of the
// store would make a VMM unkillable. It costs nothing until somebody waits on it.
type callerContext struct {
	context.Context
	thread uint32

	mu       sync.Mutex
	done     chan struct{} // made by the first call of Done
	timer    *time.Timer
	err      error
	finished bool
}

func newCallerContext(thread uint32) *callerContext {
	return &callerContext{Context: context.Background(), thread: thread}
}

func (c *callerContext) Done() <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.done == nil {
		c.done = make(chan struct{})
		c.timer = time.AfterFunc(killCheckInterval, c.check)
	}
	return c.done
}

func (c *callerContext) Err() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.err
}

func (c *callerContext) check() {
	killed := isBeingKilled(c.thread)
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.finished:
	case killed:
		c.err = context.Canceled
		close(c.done)
	default:
		c.timer.Reset(killCheckInterval)
	}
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
