package cache

import (
	"context"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
)

const (
	// A window counts the requests that may start in each windowPeriod, which is about one round trip.
	windowPeriod = 25 * time.Millisecond
	// At widestWindow nothing waits. The narrowest lets about one request a second through.
	widestWindow    = 64
	narrowestWindow = 1.0 / 32
	// With these factors, the window settles where the store refuses two requests in five.
	// So the refusals that a healthy store makes now and then do not narrow it for long.
	narrowing = 0.6
	widening  = 1.4
	// newPrefetchCost makes a prefetch that has not begun wait longer than a request that somebody may be waiting for.
	newPrefetchCost = 4
)

// A storeWindow slows the whole host down when the store asks for that. It paces the requests that the store
// has refused, and new prefetches. A read's first try never waits, since the store may be refusing only other keys.
type storeWindow struct {
	// These are locks, which are given in order. Each kind of request has its own, so that none can starve another.
	reads, prefetches, newPrefetches chan struct{}

	mu   sync.Mutex
	size float64
}

func newStoreWindow() *storeWindow {
	return &storeWindow{
		reads: make(chan struct{}, 1), prefetches: make(chan struct{}, 1), newPrefetches: make(chan struct{}, 1),
		size: widestWindow,
	}
}

func (w *storeWindow) scale(factor float64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.size = min(max(w.size*factor, narrowestWindow), widestWindow)
}

func (w *storeWindow) pause() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.size == widestWindow {
		return 0
	}
	return time.Duration(float64(windowPeriod) / w.size)
}

func (w *storeWindow) served() { w.scale(widening) }

// refused narrows the window, and returns when the request may be tried again.
func (w *storeWindow) refused(ctx context.Context, p Priority) {
	w.scale(narrowing)
	if p == needed {
		w.await(ctx, w.reads, 1)
	} else {
		w.await(ctx, w.prefetches, 1)
	}
}

// admit returns when a request may have its first try.
func (w *storeWindow) admit(ctx context.Context, p Priority) {
	if p != needed && w.pause() > 0 {
		w.await(ctx, w.newPrefetches, newPrefetchCost)
	}
}

func (w *storeWindow) await(ctx context.Context, queue chan struct{}, cost time.Duration) {
	select {
	case queue <- struct{}{}:
		clock.Sleep(ctx, cost*w.pause())
		<-queue
	case <-ctx.Done():
	}
}
