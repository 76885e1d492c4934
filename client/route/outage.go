package route

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
)

const (
	// A lane is in an outage once all its tries have failed for outageAfter, with no pause of forgetFailuresAfter among them.
	outageAfter         = time.Second
	forgetFailuresAfter = 5 * time.Second
	// That time is for an election, so it does not apply once this many have been turned away.
	mostRefusals = 32
	// One of its calls then retries in about each scoutEvery.
	scoutEvery = 500 * time.Millisecond
	// No call waits for that for much longer than this, since the others may be failing for reasons of their own.
	longestLull = 30 * time.Second
)

// An outage holds back the retries of one lane while all its calls fail. If each paced only itself, their sum would grow
// with the backlog, and the nodes would do nothing but refuse them. So they take turns as scouts, and the first answer wakes all.
type outage struct {
	scout     chan struct{} // a lock, held by the call that is retried next
	nextScout time.Time     // that lock guards it

	mu            sync.Mutex
	began, failed time.Time     // of the first and the last failure since an answer
	refusals      int           // how many have been turned away since then
	over          chan struct{} // nil unless a call has failed since then
}

func (o *outage) noteAnswer() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.over != nil {
		close(o.over)
		o.over = nil
	}
}

// noteFailure returns a channel that the next answer closes, or nil if this is no outage yet.
func (o *outage) noteFailure(now time.Time, turnedAway bool) (over <-chan struct{}) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.over == nil || now.Sub(o.failed) > forgetFailuresAfter {
		o.began, o.refusals = now, 0
	}
	if o.over == nil {
		o.over = make(chan struct{})
	}
	o.failed = now
	if turnedAway {
		o.refusals++
	}
	if now.Sub(o.began) < outageAfter && o.refusals < mostRefusals {
		return nil
	}
	return o.over
}

// awaitRetry notes that a try has failed, and returns when its call may retry. That is after a pause, and in an outage after its turn too.
func (o *outage) awaitRetry(ctx, life context.Context, pause time.Duration, turnedAway bool) error {
	over := o.noteFailure(time.Now(), turnedAway)
	if over == nil {
		clock.Sleep(ctx, pause)
		return ctx.Err()
	}
	var turn chan<- struct{}
	paused, due := time.After(pause), time.After(longestLull/2+rand.N(longestLull))
	for {
		select {
		case <-paused:
			turn = o.scout
		case turn <- struct{}{}:
			defer o.endTurn()
			turn, due = nil, time.After(time.Until(o.nextScout))
		case <-due:
			return nil
		case <-over:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-life.Done():
			return ErrClosed
		}
	}
}

func (o *outage) endTurn() {
	if now := time.Now(); !now.Before(o.nextScout) {
		o.nextScout = now.Add(scoutEvery/2 + rand.N(scoutEvery))
	}
	<-o.scout
}
