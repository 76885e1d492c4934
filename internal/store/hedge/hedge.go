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
	usual atomic.Int64 // a moving average of how long replies have taken
}

const (
	// A reply is late after this many times the usual wait, but never before leastTimeout.
	lateFactor   = 4
	leastTimeout = 50 * time.Millisecond
	// firstTimeout is used until some reply has come.
	firstTimeout = time.Second
	// After this many tries the pauses double, in case the store is only slow.
	promptTries = 4
)

func (h *Hedger) timeout() time.Duration {
	usual := time.Duration(h.usual.Load())
	if usual == 0 {
		return firstTimeout
	}
	return max(lateFactor*usual, leastTimeout)
}

func (h *Hedger) note(took time.Duration) {
	const weight = 8
	usual := h.usual.Load()
	if usual == 0 {
		usual = int64(took)
	}
	h.usual.Store(usual + (int64(took)-usual)/weight)
}

// Do returns the first result of request, which must return soon after its context ends.
func Do[T any](ctx context.Context, h *Hedger, request func(context.Context) T) T {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	first := make(chan T, 1)
	var relay panics.Relay
	timeout := h.timeout()
	for tries := 1; ; tries++ {
		go func() {
			began := time.Now()
			var result T
			relay.Run(func() { result = request(ctx) })
			if ctx.Err() == nil {
				h.note(time.Since(began))
			}
			select {
			case first <- result:
			default:
			}
		}()
		if tries > promptTries {
			timeout *= 2
		}
		select {
		case result := <-first:
			relay.Resume()
			return result
		case <-time.After(timeout):
		}
	}
}
