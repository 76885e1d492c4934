// Package backoff paces retries.
package backoff

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
)

const (
	first   = 10 * time.Millisecond
	longest = 2 * time.Second
)

// A Backoff paces the retries of one request. Its zero value is ready.
type Backoff struct{ step time.Duration }

// Lengthen doubles the next wait. Use it when the retries themselves add to the problem, as in an
// overload.
func (b *Backoff) Lengthen() { b.step *= 2 }

// Next returns a random time to wait. It grows by a factor of 1.5 rather than 2, so that a request notices soon when an election is over.
func (b *Backoff) Next() time.Duration {
	b.step = min(max(b.step+b.step/2, first), longest)
	return b.step/2 + rand.N(b.step/2)
}

// Wait sleeps for the next time, or until ctx ends.
func (b *Backoff) Wait(ctx context.Context) error {
	clock.Sleep(ctx, b.Next())
	return ctx.Err()
}
