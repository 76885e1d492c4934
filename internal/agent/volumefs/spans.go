package volumefs

import (
	"slices"
	"sort"
	"sync"
)

// A span is the bytes of a file from start up to, and not including, end.
type span struct{ start, end int64 }

// A spanSet is a set of a file's bytes. It is safe for concurrent use.
type spanSet struct {
	mu    sync.Mutex
	spans []span // in order, and with gaps between them
}

// touching returns the range of indexes of the spans that overlap s or border on it.
func (set *spanSet) touching(s span) (first, end int) {
	first = sort.Search(len(set.spans), func(i int) bool { return set.spans[i].end >= s.start })
	end = sort.Search(len(set.spans), func(i int) bool { return set.spans[i].start > s.end })
	return first, end
}

func (set *spanSet) add(s span) {
	if s.start >= s.end {
		return
	}
	set.mu.Lock()
	defer set.mu.Unlock()
	first, end := set.touching(s)
	if first < end {
		s = span{min(s.start, set.spans[first].start), max(s.end, set.spans[end-1].end)}
	}
	set.spans = slices.Replace(set.spans, first, end, s)
}

// missing returns the parts of s that are not in the set.
func (set *spanSet) missing(s span) []span {
	set.mu.Lock()
	defer set.mu.Unlock()
	var parts []span
	first, end := set.touching(s)
	for _, present := range set.spans[first:end] {
		if s.start < present.start {
			parts = append(parts, span{s.start, present.start})
		}
		s.start = present.end
	}
	if s.start < s.end {
		parts = append(parts, s)
	}
	return parts
}
