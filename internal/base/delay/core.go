package delay

import (
	"runtime"
	"time"
)

// ForACore sleeps until a time, and returns how long it then had to wait for a core.
func ForACore(due time.Time) time.Duration {
	time.Sleep(time.Until(due))
	// A goroutine that a timer wakes goes to the front of the run queue. Yield, to measure the wait from the back.
	runtime.Gosched()
	return time.Since(due)
}
