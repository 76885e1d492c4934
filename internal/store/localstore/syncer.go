package localstore

import (
	"errors"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxAlone is how many callers may sync on their own before all share.
	maxAlone = 8
	// A caller waits this long for a shared sync, and then nobody shares for a while.
	patience, coolOff = 250 * time.Millisecond, 10 * time.Second
)

// A syncer makes files and directories of one file system durable.
//
// A few callers each get an fsync, which does not wait for what other programs
// have written. A crowd shares one sync of the whole file system, which costs
// a fraction of the CPU and of the disk's flushes. But that can take minutes
// while another program writes much, so the crowd does not wait long for it.
type syncer struct {
	one func(*os.File) error
	all func() error

	mu      sync.Mutex
	alone   int
	sharing bool      // a goroutine is running rounds
	shunned time.Time // until then, all sync alone
	next    *round    // has not started, so it covers all that was written until now
}

type round struct {
	done chan struct{}
	err  error
}

func newSyncer(root *os.File) *syncer {
	return &syncer{one: (*os.File).Sync, all: func() error {
		// Without a journal, ext4 writes its last metadata after syncfs has
		// flushed the disk's cache. The fsync flushes it again.
		return errors.Join(unix.Syncfs(int(root.Fd())), root.Sync())
	}}
}

// sync returns once all that was written to f before the call is durable.
func (s *syncer) sync(f *os.File) error {
	if r := s.join(); r != nil {
		select {
		case <-r.done:
			return r.err
		case <-time.After(patience):
			s.mu.Lock()
			s.shunned = time.Now().Add(coolOff)
			s.alone++
			s.mu.Unlock()
		}
	}
	err := s.one(f)
	s.mu.Lock()
	s.alone--
	s.mu.Unlock()
	return err
}

// join returns the round to wait for, or nil if the caller is to sync alone.
func (s *syncer) join() *round {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.sharing && s.alone < maxAlone || time.Now().Before(s.shunned) {
		s.alone++
		return nil
	}
	if s.next == nil {
		s.next = &round{done: make(chan struct{})}
	}
	if !s.sharing {
		s.sharing = true
		go s.runRounds()
	}
	return s.next
}

func (s *syncer) runRounds() {
	for {
		s.mu.Lock()
		r := s.next
		s.next, s.sharing = nil, r != nil
		s.mu.Unlock()
		if r == nil {
			return
		}
		r.err = s.all()
		close(r.done)
	}
}
