package page

import (
	"fmt"
	"slices"
	"strings"
)

// The pages of one shard form a chain, which has a random name. Within it, a page's name determines its writes.
// Names sort by the index at which their pages end, so all that a base has made needless comes first in a listing.

// Boundary returns a name that sorts after every page of a chain which ends before an index, and before all others.
func Boundary(chain string, index uint64) string { return fmt.Sprintf("%s/%020d", chain, index) }

// BaseName names a part of the base at an index.
func BaseName(chain string, index uint64, part int) string {
	return fmt.Sprintf("%s.part%d", Boundary(chain, index), part)
}

// LogName names the writes after one index, up to another.
func LogName(chain string, after, through uint64) string {
	return fmt.Sprintf("%s.after%d", Boundary(chain, through), after)
}

// ParseLogName undoes LogName.
func ParseLogName(name string) (after, through uint64, isLog bool) {
	_, err := fmt.Sscanf(name[strings.LastIndexByte(name, '/')+1:], "%d.after%d", &through, &after)
	return after, through, err == nil && after < through
}

// A Span is what a page has of the log: the writes after one index, up to another.
type Span struct{ After, Through uint64 }

// Cover returns the fewest spans that lead from one index to a later one, or else the index at which a missing one would end.
// The stored spans are in the order of their ends, and none ends later. Since writes are blind, the chosen ones may overlap.
func Cover(stored []Span, from, to uint64) (path []Span, gap uint64) {
	for to > from {
		best := Span{After: to}
		for ; len(stored) > 0 && stored[len(stored)-1].Through >= to; stored = stored[:len(stored)-1] {
			if last := stored[len(stored)-1]; last.After < best.After {
				best = last
			}
		}
		if best.After == to {
			return nil, to
		}
		path, to = append(path, best), best.After
	}
	slices.Reverse(path)
	return path, 0
}
