// Package clock tells the time, in a way that a test can distort.
package clock

import (
	"context"
	"os"
	"strings"
	"sync/atomic"
	"time"
)

// A Clock gives the wall time and the monotonic time. Only the monotonic time can be trusted.
type Clock interface {
	Wall() time.Time
	// Monotonic returns the time since some fixed moment.
	Monotonic() time.Duration
}

// System is the machine's clock, with an offset that is zero outside tests.
type System struct {
	offset atomic.Int64
}

var started = time.Now()

// Wall implements Clock.
func (s *System) Wall() time.Time { return time.Now().Add(time.Duration(s.offset.Load())) }

// Monotonic implements Clock.
func (s *System) Monotonic() time.Duration { return time.Since(started) }

// Follow takes the offset from a file, now and until ctx ends. A file that is
// missing or half written leaves the offset as it was.
func (s *System) Follow(ctx context.Context, path string) {
	read := func() {
		text, _ := os.ReadFile(path)
		if offset, err := time.ParseDuration(strings.TrimSpace(string(text))); err == nil {
			s.offset.Store(int64(offset))
		}
	}
	read()
	go func() {
		for Sleep(ctx, 100*time.Millisecond) {
			read()
		}
	}()
}

// Sleep waits, and reports whether ctx is still alive.
func Sleep(ctx context.Context, d time.Duration) bool {
	if d <= 0 { // In a synctest bubble, a timer that is already due can crash Go's race detector.
		return ctx.Err() == nil
	}
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-ctx.Done():
	case <-timer.C:
	}
	return ctx.Err() == nil
}
