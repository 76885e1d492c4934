package worker

import (
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/lab/bench/score"
)

// maxNotes bounds the misses, and the violations, that a worker describes.
const maxNotes = 5

// A log gathers what happened since the last Report.
type log struct {
	mu     sync.Mutex
	epoch  time.Time
	report Report
	noted  map[score.Counter]int
}

// tally must be called under the lock.
func (l *log) tally(at time.Time) *score.Tally {
	if l.report.Timeline == nil {
		l.report.Timeline = score.Timeline{}
	}
	return l.report.Timeline.At(int(at.Sub(l.epoch) / time.Second))
}

func (l *log) count(at time.Time, counters ...score.Counter) {
	l.mu.Lock()
	defer l.mu.Unlock()
	t := l.tally(at)
	for _, c := range counters {
		t.Counts[c]++
	}
}

func (l *log) add(at time.Time, c score.Counter, n int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.tally(at).Counts[c] += n
}

func (l *log) time(at time.Time, timer score.Timer, d time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.tally(at).Times[timer].Record(d)
}

func (l *log) pinned(at time.Time, shard ids.Shard, took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.tally(at).Pinned(int(shard), took)
}

// trouble counts a miss or a violation, and describes the first few.
func (l *log) trouble(at time.Time, c score.Counter, what string, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.tally(at).Counts[c]++
	l.noted[c]++
	if l.noted[c] <= maxNotes {
		l.report.Notes = append(l.report.Notes, what+": "+err.Error())
	}
}

// reached notes that every arrival before a time has been counted.
func (l *log) reached(t time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.report.Through = t.Sub(l.epoch)
}

func (l *log) take() Report {
	l.mu.Lock()
	defer l.mu.Unlock()
	r := l.report
	l.report = Report{Through: r.Through}
	return r
}

// miss and violation ignore what fails because the run is over.
func (w *worker) miss(at time.Time, what string, err error) {
	if w.ctx.Err() == nil {
		w.log.trouble(at, score.Misses, "miss: "+what, err)
	}
}

func (w *worker) violation(what string, err error) {
	if w.ctx.Err() == nil {
		w.log.trouble(time.Now(), score.Violations, "VIOLATION: "+what, err)
	}
}
