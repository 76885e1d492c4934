package plain

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/ids"
)

const (
	batch = 500
	// interval is the pause after a batch that was not full.
	interval = 100 * time.Millisecond
)

// Collect reclaims garbage and drops old tokens until ctx ends.
func (s *Server) Collect(ctx context.Context) {
	var workers sync.WaitGroup
	for _, step := range []func(context.Context) (int, error){s.review, s.review, s.sweep, s.sweep, s.sweep, s.sweep, s.expire} {
		workers.Go(func() {
			for {
				n, err := step(ctx)
				if err != nil && ctx.Err() == nil {
					slog.Warn("collecting", "error", err)
				}
				if (n < batch || err != nil) && !clock.Sleep(ctx, interval) {
					return
				}
			}
		})
	}
	workers.Wait()
}

func (s *Server) review(ctx context.Context) (n int, err error) {
	err = s.db.QueryRow(ctx, `SELECT review($1)`, batch).Scan(&n)
	return n, err
}

// sweep deletes objects, then their rows, and has their parents reviewed.
func (s *Server) sweep(ctx context.Context) (n int, err error) {
	err = pgx.BeginFunc(ctx, s.db, func(tx pgx.Tx) error {
		rows, _ := tx.Query(ctx, `SELECT layer FROM doomed ORDER BY layer LIMIT $1 FOR UPDATE SKIP LOCKED`, batch)
		doomed, err := pgx.CollectRows(rows, pgx.RowTo[uint64])
		if err != nil || len(doomed) == 0 {
			return err
		}
		gone := s.deleteObjects(ctx, doomed)
		n = len(gone)
		_, err = tx.Exec(ctx, `WITH done AS (DELETE FROM doomed WHERE layer = ANY ($1)),
			gone AS (DELETE FROM layers WHERE id = ANY ($1) RETURNING parent)
			INSERT INTO reviews (layer) SELECT DISTINCT parent FROM gone WHERE parent <> 0`, gone)
		return err
	})
	return n, err
}

func (s *Server) deleteObjects(ctx context.Context, doomed []uint64) (gone []uint64) {
	var mu sync.Mutex
	var requests sync.WaitGroup
	for _, bucket := range s.buckets {
		var serials []uint64
		var keys []string
		for _, serial := range doomed {
			if s.bucket(serial) == bucket {
				serials = append(serials, serial)
				keys = append(keys, repository.Key(ids.Layer{Serial: serial}))
			}
		}
		if len(keys) == 0 {
			continue
		}
		requests.Go(func() {
			answers := bucket.Delete(ctx, keys)
			mu.Lock()
			defer mu.Unlock()
			for i, err := range answers {
				if err == nil {
					gone = append(gone, serials[i])
				}
			}
		})
	}
	requests.Wait()
	return gone
}

func (s *Server) expire(ctx context.Context) (int, error) {
	horizon := ids.TokenAt(time.Now().Add(-tokenWindow).UnixMilli(), 0, 0)
	tag, err := s.db.Exec(ctx, `DELETE FROM tokens WHERE token = ANY (ARRAY(SELECT token FROM tokens WHERE token < $1 ORDER BY token LIMIT $2))`,
		[16]byte(horizon), batch)
	return int(tag.RowsAffected()), err
}
