package retention

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/panics"
	"github.com/tidemark/tidemark/internal/catalog/intent"
	"github.com/tidemark/tidemark/internal/catalog/names"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// Only a sandbox's own checkpoints displace each other, and they are all on its shard. So each shard applies keep-last to
// its own sandboxes. It reads its rows to find those that have more checkpoints than the rule keeps, and makes an
// ordinary pass over just those. The rows only say where to look. See journal/retention-on-each-shard.md.

// A sandboxWatch is what a worker knows of one namespace's sandboxes on its shard. One pass uses it at a time.
type sandboxWatch struct {
	watch
	namespace string
	rule      *api.RetentionRule // that of the watch's version, or nil
	after     uint64             // the snapshots with higher serials are new
	examined  int64              // how many snapshots it has read since the last full pass began

	notBefore time.Time
	isBusy    atomic.Bool
	failure   atomic.Pointer[error] // of the last pass
}

// keepApplyingToSandboxes gives each namespace passes of its own, so that one tenant's large or hanging objects hold up no other.
func (w *Worker) keepApplyingToSandboxes(ctx context.Context) {
	places := semaphore.NewWeighted(lanesAtOnce)
	var running sync.WaitGroup
	defer running.Wait()
	for pass := 0; clock.Sleep(ctx, w.pauseBeforeSandboxes(pass)); pass++ {
		watches, now, failure := w.sandboxWatches(ctx)
		cluster := newPatientCluster(w.Cluster)
		for _, m := range watches {
			if last := m.failure.Load(); last != nil {
				failure = cmp.Or(failure, *last)
			}
			if m.isBusy.Load() || time.Now().Before(m.notBefore) || places.Acquire(ctx, 1) != nil {
				continue
			}
			m.isBusy.Store(true)
			running.Go(func() {
				defer places.Release(1)
				defer m.isBusy.Store(false)
				m.failure.Store(new(w.applyToSandboxes(ctx, cluster, m, now)))
			})
		}
		w.note(ctx, "retention of checkpoints", failure)
	}
}

// pauseBeforeSandboxes is shorter than Interval, since a pass that finds nothing calls no shard. It is long enough
// that the checkpoints of a busy sandbox go together, and share the reading of those that are kept.
func (w *Worker) pauseBeforeSandboxes(pass int) time.Duration {
	const passesInAnInterval, turns, stride = 6, 64, 39
	usual := max(w.Interval/passesInAnInterval, min(w.Interval, time.Second))
	switch pass {
	case 0: // A shard that often changes its leader would otherwise never have one.
		return usual / 10
	case 1: // Shards that have started together must not all read from the store at the same moments.
		return usual * time.Duration(1+int(w.Shard)*stride%turns) / turns
	}
	return usual
}

// sandboxWatches returns a watch for each namespace that has a rule, and snapshots on this shard. It also returns a time that has been reached.
func (w *Worker) sandboxWatches(ctx context.Context) (watches []*sandboxWatch, now int64, err error) {
	defer panics.Recover("find the namespaces that have rules", &err)
	usage := w.Arbiter.Committed().Usage()
	namespaces, err := w.namespacesWithRules(usage.HasSnapshots)
	if err != nil {
		return nil, 0, err
	}
	earlier := w.sandboxes
	w.sandboxes = map[string]*sandboxWatch{}
	for _, namespace := range namespaces {
		w.sandboxes[namespace] = cmp.Or(earlier[namespace], &sandboxWatch{namespace: namespace})
		watches = append(watches, w.sandboxes[namespace])
	}
	if len(watches) == 0 {
		return nil, 0, nil
	}
	now, err = w.Now(ctx)
	if err != nil {
		return nil, 0, err
	}
	return watches, now, nil
}

// applyToSandboxes makes one pass over the sandboxes of a namespace on this shard.
func (w *Worker) applyToSandboxes(ctx context.Context, cluster Cluster, m *sandboxWatch, now int64) (err error) {
	defer panics.Recover("apply a retention rule to sandboxes", &err)
	began := time.Now()
	p := w.newPass(cluster, m.namespace, &m.watch)
	p.wasEverNamed = w.wasEverNamed
	err = w.lookAtSandboxes(ctx, p, m, now)
	m.notBefore = time.Now().Add(restFromListing(time.Since(began), p.took))
	if err := p.outcome(err); err != nil {
		return fmt.Errorf("the namespace %q: %w", m.namespace, err)
	}
	return nil
}

// lookAtSandboxes makes no call unless the rule is new to it, or some sandbox has more checkpoints than the rule keeps.
func (w *Worker) lookAtSandboxes(ctx context.Context, p *pass, m *sandboxWatch, now int64) error {
	version := w.Arbiter.Committed().Usage().RuleVersion(m.namespace)
	learnRule := sync.OnceValue(func() error {
		state, err := p.learnRule(ctx, now)
		if err == nil && (state.Rule == nil || state.Version != version) {
			return errRuleChanged
		}
		return err
	})
	if m.rule == nil || m.version != version {
		if err := learnRule(); err != nil {
			return err
		}
		m.rule = p.rule
		m.watch = watch{version: version}
	}
	if m.rule.KeepLast == 0 { // The namespace's worker applies such a rule to checkpoints too.
		return nil
	}
	if !m.serves(version, now) {
		m.watch = newWatch(version, now)
		m.after = 0
		m.examined = 0
		defer func() { m.until = min(m.until, now+p.restPerSnapshot*m.examined) }()
	}
	crowded := map[group]bool{}
	for _, g := range m.dueRevisits(now) {
		crowded[g] = true
	}
	// This is read first, since a checkpoint with an intent has its serial before it has its row (T4).
	settled := intent.SettledBelow(w.Arbiter.Committed().View) - 1
	for after, more := m.after, true; more; {
		var err error
		after, more, err = w.findCrowded(m, after, crowded)
		if err != nil {
			return err
		}
		if more && len(crowded) < p.sizes.round() {
			continue
		}
		if len(crowded) > 0 {
			if err := learnRule(); err != nil {
				return err
			}
			err = p.lookAtGroups(ctx, slices.Collect(maps.Keys(crowded)), []uint32{uint32(w.Shard)})
			clear(crowded)
		}
		if err != nil || p.missedPages {
			return cmp.Or(err, ctx.Err())
		}
		m.after = min(after, settled)
	}
	return nil
}

// findCrowded reads a page of a namespace's snapshots, and adds those of their sandboxes that have more checkpoints
// than the rule keeps. It returns the last serial that it has read.
func (w *Worker) findCrowded(m *sandboxWatch, after uint64, crowded map[group]bool) (last uint64, more bool, _ error) {
	view := w.Arbiter.Committed()
	page, next := names.FindSnapshots(view.View, names.Query{Namespace: m.namespace, After: after, Limit: w.Sizes.Page})
	m.examined += int64(len(page))
	last = after
	counted := map[uint64]bool{0: true}
	for _, s := range page {
		last = s.ID.Serial
		box := s.Checkpoint.Sandbox
		if kept := int(m.rule.KeepLast); !counted[box] && view.Count(schema.CheckpointsKey(box), kept+1) > kept {
			crowded[group{sandbox: ids.Sandbox{Shard: w.Shard, Serial: box}.String()}] = true
		}
		counted[box] = true
	}
	return max(last, next), next != 0, view.Err()
}

// wasEverNamed reports whether only shard 0 can say that one of this shard's snapshots has no name (I11).
func (w *Worker) wasEverNamed(s *api.Snapshot) bool {
	id, err := ids.ParseSnapshot(s.Id)
	row, gone := w.Arbiter.Committed().Snapshot(id)
	return errors.Join(err, gone) == nil && row.Intent != 0
}
