package vmm

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// discards collects the pages that a VMM gives back with MADV_DONTNEED, as QEMU's balloon does.
//
// In an area that maps a file, such a page has the file's bytes again, but stays protected. Once it has been
// read, only the kernel's own record of the page tells it from an unchanged one, and looking at those records
// for all pages takes twenty times as long as a survey. So the kernel tells us of each discard, and holds it
// back until we have read that, or have died.
type discards struct {
	events  *os.File // or nil
	regions []Region

	mu    sync.Mutex // held from the reading of an event until it is noted
	pages pageSet
	err   error
}

// collectDiscards finds none unless the Userfaultfd was made with ReportDiscards.
func collectDiscards(u Userfaultfd, regions []Region, size int64) (*discards, error) {
	d := &discards{regions: regions, pages: newPageSet(size)}
	if u.features != ReportDiscards {
		return d, nil
	}
	fd, err := unix.FcntlInt(uintptr(u.fd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("fcntl", err)
	}
	d.events = os.NewFile(uintptr(fd), "userfaultfd")
	// Only a file that Go polls has deadlines. Nobody would read from any other, so QEMU would wait for ever.
	if err := d.events.SetReadDeadline(time.Time{}); err != nil {
		d.close()
		return nil, err
	}
	events, _ := d.events.SyscallConn()        // it fails only without a file
	go func() { _ = events.Read(d.readAll) }() // that ends when the file is closed
	return d, nil
}

func (d *discards) readAll(fd uintptr) (isDone bool) {
	for {
		if err := d.readOne(int(fd)); err != nil {
			return false
		}
	}
}

func (d *discards) readOne(fd int) error {
	const removal = 0x15 // UFFD_EVENT_REMOVE
	d.mu.Lock()
	defer d.mu.Unlock()
	var event [32]byte
	_, err := unix.Read(fd, event[:])
	if err == unix.EAGAIN {
		return err
	}
	if err != nil || event[0] != removal {
		d.err = fmt.Errorf("reading the VM's discards gave the event %#x, and the error %v", event[0], err)
		return err
	}
	for _, region := range d.regions {
		start := max(int64(binary.NativeEndian.Uint64(event[8:])), region.Address)
		end := min(int64(binary.NativeEndian.Uint64(event[16:])), region.Address+region.Size)
		if start < end {
			d.pages.add(region.offsetOf(start), end-start)
		}
	}
	return nil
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

func (d *discards) close() { _ = d.events.Close() }
