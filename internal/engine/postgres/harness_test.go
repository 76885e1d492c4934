package postgres

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// A database is a real primary with two standbys.
type database struct {
	*testing.T
	*local.Cluster
	primary  *local.Process
	standbys []*local.Process
}

func startDatabase(t *testing.T) *database {
	t.Parallel()
	c := localtest.Start(t, local.Options{Engine: config.EnginePostgres, StoresOnly: true})
	return &database{t, c, c.Databases()[0], c.Databases()[1:]}
}

func (d *database) check(err error) {
	d.Helper()
	if err != nil {
		d.Fatal(err)
	}
}

func (d *database) connect(server *local.Process) *pgx.Conn {
	d.Helper()
	var conn *pgx.Conn
	d.await(server.Name+" answers", func() bool {
		conn, _ = pgx.Connect(d.Context(), d.DatabaseURL(server))
		return conn != nil
	})
	d.Cleanup(func() { hangUp(conn) })
	return conn
}

func (d *database) exec(conn *pgx.Conn, statements ...string) {
	d.Helper()
	for _, statement := range statements {
		_, err := conn.Exec(d.Context(), statement)
		d.check(err)
	}
}

func (d *database) await(what string, happened func() bool) {
	d.Helper()
	for end := time.Now().Add(time.Minute); !happened(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			d.Fatal("gave up waiting until", what)
		}
	}
}

func (d *database) awaitSQL(conn *pgx.Conn, condition string) {
	d.Helper()
	d.await(condition, func() (holds bool) {
		d.check(conn.QueryRow(d.Context(), "SELECT "+condition).Scan(&holds))
		return holds
	})
}

func (d *database) options(node string, shards int) Options {
	c := config.Default()
	c.URL, c.Shards, c.Postgres.URL = node, shards, d.DatabaseURL(d.primary)
	return Options{Config: c, Log: slog.New(slog.DiscardHandler), Repository: "ours",
		Founded: func(context.Context, ids.Shard) (bool, error) { return false, nil }}
}

func (d *database) open(o Options) *Engine {
	d.Helper()
	e, err := Open(o)
	d.check(err)
	d.Cleanup(e.pool.Close)
	return e
}

// shard returns a node's way to a shard, with no lease, which it does not need.
func (d *database) shard(o Options, id ids.Shard) *shard {
	d.Helper()
	e := d.open(o)
	d.check(e.prepare(d.Context()))
	s := e.openShard(d.Context(), id)
	d.Cleanup(s.close)
	return s
}

func (d *database) begin(s *shard) engine.Guard {
	d.Helper()
	epoch, err := s.Begin(d.Context())
	d.check(err)
	return engine.Guard{Epoch: epoch}
}

func put(key string) *engine.Batch {
	b := new(engine.Batch)
	b.Add(engine.Put, []byte(key), []byte("value"))
	return b
}
