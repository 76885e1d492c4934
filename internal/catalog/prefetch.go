package catalog

// PrefetchExpiry reads the rows that ExpireTokens will read. Old tokens and tombstones may have moved to
// the disk, and a decision that waited for them would delay all the others. Prefetching affects only speed.
func (c Committed) PrefetchExpiry(limit int) {
	state := c.State()
	for _, e := range oldTokens(c.View, &state, limit) {
		lives(c.View, e.TokenRecord)
	}
}
