package postgres

import (
	"cmp"
	"errors"
	"time"

	"github.com/tidemark/tidemark/internal/base/ram"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/tables"
)

const mirrorPageBytes = 256 << 10

var errNoMemory = errors.New("the rows do not fit in the node's memory")

// A mirror is a copy in memory of all of a shard's rows, for one epoch. It has exactly the
// acknowledged commits. The shard reads through its cache while the mirror is being loaded, so a new
// leader serves at once. It goes back to that if the mirror does not fit.
type mirror struct {
	rows *tables.Tables

	// shard.mu guards the remaining fields.
	waiting       []*engine.Batch // the commits since the epoch began, until the mirror is whole
	waitingBytes  int64
	whole, closed bool
	counted       int64 // its part of Engine.mirrored
	limit         int64 // of that sum
	limitAt       time.Time
}

// loadMirror ends when the mirror is whole or has been given up.
func (w *writer) loadMirror() {
	err := w.copyRows()
	for whole := false; err == nil && !whole; {
		whole, err = w.catchUp()
	}
	if err != nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.dropMirror(err)
	}
}

func (w *writer) copyRows() error {
	view, err := w.View()
	if err != nil {
		return err
	}
	defer view.Close()
	page := new(engine.Batch)
	applyPage := func() error {
		err := w.mirror.rows.Apply(page)
		page = engine.BatchOf(page.Bytes()[:0])
		w.mu.Lock()
		defer w.mu.Unlock()
		return cmp.Or(err, w.countMirror())
	}
	err = view.Each(func(key, value []byte) error {
		if page.Add(engine.Put, key, value); len(page.Bytes()) < mirrorPageBytes {
			return nil
		}
		return applyPage()
	})
	if err != nil {
		return err
	}
	return applyPage()
}

// catchUp applies the waiting commits or, if there are none, lets reads use the mirror. The view had
// some of those commits already. Repeating them does no harm, because all later ones follow.
func (w *writer) catchUp() (whole bool, _ error) {
	m := &w.mirror
	w.mu.Lock()
	waiting := m.waiting
	m.waiting, m.waitingBytes = nil, 0
	if len(waiting) == 0 && !m.closed {
		m.whole = true
		w.cache = nil
		w.inMemory.Store(m.rows)
	}
	w.mu.Unlock()
	for _, batch := range waiting {
		if err := m.rows.Apply(batch); err != nil {
			return false, err
		}
	}
	return len(waiting) == 0, nil
}

// remember keeps an acknowledged commit's writes. The caller holds mu.
func (w *writer) remember(c *commit) {
	if w.cache != nil {
		w.cache.apply(c.writes)
	}
	m := &w.mirror
	if m.closed {
		return
	}
	_, batch, err := engine.Replay(c.guard, c.entry)
	if err == nil && m.whole {
		err = m.rows.Apply(batch)
	} else if err == nil {
		m.waiting = append(m.waiting, batch)
		m.waitingBytes += int64(len(c.entry))
	}
	if err := cmp.Or(err, w.countMirror()); err != nil {
		w.dropMirror(err)
	}
}

// countMirror returns errNoMemory if the node's mirrors have grown too large. The caller holds mu.
func (w *writer) countMirror() error {
	m := &w.mirror
	if time.Since(m.limitAt) > time.Second {
		m.limitAt = time.Now()
		m.limit = int64(engine.DivideMemory(ram.Room(), w.Config.CacheMiB, w.Config.RowsMiB).Rows) / 100 * engine.FullPercent
	}
	size := m.rows.Bytes() + m.waitingBytes
	all := w.mirrored.Add(size - m.counted)
	m.counted = size
	if all > m.limit {
		return errNoMemory
	}
	return nil
}

// dropMirror frees the mirror, with no reason if the epoch has ended. The caller holds mu.
func (w *writer) dropMirror(reason error) {
	m := &w.mirror
	if m.closed {
		return
	}
	if m.whole {
		w.cache = w.newCache()
		w.inMemory.Store(nil)
	}
	m.rows.Close()
	w.mirrored.Add(-m.counted)
	m.closed, m.counted, m.waiting, m.waitingBytes = true, 0, nil, 0
	if reason != nil && w.ctx.Err() == nil {
		w.Log.Warn("the shard's rows are not kept in memory, so its calls will be slower", "shard", w.id, "error", reason)
	}
}

var _ engine.QuickReader = (*shard)(nil)

// reader returns the mirror if it is whole. A read may fail if the mirror is dropped meanwhile.
func (s *shard) reader() engine.QuickReader {
	if rows := s.inMemory.Load(); rows != nil {
		return rows
	}
	return engine.Quick(cachedReader{s})
}

// These methods implement engine.QuickReader.

func (s *shard) Get(key []byte) ([]byte, bool, error) { return s.reader().Get(key) }

func (s *shard) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	return s.reader().Scan(from, to, visit)
}

func (s *shard) AppendValue(buffer, key []byte) ([]byte, bool, error) {
	return s.reader().AppendValue(buffer, key)
}

func (s *shard) Count(prefix []byte, limit int) (int, error) { return s.reader().Count(prefix, limit) }

func (s *shard) Follow(key []byte, step func(value []byte) []byte) (bool, error) {
	return s.reader().Follow(key, step)
}

// Skim implements engine.Skimmer.
func (s *shard) Skim(from, to []byte, visit func(key, value []byte) bool) error {
	return engine.Skim(s.reader(), from, to, visit)
}

// FollowAll implements engine.Skimmer. Without a copy in memory it leaves out all rows, since each would take a query.
func (s *shard) FollowAll(keys [][]byte, step func(i int, value []byte) []byte) error {
	if copied, ok := s.reader().(engine.Skimmer); ok {
		return copied.FollowAll(keys, step)
	}
	return nil
}

// Prefetch implements engine.Prefetcher.
func (s *shard) Prefetch(keys [][]byte) { engine.Prefetch(s.reader(), keys) }
