package rows

// Skim implements engine.Skimmer. It reads only the hot rows.
func (r *Rows) Skim(from, to []byte, visit func(key, value []byte) bool) error {
	db := r.current.Load()
	return db.hot.Skim(from, to, func(key, value []byte) bool { return db.isErased(key, value) || visit(key, value) })
}

// FollowAll implements engine.Skimmer. It reads only the hot rows.
func (r *Rows) FollowAll(keys [][]byte, step func(i int, value []byte) []byte) error {
	db := r.current.Load()
	return db.hot.FollowAll(keys, func(i int, value []byte) []byte {
		if db.isErased(keys[i], value) {
			return nil
		}
		return step(i, value)
	})
}

// Prefetch implements engine.Prefetcher.
func (r *Rows) Prefetch(keys [][]byte) { r.current.Load().hot.Prefetch(keys) }
