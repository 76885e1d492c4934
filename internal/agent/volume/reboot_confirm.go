package volume

import "context"

// A volume that was recovered only because the catalog did not confirm its checkpoint is asked about again. The catalog
// may have been away, or may answer only to a host that cites the volume's new holds.

// AwaitsConfirmation reports whether the reboot would have dropped the volume, had the catalog confirmed its checkpoint.
func (v *Volume) AwaitsConfirmation() bool {
	lost := v.rebooted
	if lost == nil || lost.LostWrites || lost.LostStores || v.ctx.Err() != nil || v.HasChanges() {
		return false
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.record.isUnconfirmed() && v.record.Sandbox == nil
}

// IsConfirmedAfterReboot reports whether the volume AwaitsConfirmation, and the catalog gives that now. It may then be closed.
func (v *Volume) IsConfirmedAfterReboot(ctx context.Context) (isConfirmed bool) {
	ctx, cancel := v.rebootTimeout.Try(ctx, confirmWait)
	defer cancel()
	_ = v.whenSettled(ctx, func(ctx context.Context) error { // an error confirms nothing
		if !v.AwaitsConfirmation() {
			return nil
		}
		cited, err := holdsOf(ctx, v.base)
		if err == nil && !v.m.mayHoldOnlyCopy(ctx, v.record, cited...) {
			isConfirmed, v.Unsaved.endsSaved = true, true
		}
		return err
	})
	return isConfirmed
}

// isUnconfirmed reports whether the volume was recovered for lack of the catalog's word, and has had no checkpoint since.
func (r volumeRecord) isUnconfirmed() bool {
	return r.Rebooted != nil && r.Rebooted.Unconfirmed != 0 && r.Rebooted.Unconfirmed == r.Base.Generation
}
