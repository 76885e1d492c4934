package registry

import (
	"fmt"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// ErrTooManyMirrors is final.
var ErrTooManyMirrors = fmt.Errorf("the repository already has %d mirrors; end one with tidemark mirror forget", schema.MaxMirrors)

// NoteMirror records how far a mirror says that it is.
func NoteMirror(tx *catalog.Tx, name string, wholeAt int64, problem string) error {
	if tx.Has(schema.MirrorKey(name)) { // Only the first is shipped at once, so that no recovery forgets to expect the mirror.
		tx.Housekeeping()
	}
	return changeMirror(tx, name, func(m *schema.Mirror) { m.HeardAt, m.WholeAt, m.Problem = tx.Date(), wholeAt, problem })
}

// KeepForMirror puts off deleting the layers that were condemned after a mirror's last page, which ends at
// a value of the counter and at a date. The grace runs from that date, so no layer waits any longer (M3).
func KeepForMirror(tx *catalog.Tx, name string, counter uint64, date int64) error {
	if tx.Has(schema.MirrorKey(name)) {
		tx.Housekeeping()
	}
	age := max(tx.Date()-date, 0)
	return changeMirror(tx, name, func(m *schema.Mirror) {
		m.KeepFrom, m.KeepUntil = counter, tx.Env.Now-age+schema.MirrorGrace.Milliseconds()
	})
}

// ForgetMirror removes a mirror's row.
func ForgetMirror(tx *catalog.Tx, name string) { tx.DeleteRow(schema.MirrorKey(name)) }

func changeMirror(tx *catalog.Tx, name string, change func(*schema.Mirror)) error {
	m := schema.Mirror{BeganAt: tx.Date()}
	known := tx.Get(schema.MirrorKey(name), &m)
	if !known && len(tx.Mirrors()) >= schema.MaxMirrors {
		return ErrTooManyMirrors
	}
	change(&m)
	tx.PutRow(schema.MirrorKey(name), &m)
	return nil
}
