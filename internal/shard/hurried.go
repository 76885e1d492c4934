package shard

import (
	"context"

	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/catalog"
)

// committed is Arbiter.Committed for a part of a Call that may meet a tombstone or an old token.
// A batch of calls must not wait for the disk, so such a part is repeated in a goroutine.
func (s core) committed(ctx context.Context) catalog.Committed {
	view := s.Arbiter.Committed()
	if hurry, hurried := ctx.(*batch.Hurry); hurried {
		view.AvoidDisk(func() error {
			batch.WouldWait(hurry)
			return hurry.Err()
		})
	}
	return view
}

func (s *Shard) committed(ctx context.Context) catalog.Committed { return coreOf(s).committed(ctx) }
