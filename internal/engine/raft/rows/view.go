package rows

import (
	"bytes"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/raft/writeback"
)

// A View is all rows at one moment. The rows cannot be closed or replaced until it is closed, and
// its reads fail as soon as somebody waits for that.
type View struct {
	rows     *Rows
	db       *database
	snapshot *writeback.Snapshot
}

// View returns the rows as they are now.
func (r *Rows) View() (*View, error) {
	db, err := r.use()
	if err != nil {
		return nil, err
	}
	return &View{r, db, db.Snapshot()}, nil
}

// State returns the last entry that the view includes, and the guard after it.
func (v *View) State() (engine.Position, engine.Guard, error) {
	var state []byte
	err := v.rows.scan(v.db, v.snapshot, stateKey, append(bytes.Clone(stateKey), 0), func(_, value []byte) bool {
		state = bytes.Clone(value)
		return false
	})
	at, guard := parseState(state)
	return at, guard, err
}

// Page returns some of the catalog's rows from a key on, and the key of the next row, or nil.
func (v *View) Page(from []byte) (page *engine.Batch, next []byte, err error) {
	if bytes.Compare(from, firstKey) < 0 {
		from = firstKey
	}
	return v.page(from)
}

// page is Page with the engine's own rows. Each page has an iterator of its own, so that files which
// compaction has replaced are not kept for as long as the view.
func (v *View) page(from []byte) (page *engine.Batch, next []byte, err error) {
	page = engine.BatchOf(make([]byte, 0, pageBytes+pageBytes/8))
	err = v.rows.scan(v.db, v.snapshot, from, nil, func(key, value []byte) bool {
		if len(page.Bytes()) >= pageBytes {
			next = bytes.Clone(key)
			return false
		}
		page.Add(engine.Put, key, value)
		return true
	})
	return page, next, err
}

// Close releases the view.
func (v *View) Close() error {
	defer v.db.release()
	return v.snapshot.Close()
}
