package rows

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidemark/tidemark/internal/engine/raft/breaker"
)

// A coldSource is where a read finds the cold rows.
type coldSource interface {
	get(db *database, cold *coldRows, buffer, key []byte) (_ []byte, found bool, _ error)
	open(db *database, cold *coldRows, from, to []byte) (coldCursor, error)
}

// A coldCursor goes through a range of cold rows.
type coldCursor interface {
	// take returns the next row, which is valid until the next call. The key is nil after an error,
	// and if no row is left up to and including through.
	take(through []byte) (key, value []byte, _ error)
	close()
}

// disk is the coldSource that waits for Pebble.
type disk struct{}

func (disk) get(db *database, cold *coldRows, buffer, key []byte) ([]byte, bool, error) {
	if err := db.use(); err != nil {
		return buffer, false, err
	}
	defer db.release()
	value, closer, err := cold.disk.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return buffer, false, nil
	} else if err != nil {
		return buffer, false, db.owner.unreadable(err)
	}
	buffer = append(buffer, value...)
	return buffer, true, closer.Close()
}

func (disk) open(db *database, cold *coldRows, from, to []byte) (coldCursor, error) {
	return db.openCursor(cold.disk, from, to)
}

type diskCursor struct {
	db    *database
	iter  *pebble.Iterator
	taken bool // the row at which the iterator stands
}

func (db *database) openCursor(cold pebble.Reader, from, to []byte) (coldCursor, error) {
	if err := db.use(); err != nil {
		return nil, err
	}
	iter, err := cold.NewIter(&pebble.IterOptions{LowerBound: laterKey(from, firstKey), UpperBound: to})
	if err != nil {
		db.release()
		return nil, db.owner.unreadable(err)
	}
	iter.First()
	return &diskCursor{db: db, iter: iter}, nil
}

func (c *diskCursor) take(through []byte) (key, value []byte, _ error) {
	if c.taken {
		c.iter.Next()
	}
	c.taken = c.iter.Valid() && bytes.Compare(c.iter.Key(), through) <= 0
	if !c.taken {
		return nil, nil, c.db.owner.unreadable(c.iter.Error())
	}
	value, err := c.iter.ValueAndErr()
	if err != nil {
		return nil, nil, c.db.owner.unreadable(err)
	}
	if c.db.closing.Load() {
		return nil, nil, breaker.ErrClosed
	}
	return c.iter.Key(), value, nil
}

func (c *diskCursor) close() {
	_ = c.iter.Close() // it only repeats the iterator's error
	c.db.release()
}
