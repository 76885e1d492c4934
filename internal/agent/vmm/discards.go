package vmm

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/isolated"
)

// discards collects the pages that a VMM gives back with MADV_DONTNEED, as QEMU's balloon does.
//
// In an area that maps a file, such a page has the file's bytes again, but stays protected. Once it has been
// read, only the kernel's own record of the page tells it from an unchanged one, and looking at those records
// for all pages takes twenty times as long as a survey. So the kernel tells us of each discard, and holds it
// back until we have read that, or have died.
type discards struct {
	close   func() // it returns once no descriptor of the collector is left
	regions []Region

	mu    sync.Mutex // held from the reading of an event until it is noted
	pages pageSet
	err   error
}

// collectDiscards finds none unless the Userfaultfd was made with ReportDiscards.
func collectDiscards(u Userfaultfd, regions []Region, size int64) (*discards, error) {
	d := &discards{regions: regions, pages: newPageSet(size), close: func() {}}
	if u.features != ReportDiscards {
		return d, nil
	}
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("pipe", err)
	}
	stopped, stop := pipe[0], pipe[1]
	defer unix.Close(stopped)
	done := make(chan struct{})
	collect := func() {
		defer close(done)
		defer unix.Close(u.fd)
		d.readUntil(stopped, u.fd)
	}
	if err := isolated.Start(collect, u.fd, stopped); err != nil {
		unix.Close(stop)
		return nil, err
	}
	d.close = func() {
		unix.Close(stop)
		<-done
	}
	return d, nil
}

// readUntil notes events until a pipe's other end is closed.
func (d *discards) readUntil(stopped, events int) {
	fds := []unix.PollFd{{Fd: int32(stopped), Events: unix.POLLIN}, {Fd: int32(events), Events: unix.POLLIN}}
	for fds[0].Revents == 0 {
		_, _ = unix.Poll(fds, -1) // after an interruption there is merely nothing to read
		d.readOne(events)
	}
}

func (d *discards) readOne(fd int) {
	const removal = 0x15 // UFFD_EVENT_REMOVE
	d.mu.Lock()
	defer d.mu.Unlock()
	var event [32]byte
	_, err := unix.Read(fd, event[:])
	if err == unix.EAGAIN {
		return
	}
	if err != nil || event[0] != removal {
		d.err = fmt.Errorf("reading the VM's discards gave the event %#x, and the error %v", event[0], err)
		return
	}
	for _, region := range d.regions {
		start := max(int64(binary.NativeEndian.Uint64(event[8:])), region.Address)
		end := min(int64(binary.NativeEndian.Uint64(event[16:])), region.Address+region.Size)
		if start < end {
			d.pages.add(region.offsetOf(start), end-start)
		}
	}
}

// sinceLastPause returns the pages that have been discarded, or are just about to be.
func (d *discards) sinceLastPause() (pageSet, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.pages), d.err
}

// forget may be called only for pages that were examined during a pause. At any other time their discard may still be to come.
func (d *discards) forget(pages pageSet) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.pages = d.pages.without(pages)
}
