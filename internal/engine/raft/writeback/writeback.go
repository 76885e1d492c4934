// Package writeback keeps a Pebble database's latest writes in memory, and
// spills them in one sorted batch. Most of a catalog's rows live for seconds, and
// most reads are of those. Here they cost a fraction of what they do in Pebble's
// memtable, and a row that is deleted in time never reaches a file
// (journal/write-back.md).
package writeback

import (
	"bytes"
	"errors"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/tidwall/btree"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/raft/breaker"
)

// A DB is a Pebble database with its buffers. What is on disk is always the
// outcome of some prefix of its writes. No key may be empty.
type DB struct {
	disk    *pebble.DB
	limit   int
	pacer   *Pacer
	breaker *breaker.Breaker

	writing sync.Mutex    // held to write, and to start a spill
	spilled chan struct{} // closed when the last spill is durable
	began   time.Time     // when the active buffer was started
	hints   [256]btree.PathHint

	mu             sync.RWMutex
	active, frozen *buffer
	// highest bounds each table's keys in the frozen buffer and on disk. Most
	// tables grow at their end, so most new keys are beyond it.
	highest [256][]byte
}

// New takes over the writing of a database. It spills a buffer of limit bytes,
// and trips the breaker if that fails.
func New(disk *pebble.DB, limit int, pacer *Pacer, f *breaker.Breaker) (*DB, error) {
	db := &DB{disk: disk, limit: limit, pacer: pacer, breaker: f, spilled: make(chan struct{}), active: newBuffer(), frozen: newBuffer()}
	close(db.spilled)
	iter, err := disk.NewIter(nil)
	if err != nil {
		return nil, err
	}
	for iter.Last(); iter.Valid(); iter.SeekLT([]byte{iter.Key()[0]}) {
		db.highest[iter.Key()[0]] = bytes.Clone(iter.Key())
	}
	return db, iter.Close()
}

// beyond reports whether a key can only be in the active buffer.
func (db *DB) beyond(key []byte) bool { return bytes.Compare(key, db.highest[key[0]]) > 0 }

// Write applies batches as one. It waits only if both buffers are full.
func (db *DB) Write(batches ...*engine.Batch) error {
	db.writing.Lock()
	defer db.writing.Unlock()
	if db.active.size() >= db.limit {
		db.pacer.hurry.Store(true) // in case the last spill is still going
		if err := db.startSpill(); err != nil {
			return err
		}
	}
	db.mu.Lock()
	defer db.mu.Unlock()
	for _, batch := range batches {
		err := batch.Each(func(op engine.Op, key, value []byte) error {
			if op == engine.Delete && db.beyond(key) {
				db.active.forget(key)
			} else {
				db.active.set(write{key: key, value: value, deleted: op == engine.Delete}, &db.hints[key[0]])
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Flush makes every write so far durable. It does not hold up later ones,
// unless they fill a buffer.
func (db *DB) Flush() error {
	earlier := db.lastSpill()
	err := db.wait(earlier)
	db.writing.Lock()
	if err == nil && db.spilled == earlier { // otherwise a Write has already begun the spill that is needed
		err = db.startSpill()
	}
	spilled := db.spilled
	db.writing.Unlock()
	if err != nil {
		return err
	}
	return db.wait(spilled)
}

// Close drops the writes that were never spilled. Nothing else may be using the DB.
func (db *DB) Close() error {
	db.pacer.hurry.Store(true)
	<-db.lastSpill()
	return db.disk.Close()
}

func (db *DB) lastSpill() <-chan struct{} {
	db.writing.Lock()
	defer db.writing.Unlock()
	return db.spilled
}

func (db *DB) wait(spilled <-chan struct{}) error {
	select {
	case <-spilled:
	case <-db.breaker.Tripped():
	}
	return db.breaker.Err()
}

func (db *DB) startSpill() error {
	if err := db.wait(db.spilled); err != nil || db.active.entries == 0 {
		return err
	}
	db.mu.Lock()
	defer db.mu.Unlock()
	frozen := db.active
	spilled := make(chan struct{})
	db.active = newBuffer()
	db.frozen = frozen
	db.spilled = spilled
	for i, t := range frozen.tables {
		if t != nil {
			if last, found := t.Max(); found && db.beyond(frozen.arena.read(last).key) {
				db.highest[i] = bytes.Clone(frozen.arena.read(last).key)
			}
		}
	}
	filledIn := time.Since(db.began)
	db.began = time.Now()
	go func() {
		defer db.breaker.Catch()
		db.pacer.hurry.Store(filledIn < hurryWithin || db.disk.Metrics().Levels[0].Sublevels >= hurrySublevels)
		if err := db.spill(frozen); err != nil {
			db.breaker.Trip(err)
		}
		close(spilled)
	}()
	return nil
}

func (db *DB) spill(frozen *buffer) error {
	batch := db.disk.NewBatchWithSize(frozen.size() / 2)
	defer batch.Close()
	if err := db.fill(batch, frozen); err != nil {
		return err
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	db.mu.Lock()
	db.frozen = newBuffer()
	db.mu.Unlock()
	flushed, err := db.disk.AsyncFlush()
	if err != nil {
		return err
	}
	return db.wait(flushed)
}

// fill copies a frozen buffer into a batch. It leaves out the deletions of rows that were never on
// disk, but checks that only for rows that were also put in this buffer. Any other row is almost
// surely on disk, and finding it there would cost every replica a cold read.
func (db *DB) fill(batch *pebble.Batch, frozen *buffer) error {
	disk, err := db.disk.NewIter(nil)
	if err != nil {
		return err
	}
	var next []byte // the first key on disk at or after the last deletion
	pace := db.pacer.job()
	for c := frozen.cursor(span{}); c.write() != nil && err == nil; c.next++ {
		if c.next == 0 {
			pace()
		}
		w := c.write()
		if !w.deleted {
			err = batch.Set(w.key, w.value, nil)
			continue
		}
		if !w.undoesPut {
			err = batch.Delete(w.key, nil)
			continue
		}
		if bytes.Compare(next, w.key) < 0 && disk.SeekGE(w.key) {
			next = disk.Key()
		} else if !disk.Valid() {
			next = nil
		}
		err = disk.Error()
		if bytes.Equal(next, w.key) {
			err = batch.Delete(w.key, nil)
		}
	}
	return errors.Join(err, disk.Close())
}
