package rows

import (
	"time"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/tables"
)

// spillBytes is how many bytes of rows a spill moves at once.
var spillBytes uint64 = 8 << 20

// A spill moves ended rows out of memory while a checkpoint is loaded. The checkpoint of a recovery ends with
// a log, whose rows its header does not count. As with any move, the checkpoint hides all that is written.
type spill struct {
	db       *database
	reserved uint64 // bytes of memory
	// movable has the ended and erased hot rows that have come since the header's count was passed. It is nil until then.
	movable *tables.Tables
	ended   *endedRows
}

// note follows the writes of each page to the hot rows.
func (s *spill) note(writes *engine.Batch) error {
	r := s.db.owner
	used := uint64(s.db.hot.Bytes())
	if s.movable == nil {
		if used <= s.reserved {
			return nil
		}
		s.movable = tables.New()
		s.ended = r.endedAt(time.Now())
	}
	if used > s.reserved+moveBytes {
		s.reserved = used
		if err := r.opts.Room.Memory(used); err != nil {
			return err
		}
	}
	var changes engine.Batch
	err := writes.Each(func(op engine.Op, key, value []byte) error {
		if !s.ended.tables[key[0]] {
			return nil
		}
		if !s.db.isErased(key, value) && !s.ended.has(key, value) {
			op = engine.Delete
		}
		changes.Add(op, key, value)
		return nil
	})
	if err == nil {
		err = s.movable.Apply(&changes)
	}
	if err != nil || uint64(s.movable.Bytes()) < spillBytes {
		return err
	}
	return s.move()
}

func (s *spill) move() error {
	var moving, drops engine.Batch
	err := s.movable.Scan(nil, endKey, func(key, value []byte) bool {
		if s.db.isErased(key, value) {
			moving.Add(engine.Delete, key, nil)
		} else {
			moving.Add(engine.Put, key, value)
		}
		drops.Add(engine.Delete, key, nil)
		return true
	})
	if err == nil {
		err = s.movable.Apply(&drops)
	}
	if err != nil {
		return err
	}
	if noRoom := s.db.owner.opts.Room.Disk(uint64(len(moving.Bytes()))); noRoom != nil {
		return nil // They may still fit in memory.
	}
	s.db.marking = true // Nobody else has the database yet.
	if err := s.db.copyToCold(&moving); err != nil {
		return err
	}
	return s.db.hot.Apply(&drops)
}

func (s *spill) close() {
	if s.movable != nil {
		s.movable.Close()
	}
}
