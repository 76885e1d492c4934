// Package collector reclaims one shard's garbage. It marks layers, asks the arbiter to condemn
// them, and deletes their objects (mark.go, recount.go, sweep.go, link.go). It also compares the bucket with
// the rows (scan.go, missing.go), and reads layers back to check them (scrub.go).
//
// The collector decides nothing itself, and all its progress is stored in the catalog. So a
// collector that dies loses nothing, and one whose node is no longer the leader can do no harm.
//
// Its work is divided into tasks. Each step of a task does a bounded amount of work, and returns
// how long to wait before the next step.
package collector

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/allclear"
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
	Backdate(ctx context.Context, shard ids.Shard) context.Context
	ListEach(ctx context.Context, from []store.Cursor) []store.Listing
	Exists(ctx context.Context, listed store.Listed) (bool, error)
	Present(ctx context.Context, layers []schema.Layer) (catalog.Verdicts, error)
	Responds(ctx context.Context, id ids.Layer) error
	Reader
}

// An Owner keeps the shard's ownership record, as package ownership does.
type Owner interface {
	// Covered returns the proof that comes from the latest record.
	Covered() catalog.Covered
	// Ask requests that the record be written soon.
	Ask()
	// Confirm fails unless this history still owns the bucket, and waits for the record if answers do.
	Confirm(ctx context.Context) error
}

// Sizes bound each step of the collector's work.
type Sizes struct {
	Batch int // how many items one decision handles, while grants may be waiting
	Page  int // how many rows are read at once outside a decision
}

// DefaultSizes keep a decision to about a millisecond.
var DefaultSizes = Sizes{Batch: 128, Page: 1024}

// A Collector collects the garbage of one shard, for one epoch.
type Collector struct {
	// SideBySide runs the releases of links, each of which waits for the bucket. It may be nil.
	SideBySide task.Runner

	Shard   ids.Shard
	Arbiter arbiter.Arbiter
	Store   Store
	Owner   Owner
	Peers   api.PeerServiceClient
	Clock   clock.Clock
	Config  config.Collector
	Sizes   Sizes
	Log     *slog.Logger

	// Buckets is how many the layers are spread over. It may be 0 for one.
	Buckets int
	// AllClears must have ended before a finding is recorded. It may be nil.
	AllClears *allclear.Issuer
	// Trouble returns the engine's reason to stop deleting, if it has one.
	Trouble func() error
	// DeletionWaits is store.Layers.DeletionWaits. It may be nil.
	DeletionWaits func() bool
	// StoreIsFull is store.Layers.IsFull. It may be nil.
	StoreIsFull func() bool
	// Revoked reports whether a credential has been revoked. It is nil if there are no credentials.
	Revoked func(credential string) bool

	clearings atomic.Uint64 // how many decisions have cleared findings
}

const (
	// pollInterval is how often a task looks for new work. The wait lets work gather into batches.
	pollInterval = 50 * time.Millisecond
	// pageInterval limits a pass over all rows to about 100,000 layers a second, which takes a
	// hundredth of a core.
	pageInterval = 8 * time.Millisecond
	slowInterval = time.Second
	// sweepers is how many batches of DELETEs may be under way.
	sweepers = 8
	// idleInterval is the wait of a task that is notified when it has work.
	idleInterval = time.Minute
)

// Tasks returns the collector's work. It is called once.
func (c *Collector) Tasks() []task.Task {
	r := &recount{Collector: c, condemned: task.NewNotifier()}
	s := &sweep{Collector: c, recount: r, condemned: task.NewNotifier()}
	tasks := []task.Task{
		{Name: "mark", Step: (&mark{Collector: c}).step},
		{Name: "condemn", Step: s.condemn},
		{Name: "recount", Step: r.step, Notifier: r.condemned},
		{Name: "delete again", Step: s.deleteAgain},
		{Name: "unlink", Step: (&unlink{Collector: c, recount: r, failedAt: map[ids.Shard]uint64{}}).step},
		{Name: "end the lingering of links", Step: (&idleLinks{Collector: c}).step},
		{Name: "reconcile", Step: (&reconcile{Collector: c}).step},
		{Name: "reconcile recent layers", Step: (&reconcileRecent{Collector: c}).step},
		{Name: "look for all layers after a recovery", Step: (&recoveryScan{Collector: c}).step},
		{Name: "look again for missing layers", Step: (&lookAgain{Collector: c}).step},
		{Name: "advance the horizon", Step: c.advance},
		{Name: "expire", Step: c.expire},
		{Name: "settle forwards", Step: (&forwardExpirer{Collector: c}).step},
	}
	if c.Revoked != nil {
		tasks = append(tasks, task.Task{Name: "refund revoked uploads", Step: (&refundRevoked{Collector: c}).step})
	}
	for range sweepers {
		tasks = append(tasks, task.Task{Name: "delete", Step: s.deleteNext, Notifier: s.condemned})
	}
	return tasks
}

func (c *Collector) do(ctx context.Context, decide func(*catalog.Tx)) error {
	return c.Arbiter.Do(ctx, arbiter.Background, decide)
}

// ask is like do, for a decision whose result is yes or no.
func (c *Collector) ask(ctx context.Context, decide func(*catalog.Tx) bool) (bool, error) {
	return arbiter.Decide(ctx, c.Arbiter, arbiter.Background, func(tx *catalog.Tx) (bool, error) { return decide(tx), nil })
}

// pauseAfterPage returns how long a pass over all rows waits after a page, given how long the page
// took to read. So if the disk or the processors are busy, the pass slows down and leaves them to
// the grants.
func pauseAfterPage(took time.Duration) time.Duration {
	const factor, longest = 8, 250 * time.Millisecond
	return min(max(pageInterval, factor*took), longest)
}

// pauseUnless returns the interval, or 0 if there is more to do.
func pauseUnless(more bool, interval time.Duration) time.Duration {
	if more {
		return 0
	}
	return interval
}
