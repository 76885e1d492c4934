package layer

// An effort says how hard a compressor tries.
type effort int

const (
	quick effort = iota
	thorough
)

// effortFor is thorough with a layer whose checkpoint mostly waits for round trips. See journal/durable-sooner.md.
func effortFor(dataSize int64) effort {
	if dataSize > 256<<20 {
		return quick
	}
	return thorough
}
