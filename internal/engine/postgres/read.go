package postgres

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/engine"
)

// selectPage reads the guard and some rows from one snapshot. With no rows it
// gives the guard and nulls.
const selectPage = `SELECT g.epoch, g.seq, g.token, r.key, r.value FROM tidemark.shards g LEFT JOIN
	(SELECT * FROM %s WHERE key >= $1 AND key < $2 ORDER BY key LIMIT $3) r ON true WHERE g.id = %d ORDER BY r.key`

const (
	// beyond sorts after every key.
	beyond = "\xff"
	// Most scans stop at their first row, and the rest want hundreds.
	firstPage, pageGrowth, largestPage = 4, 16, 1024
)

var errLostCommits = errors.New("PostgreSQL has lost commits that it acknowledged")

type row struct{ key, value string }

// A page is the first rows of a range.
type page struct {
	from, to string
	limit    int

	rows  []row
	guard engine.Guard
	token uint64
}

// end returns the key up to which the page has every row.
func (p *page) end() string {
	if len(p.rows) < p.limit {
		return p.to
	}
	return successor(p.rows[len(p.rows)-1].key)
}

func successor(key string) string { return key + "\x00" }

func (p *page) decode(rows pgx.Rows) error {
	var key, value []byte
	_, err := pgx.ForEachRow(rows, []any{&p.guard.Epoch, &p.guard.Seq, &p.token, &key, &value}, func() error {
		if key != nil {
			both := string(key) + string(value)
			p.rows = append(p.rows, row{both[:len(key)], both[len(key):]})
		}
		return nil
	})
	return err
}

// A cachedReader reads the rows of a shard that has no mirror.
type cachedReader struct{ s *shard }

// Get implements engine.Reader. It asks for the first row at or after the key, so that after a miss
// the cache knows the whole gap between two keys to be empty.
func (r cachedReader) Get(key []byte) ([]byte, bool, error) {
	s := r.s
	s.mu.RLock()
	value, found, known := s.cache.get(string(key))
	s.mu.RUnlock()
	if !known {
		p := page{from: string(key), to: beyond, limit: 1}
		if err := s.fetchFirst(s.pool, new(pgx.Batch), &p); err != nil {
			return nil, false, err
		}
		found = len(p.rows) > 0 && p.rows[0].key == p.from
		if found {
			value = p.rows[0].value
		}
	}
	if !found {
		return nil, false, nil
	}
	return []byte(value), true, nil
}

// Scan implements engine.Reader.
func (r cachedReader) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	s := r.s
	if string(from) >= string(to) {
		return nil
	}
	var buffer []byte
	each := func(r row) bool {
		buffer = append(append(buffer[:0], r.key...), r.value...)
		return r.key < string(to) && visit(buffer[:len(r.key):len(r.key)], buffer[len(r.key):])
	}
	s.mu.Lock()
	cached := s.cache.scan(string(from), string(to))
	s.mu.Unlock()
	if cached == nil {
		return s.scanDatabase(string(from), string(to), each)
	}
	cached(each)
	return nil
}

// scanDatabase reads ever larger pages from one snapshot. Only the first goes
// into the cache, so that a full mark does not push everything else out.
func (s *shard) scanDatabase(from, to string, each func(row) bool) error {
	ctx, cancel := context.WithTimeout(s.life, timeout)
	defer cancel()
	conn, err := s.pool.Acquire(ctx)
	if err != nil {
		return err
	}
	defer func() { go endScan(conn) }()
	var b pgx.Batch
	b.Queue(`BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY`)
	p := page{from: from, to: beyond, limit: firstPage}
	for err = s.fetchFirst(conn, &b, &p); err == nil; err = s.fetch(conn, new(pgx.Batch), &p) {
		for _, r := range p.rows {
			if !each(r) {
				return nil
			}
		}
		if p.end() >= to {
			return nil
		}
		p = page{from: p.end(), to: to, limit: min(p.limit*pageGrowth, largestPage)}
	}
	return err
}

func endScan(conn *pgxpool.Conn) {
	defer conn.Release()
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	_, _ = conn.Exec(ctx, `ROLLBACK`) // if it fails, the pool drops the connection
}

type sender interface {
	SendBatch(context.Context, *pgx.Batch) pgx.BatchResults
}

// fetch fills a page, in one round trip with what the batch already has.
func (s *shard) fetch(db sender, b *pgx.Batch, p *page) error {
	ctx, cancel := context.WithTimeout(s.life, timeout)
	defer cancel()
	b.Queue(s.page, []byte(p.from), []byte(p.to), p.limit).Query(p.decode)
	if err := db.SendBatch(ctx, b).Close(); err != nil {
		return err
	}
	return s.await(ctx, p.guard, p.token)
}

// fetchFirst fills a page from a new snapshot, and caches it unless a commit has been acknowledged
// since that snapshot.
func (s *shard) fetchFirst(db sender, b *pgx.Batch, p *page) error {
	s.mu.RLock()
	before := s.acknowledged
	s.mu.RUnlock()
	if err := s.fetch(db, b, p); err != nil {
		return err
	}
	if p.guard.Epoch == before.Epoch && p.guard.Seq < before.Seq {
		return errLostCommits
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.cache != nil && p.guard == s.acknowledged {
		s.cache.fill(p.from, p.end(), p.rows)
	}
	return nil
}
