package retention

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"log/slog"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/panics"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog/expiry"
	"github.com/tidemark/tidemark/internal/ids"
)

const (
	expireEvery = time.Second
	// After a pass over the rules, the worker lists nothing for pauseFactor times as long as it has listed, up to
	// longestInterval. So listing a large namespace takes a bounded share of the cluster's time.
	pauseFactor, longestInterval = 4, time.Hour
)

// A Worker runs retention for one epoch of a shard. It deletes the shard's own expired snapshots, and applies keep-last to its
// own sandboxes. It also applies the rest of the rules of its share of the namespaces, on all shards. Two workers may apply
// one rule at once, because neither ever deletes the newest that it sees.
type Worker struct {
	Shard   ids.Shard
	Arbiter arbiter.Arbiter
	Cluster Cluster
	Now     func(context.Context) (int64, error) // see Clocks
	Sizes   Sizes
	// Interval is the least time between two passes over the rules, and between two looks at
	// expired snapshots that were spared for their names. The passes over sandboxes are more frequent.
	Interval    time.Duration
	TokenWindow time.Duration
	Log         *slog.Logger
	SideBySide  task.Runner // runs the calls to shards; it may be nil
	Rest        *task.Rest  // that of the shard's tasks; it may be nil

	watches   map[string]*watch        // by namespace; only the passes over the rules use it
	sandboxes map[string]*sandboxWatch // the same, for the passes over this shard's sandboxes
	lanes     *lanes                   // without them, Expire waits for the checkpoints too
	// restPerSnapshot replaces usualRest, unless it is 0.
	restPerSnapshot int64

	stalls task.Stalls
}

// Run works until ctx ends.
func (w *Worker) Run(ctx context.Context) {
	var wg sync.WaitGroup
	wg.Go(func() { w.keepExpiring(ctx) })
	wg.Go(func() { w.keepApplyingRules(ctx) })
	wg.Go(func() { w.keepApplyingToSandboxes(ctx) })
	wg.Wait()
}

func (w *Worker) keepExpiring(ctx context.Context) {
	w.lanes = newLanes(w.Sizes.Batch, func(checkpoints []ids.Snapshot, now int64) {
		w.note(ctx, "expiry", w.deleteExpired(ctx, checkpoints, now))
	})
	defer w.lanes.running.Wait()
	var after expiry.Position
	began := time.Now()
	var restEnds <-chan struct{}
	for task.Wait(ctx, min(expireEvery, w.Interval), restEnds, nil) {
		restEnds = w.Rest.Ends()
		if time.Since(began) > w.Interval {
			after = expiry.Position{}
			began = time.Now()
		}
		var err error
		after, err = w.Expire(ctx, after)
		w.note(ctx, "expiry", err)
	}
}

// Expire deletes the expired snapshots after a place in their list, and returns where it got to.
func (w *Worker) Expire(ctx context.Context, after expiry.Position) (_ expiry.Position, err error) {
	defer panics.Recover("expire snapshots", &err)
	view := w.Arbiter.Committed()
	// This check only saves an idle shard the calls below. The decision checks the horizon itself.
	passed := view.State().Reached(w.TokenWindow.Milliseconds())
	if len(expiry.Expired(view.View, after, passed, 1)) == 0 {
		return after, view.Err()
	}
	now, err := w.Now(ctx)
	if err != nil {
		return after, err
	}
	var failure error
	for {
		expired := expiry.Expired(view.View, after, min(now, passed), w.Sizes.Batch)
		if len(expired) == 0 || ctx.Err() != nil {
			return after, cmp.Or(view.Err(), failure)
		}
		// While shard 0 is down, snapshots that once had a name must not hold up the others.
		err := w.expireBatch(ctx, expired, now)
		if state := view.State(); err != nil && state.WhyPaused() != "" {
			return after, err
		}
		failure = cmp.Or(failure, err)
		after = expired[len(expired)-1]
	}
}

// expireBatch leaves the checkpoints to their namespaces' lanes, and deletes the other snapshots.
func (w *Worker) expireBatch(ctx context.Context, expired []expiry.Position, now int64) error {
	view := w.Arbiter.Committed()
	var others []ids.Snapshot
	checkpoints := map[string][]ids.Snapshot{} // by namespace
	for _, e := range expired {
		row, _ := view.Snapshot(e.Snapshot)
		if w.lanes != nil && row.Checkpoint.Sandbox != 0 {
			checkpoints[row.Namespace] = append(checkpoints[row.Namespace], e.Snapshot)
		} else {
			others = append(others, e.Snapshot)
		}
	}
	state := view.State()
	if err := expiry.MayRetain(&state); err != nil && len(checkpoints) > 0 { // Expire must keep its place during a pause.
		return err
	}
	for namespace, own := range checkpoints {
		w.lanes.add(ctx, namespace, own, now)
	}
	if len(others) == 0 {
		return nil
	}
	return w.deleteExpired(ctx, others, now)
}

func (w *Worker) deleteExpired(ctx context.Context, snapshots []ids.Snapshot, now int64) error {
	req := &api.DeleteDueRequest{Shard: uint32(w.Shard), NowUnixMs: now}
	for _, id := range snapshots {
		req.Snapshots = append(req.Snapshots, id.String())
	}
	_, err := deleteDue(ctx, w.Cluster, req)
	return err
}

func (w *Worker) keepApplyingRules(ctx context.Context) {
	// The first pass comes early, or a shard that often changes its leader would never have one.
	for interval := w.Interval / 10; clock.Sleep(ctx, interval); {
		began := time.Now()
		listed, err := w.applyRules(ctx, newPatientCluster(w.Cluster))
		w.note(ctx, "retention", err)
		interval = w.pauseAfter(time.Since(began), listed)
	}
}

func (w *Worker) pauseAfter(took, listed time.Duration) time.Duration {
	return max(w.Interval, restFromListing(took, listed))
}

// restFromListing counts the time that a pass has spent on checks and deletions as part of its pause from listing.
func restFromListing(took, listed time.Duration) time.Duration {
	return min(pauseFactor*listed-(took-listed), longestInterval)
}

// ApplyRules makes one pass over this shard's sandboxes, and one over each of its namespaces that has a rule.
func (w *Worker) ApplyRules(ctx context.Context) error {
	watches, now, failure := w.sandboxWatches(ctx)
	for _, m := range watches {
		failure = cmp.Or(failure, w.applyToSandboxes(ctx, w.Cluster, m, now))
	}
	_, err := w.applyRules(ctx, w.Cluster)
	return cmp.Or(failure, err)
}

func (w *Worker) newPass(cluster Cluster, namespace string, known *watch) *pass {
	return &pass{
		listing: listing{cluster: cluster, sizes: w.Sizes, namespace: namespace, sideBySide: w.SideBySide},
		watch:   known, restPerSnapshot: cmp.Or(w.restPerSnapshot, usualRest),
	}
}

// applyRules also returns for how long it has listed.
func (w *Worker) applyRules(ctx context.Context, cluster Cluster) (listed time.Duration, err error) {
	defer panics.Recover("apply retention rules", &err)
	namespaces, err := w.ownNamespaces()
	if err != nil || len(namespaces) == 0 {
		w.watches = nil
		return 0, err
	}
	now, err := w.Now(ctx)
	if err != nil {
		return 0, err
	}
	earlier := w.watches
	w.watches = map[string]*watch{}
	var failure error
	for _, namespace := range namespaces {
		p := w.newPass(cluster, namespace, cmp.Or(earlier[namespace], &watch{}))
		p.leavesCheckpoints = true
		if err := p.apply(ctx, now); err != nil && failure == nil {
			failure = fmt.Errorf("the namespace %q: %w", namespace, err)
		}
		w.watches[namespace] = p.watch
		listed += p.took
		if ctx.Err() != nil {
			break
		}
	}
	return listed, failure
}

func (w *Worker) ownNamespaces() ([]string, error) {
	shards := uint32(max(w.Arbiter.Committed().State().Shards, 1))
	return w.namespacesWithRules(func(namespace string) bool { return crc32.ChecksumIEEE([]byte(namespace))%shards == uint32(w.Shard) })
}

func (w *Worker) namespacesWithRules(wanted func(namespace string) bool) (own []string, _ error) {
	view := w.Arbiter.Committed()
	for after := ""; ; {
		namespaces, next := view.Usage().NamespacesWithRules(after, w.Sizes.Page)
		for _, namespace := range namespaces {
			if wanted(namespace) {
				own = append(own, namespace)
			}
		}
		if next == "" {
			return own, view.Err()
		}
		after = next
	}
}

func (w *Worker) note(ctx context.Context, job string, err error) {
	if first := w.stalls.Note(job, err); first && ctx.Err() == nil {
		w.Log.Warn("retention is waiting, and will try again", "error", err)
	}
}

// Problems says whether retention has been failing for long.
func (w *Worker) Problems() []*api.Problem {
	stalls := w.stalls.List()
	if len(stalls) == 0 {
		return nil
	}
	return []*api.Problem{{
		Kind:   "retention_waiting",
		What:   fmt.Sprintf("%s has not been able to finish for %v: %v", stalls[0].Job, stalls[0].For, stalls[0].Err),
		Advice: "snapshots that are due stay until every shard that they depend on is up, and its collector runs",
	}}
}
