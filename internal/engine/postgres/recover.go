package postgres

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/ids"
)

// loadsAtOnce is how many shards are loaded side by side, each on a connection of its own.
const loadsAtOnce = 8

// ErrStillShipping means that a cluster with another database is using the bucket.
var ErrStillShipping = errors.New("it has just written to the bucket, so a cluster with another database is running; turn that cluster off, or name its database")

var errOtherRecovery = errors.New("another recovery is loading this database; wait for it")

// A Recovery loads into the database the shards of which it has less than the bucket (G18).
//
// It loads them all into tables of their own, then claims their heads, and only then puts the tables
// in place. So a damaged log changes nothing. One that was interrupted is simply run again.
type Recovery struct {
	// Archives are the logs of all the repository's shards.
	Archives []bucketlog.Archive
	// Current reports whether some rows are of the history that has written a head. A row that get does not find is nil.
	Current func(head bucketlog.Head, get func(key []byte) []byte) bool
	// Ask makes every running leader write a head within Wait (G3).
	Ask  func(context.Context) error
	Wait time.Duration
	// Progress is told of each step of each shard, from any goroutine.
	Progress func(shard ids.Shard, step string)
}

// A lostShard is one that a recovery loads.
type lostShard struct {
	bucketlog.Archive
	head    bucketlog.Head
	version string
	guard   engine.Guard
}

func loadingTable(id ids.Shard) string { return fmt.Sprint("tidemark.loading_", id) }

// Close is for an engine that is never Run.
func (e *Engine) Close() { e.pool.Close() }

// Lost returns the shards that a recovery would load. It changes nothing.
func (e *Engine) Lost(ctx context.Context, r Recovery) (shards []ids.Shard, _ error) {
	if err := e.findPrimary(ctx); err != nil {
		return nil, err
	}
	lost, err := e.findLost(ctx, r)
	for _, s := range lost {
		shards = append(shards, s.Shard)
	}
	return shards, err
}

func (e *Engine) findLost(ctx context.Context, r Recovery) (lost []*lostShard, _ error) {
	for _, archive := range r.Archives {
		head, version, err := archive.ReadHead(ctx)
		if err != nil {
			return nil, fmt.Errorf("shard %d: %w", archive.Shard, err)
		}
		current, err := e.isCurrent(ctx, r, head, rowsTable(archive.Shard))
		if err == nil && current {
			current, err = e.isInGroup(ctx, archive.Shard, head.Group)
		}
		if err != nil {
			return nil, fmt.Errorf("asking PostgreSQL about shard %d: %w", archive.Shard, err)
		}
		if !current {
			lost = append(lost, &lostShard{Archive: archive, head: head, version: version})
		}
	}
	return lost, nil
}

func (e *Engine) isCurrent(ctx context.Context, r Recovery, head bucketlog.Head, table string) (current bool, failure error) {
	var exists bool
	if err := e.pool.QueryRow(ctx, `SELECT to_regclass($1) IS NOT NULL`, table).Scan(&exists); err != nil || !exists {
		return false, err
	}
	current = r.Current(head, func(key []byte) (value []byte) {
		err := e.pool.QueryRow(ctx, `SELECT (SELECT value FROM `+table+` WHERE key = $1)`, key).Scan(&value)
		failure = errors.Join(failure, err)
		return value
	})
	return current, failure
}

// isInGroup reports whether the database's log has reached a group. If not, a recovery has claimed the head, and
// has then stopped or loaded another database. This one can never ship again, although it may have every commit.
func (e *Engine) isInGroup(ctx context.Context, id ids.Shard, group uint64) (bool, error) {
	var term uint64
	err := e.pool.QueryRow(ctx, `SELECT coalesce(max(term), 0) FROM `+logTable(id)).Scan(&term)
	return engine.Group(term) >= group, err
}

// Recover carries out a recovery. Nodes may be running on the database meanwhile.
func (e *Engine) Recover(ctx context.Context, r Recovery) error {
	if err := e.findPrimary(ctx); err != nil {
		return err
	}
	conn, err := e.connect(ctx, "recovery", nil)
	if err != nil {
		return err
	}
	defer hangUp(conn)
	var alone bool
	if err := conn.QueryRow(ctx, `SELECT pg_try_advisory_lock(hashtext('tidemark.recover'))`).Scan(&alone); err != nil {
		return err
	}
	if !alone {
		return errOtherRecovery
	}
	err = pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		_, err := e.prepareSchema(ctx, tx)
		return err
	})
	if err != nil {
		return err
	}
	lost, err := e.findLost(ctx, r)
	if err != nil || len(lost) == 0 {
		return err
	}
	if err := e.loadAll(ctx, r, lost); err != nil {
		return fmt.Errorf("%w; nothing was changed", err)
	}
	for _, s := range lost {
		if err := e.claimAndInstall(ctx, conn, s); err != nil {
			return fmt.Errorf("shard %d: %w; run the command again, which skips the shards that it has recovered", s.Shard, err)
		}
		r.Progress(s.Shard, "recovered from the bucket")
	}
	return nil
}

// loadAll returns nil once the shards are loaded, and no leader has objected.
func (e *Engine) loadAll(ctx context.Context, r Recovery, lost []*lostShard) error {
	loads, loading := errgroup.WithContext(ctx)
	loads.SetLimit(loadsAtOnce)
	for _, s := range lost {
		loads.Go(func() error {
			r.Progress(s.Shard, "loading from the bucket")
			err := e.load(loading, r, s)
			if errors.Is(err, bucketlog.ErrMissing) { // Its leader may have trimmed the object.
				if changed := s.checkUnchanged(loading); changed != nil {
					return changed
				}
			}
			if err != nil {
				return fmt.Errorf("shard %d: %w", s.Shard, err)
			}
			return nil
		})
	}
	if err := loads.Wait(); err != nil {
		return err
	}
	if err := r.Ask(ctx); err != nil {
		return fmt.Errorf("asking whether a cluster uses the bucket: %w", err)
	}
	clock.Sleep(ctx, r.Wait)
	for _, s := range lost {
		if err := s.checkUnchanged(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (s *lostShard) checkUnchanged(ctx context.Context) error {
	_, version, err := s.ReadHead(ctx)
	if err == nil && version != s.version {
		err = ErrStillShipping
	}
	if err != nil {
		return fmt.Errorf("shard %d: %w", s.Shard, err)
	}
	return nil
}

func (e *Engine) load(ctx context.Context, r Recovery, s *lostShard) error {
	base, found := s.head.Base()
	if !found {
		return bucketlog.ErrNoBase
	}
	conn, err := e.connect(ctx, fmt.Sprint("recovery of shard ", s.Shard), nil)
	if err != nil {
		return err
	}
	defer hangUp(conn)
	table := loadingTable(s.Shard)
	if _, err := conn.Exec(ctx, fmt.Sprintf(`DROP TABLE IF EXISTS %s; `+createRows, table, table)); err != nil {
		return err
	}
	point, err := s.LoadBase(ctx, base, func(batch *engine.Batch) error { return copyRows(ctx, conn, s.Shard, batch) })
	if err != nil {
		return err
	}
	var pending commit
	flush := func() error {
		var b pgx.Batch
		queueWrites(&b, table, pending.writes)
		pending.writes = nil
		return conn.SendBatch(ctx, &b).Close()
	}
	point, err = s.Replay(ctx, s.head, point, func(batch *engine.Batch) error {
		if err := pending.decode(batch); err != nil || len(pending.writes) < maxWrites {
			return err
		}
		return flush()
	})
	if err != nil {
		return err
	}
	s.guard = point.Guard
	if err := flush(); err != nil {
		return err
	}
	current, err := e.isCurrent(ctx, r, s.head, table)
	if err == nil && !current {
		cause := fmt.Errorf("%w: its log does not lead to the commit that its record names", bucketlog.ErrCorrupt)
		return &bucketlog.DamageError{Key: s.Bucket.Key(bucketlog.HeadName), Cause: cause}
	}
	return err
}

func copyRows(ctx context.Context, conn *pgx.Conn, id ids.Shard, batch *engine.Batch) error {
	var rows [][]any
	err := batch.Each(func(_ engine.Op, key, value []byte) error {
		rows = append(rows, []any{key, value})
		return nil
	})
	if err != nil {
		return err
	}
	_, err = conn.CopyFrom(ctx, strings.Split(loadingTable(id), "."), []string{"key", "value"}, pgx.CopyFromRows(rows))
	return err
}

// claimAndInstall begins a new group in the head, which fences the old one, and replaces the database's shard by the loaded one.
//
// The claim adds no entry. A restart gives the old database a new group too, and its log could then have another entry at the same position.
func (e *Engine) claimAndInstall(ctx context.Context, conn *pgx.Conn, s *lostShard) error {
	claim := s.head.With(bucketlog.Claim{Group: s.head.Group + 1 + engine.RecoverySkip, End: s.head.End, Members: s.head.Members})
	if err := s.ReplaceHead(ctx, claim, s.version); err != nil {
		return fmt.Errorf("claiming its log: %w", err)
	}
	id, rows, log := s.Shard, rowsTable(s.Shard), logTable(s.Shard)
	return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		for _, statement := range []string{
			fmt.Sprintf(`SELECT tidemark.require_durable(%d)`, e.standbys()),
			// This ends the epoch of any node that leads the old rows, and makes the next one a cold start.
			fmt.Sprintf(`INSERT INTO tidemark.shards (id, epoch, seq) VALUES (%d, %d, %d)
				ON CONFLICT (id) DO UPDATE SET epoch = excluded.epoch, seq = excluded.seq, token = 0, home = NULL`, id, s.guard.Epoch, s.guard.Seq),
			fmt.Sprintf(`DELETE FROM tidemark.logged WHERE id = %d`, id),
			fmt.Sprintf(`DROP TABLE IF EXISTS %s, %s`, rows, log),
			fmt.Sprintf(`ALTER TABLE %s RENAME TO rows_%d`, loadingTable(id), id),
			fmt.Sprintf(protectRows, rows),
			fmt.Sprintf(createLog, log),
			fmt.Sprintf(`UPDATE %s SET index = %d, term = %d`, log, claim.End.Index, claim.End.Term),
			fmt.Sprintf(`INSERT INTO %s VALUES (%d, %d, 0, '')`, log, claim.End.Index+1, engine.FirstTerm(claim.Group)),
		} {
			if _, err := tx.Exec(ctx, statement); err != nil {
				return err
			}
		}
		return nil
	})
}
