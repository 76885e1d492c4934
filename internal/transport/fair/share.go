package fair

import (
	"slices"
	"time"
)

// forgetEvery is how often we check whether a share is idle and can be removed.
const forgetEvery = 5 * time.Second

// A share is the state of one caller's places. Its methods must be called with Queue.mu held.
//
// A turn only records the time at which it ends, and has no timer of its own. Most callers never
// run out of places, and a timer for each of their calls cost as much as checking their grants. So
// the places of turns that have ended are reclaimed only when they are needed.
type share struct {
	queue *Queue
	name  string
	// begun lists the turns that have begun, including ended ones that takeBack has not removed
	// yet. taken is the sum of their costs.
	begun   []*Turn
	taken   int
	running int // how many of them have neither ended nor been taken back
	waiting []*Turn
	timer   *time.Timer
}

func newShare(q *Queue, name string) *share {
	s := &share{queue: q, name: name}
	s.timer = time.AfterFunc(forgetEvery, s.onTimer)
	return s
}

// add returns a turn that has begun or is waiting, or nil if there are too many.
func (s *share) add(cost int, now time.Time) *Turn {
	if !s.fits(cost) {
		s.takeBack(now)
	}
	if len(s.begun)+len(s.waiting) >= s.queue.limits.MaxCalls || s.crowdsOthers() {
		return nil
	}
	turn := &Turn{share: s, cost: cost}
	if len(s.waiting) == 0 && s.tryToBegin(turn, now) {
		return turn
	}
	turn.ready = make(chan struct{})
	s.waiting = append(s.waiting, turn)
	s.advance(now)
	return turn
}

func (s *share) crowdsOthers() bool {
	shared := s.queue.limits.SharedCalls
	return shared > 0 && s.running >= max(shared-s.queue.running, 1)
}

func (s *share) stopCounting(turn *Turn) {
	if turn.isRunning {
		turn.isRunning = false
		s.running--
		s.queue.running--
	}
}

func (s *share) fits(cost int) bool { return s.taken+cost <= s.queue.limits.Places }

func (s *share) tryToBegin(turn *Turn, now time.Time) bool {
	if !s.fits(turn.cost) {
		return false
	}
	turn.began = now
	turn.ends = now.Add(s.queue.limits.LongestTurn)
	s.begun = append(s.begun, turn)
	s.taken += turn.cost
	turn.isRunning = true
	s.running++
	s.queue.running++
	return true
}

// takeBack frees the places of the turns that have ended.
func (s *share) takeBack(now time.Time) {
	s.begun = slices.DeleteFunc(s.begun, func(turn *Turn) bool {
		hasEnded := !turn.ends.After(now)
		if hasEnded {
			s.stopCounting(turn)
		}
		return hasEnded
	})
	s.taken = 0
	for _, turn := range s.begun {
		s.taken += turn.cost
	}
}

// advance begins the waiting turns that fit, in order. If any are left, it sets the timer for the next turn that ends.
func (s *share) advance(now time.Time) {
	s.takeBack(now)
	for len(s.waiting) > 0 && s.tryToBegin(s.waiting[0], now) {
		close(s.waiting[0].ready)
		s.waiting = s.waiting[1:]
	}
	if len(s.waiting) > 0 {
		next := slices.MinFunc(s.begun, func(a, b *Turn) int { return a.ends.Compare(b.ends) })
		s.timer.Reset(next.ends.Sub(now))
	}
}

func (s *share) onTimer() {
	s.queue.mu.Lock()
	defer s.queue.mu.Unlock()
	s.advance(time.Now())
	switch {
	case len(s.waiting) > 0: // advance has set the timer
	case len(s.begun) > 0:
		s.timer.Reset(forgetEvery)
	// If the timer was reset just as it fired, this runs twice, and the share may already have been
	// replaced.
	case s.queue.shares[s.name] == s:
		delete(s.queue.shares, s.name)
	}
}
