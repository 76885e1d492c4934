package retention

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/tidemark/tidemark/internal/ids"
)

const (
	// mostWaiting bounds a lane. What does not fit is found again by the next look at the expired snapshots.
	mostWaiting = 1 << 18
	// lanesAtOnce is how many namespaces have a batch in progress.
	lanesAtOnce = 32
)

// lanes expires each namespace's checkpoints in the background. The shard reads from the store before a checkpoint
// goes, so one tenant's large or hanging objects would otherwise hold up everybody's expiries.
type lanes struct {
	batch int
	// expire deletes some checkpoints of one namespace that had expired by a time.
	expire func(checkpoints []ids.Snapshot, now int64)

	places  *semaphore.Weighted
	running sync.WaitGroup

	mu          sync.Mutex
	byNamespace map[string]*lane // each has a goroutine
	now         int64
}

type lane struct {
	waiting []ids.Snapshot
	listed  map[ids.Snapshot]bool // those that wait or are in progress
}

func newLanes(batch int, expire func([]ids.Snapshot, int64)) *lanes {
	return &lanes{batch: batch, expire: expire, places: semaphore.NewWeighted(lanesAtOnce), byNamespace: map[string]*lane{}}
}

// add does not block.
func (l *lanes) add(ctx context.Context, namespace string, checkpoints []ids.Snapshot, now int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.now = now
	own := l.byNamespace[namespace]
	if own == nil {
		own = &lane{listed: map[ids.Snapshot]bool{}}
		l.byNamespace[namespace] = own
		l.running.Go(func() { l.drain(ctx, namespace) })
	}
	for _, id := range checkpoints {
		if !own.listed[id] && len(own.waiting) < mostWaiting {
			own.listed[id] = true
			own.waiting = append(own.waiting, id)
		}
	}
}

func (l *lanes) drain(ctx context.Context, namespace string) {
	var batch []ids.Snapshot
	for l.places.Acquire(ctx, 1) == nil {
		var now int64
		batch, now = l.next(namespace, batch)
		if len(batch) == 0 {
			l.places.Release(1)
			return
		}
		l.expire(batch, now)
		l.places.Release(1)
	}
}

// next replaces a batch that is done. It removes a lane that is empty.
func (l *lanes) next(namespace string, done []ids.Snapshot) (batch []ids.Snapshot, now int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	own := l.byNamespace[namespace]
	for _, id := range done {
		delete(own.listed, id)
	}
	size := min(len(own.waiting), l.batch)
	batch, own.waiting = own.waiting[:size:size], own.waiting[size:]
	if size == 0 {
		delete(l.byNamespace, namespace)
	}
	return batch, l.now
}
