package task

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// stalledAfter is for how long a job must keep failing before an operator is told.
	stalledAfter = 10 * time.Minute
	// recoveredAfter is for how long a job that succeeds must also not have failed. Most jobs
	// pass over an item that fails and come back to it, so one success proves nothing.
	recoveredAfter = time.Minute
)

// Stalls finds the jobs that keep failing, for `tidemark status`. It is safe for concurrent use, and its zero value is ready.
type Stalls struct {
	mu      sync.Mutex
	streaks map[string]*streak
}

// A Stall is a job that keeps failing.
type Stall struct {
	Job string
	For time.Duration
	Err error // the latest
}

type streak struct {
	first, last  time.Time // of its failures
	err          error
	hasSucceeded bool // since the last of them
}

func (s *streak) isOver() bool { return s.hasSucceeded && time.Since(s.last) >= recoveredAfter }

// Watch returns tasks that note the outcome of each of their steps.
func (s *Stalls) Watch(tasks []Task) []Task {
	watched := slices.Clone(tasks)
	for i, t := range tasks {
		watched[i].Step = func(ctx context.Context) (time.Duration, error) {
			interval, err := t.step(ctx)
			s.Note(t.Name, err)
			return interval, err
		}
	}
	return watched
}

// Note takes the outcome of one step of a job. It reports whether that is the first of some failures.
func (s *Stalls) Note(job string, err error) (first bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	known := s.streaks[job]
	if err == nil {
		if known != nil {
			known.hasSucceeded = true
		}
		return false
	}
	next := &streak{first: time.Now(), last: time.Now(), err: err}
	first = known == nil || known.isOver()
	if !first {
		next.first = known.first
	}
	if s.streaks == nil {
		s.streaks = map[string]*streak{}
	}
	s.streaks[job] = next
	return first
}

// List returns the stalled jobs, in the order of their names.
func (s *Stalls) List() (stalls []Stall) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, job := range slices.Sorted(maps.Keys(s.streaks)) {
		failures := s.streaks[job]
		if lasted := failures.last.Sub(failures.first); lasted > stalledAfter && !failures.isOver() {
			stalls = append(stalls, Stall{Job: job, For: lasted.Round(time.Minute), Err: failures.err})
		}
	}
	return stalls
}
