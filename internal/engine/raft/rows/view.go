package rows

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/tables"
)

// A View is all rows at one moment. It makes commits dearer until it is closed. Its reads fail as
// soon as the rows are to be closed or replaced, and that may have to wait for its Close.
type View struct {
	db   *database
	hot  *tables.View
	cold *pebble.Snapshot // or nil
}

// View returns the rows as they are now.
func (r *Rows) View() (*View, error) {
	db := r.current.Load()
	for {
		v := &View{db: db}
		cold := db.cold.Load()
		if cold != nil {
			if err := db.use(); err != nil {
				return nil, err
			}
			v.cold = cold.disk.NewSnapshot()
		}
		v.hot = db.hot.View()
		if db.cold.Load() == cold {
			return v, nil
		}
		if err := v.Close(); err != nil {
			return nil, err
		}
	}
}

// State returns the last entry that the view includes, and the guard after it.
func (v *View) State() (engine.Position, engine.Guard, error) {
	state, _, err := v.hot.Get(stateKey)
	at, guard := parseState(state)
	return at, guard, err
}

// Page returns some of the catalog's rows from a key on, and the key of the next row, or nil.
func (v *View) Page(from []byte) (page *engine.Batch, next []byte, err error) {
	return v.page(laterKey(from, firstKey))
}

// page is Page with the engine's own rows.
func (v *View) page(from []byte) (page *engine.Batch, next []byte, err error) {
	page = engine.BatchOf(make([]byte, 0, pageBytes+pageBytes/8))
	err = v.scan(from, func(key, value []byte) bool {
		if len(page.Bytes()) >= pageBytes {
			next = bytes.Clone(key)
			return false
		}
		page.Add(engine.Put, key, value)
		return true
	})
	return page, next, err
}

// scan visits the rows from a key on. Each scan has an iterator of its own, so that files which
// compaction has replaced are not kept for as long as the view.
func (v *View) scan(from []byte, visit func(key, value []byte) bool) error {
	m := merge{db: v.db, visit: visit}
	if v.cold != nil {
		var err error
		m.cold, err = m.db.openCursor(v.cold, from, endKey)
		if err != nil {
			return err
		}
	}
	defer m.close()
	if err := v.hot.Scan(from, endKey, m.hotRow); err != nil {
		return err
	}
	return m.finish()
}

// Close releases the view. It may be repeated.
func (v *View) Close() error {
	err := v.hot.Close()
	if v.cold != nil {
		defer v.db.release()
		err = errors.Join(err, v.cold.Close())
		v.cold = nil
	}
	return err
}
