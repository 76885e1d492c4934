package rows

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/raft/breaker"
	"github.com/tidemark/tidemark/internal/engine/tables"
)

// These are the files of a database.
const (
	checkpointFile = "checkpoint"
	nextFile       = "checkpoint.next" // while it is being written
	coldDir        = "cold"
)

// erased is the value of a hot row that has been deleted, and must hide any cold row with its key.
const erased = "\xff\xff\xff\xff"

// A database is the rows of one directory. A rebuild replaces it as a whole.
type database struct {
	owner *Rows
	hot   *tables.Tables
	cold  atomic.Pointer[coldRows] // or nil
	saved atomic.Pointer[summary]  // of the checkpoint

	mayBeCold [256]bool // by table
	// marking is set once deletions in those tables leave the value erased. Only then may rows move.
	// Both the owner's mu and its saving are held to set it.
	marking bool

	// The cold rows' users are counted, because Pebble must not be closed under them. A read-write
	// lock would deadlock a Get inside a Scan against a close.
	users   atomic.Int64
	closing atomic.Bool
}

func (r *Rows) newDatabase(hot *tables.Tables, saved summary) *database {
	db := &database{owner: r, hot: hot}
	db.saved.Store(&saved)
	for _, table := range []byte(r.opts.Ended.Tables) {
		db.mayBeCold[table] = true
	}
	return db
}

// load reads the database in currentDir, which is empty if it has no checkpoint.
func (r *Rows) load() (*database, error) {
	if err := errors.Join(dirs.Make(r.path(currentDir)), r.remove(currentDir, nextFile)); err != nil {
		return nil, err
	}
	// The last run may have ended before its checkpoint's name was durable, and the log is about to rely on it.
	if err := errors.Join(dirs.Sync(r.path(currentDir)), dirs.Sync(r.opts.Dir)); err != nil {
		return nil, err
	}
	var found summary
	file, err := openCheckpoint(r.path(currentDir, checkpointFile))
	if err == nil {
		defer file.close()
		found = file.summary
	} else if !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	if db, err := r.unpark(found); db != nil || err != nil {
		return db, err
	}
	db := r.newDatabase(tables.New(), found)
	if file == nil {
		return db, db.openCold(found)
	}
	if err := db.loadFrom(file); err != nil {
		return nil, errors.Join(err, db.close())
	}
	return db, nil
}

func (db *database) loadFrom(file *checkpointReader) error {
	r := db.owner
	if err := r.opts.Room.Memory(file.summary.Memory); err != nil {
		return err
	}
	if err := db.openCold(file.summary); err != nil {
		return err
	}
	// A load leaves a few pages partly empty.
	overflow := spill{db: db, reserved: file.summary.Memory + file.summary.Memory/64}
	defer overflow.close()
	var loader tables.Loader
	var gathered []byte
	load := func() error {
		writes := engine.BatchOf(gathered)
		gathered = gathered[:0]
		if err := loader.Apply(db.hot, writes); err != nil {
			return err
		}
		return overflow.note(writes)
	}
	err := file.each(func(page *engine.Batch) (err error) {
		if err := r.stopped(); err != nil {
			return err
		}
		gathered, err = db.appendWrites(gathered, page)
		if err != nil || uint64(len(gathered)) < min(tables.LoadBytes, spillBytes/2) {
			return err
		}
		return load()
	})
	if err != nil {
		return err
	}
	return load()
}

// openCold opens the cold rows that a checkpoint rests on.
func (db *database) openCold(saved summary) error {
	r := db.owner
	if saved.Moved.Count == 0 {
		return r.remove(currentDir, coldDir) // the checkpoint still has whatever was moved after it
	}
	cold, err := r.openColdRows(r.path(currentDir, coldDir))
	if err != nil {
		return err
	}
	db.cold.Store(cold)
	tooOld := cold.moved.Count < saved.Moved.Count || cold.moved.Index < saved.Moved.Index
	if tooOld || cold.moved.Index > saved.Index {
		return fmt.Errorf("%w: the checkpoint at entry %d follows the move %+v, but the cold rows' last is %+v",
			ErrUnreadable, saved.Index, saved.Moved, cold.moved)
	}
	db.marking = true
	for table, highest := range cold.highest {
		db.mayBeCold[table] = db.mayBeCold[table] || highest != nil
	}
	return nil
}

// appendWrites appends a batch to another's bytes, in the form in which the hot rows must apply it.
func (db *database) appendWrites(to []byte, batch *engine.Batch) ([]byte, error) {
	if !db.marking {
		return append(to, batch.Bytes()...), nil
	}
	writes := engine.BatchOf(to)
	err := batch.Each(func(op engine.Op, key, value []byte) error {
		if op == engine.Delete && len(key) > 0 && db.mayBeCold[key[0]] {
			op, value = engine.Put, []byte(erased)
		}
		writes.Add(op, key, value)
		return nil
	})
	return writes.Bytes(), err
}

// isErased reports whether a hot row only marks a deletion.
func (db *database) isErased(key, value []byte) bool {
	return string(value) == erased && db.mayBeCold[key[0]]
}

// use keeps the cold rows open until release is called.
func (db *database) use() error {
	db.users.Add(1)
	if db.closing.Load() {
		db.release()
		return breaker.ErrClosed
	}
	return nil
}

func (db *database) release() { db.users.Add(-1) }

func (db *database) close() error {
	db.hot.Close()
	return db.closeCold()
}

func (db *database) closeCold() error {
	alreadyClosing := db.closing.Swap(true)
	cold := db.cold.Load()
	if alreadyClosing || cold == nil {
		return nil
	}
	for db.users.Load() > 0 {
		time.Sleep(time.Millisecond)
	}
	return cold.disk.Close()
}
