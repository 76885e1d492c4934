package volume

import (
	"errors"
	"fmt"
	"maps"

	"github.com/dustin/go-humanize"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/overlay"
)

// StopIfSaved makes the volume refuse every read and change, so that Close drops nothing. If the
// volume may have changes that no checkpoint has, it fails with api.UnsavedWrites and does nothing.
func (v *Volume) StopIfSaved() error {
	if errors.Is(v.broken, ErrRebooted) {
		return nil // its writes went with the boot
	}
	err := v.broken
	if err == nil {
		created := v.createdFiles()
		err = v.overlay.CloseIf(func(view *overlay.View) error { return checkSaved(view, created) })
	}
	if err != nil {
		return fmt.Errorf("%w: volume %s stays open: %w", api.UnsavedWrites, v.name, err)
	}
	return nil
}

// createdFiles returns the sizes that Create was given, or nil once the volume has a checkpoint.
func (v *Volume) createdFiles() map[string]int64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.record.Base.Generation > 0 {
		return nil
	}
	return v.record.Created
}

// checkSaved returns an error if a view differs from its base. The files of zeros that a volume was
// created with are no difference, since they hold nobody's work.
func checkSaved(view *overlay.View, created map[string]int64) error {
	const advice = "take a checkpoint first, or close it with --discard"
	if dirty := view.WrittenBytes() + view.DroppedBytes(); dirty > 0 {
		return fmt.Errorf("%s of its changes are in no checkpoint; %s", humanize.IBytes(uint64(dirty)), advice)
	}
	saved := created
	if saved == nil {
		saved = view.BaseSizes()
	}
	if !maps.Equal(view.Sizes(), saved) {
		return errors.New("files have been made, removed or extended since its last checkpoint; " + advice)
	}
	return nil
}
