package postgres

import (
	"context"
	"errors"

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
// It reads the server that chooseServer picks, and returns why each host was passed over that could not be asked.
func ReadShards(ctx context.Context, url string, visit func(StoredShard) error) (unasked []error, _ error) {
	settings, err := pgx.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	servers, unasked := askServers(ctx, settings)
	if len(servers) == 0 {
		return nil, errors.Join(unasked...)
	}
	chosen, err := chooseServer(servers)
	if err != nil {
		return nil, err
	}
	return unasked, readServer(ctx, chosen.settings, func(_ pgx.Tx, shards []StoredShard) error {
		for _, s := range shards {
			if err := visit(s); err != nil {
				return err
			}
		}
		return nil
	})
}

// readServer lists the shards of one host. Their rows can be read until use returns.
func readServer(ctx context.Context, settings *pgx.ConnConfig, use func(pgx.Tx, []StoredShard) error) error {
	conn, err := pgx.ConnectConfig(ctx, settings)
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
		var stored []StoredShard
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
			stored = append(stored, s)
		}
		return use(tx, stored)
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
