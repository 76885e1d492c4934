package bucketlog

import (
	"fmt"
	"strconv"
	"strings"
)

// Names sort by lineage, and then by the index at which their objects end. So all that a base has
// made needless comes first in a listing.
//
// Each name also has a word that no other object's has, because a key is never used twice (B3).

// Boundary returns a name that sorts after every object which ends before an index, and before all others.
func Boundary(lineage, index uint64) string { return fmt.Sprintf("%010d/%020d", lineage, index) }

// LineageOf returns the lineage of an object, or false if the name is not one of the log's.
func LineageOf(name string) (uint64, bool) {
	digits, _, _ := strings.Cut(name, "/")
	lineage, err := strconv.ParseUint(digits, 10, 64)
	return lineage, err == nil && len(digits) == 10
}

func objectName(lineage, index uint64, unique, kind string) string {
	return fmt.Sprintf("%s-%s.%s", Boundary(lineage, index), unique, kind)
}
