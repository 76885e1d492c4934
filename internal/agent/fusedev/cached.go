package fusedev

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadCachedCommand is the program's hidden command that calls SendCached with its arguments.
const ReadCachedCommand = "read-cached-pages"

// mappingWindow is how much of a file is mapped at a time.
const mappingWindow = 1 << 30

// A runHeader comes before the bytes of each run of pages that SendCached writes.
type runHeader struct{ Offset, Length int64 }

// ReadCached calls use with each run of a file's pages that the kernel has cached, and changes none.
// The file must have the given device and inode numbers. It is synced before the first page is read
// and after the last, which waits for any write, truncation or hole that is under way.
//
// Another process does the reading. A page fault can wait for the server while it holds a lock on its
// address space, so a server that mapped its own files could deadlock. ReadCached passes that
// process's ID to started before it opens the file.
func ReadCached(ctx context.Context, path string, device, inode uint64, started func(pid int), use func(Pages) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	output, childOutput, err := os.Pipe()
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { output.Close() }) // even a killed process waits for the requests that it has sent
	var complaint bytes.Buffer
	cmd := exec.CommandContext(ctx, "/proc/self/exe", ReadCachedCommand, path, fmt.Sprint(device), fmt.Sprint(inode))
	cmd.Stdout, cmd.Stderr = childOutput, &complaint
	gate, err := cmd.StdinPipe()
	if err == nil {
		err = cmd.Start()
	}
	childOutput.Close()
	if err != nil {
		return err
	}
	started(cmd.Process.Pid)
	gate.Close()
	exited := make(chan error, 1)
	go func() { exited <- cmd.Wait() }()

	err = receiveRuns(bufio.NewReader(output), use)
	if err != nil {
		return err
	}
	select {
	case err := <-exited:
		if err != nil {
			return fmt.Errorf("%w: %s", err, bytes.TrimSpace(complaint.Bytes()))
		}
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// receiveRuns calls use with each run until the input ends.
func receiveRuns(input io.Reader, use func(Pages) error) error {
	buffer := make([]byte, maxTransfer)
	for {
		var header runHeader
		err := binary.Read(input, binary.NativeEndian, &header)
		if err == io.EOF {
			return nil
		}
		if err == nil && uint64(header.Length) > maxTransfer {
			err = fmt.Errorf("a run of cached pages has %d bytes", header.Length)
		}
		if err == nil {
			_, err = io.ReadFull(input, buffer[:header.Length])
		}
		if err == nil {
			err = use(Pages{Offset: header.Offset, Data: buffer[:header.Length]})
		}
		if err != nil {
			return err
		}
	}
}

// SendCached is the other process of ReadCached, and begins once gate ends. A server must not call it.
func SendCached(gate io.Reader, output io.Writer, path string, device, inode uint64) (err error) {
	debug.SetPanicOnFault(true)
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("a page cannot be read, or the file has shrunk: %v", cause)
		}
	}()
	_, err = io.Copy(io.Discard, gate)
	if err != nil {
		return err
	}
	fd, err := openNode(path, unix.O_RDONLY, device, inode)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	_ = unix.Fsync(fd) // it may report the writebacks that have failed with the last server
	size, err := unix.Seek(fd, 0, io.SeekEnd)
	for offset := int64(0); err == nil && offset < size; offset += mappingWindow {
		err = sendWindow(output, fd, offset, int(min(mappingWindow, size-offset)))
	}
	if err != nil {
		return err
	}
	return unix.Fsync(fd)
}

func sendWindow(output io.Writer, fd int, offset int64, length int) error {
	pages, err := unix.Mmap(fd, offset, length, unix.PROT_READ, unix.MAP_SHARED)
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
	var message []byte
	for start := 0; start < length; {
		end := start
		for end < length && end-start < maxTransfer && resident[end/page]&1 != 0 {
			end = min(end+page, length)
		}
		if end == start {
			start += page
			continue
		}
		message, err = binary.Append(message[:0], binary.NativeEndian, runHeader{offset + int64(start), int64(end - start)})
		if err != nil {
			return err
		}
		// The pages are copied first, because a fault within the write would hold the pipe's lock, which the server needs.
		message = append(message, pages[start:end]...)
		_, err = output.Write(message)
		if err != nil {
			return err
		}
		start = end
	}
	return nil
}
