package fusedev

import (
	"errors"
	"log/slog"
	"math"
	"os"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// A large transfer needs a buffer while it runs, and it may wait for the store for hours. Memory must
// stay bounded, and one guest's waiting requests must not take the buffers of all. So it first runs in
// a quick slot, which it must leave after Patience. It is then parked, with no buffer, until it gets a
// slow slot, in which it may wait for ever. Those can all be taken, so it also has more quick tries.

const (
	// Patience is how long an Impatient request may wait.
	Patience = 100 * time.Millisecond
	// WouldWait is the answer to an Impatient request that has waited for that long. The kernel never
	// sees it, and the request is carried out again later.
	WouldWait = fuse.EAGAIN

	quickSlots = 64
	slowSlots  = 32
	// longestPause is the most time between two quick tries of a parked request.
	longestPause = time.Second

	forever = time.Duration(math.MaxInt64)
)

// A mark is put in the padding of a request's header, which the kernel leaves zero.
type mark uint16

const (
	patientMark mark = iota
	impatientMark
	diskFullMark // impatient too
)

// Impatient reports whether a read or write must answer WouldWait, and not wait for longer than Patience.
func Impatient(header *fuse.InHeader) bool { return mark(header.Padding) != patientMark }

// FoundDiskFull reports whether the disk had no room to park an Impatient write. It should then fail
// instead of answering WouldWait, because it would keep a buffer that other volumes need.
func FoundDiskFull(header *fuse.InHeader) bool { return mark(header.Padding) == diskFullMark }

// largeTransfers has the state that a Server's large transfers share.
type largeTransfers struct {
	quick, slow *shares
	buffers     sync.Pool // of *[]byte
	spill       spillFile

	mu     sync.Mutex
	parked map[uint64]int // by owner
}

func (l *largeTransfers) borrowBuffer() (buffer []byte, release func()) {
	pooled, _ := l.buffers.Get().(*[]byte)
	if pooled == nil {
		pooled = new(make([]byte, requestBufferSize))
	}
	return *pooled, func() { l.buffers.Put(pooled) }
}

func (l *largeTransfers) countParked(owner uint64, change int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.parked[owner] += change
	if l.parked[owner] == 0 {
		delete(l.parked, owner)
	}
}

func (l *largeTransfers) hasParked(owner uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.parked[owner] > 0
}

// An attempt carries out a request, and reports whether it has been answered.
type attempt func(m mark) bool

// tryQuickly makes an impatient attempt, if it gets a slot in time.
func (l *largeTransfers) tryQuickly(owner uint64, wait time.Duration, try attempt) (answered bool) {
	hasSlot := l.quick.take(owner, wait)
	if !hasSlot {
		return false
	}
	defer l.quick.give(owner)
	return try(impatientMark)
}

// park returns once a request has been answered.
func (l *largeTransfers) park(owner uint64, try attempt) {
	l.countParked(owner, 1)
	defer l.countParked(owner, -1)
	for pause := Patience; ; pause = min(2*pause, longestPause) {
		hasSlot := l.slow.take(owner, pause)
		if hasSlot {
			defer l.slow.give(owner)
			try(patientMark)
			return
		}
		answered := l.tryQuickly(owner, 0, try)
		if answered {
			return
		}
	}
}

// answerLargeRead answers a small request that has a large reply.
func (s *Server) answerLargeRead(request []byte) {
	owner := s.fs.Owner(headerOf(request).NodeId)
	try := func(m mark) bool {
		reply, release := s.large.borrowBuffer()
		defer release()
		return s.carryOut(request, reply, m)
	}
	answered := s.large.tryQuickly(owner, forever, try)
	if !answered {
		s.large.park(owner, try)
	}
}

// answerLargeWrite answers a large request, and calls release once it no longer needs those bytes.
func (s *Server) answerLargeWrite(request []byte, release func()) {
	owner := s.fs.Owner(headerOf(request).NodeId)
	reply := make([]byte, smallReplySize)
	try := func(m mark) bool { return s.carryOut(request, reply, m) }
	wait := Patience
	if s.large.hasParked(owner) {
		wait = 0 // other owners' requests are behind this one in the kernel's queue
	}
	answered := s.large.tryQuickly(owner, wait, try)
	if answered {
		release()
		return
	}
	spilled, err := s.large.spill.put(request)
	if err != nil {
		full := errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT)
		if full {
			answered = s.large.tryQuickly(owner, forever, func(mark) bool { return try(diskFullMark) })
		}
		if !answered {
			s.large.park(owner, try) // it must keep its buffer
		}
		release()
		return
	}
	release()
	defer spilled.remove()
	s.large.park(owner, func(m mark) bool {
		buffer, release := s.large.borrowBuffer()
		defer release()
		request, err := spilled.read(buffer)
		if err != nil {
			// An error would reach a VM. If the process dies, the next one gets the request.
			slog.Error("the disk has lost a write that was waiting", "error", err)
			os.Exit(2)
		}
		return s.carryOut(request, reply, m)
	})
}
