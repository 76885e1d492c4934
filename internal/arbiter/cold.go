package arbiter

import (
	"fmt"
	"slices"
)

// Decisions run one at a time, so one that waits for the disk holds up all the others.
// A leader with a cold cache could then decide only a few hundred requests a second, and
// never caught up. So a grant that needs a row which is not cached is undone. Its caller
// reads the row, beside all other callers, and the grant is tried again
// (journal/cold-rows.md).

// mostFetches is how often one grant is sent back. Reading a chain takes about so many rows.
const mostFetches = 10

// A ColdRow is the error of a decision that was undone because a row was not cached.
type ColdRow struct {
	key  string
	rows *cache
}

func (c *ColdRow) Error() string { return fmt.Sprintf("row %q is not cached", c.key) }

// Fetched has the keys of the rows that have been read for one grant.
type Fetched []string

// Fetch reads the row, from any goroutine, and adds it to the earlier ones. If the
// read fails, the decision will meet that failure itself.
func (c *ColdRow) Fetch(earlier Fetched) Fetched {
	_, _, _ = c.rows.Get([]byte(c.key))
	return append(earlier, c.key)
}

// warmRows reads only those rows of the large tables that are cached or have been
// fetched. A fetched row may have left this cache again, but the engine's still has it.
type warmRows struct {
	*cache
	fetched Fetched
}

func (w *warmRows) Get(key []byte) ([]byte, bool, error) {
	if !w.keepsWrites[key[0]] || w.has(key) || len(w.fetched) >= mostFetches || slices.Contains(w.fetched, string(key)) {
		return w.cache.Get(key)
	}
	return nil, false, &ColdRow{key: string(key), rows: w.cache}
}
