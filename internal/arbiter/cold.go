package arbiter

import (
	"fmt"
	"slices"
)

// Decisions run one at a time, so one that waits for the disk delays all the others. A new leader,
// whose cache is empty, could then decide only a few hundred requests a second, and would never
// catch up. So a grant that needs a row which is not cached is undone. Its caller reads the row, in
// parallel with the other callers, and the grant is tried again (journal/cold-rows.md).

// mostFetches is how many times one grant may be undone in this way. Reading a chain takes about
// that many rows.
const mostFetches = 10

// A ColdRow is the error of a decision that was undone because a row was not cached.
type ColdRow struct {
	key  string
	rows *cache
}

func (c *ColdRow) Error() string { return fmt.Sprintf("row %q is not cached", c.key) }

// Fetched has the keys of the rows that have been read for one grant.
type Fetched []string

// Fetch reads the row into the cache, and appends its key to those that were fetched earlier. It
// may be called from any goroutine. It ignores a failed read, because the decision will repeat the
// read and report the failure.
func (c *ColdRow) Fetch(earlier Fetched) Fetched {
	_, _, _ = c.rows.Get([]byte(c.key))
	return append(earlier, c.key)
}

// warmRows is a reader that returns a *ColdRow instead of waiting for the disk. That applies to the
// rows of the large tables, unless they are cached or have been fetched. A fetched row may have
// been evicted from this cache again, but the engine's own cache still has it.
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
