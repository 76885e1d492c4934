package fusedev

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const pushThreads = 8

// A Pusher puts bytes into the kernel's page cache before any process asks for them.
//
// A push blocks, even through SIGKILL, while one of its pages is locked by an unanswered read. If
// the server is killed at that moment, only the next server can unblock the push, but that server
// must first take the file locks on the state directory. So pushes run on threads with a private
// descriptor table, which does not include the lock files. The locks are then released as soon as
// all the other threads have exited.
type Pusher struct {
	device int
	jobs   chan func()
}

// NewPusher starts the threads of a Pusher, which last as long as the process. Each thread briefly
// holds a copy of every open descriptor, so call NewPusher before opening anything that must not be
// duplicated.
func NewPusher(device int) (*Pusher, error) {
	p := &Pusher{device: device, jobs: make(chan func())}
	for range pushThreads {
		started := make(chan error)
		go p.run(started)
		err := <-started
		if err != nil {
			return nil, fmt.Errorf("starting a thread to push pages: %w", err)
		}
	}
	return p, nil
}

func (p *Pusher) run(started chan<- error) {
	runtime.LockOSThread()
	if unix.Gettid() == os.Getpid() {
		// /proc/self/fd shows the main thread's table, so that thread must keep the shared table.
		// While this goroutine stays locked to the main thread, a new goroutine is sure to get a
		// different one.
		next := make(chan error)
		go p.run(next)
		started <- <-next
		runtime.UnlockOSThread()
		return
	}
	err := keepOnly(p.device)
	started <- err
	if err != nil {
		return
	}
	for job := range p.jobs {
		job()
	}
}

// keepOnly gives this thread a private descriptor table. It keeps only the device and the
// descriptors that Go's runtime uses on any thread, which are standard error and the poller.
func keepOnly(device int) error {
	// Opening a file first also makes the runtime create its poller.
	entries, err := os.ReadDir("/proc/self/fd")
	if err != nil {
		return err
	}
	err = unix.Unshare(unix.CLONE_FILES)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		fd, _ := strconv.Atoi(entry.Name())
		target, _ := os.Readlink("/proc/thread-self/fd/" + entry.Name())
		isPoller := target == "anon_inode:[eventpoll]" || target == "anon_inode:[eventfd]"
		if fd != unix.Stderr && fd != device && !isPoller {
			unix.Close(fd)
		}
	}
	return nil
}

// Pages is a run of consecutive whole pages of a file.
type Pages struct {
	Offset int64
	Data   []byte
}

// Push stores runs of pages in a file's page cache. The kernel accepts pages only for a file that
// it has looked up, so path must be a path to the node, which Push looks up if necessary. The
// caller must not hold any lock that a read of the file needs.
func (p *Pusher) Push(node uint64, path string, runs ...Pages) error {
	done := make(chan error, 1)
	p.jobs <- func() { done <- p.storeAll(node, path, runs) }
	return <-done
}

func (p *Pusher) storeAll(node uint64, path string, runs []Pages) error {
	for _, run := range runs {
		err := p.store(node, run.Offset, run.Data)
		if errors.Is(err, unix.ENOENT) {
			_ = unix.Access(path, unix.F_OK) // if it fails, so does the next line
			err = p.store(node, run.Offset, run.Data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *Pusher) store(node uint64, offset int64, data []byte) error {
	var message [24]byte // struct fuse_notify_store_out
	binary.NativeEndian.PutUint64(message[0:], node)
	binary.NativeEndian.PutUint64(message[8:], uint64(offset))
	binary.NativeEndian.PutUint32(message[16:], uint32(len(data)))
	return notify(p.device, fuse.NOTIFY_STORE_CACHE, message[:], data)
}

// Invalidate drops a range of a file's cached pages, and closes the channel when it has.
// Like a push, it waits for any page that is locked.
func (p *Pusher) Invalidate(node uint64, offset, length int64) <-chan struct{} {
	var message [24]byte // struct fuse_notify_inval_inode_out
	binary.NativeEndian.PutUint64(message[0:], node)
	binary.NativeEndian.PutUint64(message[8:], uint64(offset))
	binary.NativeEndian.PutUint64(message[16:], uint64(length))
	done := make(chan struct{})
	go func() {
		p.jobs <- func() {
			_ = notify(p.device, fuse.NOTIFY_INVAL_INODE, message[:]) // it fails if the kernel has no such pages
			close(done)
		}
	}()
	return done
}
