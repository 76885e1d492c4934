package catalog

import (
	"fmt"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// Hearsay is what other shards have said about their parts of a chain.
type Hearsay struct {
	// SaidToBeLost is whether another shard, or the store in its place, has just failed to vouch for a layer of the chain.
	SaidToBeLost bool
	// LostElsewhere, if set, reports whether another shard, or a reader, has said that a layer of a chain is missing.
	LostElsewhere func(v *schema.View, head ids.Layer) bool
}

// RequireIntact fails if any shard is known to have found a layer of a chain missing or damaged. Whatever makes a
// snapshot must call it, because that promises that the chain can be restored. So unlike requireWhole, it counts alarms.
func (tx *Tx) RequireIntact(head ids.Layer, others Hearsay) error {
	if finding, found := tx.FindingIn(tx.State, head); found {
		return fmt.Errorf("layer %v: %w", finding.Layer, schema.ErrMissing)
	}
	if others.SaidToBeLost || others.LostElsewhere != nil && others.LostElsewhere(&tx.View, head) {
		return schema.ErrMissing
	}
	return nil
}
