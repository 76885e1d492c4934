package fusedev

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime/debug"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// RescueCommand is the program's hidden command that calls RunRescue with its arguments.
const RescueCommand = "rescue-pages"

// rescueWindow is how much of a file is mapped at a time.
const rescueWindow = 1 << 30

// Rescue has the kernel write back those cached pages of a file that differ from what the server
// has, although they count as clean. The file must have the given device and inode numbers. Rescue
// fails instead of writing a page once nothing exists at the path permit.
//
// Another process does the work. A page fault can wait for the server while it holds a lock on its
// address space, so a server that mapped its own files could deadlock.
func Rescue(ctx context.Context, path string, device, inode uint64, permit string) error {
	cmd := exec.CommandContext(ctx, "/proc/self/exe", RescueCommand, path, fmt.Sprint(device), fmt.Sprint(inode), permit)
	done := make(chan error, 1)
	go func() {
		output, err := cmd.CombinedOutput()
		if err != nil {
			err = fmt.Errorf("%w: %s", err, bytes.TrimSpace(output))
		}
		done <- err
	}()
	select {
	case err := <-done:
		return err
	case <-ctx.Done(): // even a killed process waits for the requests that it has sent
		return ctx.Err()
	}
}

// RunRescue is the work of Rescue. A server must not call it.
func RunRescue(path string, device, inode uint64, permit string) (err error) {
	debug.SetPanicOnFault(true)
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("a page cannot be read, or the file has shrunk: %v", cause)
		}
	}()
	fd, err := openNode(path, unix.O_RDWR|unix.O_DIRECT, device, inode)
	if err != nil {
		return err
	}
	file := os.NewFile(uintptr(fd), path)
	defer file.Close()
	// This waits for any hole that is being punched. It may report the very writebacks that we are about to repeat.
	_ = file.Sync()
	size, err := file.Seek(0, io.SeekEnd)
	for offset := int64(0); err == nil && offset < size; offset += rescueWindow {
		err = rescueRange(file, offset, int(min(rescueWindow, size-offset)), permit)
	}
	if err != nil {
		return err
	}
	return file.Sync()
}

// rescueRange makes dirty each cached page that differs from a direct read. It adds zero to the page
// atomically, so the kernel orders that with other processes' stores and writes, and none is undone.
func rescueRange(file *os.File, offset int64, length int, permit string) error {
	pages, err := unix.Mmap(int(file.Fd()), offset, length, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	defer unix.Munmap(pages)
	page := os.Getpagesize()
	resident := make([]byte, (length+page-1)/page)
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&pages[0])), uintptr(length), uintptr(unsafe.Pointer(&resident[0])))
	if errno != 0 {
		return errno
	}
	served := make([]byte, maxTransfer)
	for start := 0; start < length; {
		end := start
		for end < length && end-start < len(served) && resident[end/page]&1 != 0 {
			end += page
		}
		if end == start {
			start += page
			continue
		}
		n, err := file.ReadAt(served[:end-start], offset+int64(start))
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		n = min(n, length-start)
		for at := 0; at < n; at += page {
			cached := pages[start+at : start+min(at+page, n)]
			if bytes.Equal(cached, served[at:at+len(cached)]) {
				continue
			}
			if _, err := os.Lstat(permit); err != nil {
				return errors.New("a process has zeroed a part of the file, or written to it directly, meanwhile; pause that process")
			}
			atomic.AddUint32((*uint32)(unsafe.Pointer(&cached[0])), 0)
		}
		start = end
	}
	return nil
}
