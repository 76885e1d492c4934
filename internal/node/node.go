// Package node puts a node together: its directory, buckets, engine and
// server, and an arbiter and a collector for each shard that it leads.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/base/health"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog/names"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/postgres"
	"github.com/tidemark/tidemark/internal/engine/raft"
	"github.com/tidemark/tidemark/internal/events"
	"github.com/tidemark/tidemark/internal/loans"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/internal/security/keyring"
	"github.com/tidemark/tidemark/internal/server"
	"github.com/tidemark/tidemark/internal/server/auth"
	"github.com/tidemark/tidemark/internal/shard"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/transport/socket"
)

type node struct {
	config     config.Node
	log        *slog.Logger
	clock      clock.System
	layers     *store.Layers
	keys       *keyring.Cache
	engine     engine.Engine
	router     *server.Router
	batches    *shard.Batches
	borrower   *loans.SnapshotBorrower
	eventCache *events.Cache
	health     health.Registry
	hosts      auth.HostList

	comparison *store.Comparison
	question   *questionPoll
	sleepers   sleepers
	// shardsWithBases is how many shards, from the first, are known to have a base in the bucket.
	shardsWithBases atomic.Int32
	shardsInUse     atomic.Int32 // see schema.Env

	// unreadable is set once the node has met rows in a format that it cannot read.
	unreadable atomic.Pointer[string]

	// These are nil on a node without authentication.
	credential *certs.Credential
	guard      *auth.Guard
}

// Run serves until ctx ends or the node cannot go on.
func Run(ctx context.Context, c config.Node, log *slog.Logger) error {
	n := &node{config: c, log: log}
	if c.Testing.ClockFile != "" {
		n.clock.Follow(ctx, c.Testing.ClockFile)
	}
	if err := n.loadCredential(ctx); err != nil {
		return err
	}
	upgrading := usedByEarlierRelease(c)
	if upgrading {
		if err := n.requireEarlierNodesStopped(ctx); err != nil {
			return err
		}
	}
	listener, err := listenSoon(ctx, c.Listen)
	if err != nil {
		return fmt.Errorf("%w; stop what uses that address, or change url or listen in the config", err)
	}
	defer listener.Close()
	lock, err := dirs.LockSoon(c.Dir, "another node")
	if err != nil {
		return fmt.Errorf("dir: %w", err)
	}
	defer lock.Close()
	n.layers, err = openRepository(ctx, c, log)
	if err != nil {
		return err
	}
	useShards := n.adoptFoundedShards()
	if err := n.openKeyring(ctx); err != nil {
		return err
	}
	proofs, err := n.newProofSigner()
	if err != nil {
		return err
	}
	n.question = newQuestionPoll(n.layers.PollQuestion, n.layers.Buckets(), cmp.Or(c.Testing.RecordEvery, pollEvery), &n.clock)
	n.question.timeLimit = n.layers.TimeLimit
	mux := http.NewServeMux()
	rejoined, err := n.openEngine(ctx, mux)
	if err != nil {
		return err
	}
	if upgrading {
		if err := dirs.WriteFile(repositoryPath(c), []byte(repositoryFile(n.layers.Cluster()))); err != nil {
			return err
		}
	}
	n.router = server.NewRouter(c, n.layers.Repository(), n.engine, n.credential)
	n.router.Store = n.layers
	n.batches = &shard.Batches{VerifySoon: n.layers.VerifySoon, Peers: n.router.Peers()}
	n.borrower = loans.OfSnapshots(n.router.Peers())
	n.router.Buckets = n.layers
	n.router.LacksStore = n.lacksStore
	n.comparison = n.compareBuckets()
	n.router.Clock = &n.clock
	n.router.ShardsInUse = &n.shardsInUse
	n.router.Proofs = proofs
	n.router.Keys = n.keys.Ring()
	n.eventCache = events.NewCache()
	if n.credential != nil {
		n.guard = auth.New(auth.Options{
			Catalog: n.router.Catalog(), Bucket: n.layers.Credentials(), Ring: n.keys.Ring(), Dir: c.Dir, Grants: c.Access.Grants, Log: log,
			Peers: n.router.OtherNodes, ClockOffset: n.layers.ClockOffset,
		})
		n.guard.Proofs = n.router.Proofs
		n.credential.SetVet(n.guard.Vet)
		n.credential.OtherClock = n.guard.Grants.Clocks.StoreNow
		n.guard.Start(ctx)
	}
	followHosts := n.openHostList()
	n.router.Hosts = n.hosts
	n.router.Mount(mux, rejoined, n.guard, &n.health)
	log.Info("serving", "url", c.URL, "repository", n.layers.Repository())

	// The node goes on for a moment after it is told to stop, to leave cleanly.
	stopping := ctx
	ctx, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		select {
		case <-stopping.Done():
			n.leave(ctx)
			stop()
		case <-ctx.Done():
		}
		return nil
	})
	group.Go(func() error { return n.reportFitness(ctx) })
	group.Go(func() error { return n.engine.Run(ctx, n.leadIfSafe) })
	group.Go(func() error { return n.serve(ctx, listener, mux) })
	group.Go(func() error { return n.monitorBuckets(ctx) })
	group.Go(func() error { return n.watchGeneration(ctx) })
	group.Go(func() error {
		n.question.run(ctx)
		return nil
	})
	group.Go(func() error {
		n.keys.Run(ctx, &n.health)
		return nil
	})
	group.Go(func() error {
		task.Run(ctx, log, slices.Concat(followHosts, useShards, []task.Task{n.comparison.Task(), n.sleepers.task(n.router.Peers())}))
		return nil
	})
	return group.Wait()
}

// openEngine also returns how to ask whether the engine has caught up since its start.
func (n *node) openEngine(ctx context.Context, mux *http.ServeMux) (rejoined func() error, err error) {
	if n.config.Engine == config.EnginePostgres {
		database, err := postgres.Open(postgres.Options{
			Config: n.config, Log: n.log, Repository: n.layers.Cluster(), Founded: n.layers.Founded,
			Format: schema.FormatVersion, Upgrade: n.upgradeCheck(),
			Ping:   func(ctx context.Context, url string) error { return n.router.Ping(ctx, url) }, // the router is made later
			Called: func() bool { return n.router.Called() },
		})
		if err != nil {
			return nil, err
		}
		n.engine = database
		return database.Rejoined, nil
	}
	options := raft.Options{
		Config: n.config, Dir: filepath.Join(n.config.Dir, "catalog"), Log: n.log, Credential: n.credential,
		Repository: n.layers.Cluster(), Health: &n.health, Format: schema.FormatVersion,
		Archive: heads{n}, Ended: n.endedRows(), PollEvery: n.question.every, TimeLimit: n.layers.TimeLimit, Apart: 1 + len(names.Keepers),
		DoorWait: func() time.Duration { return n.router.Door.OldestWait() }, // the router is made later
	}
	if err := raft.CheckUpgrade(ctx, options, n.upgradeCheck()); err != nil {
		return nil, err
	}
	replicas, err := raft.Open(options)
	if err != nil {
		return nil, err
	}
	n.engine = replicas
	mux.Handle("/cluster/", replicas.Handler())
	return replicas.Rejoined, nil
}

// endedRows describes the rows that the engine may move out of memory.
func (n *node) endedRows() engine.Ended {
	ended := schema.Ended
	if n.config.Testing.ColdRows {
		ended.Is = func(key, value []byte, now time.Time) bool {
			return schema.Ended.Is(key, value, now.Add(schema.FreshTokens))
		}
	}
	return ended
}

// listenSoon waits a little for an address that is in use. A node that has just been killed
// keeps its address until the system has freed its memory, which can take a second.
func listenSoon(ctx context.Context, address string) (net.Listener, error) {
	const timeout, pause = 3 * time.Second, 20 * time.Millisecond
	deadline := time.Now().Add(timeout)
	for {
		listener, err := socket.Listen(ctx, address)
		if !errors.Is(err, syscall.EADDRINUSE) || time.Now().After(deadline) {
			return listener, err
		}
		time.Sleep(pause)
	}
}
