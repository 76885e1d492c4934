package delay

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestAnIdleWatchWaitsOnlyWhileGoroutinesQueue(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	w := NewIdleWatch()
	var stop atomic.Bool
	var busy sync.WaitGroup
	for range 100 {
		busy.Go(func() {
			for !stop.Load() {
				runtime.Gosched()
			}
		})
	}
	if idle := w.Await(50 * time.Millisecond); idle {
		t.Error("the process counts as idle while a hundred goroutines can run")
	}
	stop.Store(true)
	busy.Wait()
	if idle := w.Await(time.Minute); !idle {
		t.Error("the process counts as busy once they have ended")
	}
}
