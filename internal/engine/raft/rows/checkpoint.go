package rows

import (
	"cmp"
	"errors"
	"os"
	"time"

	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/engine"
)

// Ended rows stay in memory for as long as they are less than this, or less than a third of all.
var fewEndedBytes uint64 = 256 << 20

// A Plan says how to take one checkpoint.
type Plan struct {
	// Pace is called every millisecond or so, with the bytes that were done since its last call.
	// It may sleep, and its error ends the checkpoint.
	Pace func(bytes uint64) error
	// FreeMemory moves the ended rows to the disk, however few they are.
	FreeMemory bool
}

func fullSpeed(uint64) error { return nil }

// Flush takes a checkpoint at full speed, unless the last one has all that has been applied.
func (r *Rows) Flush() error {
	if r.Durable() == r.Applied() {
		return nil
	}
	r.saving.Lock()
	defer r.saving.Unlock()
	_, err := r.current.Load().save(fullSpeed)
	return err
}

// Checkpoint makes all that has been applied durable, and then moves ended rows out of memory if that
// is due. It does not hold up writes. If it fails, the rows and their files are still sound.
func (r *Rows) Checkpoint(plan Plan) error {
	r.saving.Lock()
	defer r.saving.Unlock()
	db := r.current.Load()
	if plan.FreeMemory {
		db.beginMarking()
	}
	movable, err := db.save(plan.Pace)
	switch {
	case err != nil || movable == 0:
		return err
	case db.marking:
		return db.move(plan.Pace)
	case movable > max(fewEndedBytes, db.saved.Load().Size/3):
		db.beginMarking() // so they move after the next checkpoint
	}
	return nil
}

// CheckpointSize returns about how large the next checkpoint will be.
func (r *Rows) CheckpointSize() uint64 {
	used, _ := r.Memory()
	return CheckpointSizeFor(used)
}

// CheckpointSizeFor is CheckpointSize for rows that use so much memory.
func CheckpointSizeFor(used uint64) uint64 {
	return used + used/4 // the keys of a page in memory share their prefix
}

func (db *database) beginMarking() {
	if db.marking {
		return
	}
	db.owner.mu.Lock()
	defer db.owner.mu.Unlock()
	db.marking = true
}

// save replaces the checkpoint. It returns how many of its bytes a move would take out of memory.
func (db *database) save(pace func(uint64) error) (movable uint64, err error) {
	r := db.owner
	if err := cmp.Or(r.stopped(), r.opts.Room.Disk(r.CheckpointSize())); err != nil {
		return 0, err
	}
	w, err := r.createCheckpoint(r.path(currentDir, nextFile), pace)
	if err == nil {
		movable, err = db.writeTo(w)
		err = w.finish(err)
	}
	if err == nil {
		err = r.replaceCheckpoint()
	}
	if err != nil {
		return 0, errors.Join(err, r.remove(currentDir, nextFile))
	}
	db.saved.Store(&w.summary)
	return movable, nil
}

// writeTo uses a scan and not a view, because batches then save only the rows that it has yet to reach.
func (db *database) writeTo(w *checkpointWriter) (movable uint64, _ error) {
	w.Memory = uint64(db.hot.Bytes())
	if cold := db.cold.Load(); cold != nil {
		w.Moved = cold.moved
	}
	ended := db.owner.endedAt(time.Now())
	var failed error
	err := db.hot.Scan(nil, endKey, func(key, value []byte) bool {
		op := engine.Put
		switch {
		case db.isErased(key, value):
			op, value = engine.Delete, nil
			movable += uint64(len(key))
		case ended.has(key, value):
			movable += uint64(len(key) + len(value))
		case key[0] == stateKey[0]:
			w.noteState(key, value)
		}
		failed = w.add(op, key, value)
		return failed == nil
	})
	w.Memory = min(w.Memory, w.Size+pageBytes) // loading fills every page
	return movable, cmp.Or(failed, err)
}

// noteState takes the index from a row, if that is the one at stateKey.
func (s *summary) noteState(key, value []byte) {
	if string(key) == string(stateKey) {
		at, _ := parseState(value)
		s.Index = at.Index
	}
}

// replaceCheckpoint keeps the old file open until its removal is durable, as dirs.Remove explains.
func (r *Rows) replaceCheckpoint() error {
	path := r.path(currentDir, checkpointFile)
	old, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if old != nil {
		defer old.Close()
	}
	r.opts.Breaker.Fence()
	if err := os.Rename(r.path(currentDir, nextFile), path); err != nil {
		return err
	}
	if err := dirs.Sync(r.path(currentDir)); err != nil || old == nil {
		return err
	}
	if err := old.Sync(); err != nil {
		return err
	}
	shrink(old, r.stopped)
	return nil
}
