package postgres

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/ids"
)

// A StoredShard is one shard of a database that no node uses.
type StoredShard struct {
	// Cluster is as in Options.Repository.
	Cluster ids.Repository
	ID      ids.Shard
	// At is zero in a database of row formats up to 10.
	At engine.Position
	// Each visits all its rows, until visit fails.
	Each func(visit func(key, value []byte) error) error
}

// ReadShards visits the shards of a database, as they are at one moment. It writes nothing.
func ReadShards(ctx context.Context, url string, visit func(StoredShard) error) error {
	connecting, cancel := context.WithTimeout(ctx, 4*timeout)
	defer cancel()
	settings, err := pgx.ParseConfig(url)
	if err != nil {
		return err
	}
	settings.ConnectTimeout = timeout // for each host, so that a silent one leaves time for the next
	conn, err := pgx.ConnectConfig(connecting, settings)
	if err != nil {
		return err
	}
	defer hangUp(conn)
	return pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: pgx.RepeatableRead, AccessMode: pgx.ReadOnly}, func(tx pgx.Tx) error {
		var cluster ids.Repository
		var shards int
		err := tx.QueryRow(ctx, `SELECT name, (SELECT count(*) FROM tidemark.shards) FROM tidemark.repository`).Scan(&cluster, &shards)
		if err != nil {
			return err
		}
		for id := range ids.Shard(shards) {
			s := StoredShard{Cluster: cluster, ID: id}
			s.Each = func(visit func(key, value []byte) error) error {
				var key, value []byte
				found, _ := tx.Query(ctx, `SELECT key, value FROM `+rowsTable(id)) // ForEachRow returns the error
				_, err := pgx.ForEachRow(found, []any{&key, &value}, func() error { return visit(key, value) })
				return err
			}
			if s.At, err = endOfLog(ctx, tx, id); err != nil {
				return err
			}
			if err := visit(s); err != nil {
				return err
			}
		}
		return nil
	})
}

func endOfLog(ctx context.Context, tx pgx.Tx, id ids.Shard) (at engine.Position, _ error) {
	var exists bool
	if err := tx.QueryRow(ctx, `SELECT to_regclass($1) IS NOT NULL`, logTable(id)).Scan(&exists); err != nil || !exists {
		return at, err
	}
	err := tx.QueryRow(ctx, `SELECT coalesce(max(term), 0), coalesce(max(index), 0) FROM `+logTable(id)).Scan(&at.Term, &at.Index)
	return at, err
}
