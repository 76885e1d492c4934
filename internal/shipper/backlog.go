package shipper

import (
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
)

// A backlog is the size of the entries between two positions.
type backlog struct {
	after, through engine.Position
	size           int
}

// UnshippedReaches reports whether the entries after this epoch's last head have a size, or cannot be read.
// It reads each entry once. Only one goroutine may call it.
func (s *Shipper) UnshippedReaches(size int) bool {
	shipped := s.Status().Shipped
	b := &s.backlog
	if b.after != shipped {
		*b = backlog{after: shipped, through: shipped}
	}
	for end := s.Engine.Committed(); b.size < size && b.through.Before(end); {
		entries, _, err := s.Engine.Entries(b.through, size-b.size)
		if err != nil || len(entries) == 0 {
			return true // The write finds out whether the log has a hole.
		}
		b.through = entries[len(entries)-1].At
		b.size += bucketlog.Size(entries)
	}
	return b.size >= size
}
