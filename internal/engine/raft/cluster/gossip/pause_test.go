package gossip

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestALongPauseIsALapseBeforeAnybodyHasWoken(t *testing.T) {
	for pause, want := range map[time.Duration]uint64{30 * time.Second: 0, 2 * time.Minute: 1} {
		self := newTimedNode(t, "self")
		self.uptime += pause
		for range 2 {
			if got := self.Lapses(); got != want {
				t.Errorf("a pause of %v made %d lapses, want %d", pause, got, want)
			}
		}
	}
}

func TestAnIdleNodeHasNoLapseUntilItIsPaused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		self, began := newTimedNode(t, "self"), time.Now()
		var paused, announced atomic.Int64
		self.opts.Self.Clock = NewClock(func() time.Duration { return time.Since(began) + time.Duration(paused.Load()) })
		self.opts.OnLapse = func() { announced.Add(1) }
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go self.watchPauses(ctx)
		for want := range int64(3) {
			time.Sleep(time.Hour)
			synctest.Wait()
			if got := self.Lapses(); int64(got) != want || announced.Load() != want {
				t.Fatalf("after %d pauses, %d lapses were found and %d announced", want, got, announced.Load())
			}
			paused.Add(int64(2 * time.Minute))
		}
	})
}
