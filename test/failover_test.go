package test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
)

// A load runs the main job without a break, and records what was acknowledged.
// The SDK's retries must hide every fault, so any error fails the test.
type load struct {
	// grant signs one for a snapshot. It is nil if the host needs none.
	grant func(snapshot string) (string, error)

	mu     sync.Mutex
	rounds []int // finished, on each shard
	kept   []saved
}

func (l *load) pin(ctx context.Context, w *world, snapshot string) (*client.Hold, error) {
	if l.grant == nil {
		return w.host.Pin(ctx, snapshot)
	}
	grant, err := l.grant(snapshot)
	if err != nil {
		return nil, err
	}
	return w.host.WithGrant(grant).Pin(ctx, snapshot)
}

// round forks a snapshot, deletes the fork while it is held, and forks that.
// The second fork is kept, and so are the layers of the first.
func (l *load) round(ctx context.Context, w *world, base saved) (err error) {
	onBase := w.host
	if l.grant != nil {
		hold, pinErr := l.pin(ctx, w, base.Id)
		if pinErr != nil {
			return pinErr
		}
		defer func() { err = errors.Join(err, hold.Release(ctx)) }()
		onBase = w.host.Citing(hold.ID())
	}
	host := onBase
	parent := base.Head
	for _, keep := range []bool{false, true} {
		draft, err := host.AddLayers(ctx, parent, randomLayers(2)...)
		if err != nil {
			return err
		}
		snapshot, err := draft.Publish(ctx, w.namespace(), nil)
		if err := errors.Join(err, draft.Release(ctx)); err != nil {
			return err
		}
		if keep {
			l.mu.Lock()
			l.kept = append(l.kept, saved{snapshot, draft.Layers()})
			l.rounds[shardOf(snapshot.Id)]++
			l.mu.Unlock()
			break
		}
		hold, err := l.pin(ctx, w, snapshot.Id)
		if err != nil {
			return err
		}
		defer func() {
			if err := errors.Join(readAll(ctx, hold), hold.Release(ctx)); err != nil {
				w.Error(err)
			}
		}()
		if err := w.sdk.DeleteSnapshot(ctx, snapshot.Id); err != nil {
			return err
		}
		host = w.host.Citing(hold.ID())
		parent = hold.Head()
	}
	// And some garbage, so that the collector is at work.
	draft, err := onBase.AddLayers(ctx, base.Head, randomLayers(2)...)
	if err != nil {
		return err
	}
	return errors.Join(draft.Seal(ctx), draft.Release(ctx))
}

// start runs two workers for each base, until stop is called.
func (l *load) start(w *world, bases []saved) (stop func()) {
	l.rounds = make([]int, len(bases))
	running, cancel := context.WithCancel(w.ctx)
	var wg sync.WaitGroup
	for _, base := range slices.Repeat(bases, 2) {
		wg.Go(func() {
			for running.Err() == nil {
				if err := l.round(w.ctx, w, base); err != nil {
					w.Error(err)
					return
				}
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	stop = func() { cancel(); wg.Wait() }
	w.Cleanup(stop)
	return stop
}

// waitForProgress returns once every shard has acknowledged more snapshots
// than can have been under way at the call.
func (l *load) waitForProgress(w *world, when string) {
	w.Helper()
	began := time.Now()
	l.mu.Lock()
	before := slices.Clone(l.rounds)
	l.mu.Unlock()
	for shard := range before {
		eventually(w, fmt.Sprintf("shard %d works %s", shard, when), func() bool {
			l.mu.Lock()
			defer l.mu.Unlock()
			return l.rounds[shard] > before[shard]+2*len(before)
		})
	}
	w.Logf("every shard worked %s, within %v", when, time.Since(began).Round(time.Millisecond))
}

func TestJobGoesOnWithoutAnyOneNode(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 3, 3, time.Hour))
	bases := w.publishOnEveryShard()
	// These chains have nothing but a hold, from before the first fault to after the last.
	var holds []*client.Hold
	var holdIDs []string
	for _, s := range w.publishOnEveryShard() {
		hold := w.pin(s.Id)
		holds, holdIDs = append(holds, hold), append(holdIDs, hold.ID())
		w.delete(s)
	}

	var l load
	stop := l.start(w, bases)
	l.waitForProgress(w, "at first")
	for _, node := range w.cluster.Nodes() {
		node.Kill()
		l.waitForProgress(w, "with "+node.Name+" killed")
		w.restart(node)
	}
	frozen := w.cluster.Nodes()[slices.Index(w.cluster.File().URLs(), w.leaderOf(0))]
	frozen.Freeze()
	l.waitForProgress(w, "with "+frozen.Name+" frozen")
	frozen.Thaw()
	l.waitForProgress(w, "at last")
	stop()

	// Nothing that was acknowledged is lost, and no retry made anything twice.
	kept := append(l.kept, bases...)
	var want []string
	for _, s := range kept {
		w.restore(s)
		want = append(want, s.Id)
	}
	for s, err := range w.sdk.Snapshots(w.ctx, w.namespace()) {
		w.check(err)
		w.expect(slices.Contains(want, s.Id), s)
	}
	w.expect(slices.Equal(w.holds(w.host), holdIDs), w.holds(w.host))
	for _, hold := range holds {
		w.check(errors.Join(readAll(w.ctx, hold), hold.Release(w.ctx)))
	}
	w.cli(0, "fsck")
	w.delete(kept...)
	w.waitUntilEmpty()
}

func (w *world) leaderOf(shard int) (url string) {
	w.Helper()
	eventually(w, "the shard has a leader", func() bool {
		url = w.topology().Leaders[shard]
		return url != ""
	})
	return url
}

func oneNodeRestarts(w *world) {
	kept := w.publish("", 3)
	held := w.publish("", 3)
	hold := w.pin(held.Id)
	w.delete(held)
	w.cli(0, "gc", "pause")
	node := w.cluster.Nodes()[0]
	node.Kill()
	w.restart(node)
	w.expect(w.collector(0).Paused != "", "the pause to end with the process")
	w.cli(0, "gc", "resume")
	w.waitForMarks()
	w.restore(kept)
	w.check(errors.Join(readAll(w.ctx, hold), hold.Release(w.ctx)))
	w.delete(kept)
	w.waitUntilEmpty()
}
