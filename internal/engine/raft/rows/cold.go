package rows

import (
	"bytes"
	"cmp"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/engine"
)

// The cold rows are ended rows that have moved to Pebble. A hot row hides the cold one with its key.
// Applying an entry changes only the hot rows, so it never waits for the disk.
//
// A move copies ended and erased rows from the durable checkpoint to Pebble. The checkpoint hides all
// that the move writes, and so does every later state in memory. So the move changes no read, and a
// crash may stop it anywhere. It then drops the hot rows that are still as it has copied them.

// movesKey is in Pebble only, and is no row of the shard. Its value is a lastMove.
var movesKey = []byte("\x00moves")

const (
	moveBytes  = 32 << 20 // of rows in one move
	dropAtOnce = 256      // rows, while commits wait
)

// A lastMove says how far the cold rows have got. Its fields are stored.
type lastMove struct {
	Count uint64 // of all moves
	Index uint64 // of the checkpoint that the last one read
}

// coldRows describes the cold rows after one move. The next move replaces it before any row leaves
// memory, so a reader that finds the same pointer twice knows that none has left in between.
type coldRows struct {
	disk    *pebble.DB
	moved   lastMove
	highest [256][]byte // bounds the keys of each table; nil if it has none
}

func (r *Rows) openColdRows(dir string) (*coldRows, error) {
	r.opts.Breaker.Fence()
	if err := dirs.Make(dir); err != nil {
		return nil, err
	}
	disk, err := pebble.Open(dir, r.pebbleOptions())
	if err != nil {
		return nil, err
	}
	cold := &coldRows{disk: disk}
	if err := cold.readBounds(); err != nil {
		return nil, errors.Join(err, disk.Close())
	}
	return cold, nil
}

func (c *coldRows) readBounds() error {
	iter, err := c.disk.NewIter(nil)
	if err != nil {
		return err
	}
	for iter.Last(); iter.Valid(); iter.SeekLT([]byte{iter.Key()[0]}) {
		if !bytes.Equal(iter.Key(), movesKey) {
			c.highest[iter.Key()[0]] = bytes.Clone(iter.Key())
		} else if value := iter.Value(); len(value) == 16 {
			c.moved = lastMove{be.Uint64(value), be.Uint64(value[8:])}
		}
	}
	return iter.Close()
}

// mayHave reports whether any cold row may be in [from, to). The receiver may be nil.
func (c *coldRows) mayHave(from, to []byte) bool {
	if c == nil {
		return false
	}
	for table := int(from[0]); table <= lastTable(to); table++ {
		if bytes.Compare(from, c.highest[table]) <= 0 {
			return true
		}
	}
	return false
}

// endedRows recognises the rows that had ended at one time.
type endedRows struct {
	tables [256]bool
	is     func(key, value []byte, now time.Time) bool
	now    time.Time
}

func (r *Rows) endedAt(now time.Time) *endedRows {
	ended := &endedRows{is: r.opts.Ended.Is, now: now}
	for _, table := range []byte(r.opts.Ended.Tables) {
		ended.tables[table] = true
	}
	return ended
}

func (e *endedRows) has(key, value []byte) bool { return e.tables[key[0]] && e.is(key, value, e.now) }

// move takes the checkpoint's ended and erased rows out of memory. Deletions were being marked when
// that checkpoint began.
func (db *database) move(pace func(uint64) error) error {
	r := db.owner
	file, err := openCheckpoint(r.path(currentDir, checkpointFile))
	if err != nil {
		return err
	}
	defer file.close()
	proceed := func(done *engine.Batch) error { return cmp.Or(pace(uint64(len(done.Bytes()))), r.stopped()) }
	ended := r.endedAt(time.Now())
	moving := new(engine.Batch)
	moveGathered := func() error {
		if err := db.copyToCold(moving); err != nil {
			return err
		}
		err := db.dropUnchanged(moving, proceed)
		moving = engine.BatchOf(moving.Bytes()[:0])
		return err
	}
	err = file.each(func(page *engine.Batch) error {
		err := page.Each(func(op engine.Op, key, value []byte) error {
			if op == engine.Delete || ended.has(key, value) {
				moving.Add(op, key, value)
			}
			return nil
		})
		if err == nil && len(moving.Bytes()) >= moveBytes {
			err = moveGathered()
		}
		return cmp.Or(err, proceed(page))
	})
	if err != nil {
		return err
	}
	return moveGathered()
}

// copyToCold applies sorted writes to the cold rows, durably.
func (db *database) copyToCold(writes *engine.Batch) error {
	r := db.owner
	if err := r.opts.Room.Disk(uint64(len(writes.Bytes()))); err != nil {
		return err
	}
	l := r.newLoader(r.path(currentDir, coldDir), db.cold.Load())
	cold, err := l.finish(db.saved.Load().Index, writes.Each(l.add))
	db.cold.Store(cold)
	return err
}

// dropUnchanged drops the hot rows that say the same as some writes to the cold rows.
func (db *database) dropUnchanged(copied *engine.Batch, proceed func(done *engine.Batch) error) error {
	var some engine.Batch
	count := 0
	err := copied.Each(func(op engine.Op, key, value []byte) error {
		if op == engine.Delete {
			value = []byte(erased)
		}
		some.Add(op, key, value)
		if count++; count%dropAtOnce != 0 {
			return nil
		}
		err := cmp.Or(db.dropIfEqual(&some), proceed(&some))
		some = *engine.BatchOf(some.Bytes()[:0])
		return err
	})
	if err != nil {
		return err
	}
	return db.dropIfEqual(&some)
}

func (db *database) dropIfEqual(rows *engine.Batch) error {
	r := db.owner
	r.mu.Lock()
	defer r.mu.Unlock()
	drops := engine.BatchOf(r.scratch[:0])
	var present []byte
	err := rows.Each(func(_ engine.Op, key, value []byte) (err error) {
		var found bool
		present, found, err = db.hot.AppendValue(present[:0], key)
		if found && bytes.Equal(present, value) {
			drops.Add(engine.Delete, key, nil)
		}
		return err
	})
	if err != nil {
		return err
	}
	r.scratch = drops.Bytes()
	return db.hot.Apply(drops)
}
