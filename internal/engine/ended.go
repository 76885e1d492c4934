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

// A Tiered Reader may have cold rows, which are ended rows on its disk.
type Tiered interface {
	// Hot returns a reader of the same rows, for one goroutine. A read that needs the disk returns
	// the result of onMiss. If that is nil, the read takes the cold rows for absent.
	Hot(onMiss func() error) HotReader
}

// A HotReader never waits for the disk. It notes the cold rows that it lacks, so that they can be fetched together.
type HotReader interface {
	QuickReader
	// Missed returns nil if all reads since the last call were right. It also ends the effect of Use.
	Missed() Miss
	// Use lets reads use the rows that a Miss has fetched. The next Miss has those too.
	Use(Miss)
}

// A Miss is the error of some reads that needed the disk.
type Miss interface {
	error
	// Fetch reads what they needed. It may be called from any goroutine.
	Fetch() error
}
