package latency

import (
	"sync"
	"time"
)

// OpenLoop starts n calls at even intervals within a duration, and waits for all of them.
// No call waits for an earlier one. Each is told when it was due, and should measure from
// that moment, so that a stall counts against every call that it delays.
func OpenLoop(n int, within time.Duration, call func(i int, due time.Time)) {
	var calls sync.WaitGroup
	began := time.Now()
	for i := range n {
		due := began.Add(within * time.Duration(i) / time.Duration(n))
		time.Sleep(time.Until(due))
		calls.Go(func() { call(i, due) })
	}
	calls.Wait()
}

// A Recorder collects the outcomes of calls from many goroutines. Read its fields only
// when all of the calls have ended.
type Recorder struct {
	Times Histogram
	// Failures counts the calls that returned an error, and Err is the last such error.
	Failures int
	Err      error

	mu sync.Mutex
}

// Record counts a call that was due at some time, and has just ended.
func (r *Recorder) Record(due time.Time, err error) {
	took := time.Since(due)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Times.Record(took)
	if err != nil {
		r.Failures++
		r.Err = err
	}
}
