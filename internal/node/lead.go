package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/allclear"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/collector"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/events"
	"github.com/tidemark/tidemark/internal/hosts"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/loans"
	"github.com/tidemark/tidemark/internal/ownership"
	"github.com/tidemark/tidemark/internal/server"
	"github.com/tidemark/tidemark/internal/shard"
	"github.com/tidemark/tidemark/internal/store/pace"
)

// lead runs one epoch after another, for as long as the engine says that this node should try to
// lead. Nothing in memory outlives an epoch.
func (n *node) lead(ctx context.Context, id ids.Shard, rows engine.Shard) {
	resign := n.comparison.Lead(ctx)
	defer resign()
	for interval := time.Duration(0); clock.Sleep(ctx, interval); {
		began := time.Now()
		if err := n.runEpoch(ctx, id, rows); ctx.Err() == nil {
			n.log.Warn("the epoch has ended", "shard", id, "error", err)
			n.noteEpochError(id, err)
		}
		interval = min(2*interval+10*time.Millisecond, time.Second)
		if time.Since(began) > time.Second {
			interval = 0
		}
	}
}

func (n *node) runEpoch(ctx context.Context, id ids.Shard, rows engine.Shard) error {
	lender := new(loans.Lender)
	settings := arbiter.Settings{
		Shard: id, Clock: &n.clock, StoreTime: n.layers.Time, StoreLag: n.layers.TimeLag,
		TokenWindow: n.config.Collector.TokenWindow, FullMarkOnly: n.config.Testing.FullMarkOnly,
		Rest: new(task.Rest), CatchUp: n.sleepers.tellLoads, ShardsInUse: &n.shardsInUse, Leases: lender,
	}
	if replicated, ok := rows.(engine.Crowdable); ok {
		settings.Crowding = replicated.Crowding
	}
	if sleeper, ok := rows.(engine.Sleeper); ok {
		sleeper.SleepWhile(settings.Rest.Resting)
	}
	defer settings.Rest.Stir()
	order, err := arbiter.Begin(ctx, rows, settings)
	if err != nil {
		return err
	}
	loop := arbiter.NewLoop(order)
	log := n.log.With("shard", id)
	ctx, endEpoch := context.WithCancelCause(ctx)
	defer endEpoch(nil)
	epoch := ctx
	group, ctx := errgroup.WithContext(epoch)
	name := rand.Text()
	shipper := n.newShipper(id, rows, loop, name, log)
	defer shipper.Close()
	claimer, claims := rows.(engine.Claimer)
	owner := ownership.New(ownership.Options{
		AwaitPoll: n.question.await, LastPoll: n.leasePolls(id), AskQuestion: heads{n}.Ask, Claimed: claims && claimer.Claimed(),
		Shipper: shipper, ReadHead: n.layers.ReadHeadRecord, StoreLatency: n.layers.Latency, TakesWrites: n.layers.TakesWrites, AnswerSpacing: n.config.Log.OrDefaults().Spacing,
		Shard: id, Arbiter: loop, Store: n.layers, Clock: &n.clock, Log: log,
		Period: cmp.Or(n.config.Testing.RecordEvery, ownership.DefaultPeriod), Epoch: name, EndEpoch: endEpoch,
		FirstBlock: schema.FirstBlock(n.layers.Repository()), RandomBelow: mathrand.Uint64N, ConfirmRecord: n.layers.ConfirmRecord,
		Spacing: cmp.Or(n.config.Testing.RecordEvery/10, ownership.DefaultPeriod), Await: awaitDuring(ctx),
		WaitsForStore: func() bool { return n.config.WaitsForStore(rows.Voters()) }, Voters: rows.Voters,
		Overlap: ownership.DefaultOverlap, HeadVersion: n.layers.HeadVersion, SideBySide: task.SideBySide, LacksRoom: n.layers.Log(id).LacksRoom,
	})
	loop.CannotAnswer = owner.CannotAnswer
	thrifty := collector.Thrifty(owner, &n.clock, owner.Spacing, n.engine.Shards)
	local := &server.Local{
		Shard: &shard.Shard{
			ID: id, Arbiter: loop, Owner: owner, Store: n.layers, Proofs: n.router.Proofs, Keys: n.keys.Ring(), Peers: n.router.Peers(),
			ColdStart: rows.ColdStart(), KeptSince: rows.KeptSince(), EngineGroup: engine.Group(rows.Term()), Announce: owner.EnsureRecord,
			StoreTime: n.layers.EarliestTime, Admission: shard.OpenAdmission(), SideBySide: task.SideBySide,
			StoreIsDistant: n.layers.IsDistant, Submit: loop.Submit,
			Batches: n.batches, Lender: lender, Borrower: n.borrower, Sleep: clock.Sleep, Rest: settings.Rest,
		},
		Loop: loop, Owner: owner,
		Collector: &collector.Collector{
			Shard: id, Arbiter: loop, Store: n.layers, Owner: thrifty, Peers: n.router.Peers(), Clock: &n.clock,
			Config: n.config.Collector, Sizes: collector.DefaultSizes, Buckets: len(n.config.Stores), Log: log, SideBySide: task.SideBySide,
			Trouble: func() error { return n.engine.Trouble(id) }, DeletionWaits: n.layers.DeletionWaits, StoreIsFull: n.layers.IsFull,
		},
	}
	local.Names, local.Deletions, local.Fences = local.Shard.Names(), local.Shard.Deletions(), local.Shard.Fences()
	local.Sandboxes, local.Links = local.Shard.Sandboxes(), local.Shard.Links()
	local.Events = events.NewFeed(shipper.Archive, order.Epoch(), n.eventCache)
	local.Stubs = n.layers.TicketStubs(shipper.Archive.Keys)
	if n.guard != nil {
		local.Grants = n.guard.Grants
		local.Withdrawals = n.layers.Withdrawals()
		local.Collector.Revoked = n.guard.IsRevoked
		local.Admission = shard.NewAdmission()
	}
	local.Healthy = func() bool { return n.fitToLead() && local.Serving() == nil }
	local.StoreStrain = n.layers.Strain
	local.Scrubber = &collector.Scrubber{Collector: local.Collector, Reader: n.layers}
	local.Suspects = local.Scrubber
	local.AllClears = allclear.NewIssuer()
	local.Collector.AllClears = local.AllClears
	local.KnownHosts = n.hosts
	local.Jobs = local.Shard.Jobs()
	group.Go(func() error { return loop.Run(ctx) })
	group.Go(func() error {
		if err := local.MigrateBeforeServing(ctx); err != nil {
			return err
		}
		if err := local.Start(ctx, n.config.Shards); err != nil {
			return err
		}
		if err := local.Scrubber.LoadReports(); err != nil {
			return err
		}
		log.Info("arbitrating")
		if id == 0 {
			n.watchHosts(ctx, group, local)
		}
		n.serveTenants(ctx, group, local, log)
		defer n.question.lead(id, owner)()
		defer n.router.Lead(local)()
		defer n.sleepers.lead(local)()
		local.Rest.Run(ctx, log, local.Stalls.Watch(slices.Concat(
			owner.Tasks(), local.Tasks(collector.DefaultSizes.Batch), local.DoubtTasks(collector.DefaultSizes.Batch), []task.Task{local.Dropping(collector.DefaultSizes.Batch, log)},
			local.SandboxTasks(n.router.Clocks().Now, n.config.Collector.TokenWindow),
			inBackground(local.Collector.Tasks()), inBackground(local.Scrubber.Tasks()), []task.Task{local.Collector.Brake(), local.Migration(), local.KeyScan(), local.LossReports()},
			[]task.Task{local.FinishUpgrade(heads{n}, log), shipper.ReadBack(), local.StubSweep()}, n.sleepTasks(local),
		)))
		return nil
	})
	err = group.Wait()
	return cmp.Or(context.Cause(epoch), err)
}

// inBackground lets the tasks' requests to the store give way to users' saves. Deletions set their own class.
func inBackground(tasks []task.Task) []task.Task {
	for i, t := range tasks {
		tasks[i].Step = func(ctx context.Context) (time.Duration, error) { return t.Step(pace.As(ctx, pace.Background)) }
	}
	return tasks
}

// leasePolls returns a shard's ownership.Options.LastPoll.
func (n *node) leasePolls(id ids.Shard) func() ownership.Poll {
	if n.config.Testing.WithoutLease {
		return nil
	}
	return func() ownership.Poll { return n.question.lastPoll(id) }
}

// awaitDuring returns a function that waits for a channel to be closed, unless the epoch ends first.
func awaitDuring(epoch context.Context) func(context.Context, <-chan struct{}) error {
	return func(ctx context.Context, closed <-chan struct{}) error {
		select {
		case <-closed:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-epoch.Done():
			return arbiter.ErrEnded
		}
	}
}

const (
	// leaveTimeout is how long a node that stops keeps trying for its shards' final records.
	leaveTimeout = 20 * time.Second
	// leaveStep is how long one try takes at most. A shard that is not asked again soon after that
	// takes the stop for abandoned, and grants again.
	leaveStep = 3 * time.Second
)

// leave prepares for a clean stop. Each shard that will lose its majority when this node stops
// writes a final ownership record. If one cannot, the node stops all the same, and that shard's
// next start counts as one after an unclean stop.
//
// Each try asks all those shards again, since one that had finished may have a new leader by now.
// It also asks the engine again, so that the node waits for no shard whose majority has gone.
func (n *node) leave(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, leaveTimeout)
	defer cancel()
	// If answers wait for the store, a final record only spares the next start its short wait.
	worthWaiting := !n.config.WaitsForStore(min(n.config.Replicas, len(n.engine.Nodes())))
	for {
		err := n.writeFinalRecords(ctx, n.engine.Leave(ctx))
		if err == nil {
			return
		}
		if !worthWaiting || !clock.Sleep(ctx, 100*time.Millisecond) {
			n.log.Warn("stopping without a final ownership record", "error", err)
			return
		}
	}
}

func (n *node) writeFinalRecords(ctx context.Context, shards []ids.Shard) error {
	ctx, cancel := context.WithTimeout(ctx, leaveStep)
	defer cancel()
	errs := make([]error, len(shards))
	var calls sync.WaitGroup
	for i, id := range shards {
		calls.Go(func() {
			_, err := n.router.Peers().WriteFinalRecord(ctx, &api.WriteFinalRecordRequest{Shard: uint32(id)})
			if err != nil {
				errs[i] = fmt.Errorf("shard %d: %w", id, err)
			}
		})
	}
	calls.Wait()
	return errors.Join(errs...)
}

// watchHosts starts shard 0's failure detector, and the fence agent's rounds.
func (n *node) watchHosts(ctx context.Context, group *errgroup.Group, local *server.Local) {
	hostList := n.config.Hosts
	local.Detector = hosts.New(local.Arbiter, &n.clock, hostList, n.log)
	local.Commands = hosts.NewCommands(local.Arbiter, local.Peers, local.RetireHolder, &n.clock, hostList)
	group.Go(func() error {
		forget := task.Task{Name: "forget withdrawn proofs", Step: local.ForgetWithdrawals}
		task.Run(ctx, n.log, append(local.Detector.Tasks(), local.Commands.Task(), forget))
		return nil
	})
	if agent := hosts.NewAgent(hostList.FenceAgent); agent != nil {
		fencer := &hosts.Fencer{
			Detector: local.Detector, Config: hostList.FenceAgent, Node: n.config.URL, Agent: agent,
			Fence: local.FenceHost, ConfirmGroup: local.ConfirmGroup, Revoked: local.Collector.Revoked,
		}
		group.Go(func() error {
			fencer.Run(ctx)
			return nil
		})
	}
}
