package node

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/backup"
	"github.com/tidemark/tidemark/internal/chore"
	"github.com/tidemark/tidemark/internal/clock"
	"github.com/tidemark/tidemark/internal/collector"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/server"
	"github.com/tidemark/tidemark/internal/settle"
	"github.com/tidemark/tidemark/internal/shard"
	"github.com/tidemark/tidemark/internal/watch"
)

// cachedRows takes about 4 MB for each shard that the node leads.
const cachedRows = 1 << 13

// lead takes one epoch after another, for as long as the engine says to try.
// Nothing in memory outlives an epoch.
func (n *node) lead(ctx context.Context, id ids.Shard, rows engine.Shard) {
	for rest := time.Duration(0); clock.Sleep(ctx, rest); {
		began := time.Now()
		if err := n.runEpoch(ctx, id, rows); ctx.Err() == nil {
			n.log.Warn("the epoch has ended", "shard", id, "error", err)
			n.noteEpochError(id, err)
		}
		if rest = min(2*rest+10*time.Millisecond, time.Second); time.Since(began) > time.Second {
			rest = 0
		}
	}
}

func (n *node) runEpoch(ctx context.Context, id ids.Shard, rows engine.Shard) error {
	if err := backup.Load(ctx, n.layers, id, rows); err != nil {
		return err
	}
	order, err := arbiter.Begin(ctx, rows, arbiter.Settings{
		Shard: id, Clock: &n.clock,
		TokenWindow: n.config.Collector.TokenWindow, FullMarkOnly: n.config.Testing.FullMarkOnly,
		CachedRows: cachedRows,
	})
	if err != nil {
		return err
	}
	loop, log := arbiter.NewLoop(order), n.log.With("shard", id)
	local := &server.Local{
		Shard: &shard.Shard{ID: id, Arbiter: loop, Store: n.layers, Proofs: n.router.Proofs, Peers: n.router.Peers(), Era: rows.Era()},
		Collector: &collector.Collector{
			Shard: id, Arbiter: loop, Store: &leased{Layers: n.layers}, Peers: n.router.Peers(),
			Config: n.config.Collector, Sizes: collector.DefaultSizes, Log: log,
			Trouble: func() error { return n.engine.Trouble(id) },
		},
		Settler: &settle.Shard{
			ID: id, Arbiter: loop, Store: n.layers, Peers: n.router.Peers(),
			Config: n.config.Collector, Batch: collector.DefaultSizes.Batch, Log: log,
		},
	}
	local.Well = func() bool { return n.fitToLead() && local.Serving() == nil }
	local.Scrubber = &collector.Scrubber{Collector: local.Collector, Reader: n.layers}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return loop.Run(ctx) })
	group.Go(func() error {
		if err := local.Start(ctx, n.config.Shards); err != nil {
			return err
		}
		log.Info("arbitrating")
		if id == 0 {
			n.watchHosts(ctx, group, local)
		}
		n.keepBackups(ctx, group, local)
		defer n.router.Lead(local)()
		group.Go(func() error {
			chore.Run(ctx, log, append(local.Chores(collector.DefaultSizes.Batch), local.Collector.Brake()))
			return nil
		})
		chore.Run(ctx, log, slices.Concat(local.Collector.Chores(), local.Scrubber.Chores(), local.Settler.Chores()))
		return nil
	})
	return group.Wait()
}

// watchHosts gives shard 0 its watch, and starts the fence agent's rounds.
func (n *node) watchHosts(ctx context.Context, group *errgroup.Group, local *server.Local) {
	hosts := n.config.Hosts
	local.Watch = watch.New(local.Arbiter, &n.clock, hosts, n.log)
	group.Go(func() error {
		chore.Run(ctx, n.log, local.Watch.Chores())
		return nil
	})
	if agent := watch.NewAgent(hosts.FenceAgent); agent != nil {
		fencer := &watch.Fencer{Watch: local.Watch, Config: hosts.FenceAgent, Node: n.config.URL, Agent: agent, Fence: local.FenceHost}
		group.Go(func() error {
			fencer.Run(ctx)
			return nil
		})
	}
}
