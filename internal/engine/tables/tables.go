// Package tables keeps a shard's rows in memory, outside Go's heap. The rows stay encoded, in
// sorted pages of 4 KiB, with one tree of pages for each first byte of their keys. So the package
// knows nothing about the catalog, and gives back exactly the bytes that it was given.
//
// [Tables] has the committed rows. A [View] shows them as they were at one moment, and an [Overlay]
// shows them with uncommitted writes on top. docs/internals/tables.md describes the layout.
package tables

import (
	"errors"
	"runtime"
	"sync"

	"github.com/tidemark/tidemark/internal/engine"
)

// ErrClosed is the error of every call on tables or on a view after its Close.
var ErrClosed = errors.New("the shard's rows are closed")

var errEmptyKey = errors.New("corrupt batch: a key is empty")

// Tables are the rows of one shard. They are safe for concurrent use, and implement engine.QuickReader.
//
// Pages are read only under the lock, and callers get copies. The one exception is the step of
// Follow, which runs under the lock. So nobody can reach a page that has been reused or unmapped.
type Tables struct {
	mu     sync.RWMutex
	rows   forest
	closed bool

	// Changing views needs either mu for writing, or mu for reading together with viewsMu.
	viewsMu sync.Mutex
	views   []*View
}

// New returns empty tables. Close returns their memory at once. Without it, Go's collector does so in time.
func New() *Tables {
	pages := new(pool)
	t := &Tables{rows: forest{pool: pages}}
	// Each method ends by unlocking t, so t is reachable for as long as a page is in use.
	runtime.AddCleanup(t, (*pool).release, pages)
	return t
}

// Close frees the rows. It waits for the reads that hold the lock, but not for views or for the
// visits of scans, which fail at their next step.
func (t *Tables) Close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.closed = true
	t.views = nil
	t.rows.pool.release()
	t.rows = forest{pool: t.rows.pool}
}

// Apply makes all of a batch's writes at once or, if it fails, none. To load many rows, give them
// in the order of their keys. That is fastest, and fills every page.
func (t *Tables) Apply(batch *engine.Batch) error {
	err := batch.Each(func(_ engine.Op, key, _ []byte) error {
		if len(key) == 0 {
			return errEmptyKey
		}
		return nil
	})
	if err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.applyLocked(batch)
}

// applyLocked takes a batch that has been checked.
func (t *Tables) applyLocked(batch *engine.Batch) error {
	if t.closed {
		return ErrClosed
	}
	return batch.Each(func(op engine.Op, key, value []byte) error {
		for _, v := range t.views {
			v.save(op, key)
		}
		if op == engine.Put {
			t.rows.put(key, value)
		} else {
			t.rows.delete(key)
		}
		return nil
	})
}

// Get implements engine.Reader.
func (t *Tables) Get(key []byte) ([]byte, bool, error) { return t.AppendValue(nil, key) }

// AppendValue implements engine.QuickReader.
func (t *Tables) AppendValue(buffer, key []byte) ([]byte, bool, error) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if t.closed {
		return buffer, false, ErrClosed
	}
	value, found := t.rows.get(key)
	return append(buffer, value...), found, nil
}

// Count implements engine.QuickReader.
func (t *Tables) Count(prefix []byte, limit int) (int, error) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if t.closed {
		return 0, ErrClosed
	}
	return t.rows.count(prefix, limit), nil
}

// Follow implements engine.QuickReader. All its rows are from one moment.
func (t *Tables) Follow(key []byte, step func(value []byte) []byte) (bool, error) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if t.closed {
		return false, ErrClosed
	}
	for key != nil {
		value, found := t.rows.get(key)
		if !found {
			return false, nil
		}
		key = step(value)
	}
	return true, nil
}

// Rows returns how many rows there are.
func (t *Tables) Rows() int64 {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.rows.rows
}

// Bytes returns the memory that the rows and their open views use. It falls when rows are deleted.
func (t *Tables) Bytes() int64 {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return int64(t.rows.pool.inUse()) * (pageSize + indexBytesPerPage)
}

// Spare returns the memory that deletions have freed. These tables keep it for their new rows.
func (t *Tables) Spare() int64 {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return int64(len(t.rows.pool.free)-t.rows.pool.trimmed) * pageSize
}

// Clone returns separate tables with the same rows. It copies them all, while batches wait.
func (t *Tables) Clone() *Tables {
	t.mu.RLock()
	defer t.mu.RUnlock()
	clone := New()
	clone.closed = t.closed
	var chunk rowList
	for from, more := []byte(nil), true; more; from = chunk.appendSuccessor(from[:0]) {
		more = t.rows.collect(&chunk, span{from: from}, largestChunk)
		for i := range chunk.len() {
			clone.rows.put(chunk.row(i))
		}
	}
	return clone
}
