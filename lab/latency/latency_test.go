package latency

import (
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestQuantilesAreCloseAndNeverLow(t *testing.T) {
	var odd, even Histogram
	for i := 1; i <= 10_000; i += 2 {
		odd.Record(time.Duration(i) * time.Millisecond)
		even.Record(time.Duration(i+1) * time.Millisecond)
	}
	odd.Merge(even)
	for q, want := range map[float64]time.Duration{0.5: 5 * time.Second, 0.99: 9900 * time.Millisecond, 1: 10 * time.Second} {
		if got := odd.Quantile(q); got < want || got > want+want/125 {
			t.Errorf("quantile %v is %v, not %v", q, got, want)
		}
	}
}

func TestAStallCountsAgainstEveryCallThatItDelays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stallEnds := time.Now().Add(10 * time.Second)
		var calls Recorder
		OpenLoop(10, 10*time.Second, func(_ int, due time.Time) {
			time.Sleep(time.Until(stallEnds))
			calls.Record(due, io.EOF)
		})
		if slow := calls.Times.AtLeast(5 * time.Second); slow != 6 || calls.Failures != 10 {
			t.Errorf("%d calls took 5 s or more and %d failed; want 6 and 10", slow, calls.Failures)
		}
	})
}
