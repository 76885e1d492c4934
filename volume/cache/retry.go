package cache

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/backoff"
	"github.com/tidemark/tidemark/internal/base/waits"
	"github.com/tidemark/tidemark/layer"
)

const (
	// warnEvery is how often a read that keeps failing is logged.
	warnEvery = 10 * time.Second
	// A request is made anew after firstTimeout. That doubles up to maxTimeout, because the link may only be slow.
	firstTimeout = 30 * time.Second
	maxTimeout   = 5 * time.Minute
)

// lengthenTimeout gives more time to the request after one that has stalled.
func (w *want) lengthenTimeout() { w.timeout = min(2*w.timeout, maxTimeout) }

// errOtherChain is the failure of a request that was made through another chain's hold.
var errOtherChain = errors.New("another chain's request failed")

type patienceKey struct{}

// GivingUpOnWrongBytes returns a context under which a read fails once the store has given it wrong
// bytes for so long. It still waits for a store that gives none.
func GivingUpOnWrongBytes(ctx context.Context, after time.Duration) context.Context {
	return context.WithValue(ctx, patienceKey{}, after)
}

// getWithRetries fetches the wanted bytes, again and again if necessary, until verify accepts them.
// Both p and verify may be nil.
func (c *Cache) getWithRetries(ctx context.Context, w want, p []byte, verify func() error) error {
	retries := retrier{options: &c.options}
	wait := waits.For(waits.Store)
	defer wait.End()
	for {
		err := c.fetcher.get(ctx, w, p)
		if err == nil && verify != nil {
			err = verify()
			if err != nil {
				c.wrongReads.Add(1)
			}
			if err != nil && !w.fresh {
				c.suspect(w, err)
				w.fresh = true // the cached copy may be wrong, so try the store at once
				continue
			}
		}
		switch {
		case err == nil:
			return nil
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case errors.Is(err, errOtherChain):
			w.alone = true
		case errors.Is(err, errStalled):
			c.options.Log.Warn("a read is still waiting for the store, or for a new URL", "error", err)
			wait.Failed(err)
			w.lengthenTimeout()
		default:
			c.doubts.note(w.object.id, err)
			if errors.Is(err, layer.ErrCorrupt) {
				layer.ReportDamage(ctx, w.object.hold, w.object.place)
			}
			wait.Failed(err)
			tryAgain := retries.wait(ctx, err)
			if !tryAgain {
				return err
			}
		}
	}
}

// A retrier paces the tries of one read. Whatever the store says about a held layer may be a
// temporary fault: a gateway with no backend says 404, and a proxy may send any bytes. So a read
// fails for good only when the catalog says that the hold is gone.
type retrier struct {
	options *Options
	began   time.Time // the first failure
	warned  time.Time
	wrong   time.Time // the first time that the store gave wrong bytes
	pause   backoff.Backoff
}

// wait pauses after a failure, and reports whether to try again.
func (r *retrier) wait(ctx context.Context, err error) bool {
	if errors.Is(err, client.ErrReleased) || errors.Is(err, client.ErrClosed) || errors.Is(err, fs.ErrClosed) {
		return false
	}
	now := time.Now()
	if r.began.IsZero() {
		r.began = now
		r.warned = now
	}
	if r.options.GiveUpAfter != 0 && now.Sub(r.began) >= r.options.GiveUpAfter {
		return false
	}
	if patience, limited := ctx.Value(patienceKey{}).(time.Duration); limited && errors.Is(err, layer.ErrCorrupt) {
		if r.wrong.IsZero() {
			r.wrong = now
		}
		if now.Sub(r.wrong) >= patience {
			return false
		}
	}
	if now.Sub(r.warned) >= warnEvery {
		r.warned = now
		r.options.Log.Warn("a read keeps failing, and waits for the right bytes; if the store is well, run tidemark fsck", "error", err)
	}
	_ = r.pause.Wait(ctx) // the next try reports a context that has ended
	return true
}
