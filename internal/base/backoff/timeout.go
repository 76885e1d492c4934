package backoff

import (
	"context"
	"sync/atomic"
	"time"
)

// longestTry bounds a Timeout.
const longestTry = 2 * time.Minute

// A Timeout limits each try at work that starts again from nothing. It doubles whenever a try has used all of it,
// since a fixed limit would never let the work end on a store that is slow. It is short again after a try for which
// the first limit was enough. Its zero value is ready, and it is safe for concurrent use.
type Timeout struct{ grown atomic.Int64 }

// Try returns the context of one try, which has at least the time first. Cancel it as soon as the try has ended.
func (t *Timeout) Try(ctx context.Context, first time.Duration) (context.Context, context.CancelFunc) {
	limit := max(first, time.Duration(t.grown.Load()))
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, limit)
	return ctx, func() {
		switch took := time.Since(began); {
		case took >= limit:
			t.grown.Store(int64(min(2*limit, longestTry)))
		case took < first && ctx.Err() == nil:
			t.grown.Store(0)
		}
		cancel()
	}
}
