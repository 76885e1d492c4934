package fusedev

import (
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// The kernel gives each request to the reader that has slept longest. Waking that thread on an idle core
// takes longer than a small read or write does. So while quick requests come one after another, as a guest's
// disk makes them, one reader takes them all and does not sleep. See journal/disks-through-fuse.md.

const (
	// A streak begins after leastStreak requests in a row were each answered within quickAnswer, and one at a time.
	leastStreak = 32
	quickAnswer = 250 * time.Microsecond
	// It ends if no request follows an answer within pollTime, which is enough for a caller to wake up and send one.
	pollTime = 200 * time.Microsecond
	// It also ends if no request is taken for watchInterval. So one that has to wait delays the others by twice that at most.
	watchInterval = time.Millisecond
)

type streak struct {
	length atomic.Int64
	taken  atomic.Uint64 // counts all requests
	busy   atomic.Int32  // the requests that are being answered
	// written is the node of the last request if that was a small write, and otherwise 0.
	written atomic.Uint64
	// isOn is set while Server.watchStreak runs. Only then may there be no reader that waits for a request.
	isOn atomic.Bool
}

// A turn is one reader's work on one request.
type turn struct {
	began time.Time
	// isInLine says that the request and the one before are small writes to one file. A file takes
	// one write at a time, so such writes continue a streak however many of them wait.
	isInLine bool
}

// beginRequest makes sure that the next request will be taken, however long this one waits.
func (s *Server) beginRequest(request *fuse.InHeader) turn {
	var written uint64
	if request.Opcode == opWrite && request.Length <= smallTransfer {
		written = request.NodeId
	}
	before := s.streak.written.Swap(written)
	isInLine := written != 0 && written == before
	s.streak.taken.Add(1)
	s.streak.busy.Add(1)
	idle := s.idle.Add(-1)
	switch {
	case idle > 0:
	case !s.streak.isOn.Load():
		s.startReader()
	case !isInLine && s.hasRequest():
		s.streak.length.Store(0)
		s.startReader()
	}
	return turn{time.Now(), isInLine}
}

// endRequest reports whether the reader is to take another request.
func (s *Server) endRequest(t turn) bool {
	others := s.streak.busy.Add(-1)
	needsMoreReaders := others > 0 && !t.isInLine
	if needsMoreReaders || time.Since(t.began) > quickAnswer {
		s.streak.length.Store(0)
	}
	if length := s.streak.length.Add(1); length < leastStreak {
		return s.becomeIdle(maxIdleReaders)
	}
	if wasOn := s.streak.isOn.Swap(true); !wasOn {
		s.readers.Go(s.watchStreak)
	}
	if isOnlyReader := s.becomeIdle(1); !isOnlyReader {
		return false
	}
	s.poll()
	return true
}

// becomeIdle counts the caller among the idle readers, unless there are enough.
func (s *Server) becomeIdle(enough int32) bool {
	for {
		idle := s.idle.Load()
		if idle >= enough {
			return false
		}
		if counted := s.idle.CompareAndSwap(idle, idle+1); counted {
			return true
		}
	}
}

// watchStreak starts a second reader once a streak has ended.
func (s *Server) watchStreak() {
	for s.streak.length.Load() >= leastStreak {
		taken := s.streak.taken.Load()
		time.Sleep(watchInterval)
		if s.streak.taken.Load() == taken {
			s.streak.length.Store(0)
		}
	}
	// beginRequest changes idle and then reads isOn. With the opposite order here, at least one of the two starts a reader.
	s.streak.isOn.Store(false)
	if s.idle.Load() == 0 {
		s.startReader()
	}
}

// poll returns once the device has a request, or else ends the streak.
func (s *Server) poll() {
	for began := time.Now(); !s.hasRequest(); {
		if time.Since(began) > pollTime {
			s.streak.length.Store(0)
			return
		}
		_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // the caller may be waiting for this very core
	}
}

func (s *Server) hasRequest() bool {
	fd := unix.PollFd{Fd: int32(s.fd), Events: unix.POLLIN}
	var noWait unix.Timespec
	// If this fails, no event is set.
	_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&fd)), 1, uintptr(unsafe.Pointer(&noWait)), 0, 0, 0)
	return fd.Revents != 0
}
