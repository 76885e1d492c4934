package volume

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/receipt"
)

// A suspension is a mark on the receipt of the volume's last checkpoint. The next checkpoint replaces that
// receipt, in the same write of the record, so no mark can name an older snapshot.

// ErrSuperseded means that a snapshot is not the volume's last one any more.
var ErrSuperseded = errors.New("the volume has had another checkpoint during its suspension; suspend it again")

// MarkSuspended records, durably, that a suspension has chosen the volume's last snapshot.
func (rs *Receipts) MarkSuspended(ctx context.Context, snapshot string) error {
	return rs.v.whenSettled(ctx, func(context.Context) error {
		if rs.v.record.Snapshot != snapshot {
			return ErrSuperseded
		}
		return rs.saveMark(true)
	})
}

// UnmarkSuspended is for a VM that may have run since MarkSuspended.
func (rs *Receipts) UnmarkSuspended(ctx context.Context) error {
	if !rs.Last().Suspends {
		return nil
	}
	return rs.v.whenSettled(ctx, func(context.Context) error { return rs.saveMark(false) })
}

func (rs *Receipts) saveMark(suspends bool) error {
	record := rs.v.record
	last := *record.lastReceipt()
	last.Suspends = suspends
	record.Last = &last
	return rs.v.saveDurably(record)
}

// Last returns the receipt of Status.Snapshot. The caller must not change it.
func (rs *Receipts) Last() *receipt.Receipt {
	rs.v.mu.Lock()
	defer rs.v.mu.Unlock()
	return rs.v.record.lastReceipt()
}

// lastReceipt makes up a receipt for a snapshot that has none, such as the one that was opened.
func (r volumeRecord) lastReceipt() *receipt.Receipt {
	switch {
	case r.Last != nil && r.Last.Snapshot.GetId() == r.Snapshot:
		return r.Last
	case r.Snapshot == "":
		return &receipt.Receipt{}
	}
	return &receipt.Receipt{Snapshot: &api.Snapshot{Id: r.Snapshot}, Mode: r.Base.Mode}
}

// Suspension returns the receipt that a suspension has marked, or nil if the volume may have changed since.
func (rs *Receipts) Suspension() *receipt.Receipt {
	// The order matters, because a checkpoint replaces the receipt first, and then drops the overlay's changes.
	isUnchanged := errors.Is(rs.v.broken, errStoresLost) || !rs.v.HasChanges()
	if last := rs.Last(); isUnchanged && last.Suspends {
		return last
	}
	return nil
}
