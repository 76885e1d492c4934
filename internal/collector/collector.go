// Package collector reclaims one shard's garbage: it marks, has the arbiter
// condemn, deletes, and reconciles the bucket with the rows. It decides
// nothing itself, and all its progress is in the catalog, so a collector that
// dies loses nothing and one that is deposed can do no harm.
package collector

import (
	"context"
	"log/slog"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
)

// Store is the part of store.Layers that the collector uses.
type Store interface {
	Delete(ctx context.Context, doomed []catalog.Doomed) (gone []catalog.Doomed, err error)
	ListEach(ctx context.Context, from []store.Cursor) []store.Listing
	Exists(ctx context.Context, id ids.Layer) (bool, error)
	Present(ctx context.Context, layers []schema.Layer) (catalog.Verdicts, error)
}

// An Owner keeps the shard's ownership record, as package ownership does.
type Owner interface {
	// Covered returns the proof of the latest write.
	Covered() catalog.Covered
	// Ask has the record written soon.
	Ask()
}

// Sizes bound each step of the collector's work.
type Sizes struct {
	Batch int // things in one decision, which grants may have to wait for
	Page  int // rows in one read outside the order
}

// DefaultSizes keep a decision to about a millisecond.
var DefaultSizes = Sizes{Batch: 128, Page: 1024}

// A Collector works for one epoch of one shard.
type Collector struct {
	Shard   ids.Shard
	Arbiter arbiter.Arbiter
	Store   Store
	Owner   Owner
	Peers   api.PeerServiceClient
	Clock   clock.Clock
	Config  config.Collector
	Sizes   Sizes
	Log     *slog.Logger

	// Trouble returns the engine's reason to stop deleting, if it has one.
	Trouble func() error
}

const (
	// pollInterval lets work gather into batches, and is the most that it waits
	// to be noticed.
	pollInterval = 50 * time.Millisecond
	// pageInterval keeps a pass over all rows to about 100,000 layers a second,
	// which is a twentieth of a core.
	pageInterval = 8 * time.Millisecond
	slowInterval = time.Second
	// sweepers is how many batches of DELETEs may be under way.
	sweepers = 8
	// idleInterval is that of a task which is woken when it has work.
	idleInterval = time.Minute
)

// Tasks returns the collector's work. It is called once.
func (c *Collector) Tasks() []task.Task {
	s := &sweep{Collector: c, condemned: task.NewNotifier()}
	tasks := []task.Task{
		{Name: "mark", Step: (&mark{Collector: c}).step},
		{Name: "condemn", Step: s.condemn},
		{Name: "delete again", Step: s.deleteAgain},
		{Name: "unlink", Step: (&unlink{Collector: c, failedAt: map[ids.Shard]uint64{}}).step},
		{Name: "reconcile", Step: (&reconcile{Collector: c}).step},
		{Name: "reconcile recent layers", Step: (&reconcileRecent{Collector: c}).step},
		{Name: "look for every layer", Step: (&lookForLayers{Collector: c}).step},
		{Name: "look again for missing layers", Step: (&lookAgain{Collector: c}).step},
		{Name: "advance the horizon", Step: c.advance},
		{Name: "expire", Step: c.expire},
		{Name: "settle forwards", Step: (&forwardExpirer{Collector: c}).step},
	}
	for range sweepers {
		tasks = append(tasks, task.Task{Name: "delete", Step: s.deleteNext, Notifier: s.condemned})
	}
	return tasks
}

func (c *Collector) do(ctx context.Context, decide func(*catalog.Tx)) error {
	return c.Arbiter.Do(ctx, arbiter.Background, decide)
}

// ask is do for a decision with a yes or no for an answer.
func (c *Collector) ask(ctx context.Context, decide func(*catalog.Tx) bool) (bool, error) {
	return arbiter.Decide(ctx, c.Arbiter, arbiter.Background, func(tx *catalog.Tx) (bool, error) { return decide(tx), nil })
}

// pauseAfterPage returns how long a pass over all rows rests after a page that took so long
// to read. Where the disk or the processors are busy, it thus leaves them to the grants.
func pauseAfterPage(took time.Duration) time.Duration {
	const factor, longest = 8, 250 * time.Millisecond
	return min(max(pageInterval, factor*took), longest)
}

// pauseUnless returns no rest if there is more to do.
func pauseUnless(more bool, interval time.Duration) time.Duration {
	if more {
		return 0
	}
	return interval
}
