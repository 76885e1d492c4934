package fusedev

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/isolated"
)

const pushThreads = 8

// A Pusher puts bytes into the kernel's page cache before any process asks for them.
//
// A push blocks while one of its pages is locked by an unanswered read, so pushes run on isolated
// threads (see package isolated).
type Pusher struct {
	device int
	jobs   chan func()
}

// NewPusher starts the threads of a Pusher, which last as long as the process.
func NewPusher(device int) (*Pusher, error) {
	p := &Pusher{device: device, jobs: make(chan func())}
	for range pushThreads {
		err := isolated.Start(p.run, device)
		if err != nil {
			return nil, fmt.Errorf("starting a thread to push pages: %w", err)
		}
	}
	return p, nil
}

func (p *Pusher) run() {
	for job := range p.jobs {
		job()
	}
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
// It writes back those that are dirty. Like a push, it waits for any page that is locked. A length
// of 0 means the rest of the file.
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

// DropName makes the kernel forget a name that it has cached in a directory, and closes the channel
// when it has. Processes that have the file open are not disturbed. It waits for the directory's lock.
//
// The kernel drops a file's cached pages with its last name, so DropName first looks up otherPath, unless that is empty.
func (p *Pusher) DropName(directory uint64, name, otherPath string) <-chan struct{} {
	var message [16]byte // struct fuse_notify_inval_entry_out
	binary.NativeEndian.PutUint64(message[0:], directory)
	binary.NativeEndian.PutUint32(message[8:], uint32(len(name)))
	done := make(chan struct{})
	go func() {
		p.jobs <- func() {
			_ = unix.Access(otherPath, unix.F_OK)                                          // if it fails, the pages are read again
			_ = notify(p.device, fuse.NOTIFY_INVAL_ENTRY, message[:], []byte(name+"\x00")) // it fails if the kernel has no such name
			close(done)
		}
	}()
	return done
}

// IsForgotten reports whether the kernel has no inode for a node. That proves that no process, in any
// namespace, has the file open or mapped. It returns false if all threads are busy for a second.
func (p *Pusher) IsForgotten(node uint64) bool {
	var message [24]byte // struct fuse_notify_inval_inode_out
	binary.NativeEndian.PutUint64(message[0:], node)
	binary.NativeEndian.PutUint64(message[8:], math.MaxUint64) // with a negative offset, no page is dropped
	done := make(chan error, 1)
	select {
	case p.jobs <- func() { done <- notify(p.device, fuse.NOTIFY_INVAL_INODE, message[:]) }:
		return errors.Is(<-done, unix.ENOENT)
	case <-time.After(time.Second):
		return false
	}
}
