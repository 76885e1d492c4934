package salvage

import (
	"context"
	"time"

	"github.com/tidwall/btree"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
)

// Rows are a shard's rows at a position. Only those that have changed since their base are in memory.
type Rows struct {
	At engine.Position
	// Stored is when the last object that they need was stored. It is zero if they reach the head, and so lack nothing.
	Stored time.Time
	// Damage has the objects that could not be used.
	Damage []error

	archive bucketlog.Archive
	base    bucketlog.Base
	point   engine.Point               // of the base
	changes *btree.Map[string, []byte] // nil for a row that is deleted
}

// newRows reads all of a base, to be sure that it is whole.
func newRows(ctx context.Context, archive bucketlog.Archive, base bucketlog.Base, stored time.Time) (*Rows, error) {
	point, err := archive.LoadBase(ctx, base, func(*engine.Batch) error { return nil })
	return &Rows{At: point.At, Stored: stored, archive: archive, base: base, point: point, changes: new(btree.Map[string, []byte])}, err
}

// replay returns the rows that a head's log makes of the base.
func (r Rows) replay(ctx context.Context, head bucketlog.Head, stored time.Time) (*Rows, error) {
	r.At, r.Stored, r.changes = head.End, stored, new(btree.Map[string, []byte])
	_, err := r.archive.Replay(ctx, head, r.point, func(batch *engine.Batch) error {
		return batch.Each(func(op engine.Op, key, value []byte) error {
			var kept []byte
			if op == engine.Put {
				kept = append([]byte{}, value...)
			}
			r.changes.Set(string(key), kept)
			return nil
		})
	})
	return &r, err
}

// Each visits the rows in the order of their keys, until visit fails. It reads the base again.
func (r *Rows) Each(ctx context.Context, visit func(key, value []byte) error) error {
	changed := r.changes.Iter()
	more := changed.First()
	// changesUpTo visits the changed rows up to a key, and reports whether that key is among them. Nil is after every key.
	changesUpTo := func(key []byte) (replaced bool, err error) {
		for ; more && err == nil; more = changed.Next() {
			if key != nil && changed.Key() > string(key) {
				break
			}
			replaced = changed.Key() == string(key)
			if changed.Value() != nil {
				err = visit([]byte(changed.Key()), changed.Value())
			}
		}
		return replaced, err
	}
	_, err := r.archive.LoadBase(ctx, r.base, func(batch *engine.Batch) error {
		return batch.Each(func(_ engine.Op, key, value []byte) error {
			replaced, err := changesUpTo(key)
			if replaced || err != nil {
				return err
			}
			return visit(key, value)
		})
	})
	if err == nil {
		_, err = changesUpTo(nil)
	}
	return err
}
