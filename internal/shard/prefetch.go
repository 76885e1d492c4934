package shard

import (
	"context"

	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// prefetchOldToken looks a token up before its decision, if that may need the disk. A grant's token
// can be old at its first use. Neither the arbiter nor a batch of calls may wait for the disk.
func (s *Shard) prefetchOldToken(ctx context.Context, token ids.Token) error {
	if s.StoreTime == nil || token.UnixMilli() >= s.StoreTime().Add(-schema.FreshTokens).UnixMilli() {
		return nil
	}
	if batch.WouldWait(ctx) {
		return ctx.Err()
	}
	s.Arbiter.Committed().PrefetchToken(token)
	return nil
}
