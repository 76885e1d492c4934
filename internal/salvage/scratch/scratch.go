// Package scratch keeps ordered rows on disk for as long as one process needs them. Nothing in it survives a crash.
package scratch

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/tidemark/tidemark/internal/engine"
)

// These bound the memory, whatever the tables have.
const (
	cacheSize    = 128 << 20
	memTableSize = 32 << 20
)

// A Space has any number of tables. It is safe for concurrent use, but a table is not.
type Space struct {
	db     *pebble.DB
	tables atomic.Uint32
}

// Open makes a space in an empty directory. While its disk fails, writes wait, and stalled is told why.
func Open(dir string, stalled func(error)) (*Space, error) {
	const retryEvery = 5 * time.Second
	opts := &pebble.Options{
		DisableWAL: true, ErrorIfExists: true, CacheSize: cacheSize, MemTableSize: memTableSize, Logger: quiet{},
		L0StopWritesThreshold:      48,
		CompactionConcurrencyRange: func() (int, int) { return 1, 4 },
		EventListener: &pebble.EventListener{BackgroundError: func(err error) {
			if !errors.Is(err, pebble.ErrCancelledCompaction) {
				stalled(err)
				time.Sleep(retryEvery) // Pebble would try again at once.
			}
		}},
	}
	opts.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	db, err := pebble.Open(dir, opts)
	if err != nil {
		return nil, err
	}
	return &Space{db: db}, nil
}

// Close leaves the directory for the caller to delete.
func (s *Space) Close() error { return s.db.Close() }

type quiet struct{}

func (quiet) Infof(string, ...any)              {}
func (quiet) Errorf(string, ...any)             {}
func (quiet) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }

// A Table implements schema.Rows. Once a write has failed, so does every read.
type Table struct {
	db     *pebble.DB
	number uint32
	failed error
}

// NewTable returns an empty table.
func (s *Space) NewTable() *Table { return &Table{db: s.db, number: s.tables.Add(1)} }

func (t *Table) key(key []byte) []byte {
	return slices.Concat(binary.BigEndian.AppendUint32(nil, t.number), key)
}

func (t *Table) end() []byte { return binary.BigEndian.AppendUint32(nil, t.number+1) }

func (t *Table) note(err error) {
	if t.failed == nil {
		t.failed = err
	}
}

// Put stores a row.
func (t *Table) Put(key, value []byte) { t.note(t.db.Set(t.key(key), value, pebble.NoSync)) }

// Delete removes a row, if it exists.
func (t *Table) Delete(key []byte) { t.note(t.db.Delete(t.key(key), pebble.NoSync)) }

// Clear removes all rows.
func (t *Table) Clear() { t.note(t.db.DeleteRange(t.key(nil), t.end(), pebble.NoSync)) }

// Uncommitted is always false, because every write takes effect at once.
func (t *Table) Uncommitted(_, _ []byte) bool { return false }

// Apply makes those of a batch's writes whose keys are wanted. Nil wants all.
func (t *Table) Apply(writes *engine.Batch, wanted func(key []byte) bool) error {
	batch := t.db.NewBatch()
	defer batch.Close()
	stored := t.key(nil)
	prefixSize := len(stored)
	err := writes.Each(func(op engine.Op, key, value []byte) error {
		if wanted != nil && !wanted(key) {
			return nil
		}
		stored = append(stored[:prefixSize], key...)
		if op == engine.Delete {
			return batch.Delete(stored, nil)
		}
		return batch.Set(stored, value, nil)
	})
	if err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

// Get implements engine.Reader.
func (t *Table) Get(key []byte) ([]byte, bool, error) {
	value, closer, err := t.db.Get(t.key(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, t.failed
	}
	if err != nil {
		return nil, false, err
	}
	defer closer.Close()
	return bytes.Clone(value), true, t.failed
}

// Scan implements engine.Reader.
func (t *Table) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	if bytes.Compare(from, to) >= 0 {
		return t.failed
	}
	return t.scan(t.key(from), t.key(to), visit)
}

// Each visits all rows in the order of their keys, until visit fails.
func (t *Table) Each(visit func(key, value []byte) error) error {
	var failure error
	err := t.scan(t.key(nil), t.end(), func(key, value []byte) bool {
		failure = visit(key, value)
		return failure == nil
	})
	return errors.Join(err, failure)
}

func (t *Table) scan(from, to []byte, visit func(key, value []byte) bool) error {
	rows, err := t.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		return err
	}
	prefixSize := len(t.key(nil))
	for found := rows.First(); found; found = rows.Next() {
		more := visit(rows.Key()[prefixSize:], rows.Value())
		if !more {
			break
		}
	}
	return errors.Join(rows.Close(), t.failed)
}
