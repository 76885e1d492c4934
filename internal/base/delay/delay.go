// Package delay measures how long a continuously running task, such as committing, keeps its
// callers waiting. The measure follows a lasting change within a second or two, and ignores a
// single stall. journal/slow-machines.md has the reasons.
package delay

import (
	"sync"
	"time"
)

// Period is how often a Stopwatch is read and an Average is fed.
const Period = 250 * time.Millisecond

// If a round of work has lasted for longest, it is counted as it stands, and the Stopwatch starts
// to time a new one.
const longest = time.Second

// Rounds sums up the rounds of work in one Period.
type Rounds struct {
	seconds float64
	squares float64
}

// Add counts one round.
func (r *Rounds) Add(took time.Duration) {
	r.seconds += took.Seconds()
	r.squares += took.Seconds() * took.Seconds()
}

// Merge counts the rounds of other too.
func (r *Rounds) Merge(other Rounds) {
	r.seconds += other.seconds
	r.squares += other.squares
}

// Met returns the average length of the round that a caller arrives in, or 0 if there were no
// rounds. More callers arrive during a long round than during a short one, so each round is
// weighted by its length. A plain mean would hide one stall among a hundred quick rounds.
func (r Rounds) Met() time.Duration {
	if r.seconds == 0 {
		return 0
	}
	return time.Duration(r.squares / r.seconds * float64(time.Second))
}

// A Stopwatch times one round of work at a time. The caller numbers the rounds in increasing order.
// Its zero value is ready, and it is safe for concurrent use.
type Stopwatch struct {
	mu      sync.Mutex
	began   time.Time // zero unless a round is being timed
	awaited uint64
	rounds  Rounds
	last    time.Duration
}

// Start begins to time the work with this number, unless earlier work is being timed.
func (s *Stopwatch) Start(number uint64, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.began.IsZero() {
		s.began = now
		s.awaited = number
	}
}

// Done notes that all work up to this number has ended.
func (s *Stopwatch) Done(number uint64, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.began.IsZero() && number >= s.awaited {
		s.last = now.Sub(s.began)
		s.rounds.Add(s.last)
		s.began = time.Time{}
	}
}

// Last returns how long the last finished round took.
func (s *Stopwatch) Last() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.last
}

// Read returns the rounds since the last Read. They include the one that is under
// way, because work that hangs would otherwise never count.
func (s *Stopwatch) Read(now time.Time) Rounds {
	s.mu.Lock()
	defer s.mu.Unlock()
	rounds := s.rounds
	s.rounds = Rounds{}
	if !s.began.IsZero() {
		waited := now.Sub(s.began)
		rounds.Add(waited)
		if waited > longest {
			s.began = time.Time{}
		}
	}
	return rounds
}

const (
	// An Average moves 1/weight of the way towards each new value.
	weight = 8
	// A new value is capped at surprise times the average, where an average below ordinary counts
	// as ordinary. So one stall raises the average only a little, however long it is.
	surprise = 3
	ordinary = 10 * time.Millisecond
)

// An Average is a moving average of delays. Its zero value is ready.
type Average time.Duration

// Next returns the average after one more Period. A period with no work counts as 0.
func (a Average) Next(met time.Duration) Average {
	old := time.Duration(a)
	counted := min(met, surprise*max(old, ordinary))
	return Average(old + (counted-old)/weight)
}
