package postgres

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/tables"
)

// A transaction takes no more commits once it has this many writes.
const maxWrites = 16384

type write struct {
	op         engine.Op
	key, value string
}

type commit struct {
	guard  engine.Guard
	writes []write
	entry  []byte // for the log
	done   chan error
}

func (c *commit) decode(batch *engine.Batch) error {
	return batch.Each(func(op engine.Op, key, value []byte) error {
		both := string(key) + string(value) // one allocation, which the cache keeps
		c.writes = append(c.writes, write{op, both[:len(key)], both[len(key):]})
		return nil
	})
}

// A writer makes the commits of one epoch, in order. A connection runs one
// transaction at a time, including the wait for the standbys. So the commits
// that queue up during one go together in the next, in one round trip.
type writer struct {
	*shard
	epoch uint64
	token uint64 // distinguishes this epoch from one with the same number in another history
	// coldStart is the shard's, as the transaction that began the epoch saw it.
	coldStart uint64
	begun     engine.Position // of the entry that began the epoch
	logged    int64           // the column total of the last entry
	trimmed   uint64          // the log has no entry before this index

	conn *pgx.Conn
	ctx  context.Context
	stop context.CancelFunc

	mirror mirror
	wake   chan struct{}
	queue  []*commit // guarded by shard.mu

	// warning is what the server last warned of. When the wait for the standbys
	// is cancelled, it reports success with nothing but a warning.
	warning error
}

// harmlessWarners are the functions of PostgreSQL whose warnings say nothing of a commit's fate: the two that
// announce a wraparound, and RAISE in an operator's trigger. Unlike the texts, these are the same in every language.
var harmlessWarners = []string{"GetNewTransactionId", "GetNewMultiXactId", "exec_stmt_raise"}

func (s *shard) newWriter(ctx context.Context) (_ *writer, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	w := &writer{shard: s, token: engine.NewColdStart(), wake: make(chan struct{}, 1)}
	w.conn, err = s.connect(ctx, fmt.Sprint("arbiter of shard ", s.id), func(_ *pgconn.PgConn, n *pgconn.Notice) {
		if n.SeverityUnlocalized == "WARNING" && !slices.Contains(harmlessWarners, n.Routine) {
			w.warning = fmt.Errorf("PostgreSQL warns: %s", n.Message)
		}
	})
	if err != nil {
		return nil, err
	}
	w.warning = nil // a warning at login is not about a commit
	var b pgx.Batch
	b.Queue(`SELECT * FROM tidemark.begin_epoch($1, $2, $3)`, int(s.id), w.token, s.standbys()).
		QueryRow(func(row pgx.Row) error { return row.Scan(&w.epoch, &w.coldStart) })
	w.queueBeginEntry(&b)
	if err := w.transact(ctx, &b); err != nil {
		hangUp(w.conn)
		return nil, err
	}
	w.mirror.rows = tables.New()
	w.ctx, w.stop = context.WithCancel(s.life)
	return w, nil
}

// transact runs the statements as one transaction, and returns nil only if it is durable.
func (w *writer) transact(ctx context.Context, b *pgx.Batch) error {
	if err := w.conn.SendBatch(ctx, b).Close(); hasCode(err, codeStale) {
		return engine.ErrStale
	} else if err != nil {
		return err
	}
	return w.warning
}

func (w *writer) run() {
	defer hangUp(w.conn)
	defer w.retire()
	for w.ctx.Err() == nil {
		commits := w.take()
		if len(commits) == 0 {
			select {
			case <-w.wake:
			case <-w.ctx.Done():
			}
			continue
		}
		err := w.write(commits)
		if err != nil && err != engine.ErrStale {
			w.retire()
		}
		for _, c := range commits {
			c.done <- err
		}
	}
}

// take returns the next commits, as long as each follows from the one before.
func (w *writer) take() []*commit {
	w.mu.Lock()
	defer w.mu.Unlock()
	n := 0
	for writes := 0; n < len(w.queue) && writes < maxWrites && w.queue[n].guard.Seq == w.queue[0].guard.Seq+uint64(n); n++ {
		writes += len(w.queue[n].writes)
	}
	taken := slices.Clone(w.queue[:n])
	w.queue = slices.Delete(w.queue, 0, n)
	return taken
}

// retire ends the epoch on this node.
func (w *writer) retire() {
	w.stop()
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, c := range w.queue {
		c.done <- errNoEpoch
	}
	w.queue = nil
	w.dropMirror(nil)
	if w.shard.writer == w {
		w.shard.writer = nil
		w.cache = nil
		w.announce()
	}
}

func (w *writer) write(commits []*commit) error {
	ctx, cancel := context.WithTimeout(w.ctx, timeout)
	defer cancel()
	guard := commits[0].guard
	var b pgx.Batch
	b.Queue(`SELECT tidemark.advance($1, $2, $3, $4, $5)`, int(w.id), w.token, guard.Seq, len(commits), w.standbys())
	var writes []write
	for _, c := range commits {
		writes = append(writes, c.writes...)
	}
	queueWrites(&b, rowsTable(w.id), writes)
	logged := w.queueEntries(&b, commits)
	trimmed := w.queueTrim(&b)
	if err := w.transact(ctx, &b); err != nil {
		return err
	}
	w.logged, w.trimmed = logged, trimmed
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.shard.writer == w {
		for _, c := range commits {
			w.remember(c)
		}
		w.acknowledged.Seq = guard.Seq + uint64(len(commits))
		w.announce()
	}
	return nil
}

// queueWrites adds the last write to each key, in two statements at most. They
// go in the order of their keys, so that neighbours share their pages.
func queueWrites(b *pgx.Batch, table string, writes []write) {
	slices.SortStableFunc(writes, func(a, b write) int { return strings.Compare(a.key, b.key) })
	var deleted, keys, values [][]byte
	for i, each := range writes {
		switch {
		case i+1 < len(writes) && writes[i+1].key == each.key:
		case each.op == engine.Delete:
			deleted = append(deleted, []byte(each.key))
		default:
			keys = append(keys, []byte(each.key))
			values = append(values, []byte(each.value))
		}
	}
	if len(deleted) > 0 {
		b.Queue(`DELETE FROM `+table+` WHERE key = ANY ($1)`, deleted)
	}
	if len(keys) > 0 {
		b.Queue(`INSERT INTO `+table+` SELECT * FROM unnest($1::bytea[], $2::bytea[])
			ON CONFLICT (key) DO UPDATE SET value = excluded.value`, keys, values)
	}
}
