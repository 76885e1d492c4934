package page

import (
	"fmt"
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
