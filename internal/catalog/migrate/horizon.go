package migrate

import "github.com/tidemark/tidemark/internal/catalog"

// storeTrail is for a state that does not say by which window its horizon trails the present. The window may have been
// raised since, and a clock may be wrong, so only the horizon itself has certainly passed. It then stands still for a
// whole window, and retention is late by as much, as it is after downtime.
func storeTrail(tx *catalog.Tx) (finished bool) {
	const least = 1 // a Trail of 0 means that there is none
	s := tx.State
	if s.Horizon != 0 && s.Trail == 0 {
		s.Trail = least
		s.HorizonPace.FirstTrail = least
	}
	return true
}
