// Package postgres is the engine for operators who already run PostgreSQL. The
// database keeps and replicates the rows; nodes keep only copies in memory, and hold
// leases that say which of them should arbitrate each shard. docs/how-to/postgres.md
// says what the database and its failover must guarantee.
package postgres

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/ids"
)

// timeout bounds each exchange with the database, which may be frozen.
const timeout = 5 * time.Second

// The SQLSTATEs that schema.sql raises.
const (
	codeUnsafe = "TM001"
	codeStale  = "TM002"
)

// codeNoPrivilege is PostgreSQL's insufficient_privilege.
const codeNoPrivilege = "42501"

func hasCode(err error, code string) bool {
	e, ok := errors.AsType[*pgconn.PgError](err)
	return ok && e.Code == code
}

// sessionSettings make every statement an index lookup that is planned once.
// Statistics lag far behind tables that churn as these do.
const sessionSettings = `
	SET plan_cache_mode = force_generic_plan;
	SET enable_seqscan = off;
	SET enable_bitmapscan = off;
	SET jit = off;
	SET max_parallel_workers_per_gather = 0;
	SET default_transaction_isolation = 'read committed';
	SET client_min_messages = warning; -- the writer must see warnings; see writer.warning
	SET idle_in_transaction_session_timeout = '30s'; -- a frozen node must not hold up vacuum
`

// setUpSession applies those. A pooler would refuse them as parameters of the connection.
func setUpSession(ctx context.Context, conn *pgconn.PgConn) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return conn.Exec(ctx, sessionSettings).Close()
}

// Options are what the engine needs from its node.
type Options struct {
	Config     config.Node
	Log        *slog.Logger
	Repository ids.Repository
	// Founded reports whether a shard has ever served. Such a shard is not made again, because an
	// empty catalog would treat all its objects as orphans.
	Founded func(context.Context, ids.Shard) (bool, error)
	// Ping returns an error if another node does not answer. If it is nil, all nodes count as reachable.
	Ping func(ctx context.Context, url string) error
	// Called reports whether anybody has called this node since it was last asked. It goes with Ping.
	Called func() bool
	// Format is that of the rows which this node writes when it leads.
	Format int
	// Upgrade may be zero.
	Upgrade engine.UpgradeCheck
}

// An Engine is an engine.Engine on a PostgreSQL database.
type Engine struct {
	Options
	pool         *pgxpool.Pool
	roster       atomic.Pointer[roster]
	calledLately atomic.Bool
	fitness      atomic.Pointer[cluster.Fitness]
	// unreached has the live nodes that this one cannot reach.
	unreached atomic.Pointer[[]string]

	mirrored  atomic.Int64 // the bytes of all mirrors
	noMirrors bool         // only in tests

	primary    atomic.Pointer[string] // see settleOn
	oldPrimary atomic.Pointer[string] // see followPrimary
	lastHost   atomic.Pointer[pgconn.FallbackConfig]
}

// Open returns an engine that does not connect until Run.
func Open(o Options) (*Engine, error) {
	settings, err := pgxpool.ParseConfig(o.Config.Postgres.URL)
	if err != nil { // do not pass the error on, because it may quote the password
		return nil, errors.New(`postgres.url: write it like "postgres://user:password@host:5432/database", and check the files that it names`)
	}
	settings.ConnConfig.RuntimeParams["application_name"] = "tidemark"
	settings.ConnConfig.AfterConnect = setUpSession
	settings.ConnConfig.ConnectTimeout = timeout
	settings.MaxConns = int32(o.Config.Postgres.Readers)
	e := &Engine{Options: o}
	e.roster.Store(&roster{})
	e.SetFitness(cluster.Fitness{})
	e.unreached.Store(&[]string{})
	e.oldPrimary.Store(new(""))
	settings.ConnConfig.ValidateConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		return acceptPrimary(ctx, conn, e.avoided())
	}
	settings.BeforeConnect = func(_ context.Context, settings *pgx.ConnConfig) error {
		e.preferLastHost(&settings.Config)
		return nil
	}
	e.pool, err = pgxpool.NewWithConfig(context.Background(), settings)
	return e, err
}

// Run implements engine.Engine. It waits for a database that is down, and
// fails if the database is unsafe or is not this repository's.
func (e *Engine) Run(ctx context.Context, lead engine.Lead) error {
	defer e.pool.Close()
	ctx, cancel := context.WithCancel(ctx)
	var watchers sync.WaitGroup
	watchers.Go(func() { e.followPrimary(ctx) })
	if e.Ping != nil {
		watchers.Go(func() { e.pingNodes(ctx) })
	}
	defer watchers.Wait()
	defer cancel()
	for attempt := 0; ; attempt++ {
		err := e.checkUpgrade(ctx)
		if err == nil {
			err = e.prepare(ctx)
		}
		switch {
		case err == nil:
			e.keepLeases(ctx, lead)
			return nil
		case errors.Is(err, errWrongDatabase), errors.Is(err, engine.ErrNotUpgradable), hasCode(err, codeUnsafe):
			return err
		}
		if attempt%40 == 0 {
			e.Log.Warn("waiting for PostgreSQL; check postgres.url in the config", "error", err)
		}
		if !clock.Sleep(ctx, renewEvery) {
			return nil
		}
	}
}

// standbys returns how many standbys must have a commit, so that a majority of
// the configured replicas does.
func (e *Engine) standbys() int { return e.Config.Replicas / 2 }

// connect makes a connection outside the pool, for work that must not queue behind reads.
func (e *Engine) connect(ctx context.Context, job string, notice pgconn.NoticeHandler) (*pgx.Conn, error) {
	settings := e.pool.Config().ConnConfig
	settings.RuntimeParams["application_name"] = "tidemark " + job
	settings.OnNotice = notice
	e.preferLastHost(&settings.Config)
	return pgx.ConnectConfig(ctx, settings)
}

func hangUp(conn *pgx.Conn) {
	if conn != nil {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_ = conn.Close(ctx) // the socket is closed in any case
	}
}

// SetFitness implements engine.Engine. The next renewal tells the database.
func (e *Engine) SetFitness(f cluster.Fitness) { e.fitness.Store(&f) }

// Leader implements engine.Engine.
func (e *Engine) Leader(id ids.Shard) string { return e.roster.Load().leaders[id] }

// Nodes implements engine.Engine.
func (e *Engine) Nodes() []string { return e.roster.Load().nodes }

// Silent implements engine.Engine.
func (e *Engine) Silent() []string {
	r, unreached := e.roster.Load(), *e.unreached.Load()
	return slices.DeleteFunc(slices.Clone(r.nodes), func(url string) bool {
		return slices.Contains(r.live, url) && !slices.Contains(unreached, url)
	})
}

// Shards implements engine.Engine.
func (e *Engine) Shards() int { return len(e.roster.Load().leaders) }

// Trouble implements engine.Engine. It returns nil, because this engine cannot see the database's
// replicas.
func (e *Engine) Trouble(ids.Shard) error { return nil }

// Rejoined returns nil while the node renews its leases.
func (e *Engine) Rejoined() error {
	if time.Since(e.roster.Load().read) > leaseTerm {
		return fmt.Errorf("this node has not reached PostgreSQL for over %v", leaseTerm)
	}
	return nil
}
