package postgres

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/ids"
)

// A shard's log is a table with one row for each Begin and each commit, which is written in the same
// transaction. Each epoch is a term, and each cold start begins a group. The row at the shipped position
// stays, so that the position can be checked. The column total counts the bytes of all entries so far.
const createLog = `CREATE TABLE %[1]s (index bigint PRIMARY KEY, term bigint NOT NULL, total bigint NOT NULL, data bytea NOT NULL)
	WITH (autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 10000, autovacuum_vacuum_cost_delay = 0.5, vacuum_truncate = off);
	ALTER TABLE %[1]s ALTER data SET STORAGE EXTERNAL;
	INSERT INTO %[1]s VALUES (0, 0, 0, '')`

// selectEntries reads the entry at $1 and those after it, up to $2 or until they have $3 bytes.
// With no entry at $1 it gives only the epoch's token.
const selectEntries = `SELECT g.token, l.index, l.term, l.data FROM tidemark.shards g LEFT JOIN
	(SELECT * FROM %[1]s WHERE index BETWEEN $1 AND $2 AND total - length(data) < (SELECT total FROM %[1]s WHERE index = $1) + $3) l
	ON true WHERE g.id = %[2]d ORDER BY l.index`

const (
	// entriesAtOnce bounds the entries that one statement reads or trims.
	entriesAtOnce = 4096
	// trimEvery is how many shipped entries are worth a statement.
	trimEvery = 32
)

// maxUnshipped is how many bytes of entries a shard keeps at most. Beyond that it leaves a hole (G17).
const maxUnshipped = 1 << 30

func logTable(id ids.Shard) string { return fmt.Sprint("tidemark.log_", id) }

var _ engine.Log = (*shard)(nil)

// ensureLogs makes the logs that are missing, as those of an earlier version's shards are.
func ensureLogs(ctx context.Context, tx pgx.Tx) error {
	rows, _ := tx.Query(ctx, `SELECT id FROM tidemark.shards WHERE to_regclass('tidemark.log_' || id) IS NULL`)
	missing, err := pgx.CollectRows(rows, pgx.RowTo[int]) // this returns the query's error too
	if err != nil {
		return err
	}
	for _, id := range missing {
		if _, err := tx.Exec(ctx, fmt.Sprintf(createLog, logTable(ids.Shard(id)))); err != nil {
			return err
		}
	}
	return nil
}

// queueBeginEntry logs the epoch that the batch has begun.
func (w *writer) queueBeginEntry(b *pgx.Batch) {
	kind := engine.AppendBegin(nil, 0)[:1] // only the database knows the epoch yet
	b.Queue(`SELECT * FROM tidemark.log_epoch($1, $2, $3)`, int(w.id), kind, engine.FirstTerm(1)).
		QueryRow(func(row pgx.Row) error { return row.Scan(&w.begun.Index, &w.begun.Term, &w.logged, &w.trimmed) })
}

// queueEntries logs some commits, and returns what w.logged is once they have succeeded.
func (w *writer) queueEntries(b *pgx.Batch, commits []*commit) (logged int64) {
	logged = w.logged
	indexes, totals, data := make([]int64, len(commits)), make([]int64, len(commits)), make([][]byte, len(commits))
	for i, c := range commits {
		logged += int64(len(c.entry))
		indexes[i], totals[i], data[i] = int64(w.begun.Index+c.guard.Seq+1), logged, c.entry
	}
	b.Queue(`INSERT INTO `+logTable(w.id)+` (term, index, total, data) SELECT $1, * FROM unnest($2::bigint[], $3::bigint[], $4::bytea[])`,
		w.begun.Term, indexes, totals, data)
	if step := w.logLimit / 64; logged/step != w.logged/step {
		b.Queue(fmt.Sprintf(`DELETE FROM %[1]s WHERE index < (SELECT index FROM %[1]s WHERE total >= $1 ORDER BY index LIMIT 1)`, logTable(w.id)),
			logged-w.logLimit)
	}
	return logged
}

// queueTrim drops shipped entries, and returns what w.trimmed is once that has succeeded.
func (w *writer) queueTrim(b *pgx.Batch) (trimmed uint64) {
	w.mu.RLock()
	shipped := min(w.shipped, w.committed().Index)
	w.mu.RUnlock()
	if shipped < w.trimmed+trimEvery {
		return w.trimmed
	}
	// The lower bound spares the statement the dead rows that vacuum has yet to remove.
	trimmed = min(shipped, w.trimmed+entriesAtOnce)
	b.Queue(`DELETE FROM `+logTable(w.id)+` WHERE index >= $1 AND index < $2`, w.trimmed, trimmed)
	return trimmed
}

// Term implements engine.Log.
func (s *shard) Term() uint64 { return s.Committed().Term }

// Committed implements engine.Log.
func (s *shard) Committed() engine.Position {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.committed()
}

// committed is Committed for a caller that has locked mu.
func (s *shard) committed() engine.Position {
	return engine.Position{Term: s.lastBegun.Term, Index: s.lastBegun.Index + s.acknowledged.Seq}
}

// MarkShipped implements engine.Log. The next commits drop the entries.
func (s *shard) MarkShipped(at engine.Position) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shipped = max(s.shipped, at.Index)
}

// Entries implements engine.Log. It returns only what has been acknowledged to this node, since a
// failover can undo whatever else the database shows.
func (s *shard) Entries(after engine.Position, maxBytes int) ([]engine.Entry, engine.Members, error) {
	s.mu.RLock()
	committed, token := s.committed(), s.lastToken
	s.mu.RUnlock()
	if after.Index > committed.Index {
		return nil, engine.Members{}, engine.ErrNotInLog
	}
	entries, err := s.readEntries(after.Index, min(committed.Index, after.Index+entriesAtOnce), max(maxBytes, 1), token)
	switch {
	case err != nil:
		return nil, engine.Members{}, err
	case len(entries) == 0:
		return nil, engine.Members{}, engine.ErrHole
	case entries[0].At != after:
		return nil, engine.Members{}, engine.ErrNotInLog
	case len(entries) == 1 && after != committed:
		return nil, engine.Members{}, errLostCommits
	}
	return entries[1:], engine.Members{}, nil
}

func (s *shard) readEntries(from, to uint64, maxBytes int, token uint64) (entries []engine.Entry, _ error) {
	ctx, cancel := context.WithTimeout(s.life, timeout)
	defer cancel()
	var seen uint64
	var index, term *uint64
	var data []byte
	rows, _ := s.pool.Query(ctx, fmt.Sprintf(selectEntries, logTable(s.id), s.id), from, to, maxBytes)
	_, err := pgx.ForEachRow(rows, []any{&seen, &index, &term, &data}, func() error { // this returns the query's error too
		if seen != token {
			return errOtherEpoch
		}
		if index != nil {
			entries = append(entries, engine.Entry{At: engine.Position{Term: *term, Index: *index}, Data: data})
		}
		return nil
	})
	return entries, err
}

// A view is a transaction that only reads. It has a connection of its own, because it can last for minutes.
type view struct {
	*shard
	conn  *pgx.Conn
	point engine.Point
}

// View implements engine.Log.
func (s *shard) View() (engine.View, error) {
	ctx, cancel := context.WithTimeout(s.life, timeout)
	defer cancel()
	s.mu.RLock()
	begun, acknowledged := s.lastBegun, s.acknowledged
	s.mu.RUnlock()
	conn, err := s.connect(ctx, fmt.Sprint("view of shard ", s.id), nil)
	if err != nil {
		return nil, err
	}
	var b pgx.Batch
	b.Queue(`BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY`)
	// A base's view idles while a part is uploaded, and the base would begin again if the database ended it.
	b.Queue(`SET LOCAL idle_in_transaction_session_timeout = '15min'`)
	var empty page
	err = s.fetch(conn, &b, &empty)
	switch {
	case err != nil:
	case empty.guard.Epoch != acknowledged.Epoch:
		err = errOtherEpoch
	case empty.guard.Seq < acknowledged.Seq:
		err = errLostCommits
	default:
		at := engine.Position{Term: begun.Term, Index: begun.Index + empty.guard.Seq}
		return &view{shard: s, conn: conn, point: engine.Point{At: at, Guard: empty.guard}}, nil
	}
	hangUp(conn)
	return nil, err
}

func (v *view) Point() engine.Point { return v.point }

func (v *view) Each(visit func(key, value []byte) error) error {
	for from := ""; from != beyond; {
		p := page{from: from, to: beyond, limit: largestPage}
		if err := v.fetch(v.conn, new(pgx.Batch), &p); err != nil {
			return err
		}
		for _, r := range p.rows {
			if err := visit([]byte(r.key), []byte(r.value)); err != nil {
				return err
			}
		}
		from = p.end()
	}
	return nil
}

func (v *view) Close() error {
	hangUp(v.conn)
	return nil
}
