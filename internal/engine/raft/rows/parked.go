package rows

import (
	"errors"

	"github.com/tidemark/tidemark/internal/engine/tables"
)

// Parked has the memory of rows that have been closed. If they are soon opened again, as when a replica
// goes back to the start gate, that saves loading them, and replaying the log since their checkpoint.
type Parked struct {
	hot     *tables.Tables
	saved   summary
	moved   lastMove
	marking bool
}

// Park is Close, but keeps the memory. The caller passes it to one Open, or frees it.
func (r *Rows) Park() (*Parked, error) {
	r.closed.Store(true)
	unlock := r.lockAll()
	defer unlock()
	db := r.current.Load()
	if err := errors.Join(r.opts.Breaker.Err(), db.closeCold()); err != nil {
		db.hot.Close()
		return nil, err
	}
	p := &Parked{hot: db.hot, saved: *db.saved.Load(), marking: db.marking}
	if cold := db.cold.Load(); cold != nil {
		p.moved = cold.moved
	}
	// Whoever still has r must not read what its successor writes or moves.
	closed := r.newDatabase(tables.New(), p.saved)
	closed.hot.Close()
	r.current.Store(closed)
	return p, nil
}

// Free does nothing to nil.
func (p *Parked) Free() {
	if p != nil {
		p.hot.Close()
	}
}

// unpark returns nil unless the checkpoint is the one with which the rows were parked.
func (r *Rows) unpark(found summary) (*database, error) {
	p := r.opts.Parked
	r.opts.Parked = nil
	if p == nil || p.saved != found {
		p.Free()
		return nil, nil
	}
	db := r.newDatabase(p.hot, found)
	db.marking = p.marking
	found.Moved = p.moved // the memory lacks what was moved after the checkpoint too
	if err := db.openCold(found); err != nil {
		return nil, errors.Join(err, db.close())
	}
	return db, nil
}
