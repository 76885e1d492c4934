package catalog

import (
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// PrefetchExpiry reads the rows that ExpireTokens will read. Old tokens and tombstones may have moved to
// the disk, and a decision that waited for them would delay all the others. Prefetching affects only speed.
func (c Committed) PrefetchExpiry(limit int) {
	state := c.State()
	for _, e := range oldTokens(c.View, &state, limit) {
		lives(c.View, e.TokenRecord)
	}
}

// PrefetchToken is PrefetchExpiry for the decision on one token.
func (c Committed) PrefetchToken(token ids.Token) { c.Has(schema.TokenKey(token)) }
