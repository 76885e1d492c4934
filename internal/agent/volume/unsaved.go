package volume

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/overlay"
	"github.com/tidemark/tidemark/internal/agent/receipt"
	"github.com/tidemark/tidemark/internal/base/backoff"
)

// confirmWait bounds how long a close or a schedule first waits for the catalog's word on a checkpoint.
const confirmWait = 20 * time.Second

const closeAdvice = "take a checkpoint first, or close it with --discard"

// Unsaved finds out whether a volume has changes that no snapshot has.
type Unsaved struct {
	v *Volume
	// These limit StopIfNone and NeedsCheckpoint.
	closeTimeout, scheduleTimeout backoff.Timeout
	endsSaved                     bool // StopIfNone has found nothing to lose; it needs the lock Volume.publishing
}

// StopIfNone makes the volume refuse every read and change, so that Close drops nothing. If the volume may have
// changes that no snapshot has, it fails with api.UnsavedWrites and does nothing. It also fails if the catalog does not say.
// It first waits for the captures so far.
//
// A suspension gives its snapshot. That must be the volume's last, and must exist whether it has changes or not.
// The changes to a file that it has left out are then dropped.
func (u *Unsaved) StopIfNone(ctx context.Context, suspendedIn string) error {
	v := u.v
	if v.hasLostAllWrites() {
		return u.staysOpen(errors.New(ErrRebooted.Error())) // only its text, since the reason must be api.UnsavedWrites
	}
	if errors.Is(v.broken, errStoresLost) && v.Receipts.Suspension() == nil {
		return nil // it has had no write
	}
	if err := v.Captures.AwaitAll(ctx); err != nil {
		return err
	}
	if err := u.checkUnchanged(suspendedIn); err != nil {
		return u.staysOpen(err) // this needs no wait
	}
	ctx, cancel := u.closeTimeout.Try(ctx, confirmWait)
	defer cancel()
	return v.whenSettled(ctx, func(ctx context.Context) error {
		err := u.confirmForClose(ctx, suspendedIn)
		if receipt.IsLost(err) {
			return u.staysOpen(fmt.Errorf("%v; %s", err, closeAdvice))
		}
		if err != nil {
			return fmt.Errorf("volume %s stays open: %w", v.name, err)
		}
		if v.overlay != nil {
			if err := v.overlay.CloseIf(u.savedCheck(suspendedIn)); err != nil {
				return u.staysOpen(err)
			}
		}
		u.endsSaved = true
		return nil
	})
}

func (u *Unsaved) staysOpen(why error) error {
	return fmt.Errorf("%w: volume %s stays open: %w", api.UnsavedWrites, u.v.name, why)
}

// checkUnchanged returns an error if the files may differ from the last checkpoint.
func (u *Unsaved) checkUnchanged(suspendedIn string) error {
	check := u.savedCheck(suspendedIn)
	view, err := u.v.view()
	if errors.Is(err, ErrClosed) || errors.Is(err, errStoresLost) {
		return nil
	}
	if err != nil {
		return err
	}
	defer view.Release()
	return check(view)
}

// savedCheck returns checkSaved for the volume's present record.
func (u *Unsaved) savedCheck(suspendedIn string) func(*overlay.View) error {
	v := u.v
	created := u.createdFiles()
	v.mu.Lock()
	defer v.mu.Unlock()
	// After keepWrites, files that equal the base have undone the last checkpoint's changes.
	work := v.record.Work
	isAheadOfBase := work != nil && work.Publish != nil && work.Publish.Step > int64(v.record.Base.Generation)
	var unwanted string
	if suspendedIn != "" && suspendedIn == v.record.Snapshot {
		unwanted = v.record.Base.LeavesOut
	}
	hasOffloaded := v.record.Offloaded > 0 && v.record.Base.Omits != unwanted
	hasUnsavedRollback := v.record.hasUnsavedRollback()
	opened, isOnLinks := v.record.Opened, v.record.Base.Generation < v.record.Opened
	return func(view *overlay.View) error {
		if hasUnsavedRollback {
			return errors.New("its rollback is in no checkpoint; " + closeAdvice)
		}
		if isOnLinks && !view.After(opened).HasChanges() {
			return nil // The capture from which it was forked is its parent's to save.
		}
		if hasOffloaded {
			return errors.New("some of its memory is in no checkpoint; " + closeAdvice)
		}
		if isAheadOfBase && view.HasChanges() {
			return errors.New("it could not build on its last checkpoint; " + closeAdvice)
		}
		return checkSaved(view, created, unwanted)
	}
}

func (u *Unsaved) confirmForClose(ctx context.Context, suspendedIn string) error {
	last := u.v.Receipts.Last()
	if suspendedIn != "" {
		if !last.Suspends || last.Snapshot.GetId() != suspendedIn {
			return ErrSuperseded
		}
		_, err := u.v.Receipts.Confirm(ctx, last)
		return err
	}
	if err := u.checkSandboxIsWhole(ctx); err != nil {
		return err
	}
	return confirmWork(ctx, u.workToConfirm(), last, u.v.Receipts.confirmFiles)
}

// confirmWork returns nil if there is no work, or the catalog says that a snapshot has it.
func confirmWork(ctx context.Context, work, last *receipt.Receipt, confirm func(context.Context, *receipt.Receipt) (*api.Snapshot, error)) error {
	if work == nil {
		return nil
	}
	_, err := confirm(ctx, work)
	if receipt.IsLost(err) && last.Publish.GetStep() > work.Publish.GetStep() {
		_, err = confirm(ctx, last) // it has the same files
	}
	return err
}

// workToConfirm returns the receipt of the snapshot on which the volume's saved changes depend, or nil if that needs no confirmation.
// A sandbox keeps its head until somebody moves it or deletes the sandbox, so only the loss of a hold or a layer puts that in doubt.
func (u *Unsaved) workToConfirm() *receipt.Receipt {
	v := u.v
	v.mu.Lock()
	defer v.mu.Unlock()
	isAtRisk := v.base != nil && v.base.atRisk()
	if v.record.Sandbox != nil && !isAtRisk {
		return nil
	}
	return v.record.Work
}

// NeedsCheckpoint reports whether the volume has changes that are in no snapshot, or only in one that will expire.
func (u *Unsaved) NeedsCheckpoint(ctx context.Context) (bool, error) {
	if u.v.HasChanges() {
		return true, nil
	}
	ctx, cancel := u.scheduleTimeout.Try(ctx, confirmWait)
	defer cancel()
	if err := u.checkSandboxIsWhole(ctx); receipt.IsLost(err) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	work := u.workToConfirm()
	if work == nil {
		return false, nil
	}
	snapshot, err := u.v.Receipts.Confirm(ctx, work)
	if receipt.IsLost(err) {
		return true, nil
	}
	return receipt.WillExpire(snapshot), err
}

// createdFiles returns the sizes that Create was given, or nil once the volume has a checkpoint.
func (u *Unsaved) createdFiles() map[string]int64 {
	v := u.v
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.record.Base.Generation > 0 {
		return nil
	}
	return v.record.Created
}

// checkSaved returns an error if a view differs from its base. The files of zeros that a volume was
// created with are no difference, since they hold nobody's work. Nor are the bytes of the file unwanted.
func checkSaved(view *overlay.View, created map[string]int64, unwanted string) error {
	dirty := view.WrittenBytes() + view.DroppedBytes()
	size, _ := view.Size(unwanted)
	for piece := range view.Pieces(unwanted, 0, min(size, view.BaseSizes()[unwanted])) {
		if piece.Kind != overlay.Inherited {
			dirty -= piece.To - piece.From
		}
	}
	if dirty > 0 {
		return fmt.Errorf("%s of its changes are in no checkpoint; %s", humanize.IBytes(uint64(dirty)), closeAdvice)
	}
	saved := created
	if saved == nil {
		saved = view.BaseSizes()
	}
	if !maps.Equal(view.Sizes(), saved) {
		return errors.New("files have been made, removed or extended since its last checkpoint; " + closeAdvice)
	}
	return nil
}
