package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/s3"
	"github.com/tidemark/tidemark/lab/bench/forest"
	"github.com/tidemark/tidemark/lab/bench/worker"
	"github.com/tidemark/tidemark/lab/latency"
)

// A Scenario prepares an event, which happens under the standard workload as
// soon as that has warmed up.
type Scenario func(context.Context, *target) (event, error)

// An event returns its figures. A wrong answer is an error.
type event func(context.Context) (outcome any, err error)

const (
	meanDepth    = 20
	chainsAtOnce = 32
	pollEvery    = 100 * time.Millisecond
	// reclaimPromise is how long P4 gives the collector.
	reclaimPromise = time.Hour
)

// Purge deletes the snapshots of that many layers at once, in chains of 20, and
// times until the store has none of them.
func Purge(layers int) Scenario {
	return func(ctx context.Context, t *target) (event, error) {
		g, err := t.publishChains(ctx, max(1, layers/meanDepth), meanDepth)
		return func(ctx context.Context) (any, error) {
			began := time.Now()
			err := worker.Each(ctx, len(g.chains), callsAtOnce, g.delete)
			if err == nil {
				err = inLanes(len(g.chains), chainsAtOnce, func(i int) error { return g.awaitRoot(ctx, i) })
			}
			took := time.Since(began).Seconds()
			n := len(g.chains) * meanDepth
			if err == nil {
				err = g.expectGone(ctx)
			}
			return map[string]float64{"purge_layers": float64(n), "purge_s": math.Round(took*10) / 10, "purge_layers_per_s": math.Round(float64(n) / took)}, err
		}, err
	}
}

// Deep deletes chains of 60 layers, ten a second, and times each until its root is gone.
func Deep(chains int) Scenario {
	return func(ctx context.Context, t *target) (event, error) {
		g, err := t.publishChains(ctx, chains, forest.MaxDepth)
		return func(ctx context.Context) (any, error) {
			times, err := spaced(chains, time.Duration(chains)*pollEvery, func(i int) error {
				if err := g.delete(ctx, i); err != nil {
					return err
				}
				return g.awaitRoot(ctx, i)
			})
			if err == nil {
				err = g.expectGone(ctx)
			}
			return map[string]float64{
				"deep_chains": float64(chains), "deep_p50_s": times.Quantile(0.5).Seconds(), "deep_p99_s": times.Quantile(0.99).Seconds(),
			}, err
		}, err
	}
}

// Stampede publishes a snapshot and pins it that many times within a second.
func Stampede(pins int) Scenario {
	return func(ctx context.Context, t *target) (event, error) {
		hosts := make([]*client.Host, min(pins, t.Workload.Holders))
		err := worker.Each(ctx, len(hosts), callsAtOnce, func(ctx context.Context, i int) (err error) {
			hosts[i], err = t.client.Register(ctx, fmt.Sprint("bench-stampede-", i), t.host.ID())
			return err
		})
		return func(ctx context.Context) (any, error) {
			g, err := t.publishChains(ctx, 1, meanDepth)
			if err != nil {
				return nil, err
			}
			ctx, cancel := context.WithTimeout(ctx, adminTimeout)
			defer cancel()
			holds := make([]*client.Hold, pins)
			times, err := spaced(pins, time.Second, func(i int) (err error) {
				holds[i], err = hosts[i%len(hosts)].Pin(ctx, g.snapshots[0].String())
				return err
			})
			if err != nil {
				return nil, err
			}
			err = worker.Each(ctx, pins, chainsAtOnce, func(ctx context.Context, i int) error {
				return errors.Join(worker.CheckChain(holds[i].Chain(), holds[i].Head(), g.chains[0]), holds[i].Release(ctx))
			})
			return map[string]float64{
				"stampede_pins": float64(pins), "stampede_p50_ms": times.Millis(0.5), "stampede_p99_ms": times.Millis(0.99),
			}, errors.Join(err, g.delete(ctx, 0))
		}, err
	}
}

// spaced starts n calls at even intervals, and times each from when it was due.
func spaced(n int, within time.Duration, do func(i int) error) (latency.Histogram, error) {
	var calls latency.Recorder
	latency.OpenLoop(n, within, func(i int, due time.Time) {
		calls.Record(due, do(i))
	})
	return calls.Times, calls.Err
}

// inLanes does n things that may each take long, a few at a time.
func inLanes(n, lanes int, do func(i int) error) error {
	_, err := spaced(lanes, 0, func(lane int) (err error) {
		for i := lane; i < n && err == nil; i += lanes {
			err = do(i)
		}
		return err
	})
	return err
}

// A chainSet is some published chains that share nothing with any other.
type chainSet struct {
	client     *client.Client
	repository ids.Repository
	buckets    []s3.Bucket
	chains     [][]forest.Layer
	snapshots  []ids.Snapshot
}

func (t *target) publishChains(ctx context.Context, chains, depth int) (_ *chainSet, err error) {
	g := &chainSet{
		client: t.client, repository: t.repository,
		chains: make([][]forest.Layer, chains), snapshots: make([]ids.Snapshot, chains),
	}
	g.buckets, err = s3.OpenAll(t.stores)
	if err != nil {
		return nil, err
	}
	t.say("publishing %d chains of %d layers", chains, depth)
	return g, worker.Each(ctx, chains, chainsAtOnce, func(ctx context.Context, i int) error {
		host, err := t.loader(ctx, i)
		if err != nil {
			return err
		}
		g.chains[i], g.snapshots[i], err = publish(ctx, host, "", worker.FreshLayers(depth), worker.Namespace, nil)
		if err != nil {
			return err
		}
		return g.look(ctx, g.chains[i][0]) // so that it is not missing from the start
	})
}

func (g *chainSet) delete(ctx context.Context, i int) error {
	return g.client.DeleteSnapshot(ctx, g.snapshots[i].String())
}

func (g *chainSet) look(ctx context.Context, l forest.Layer) error {
	ctx, cancel := context.WithTimeout(ctx, worker.Timeout)
	defer cancel()
	return g.buckets[l.ID.Bucket(len(g.buckets))].Verify(ctx, g.repository.Key(l.ID), l.Size, l.Sum)
}

// awaitRoot waits until the root of a chain is gone. Leaves go first, so it is the last.
func (g *chainSet) awaitRoot(ctx context.Context, i int) error {
	ctx, cancel := context.WithTimeout(ctx, reclaimPromise)
	defer cancel()
	for !errors.Is(g.look(ctx, g.chains[i][0]), s3.ErrMissing) {
		if ctx.Err() != nil {
			return fmt.Errorf("waiting for layer %s to go: %w", g.chains[i][0].ID, ctx.Err())
		}
		time.Sleep(pollEvery)
	}
	return nil
}

// expectGone checks, on up to a hundred chains, that the roots really were the last.
func (g *chainSet) expectGone(ctx context.Context) error {
	n := min(100, len(g.chains))
	return worker.Each(ctx, n, 4, func(ctx context.Context, i int) error {
		for _, l := range g.chains[i*len(g.chains)/n] {
			if err := g.look(ctx, l); err == nil {
				return fmt.Errorf("layer %s has outlived the root of its chain", l.ID)
			} else if !errors.Is(err, s3.ErrMissing) {
				return fmt.Errorf("layer %s is not known to be gone: %w", l.ID, err)
			}
		}
		return nil
	})
}
