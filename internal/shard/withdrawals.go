package shard

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/proof"
)

// A hold's proof stands in for the hold while its shard is down, or may have lost it. So an admin who takes a granted hold
// from its host must also void the proofs, in a place that needs no shard. A host's own release needs no such record,
// since a host that wanted to read on would keep its hold.

// Withdrawals is store.Withdrawals.
type Withdrawals interface {
	Add(context.Context, ids.Hold) error
	Has(context.Context, ids.Hold) (bool, error)
	DeleteBefore(context.Context, time.Time) error
}

const withdrawalTimeout = time.Second

// withdrawProofs comes before an admin's release. If the bucket takes no write, the release still goes on, because it may be what makes room there.
func (s *Shard) withdrawProofs(ctx context.Context, id ids.Hold) error {
	view := s.Arbiter.Committed()
	hold, _ := view.LiveHold(id)
	if hold.Terms == "" || s.Withdrawals == nil { // Whoever needed no grant could pin again anyway.
		return view.Err()
	}
	if batch.WouldWait(ctx) {
		return ctx.Err()
	}
	limited, cancel := context.WithTimeout(ctx, withdrawalTimeout)
	defer cancel()
	if err := s.Withdrawals.Add(limited, id); err != nil {
		slog.Warn("the proofs of a hold that is being released stay valid; revoke its host if you distrust it", "hold", id, "error", err)
	}
	return ctx.Err()
}

// isWithdrawn asks the bucket whether a hold's proofs are void.
func (s *Shard) isWithdrawn(ctx context.Context, id ids.Hold) (bool, error) {
	if s.Withdrawals == nil {
		return false, nil
	}
	if batch.WouldWait(ctx) {
		return false, ctx.Err()
	}
	withdrawn, err := s.Withdrawals.Has(ctx, id)
	if err != nil {
		return false, fmt.Errorf("asking the bucket whether the lost hold was released: %v", err)
	}
	return withdrawn, nil
}

// ForgetWithdrawals deletes those whose proofs have expired. A proof from a fast clock can last for two lives.
func (s *Shard) ForgetWithdrawals(ctx context.Context) (time.Duration, error) {
	const interval = 6 * time.Hour
	if s.Withdrawals == nil || s.StoreTime == nil {
		return interval, nil
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return interval, s.Withdrawals.DeleteBefore(ctx, s.StoreTime().Add(-2*proof.Life))
}
