package volume

import (
	"context"
	"sync/atomic"
	"time"
)

// longestTry bounds a patience.
const longestTry = 2 * slowestAnswer

// A patience is the timeout of work that starts again at each try. It doubles whenever a try has used all of it,
// since a fixed one would never let the work end on a store that is slow. Its zero value is ready for use.
type patience struct{ grown atomic.Int64 }

// try returns the context of one try. The first has the timeout first.
func (p *patience) try(ctx context.Context, first time.Duration) (context.Context, context.CancelFunc) {
	timeout := max(first, time.Duration(p.grown.Load()))
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	return ctx, func() {
		if time.Since(began) >= timeout {
			p.grown.Store(int64(min(2*timeout, longestTry)))
		}
		cancel()
	}
}
