package rows

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/raft/writeback"
)

// A Source gives base the rows of a base, in the order of their keys, and then gives commit the
// writes of each later commit. It returns the guard after the last.
type Source func(base, commit func(*engine.Batch) error) (engine.Guard, error)

// Build makes the rows as of a position in an empty directory. They are durable when it succeeds.
func Build(opts Options, at engine.Position, source Source) (err error) {
	r := &Rows{opts: opts}
	pacer := new(writeback.Pacer)
	b := builder{Options: opts, pacer: pacer, loader: loader{opts: r.options(pacer), dir: r.path(currentDir)}}
	b.loader.db, err = pebble.Open(b.loader.dir, b.loader.opts)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, b.close()) }()
	guard, err := source(b.addSorted, b.commit)
	if err != nil {
		return err
	}
	var own engine.Batch
	own.Add(engine.Put, stateKey, appendState(nil, at, guard))
	if err := b.write(&own); err != nil {
		return err
	}
	return b.buffered.Flush()
}

type builder struct {
	Options
	pacer    *writeback.Pacer
	loader   loader
	buffered *writeback.DB // nil until the base is whole
}

func (b *builder) addSorted(rows *engine.Batch) error {
	if err := Check(rows); err != nil {
		return err
	}
	return rows.Each(b.loader.add)
}

func (b *builder) commit(writes *engine.Batch) error {
	if err := Check(writes); err != nil {
		return err
	}
	return b.write(writes)
}

func (b *builder) write(writes *engine.Batch) (err error) {
	if b.buffered == nil {
		if err := b.loader.finish(); err != nil {
			return err
		}
		if b.buffered, err = writeback.New(b.loader.db, b.Buffer, b.pacer, b.Breaker); err != nil {
			return err
		}
	}
	return b.buffered.Write(writes)
}

func (b *builder) close() error {
	if b.buffered != nil {
		return b.buffered.Close()
	}
	return errors.Join(b.loader.closeFile(), b.loader.db.Close())
}
