package rows

// Skim implements engine.Skimmer. It reads only the hot rows.
func (r *Rows) Skim(from, to []byte, visit func(key, value []byte) bool) error {
	db := r.current.Load()
	return db.hot.Skim(from, to, func(key, value []byte) bool { return db.isErased(key, value) || visit(key, value) })
}
