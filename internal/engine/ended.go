package engine

import "time"

// Ended describes the rows that are only kept for a while, and are seldom read meanwhile. An engine
// may keep them on its disk instead of in memory. That changes the result of no read.
type Ended struct {
	// Tables has the first bytes of their keys.
	Tables string
	// Is reports whether a row of one of those tables has ended. It is quick, and keeps neither slice.
	Is func(key, value []byte, now time.Time) bool
}
