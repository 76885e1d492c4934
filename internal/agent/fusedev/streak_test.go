package fusedev

import (
	"os"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// inStreak returns a Server whose only reader is in a streak, and a function that makes a request wait.
// Readers that it starts end at once, and stay counted as idle.
func inStreak(t *testing.T) (s *Server, send func()) {
	device, kernel, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	s = &Server{fd: int(device.Fd()), requestBuffers: bufferStack{slots: make(chan struct{}, 1)}}
	t.Cleanup(func() {
		s.readers.Wait()
		device.Close()
		kernel.Close()
	})
	s.stopping.Store(true)
	s.idle.Store(1)
	s.streak.length.Store(leastStreak)
	s.streak.isOn.Store(true)
	return s, func() {
		if _, err := kernel.WriteString("a request"); err != nil {
			t.Fatal(err)
		}
	}
}

func (s *Server) wantIdle(t *testing.T, want int32) {
	t.Helper()
	if got := s.idle.Load(); got != want {
		t.Fatalf("%d readers wait for a request, and not %d", got, want)
	}
}

func TestARequestThatWaitsInAStreakGetsAnotherReaderStarted(t *testing.T) {
	s, _ := inStreak(t)
	s.beginRequest(&fuse.InHeader{})
	s.wantIdle(t, 0)
	s.watchStreak()
	s.wantIdle(t, 1)
	s.beginRequest(&fuse.InHeader{})
	s.wantIdle(t, 1)
}

func TestTwoRequestsAtOnceEndAStreak(t *testing.T) {
	s, send := inStreak(t)
	send()
	s.beginRequest(&fuse.InHeader{})
	s.wantIdle(t, 1)
	s.endRequest(turn{began: time.Now()})
	s.wantIdle(t, 2)
}

func TestAStreakKeepsOneReaderAndEndsByItself(t *testing.T) {
	s, _ := inStreak(t)
	s.streak.isOn.Store(false)
	s.beginRequest(&fuse.InHeader{})
	soThatItIsQuick := time.Now().Add(time.Hour)
	if isNeeded := s.endRequest(turn{began: soThatItIsQuick}); isNeeded {
		t.Error("a second reader has stayed")
	}
	s.readers.Wait()
	s.wantIdle(t, 1)
	if s.streak.isOn.Load() {
		t.Error("the streak goes on with no request")
	}
}

func TestWaitingWritesToOneFileNeedOnlyOneReader(t *testing.T) {
	s, send := inStreak(t)
	write := &fuse.InHeader{Opcode: opWrite, NodeId: 7, Length: 4096}
	s.streak.written.Store(write.NodeId)
	send()
	own := s.beginRequest(write)
	s.wantIdle(t, 0)
	own.began = time.Now().Add(time.Hour)
	s.endRequest(own)
	s.wantIdle(t, 1)
	s.beginRequest(&fuse.InHeader{Opcode: opWrite, NodeId: 8, Length: 4096})
	s.wantIdle(t, 1)
}
