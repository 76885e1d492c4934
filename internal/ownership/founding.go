package ownership

import (
	"context"

	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/store"
)

// refuseSecondFounding fails if rows from before the shard's first record find no head, although the shard has served.
// They would otherwise create one, and answer as if nothing had ever been stored.
func (o *Owner) refuseSecondFounding(ctx context.Context, read []store.Record) error {
	hasHead := read[store.LogBucket(o.Shard, len(read))].Data != nil
	if hasHead || o.Arbiter.Committed().State().Ownership.Founded {
		return nil
	}
	ctx, cancel := o.timeFor(ctx, 4)
	defer cancel()
	served, err := o.Store.Founded(ctx, o.Shard)
	if served {
		return recovery.ErrRecordMissing
	}
	return err
}
