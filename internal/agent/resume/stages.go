package resume

import (
	"context"
	"sync"
	"time"
)

// stageEnds divides a working set into stages, by the index at which each stage ends. A VM wakes up with
// the first 6 MiB, or with the first 24 if the set is not exact. The first 48 MiB are what it needs to run a command.
var stageEnds = [...]int{1536, 6144, 12288, usualPages, maxPages}

const (
	lastStage = len(stageEnds) - 1
	// From optionalStage on, a busy host pushes a stage only if its VMs ask for it by their faults.
	optionalStage = 3
	// fillStage is the stage of the background fill, which comes after all stages of the working
	// sets.
	fillStage = len(stageEnds)
)

func stageOf(place int) int {
	for stage, end := range stageEnds {
		if place < end {
			return stage
		}
	}
	return fillStage
}

// maxYield is the longest that one step waits for more urgent work. That work may be stuck on a
// lost layer, and must not hold up all other volumes for ever.
const maxYield = time.Second

// stages makes the whole host do the most urgent work first. When many VMs are
// resumed at once, each gets its first pages before any gets its later ones.
type stages struct {
	mu      sync.Mutex
	active  [fillStage]int // how many working sets are in each stage
	changed chan struct{}  // closed and replaced when one leaves a stage
}

func newStages() *stages { return &stages{changed: make(chan struct{})} }

// enter counts a working set as being in a stage, until leave is called.
func (s *stages) enter(stage int) (leave func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.active[stage]++
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.active[stage]--
		close(s.changed)
		s.changed = make(chan struct{})
	}
}

// yield waits until no working set is in an earlier stage, but no longer than maxYield.
func (s *stages) yield(ctx context.Context, stage int) {
	ctx, cancel := context.WithTimeout(ctx, maxYield)
	defer cancel()
	for {
		changed := s.earlierWork(stage)
		if changed == nil {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// earlierWork returns nil if no working set is in an earlier stage. Otherwise it returns a channel
// that is closed when that may have changed.
func (s *stages) earlierWork(stage int) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, count := range s.active[:stage] {
		if count > 0 {
			return s.changed
		}
	}
	return nil
}
