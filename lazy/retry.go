package lazy

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/layer"
)

// warnEvery is how often a read that keeps failing is logged.
const warnEvery = 10 * time.Second

// A retrier paces the tries of one read. Whatever the store says about a held
// layer may be a passing fault: a gateway with no backend says 404, and a proxy
// may send any bytes. So only the catalog's word, that the hold is gone, is final.
type retrier struct {
	limit  time.Duration // zero means none
	began  time.Time     // the first failure
	warned time.Time
	pause  backoff.Backoff
}

// wait pauses after a failure, and reports whether to try again.
func (r *retrier) wait(ctx context.Context, err error) bool {
	// The format of a layer is named in the catalog, so no retry changes that either.
	if errors.Is(err, client.ErrReleased) || errors.Is(err, client.ErrClosed) || errors.Is(err, layer.ErrForeign) {
		return false
	}
	now := time.Now()
	if r.began.IsZero() {
		r.began = now
		r.warned = now
	}
	if r.limit != 0 && now.Sub(r.began) >= r.limit {
		return false
	}
	if now.Sub(r.warned) >= warnEvery {
		r.warned = now
		slog.Warn("a read keeps failing, and waits for the right bytes; if the store is well, run tidemark fsck", "error", err)
	}
	return r.pause.Wait(ctx) == nil
}
