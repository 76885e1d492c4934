package fusedev

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// These are from the kernel's include/uapi/linux/fuse.h.
const (
	opRead       = 15
	opWrite      = 16
	opReadDir    = 28
	opInterrupt  = 36
	resentBit    = 1 << 63
	ioctlClone   = 0x8004e500
	outHeaderLen = 16
)

const (
	requestBufferSize = maxTransfer + 4096
	smallReplySize    = 512
	// A transfer of up to smallTransfer bytes, such as a page fault, never waits for a buffer.
	// large.go describes what larger transfers do.
	smallTransfer = 32 << 10
	// maxIdleReaders bounds the threads that wait for a request.
	maxIdleReaders = 8
)

// WaitingThreads is how many threads a Server and a Pusher may have waiting in the kernel.
const WaitingThreads = maxIdleReaders + pushThreads

// A FileSystem is what a Server serves. Its reads and writes must heed Impatient.
type FileSystem interface {
	fuse.RawFileSystem
	// Owner returns a number for whoever uses a node. Owners get fair shares of the buffers.
	Owner(node uint64) uint64
	// SpillDir returns a directory for the data of writes that are waiting.
	SpillDir() string
	// AdmitSpill makes room there for one write, or returns ENOSPC. The Server calls end once it has used that room.
	AdmitSpill(bytes int64) (end func(), err error)
}

// A Server answers the requests of one mount. Each runs in a goroutine of its
// own, so one that waits for the store delays no other.
type Server struct {
	fd       int
	resends  bool
	fs       FileSystem
	protocol *fuse.ProtocolServer

	requestBuffers bufferStack
	large          largeTransfers

	idle     atomic.Int32 // readers that wait for a request
	streak   streak
	readers  sync.WaitGroup
	stopping atomic.Bool
	ended    chan error
}

// Resent reports whether a request was first sent to an earlier server, which may
// have carried it out.
func Resent(header *fuse.InHeader) bool { return header.Unique&resentBit != 0 }

// RequestID returns a number that differs for each request of a mount, and stays
// the same when a request is resent.
func RequestID(header *fuse.InHeader) uint64 { return header.Unique &^ resentBit }

// Resend has the kernel queue again the requests that an earlier server took and never answered.
// It reports whether the kernel can do that, which needs Linux 6.9. No thread of an earlier server
// may still be able to read the device.
func Resend(device int) bool { return notify(device, fuse.NOTIFY_RESEND) == nil }

// Serve starts to answer a mount's requests. Unless resends says that Resend has worked, the
// requests that this server has taken fail if it dies.
func Serve(device int, fs FileSystem, resends bool) (*Server, error) {
	o := options()
	o.PanicHandler = func(cause any) fuse.Status {
		// An error would reach a VM. If the process dies, the next one gets the request.
		slog.Error("panic in the file system", "cause", cause, "stack", string(debug.Stack()))
		os.Exit(2)
		return fuse.EIO
	}
	s := &Server{
		fd:             device,
		resends:        resends,
		fs:             fs,
		protocol:       fuse.NewProtocolServer(fs, o),
		requestBuffers: bufferStack{slots: make(chan struct{}, quickSlots+2*maxIdleReaders)},
		large: largeTransfers{
			quick:  newShares(quickSlots),
			slow:   newShares(slowSlots),
			spill:  spillFile{dir: fs.SpillDir(), admit: fs.AdmitSpill},
			parked: map[uint64]int{},
		},
		ended: make(chan error, 1),
	}
	if !s.resends {
		// Without resends, we read from a clone of the device, because requests that were read from
		// a clone fail when it is closed. If they had been read from the device itself, their
		// callers would hang for ever after a crash.
		clone, err := cloneDevice(device)
		if err != nil {
			return nil, fmt.Errorf("cloning %s: %w", devicePath, err)
		}
		s.fd = clone
	}
	err := unix.SetNonblock(s.fd, false) // an earlier server's Drain has set it
	if err != nil {
		return nil, err
	}
	s.startReader()
	return s, nil
}

func cloneDevice(device int) (int, error) {
	clone, err := unix.Open(devicePath, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	err = unix.IoctlSetPointerInt(clone, ioctlClone, device)
	if err != nil {
		unix.Close(clone)
		return 0, err
	}
	return clone, nil
}

// notify sends the kernel a notification, which is a message that is not the reply to a request.
func notify(device int, code int32, parts ...[]byte) error {
	length := outHeaderLen
	for _, part := range parts {
		length += len(part)
	}
	header := make([]byte, outHeaderLen)
	binary.NativeEndian.PutUint32(header, uint32(length))
	binary.NativeEndian.PutUint32(header[4:], uint32(-code)) // go-fuse's constants are negated
	_, err := unix.Writev(device, append([][]byte{header}, parts...))
	return err
}

// Resends reports whether the kernel gives a dead server's requests to the next.
func (s *Server) Resends() bool { return s.resends }

// Ended delivers the reason why the device can no longer be read. After an
// unmount that is ENODEV.
func (s *Server) Ended() <-chan error { return s.ended }

func (s *Server) startReader() {
	s.idle.Add(1)
	s.readers.Go(s.read)
}

// read is the loop of one reader. It answers each request itself, which is faster than handing it
// to another goroutine.
func (s *Server) read() {
	smallRequest := make([]byte, 0, 4096)
	var smallReply []byte
	for {
		buffer := s.requestBuffers.take()
		n, err := s.readRequest(buffer)
		if err != nil {
			s.requestBuffers.put(buffer)
			s.end(err)
			return
		}
		turn := s.beginRequest(headerOf(buffer))
		if n <= smallTransfer {
			// A request may wait for minutes, and must not keep a large buffer meanwhile.
			smallRequest = append(smallRequest[:0], buffer[:n]...)
			s.requestBuffers.put(buffer)
			s.answer(smallRequest, &smallReply)
		} else {
			s.answerLargeWrite(buffer[:n], func() { s.requestBuffers.put(buffer) })
		}
		if isNeeded := s.endRequest(turn); !isNeeded {
			return
		}
	}
}

func (s *Server) readRequest(buffer []byte) (int, error) {
	for !s.stopping.Load() {
		n, err := unix.Read(s.fd, buffer)
		if err != unix.EINTR && err != unix.ENOENT {
			return n, err
		}
	}
	return 0, unix.EAGAIN
}

func (s *Server) end(err error) {
	if errors.Is(err, unix.EAGAIN) { // Drain asked for it
		return
	}
	select {
	case s.ended <- err:
	default:
	}
}

// answer carries out a small request and writes its reply. It may grow *scratch.
func (s *Server) answer(request []byte, scratch *[]byte) {
	size := smallReplySize
	switch headerOf(request).Opcode {
	case opInterrupt:
		// The kernel sends this whenever the caller gets a signal, and VMMs signal their threads
		// all the time. We ignore it and let the request continue.
		return
	case opRead, opReadDir:
		size += int((*fuse.ReadIn)(unsafe.Pointer(&request[0])).Size)
	}
	if size > smallReplySize+smallTransfer {
		s.answerLargeRead(request)
		return
	}
	*scratch = slices.Grow((*scratch)[:0], size)
	s.carryOut(request, (*scratch)[:size], patientMark)
}

func headerOf(request []byte) *fuse.InHeader { return (*fuse.InHeader)(unsafe.Pointer(&request[0])) }

// carryOut is an attempt at a request, for whose reply there is so much room.
func (s *Server) carryOut(request, reply []byte, m mark) (answered bool) {
	header := headerOf(request)
	header.Padding = uint16(m)
	n, status := s.protocol.HandleRequest([][]byte{request}, [][]byte{reply})
	if !status.Ok() {
		// The request allows a larger reply than we have room for, as an ioctl or a listxattr may.
		// We support none of those, but without an answer its caller could not even be killed.
		n = encodeError(reply, header, unix.ENOSYS)
	}
	if n == 0 { // the request needs no reply
		return true
	}
	if m != patientMark && int32(binary.NativeEndian.Uint32(reply[4:])) == -int32(WouldWait) {
		return false
	}
	_, err := unix.Write(s.fd, reply[:n])
	if err != nil && err != unix.ENOENT && err != unix.ENODEV {
		slog.Error("the kernel refused a reply", "opcode", header.Opcode, "error", err)
	}
	return true
}

// encodeError puts the reply that fails a request into reply, and returns its length.
func encodeError(reply []byte, request *fuse.InHeader, cause unix.Errno) int {
	binary.NativeEndian.PutUint32(reply, outHeaderLen)
	binary.NativeEndian.PutUint32(reply[4:], uint32(-int32(cause)))
	binary.NativeEndian.PutUint64(reply[8:], request.Unique)
	return outHeaderLen
}

// Drain stops taking requests, and returns when those that were taken have been
// answered or ctx has ended. New requests wait in the kernel for the next server.
func (s *Server) Drain(ctx context.Context) {
	drained := make(chan struct{})
	go func() {
		s.readers.Wait()
		close(drained)
	}()
	s.stopping.Store(true)
	_ = unix.SetNonblock(s.fd, true) // if it fails, ctx ends the wait
	for {
		wakeThreads()
		select {
		case <-drained:
			return
		case <-ctx.Done():
			return
		case <-time.After(10 * time.Millisecond):
		}
	}
}

// wakeThreads signals every thread, so that each one that is blocked in a read restarts it and
// finds that the device is now non-blocking. Go's runtime ignores an extra SIGURG.
func wakeThreads() {
	tasks, _ := os.ReadDir("/proc/self/task")
	for _, task := range tasks {
		thread, _ := strconv.Atoi(task.Name())
		_ = unix.Tgkill(os.Getpid(), thread, unix.SIGURG) // it may have ended
	}
}
