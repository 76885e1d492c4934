package rows

import (
	"errors"
	"time"

	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/engine"
)

// A Source gives base the rows of a base, in the order of their keys, and then gives commit the
// writes of each later commit. It returns the guard after the last.
type Source func(base, commit func(*engine.Batch) error) (engine.Guard, error)

// Build makes the rows as of a position in an empty directory. They are durable when it succeeds.
func Build(opts Options, at engine.Position, source Source) error {
	r := newRows(opts)
	_, err := r.build(currentDir, func(b *builder) error {
		checked := func(add func(op engine.Op, key, value []byte) error) func(*engine.Batch) error {
			return func(writes *engine.Batch) error {
				if err := r.Check(writes); err != nil {
					return err
				}
				return writes.Each(add)
			}
		}
		guard, err := source(checked(b.addSorted), checked(b.file.add))
		if err != nil {
			return err
		}
		b.file.Index = at.Index
		return b.file.add(engine.Put, stateKey, appendState(nil, at, guard))
	})
	return err
}

// A builder writes the files of a new database. It keeps no rows in memory, where the database that
// is to be replaced still has its own.
type builder struct {
	file       *checkpointWriter
	cold       *loader
	ended      *endedRows
	endedBytes uint64
}

// build makes a database in a new directory, durably, and returns the index that it is at.
func (r *Rows) build(dir string, fill func(*builder) error) (index uint64, _ error) {
	if err := errors.Join(r.remove(dir), dirs.Make(r.path(dir))); err != nil {
		return 0, err
	}
	file, err := r.createCheckpoint(r.path(dir, checkpointFile), fullSpeed)
	if err != nil {
		return 0, err
	}
	b := &builder{file: file, cold: r.newLoader(r.path(dir, coldDir), nil), ended: r.endedAt(time.Now())}
	err = fill(b)
	cold, err := b.cold.finish(file.Index, err)
	if cold != nil {
		file.Moved = cold.moved
		err = errors.Join(err, cold.disk.Close())
	}
	if err := file.finish(err); err != nil {
		return 0, err
	}
	return file.Index, dirs.Sync(r.path(dir))
}

// addSorted adds a row whose key is after all that it has been given.
func (b *builder) addSorted(_ engine.Op, key, value []byte) error {
	if len(key) == 0 {
		return errors.New("a row has no key")
	}
	size := uint64(len(key) + len(value))
	if b.ended.has(key, value) {
		b.endedBytes += size
		if b.endedBytes > fewEndedBytes {
			return b.cold.add(engine.Put, key, value)
		}
	}
	b.file.Memory += size
	b.file.noteState(key, value)
	return b.file.add(engine.Put, key, value)
}
