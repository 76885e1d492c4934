// Package hedge repeats requests whose replies are late.
package hedge

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/panics"
)

// A Hedger sends a request again when its reply is late, and takes whichever reply comes first. A
// lost reply then costs a few normal round trips instead of a timeout. It is only for requests that
// may safely be repeated.
type Hedger struct {
	// Rationed lets repeats add only a tenth to the requests, beyond a small burst. It is for frequent
	// requests, whose repeats would otherwise swamp a store that has become slow for all of them.
	Rationed bool
	// Latency, if it is set, returns what the store takes for any request. No reply is late before then, so a
	// Hedger that has few requests of its own does not have to learn from repeats that the store has become slow.
	Latency func() time.Duration

	usual     atomic.Int64 // a moving average of how long replies have taken
	deviation atomic.Int64 // a moving average of how far they were from usual
	debt      atomic.Int64 // how many replies must come to pay for the repeats so far
}

const (
	// A reply is late after lateFactor times the usual wait, and lateDeviations beyond it, but never before leastTimeout.
	lateFactor, lateDeviations = 2, 4
	leastTimeout               = 50 * time.Millisecond
	// firstTimeout is used until some reply has come.
	firstTimeout = time.Second
	// After this many tries the pauses double, in case the store is only slow.
	promptTries = 4
	// A rationed repeat is paid for by repeatCost replies, and repeatBurst repeats may be owed.
	repeatCost, repeatBurst = 10, 32
)

// Delay returns how long a reply may take before it is late.
func (h *Hedger) Delay() time.Duration {
	usual := time.Duration(h.usual.Load())
	least := leastTimeout
	if h.Latency != nil {
		least = max(least, h.Latency()*3/2)
	}
	if usual == 0 {
		return max(firstTimeout, least)
	}
	return max(lateFactor*usual, usual+lateDeviations*time.Duration(h.deviation.Load()), least)
}

// Note records how long a reply has taken.
func (h *Hedger) Note(took time.Duration) {
	const weight = 8
	usual := h.usual.Load()
	if usual == 0 {
		usual = max(1, int64(took))
	} else {
		took = min(took, 2*h.Delay()) // One very slow reply must not hide the next.
	}
	h.usual.Store(usual + (int64(took)-usual)/weight)
	deviation := h.deviation.Load()
	h.deviation.Store(deviation + (int64((took-time.Duration(usual)).Abs())-deviation)/weight)
	if h.debt.Load() > 0 {
		h.debt.Add(-1)
	}
}

// takeRepeat reports whether a request may be repeated now, and charges for that.
func (h *Hedger) takeRepeat() bool {
	if !h.Rationed {
		return true
	}
	if h.debt.Load() >= repeatCost*repeatBurst {
		return false
	}
	h.debt.Add(repeatCost)
	return true
}

// Do returns the first result of request, which must return soon after its context ends.
func Do[T any](ctx context.Context, h *Hedger, request func(context.Context) T) T {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	first := make(chan T, 1)
	var relay panics.Relay
	try := func() {
		began := time.Now()
		var result T
		relay.Run(func() { result = request(ctx) })
		if ctx.Err() == nil {
			h.Note(time.Since(began))
		}
		select {
		case first <- result:
		default:
		}
	}
	go try()
	timeout := h.Delay()
	for tries := 1; ; tries++ {
		if tries > promptTries {
			timeout *= 2
		}
		select {
		case result := <-first:
			relay.Resume()
			return result
		case <-time.After(timeout):
		}
		allowed := h.takeRepeat()
		if allowed {
			go try()
		}
	}
}
