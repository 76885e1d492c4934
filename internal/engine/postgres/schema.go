package postgres

import (
	"context"
	_ "embed"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/ids"
)

//go:embed schema.sql
var schema string

// Most dead rows are in a few narrow ranges of keys, so vacuum must not wait
// for them to be a share of the whole table.
const createRows = `CREATE TABLE %s (key bytea PRIMARY KEY, value bytea NOT NULL) WITH (
	autovacuum_vacuum_scale_factor = 0.02, autovacuum_vacuum_threshold = 100000,
	autovacuum_vacuum_cost_delay = 0.5, autovacuum_analyze_scale_factor = 1)`

// A cold start notices a table that was dropped or truncated, but not one that was emptied
// with DELETE and filled from a dump. So only nodes may change rows.
const protectRows = `CREATE TRIGGER only_nodes BEFORE UPDATE OR DELETE ON %s FOR EACH STATEMENT
	WHEN (current_setting('application_name') NOT LIKE 'tidemark%%') EXECUTE FUNCTION tidemark.refuse_change()`

func rowsTable(id ids.Shard) string { return fmt.Sprint("tidemark.rows_", id) }

var errWrongDatabase = errors.New("wrong database")

// prepare makes the schema and the shards that are configured and missing.
func (e *Engine) prepare(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 4*timeout)
	defer cancel()
	return pgx.BeginFunc(ctx, e.pool, func(tx pgx.Tx) error {
		shards, err := e.prepareSchema(ctx, tx)
		if err != nil {
			return err
		}
		for id := shards; id < e.Config.Shards; id++ {
			if err := e.createShard(ctx, tx, ids.Shard(id)); err != nil {
				return err
			}
		}
		return ensureLogs(ctx, tx)
	})
}

// prepareSchema makes the schema, and returns how many shards the database has. It fails if the database is unsafe or is another repository's.
func (e *Engine) prepareSchema(ctx context.Context, tx pgx.Tx) (shards int, _ error) {
	// While we hold this lock no other node can make a shard, so no shard can be founded twice.
	if _, err := tx.Exec(ctx, `SELECT pg_advisory_xact_lock(hashtext('tidemark.prepare'));`+schema); err != nil {
		return 0, err
	}
	var owner ids.Repository
	var b pgx.Batch
	b.Queue(`SELECT tidemark.require_durable($1)`, e.standbys())
	b.Queue(`INSERT INTO tidemark.repository (name) VALUES ($1) ON CONFLICT DO NOTHING`, e.Repository)
	b.Queue(`UPDATE tidemark.nodes SET stopping = false WHERE url = $1`, e.Config.URL) // its last run may have died while stopping
	b.Queue(`SELECT name, (SELECT count(*) FROM tidemark.shards) FROM tidemark.repository`).
		QueryRow(func(row pgx.Row) error { return row.Scan(&owner, &shards) })
	if err := tx.SendBatch(ctx, &b).Close(); err != nil {
		return 0, err
	}
	if owner != e.Repository {
		return 0, fmt.Errorf("%w: it belongs to repository %s, and the bucket to %s; use a database and a bucket that belong together",
			errWrongDatabase, owner, e.Repository)
	}
	return shards, nil
}

func (e *Engine) createShard(ctx context.Context, tx pgx.Tx, id ids.Shard) error {
	if founded, err := e.Founded(ctx, id); err != nil {
		return fmt.Errorf("asking the store about shard %d: %w", id, err)
	} else if founded {
		return fmt.Errorf("%w: shard %d has served before, and this database has nothing of it; "+
			"name the database that has, or load this one from the bucket with `tidemark recover --config FILE`", errWrongDatabase, id)
	}
	_, err := tx.Exec(ctx, fmt.Sprintf(createRows+`; `+protectRows+`; INSERT INTO tidemark.shards (id) VALUES (%d)`, rowsTable(id), rowsTable(id), id))
	return err
}
