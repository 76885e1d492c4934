package volume

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

// IsFresh reports whether the volume is what the call that made it would make now. It is not once it
// has been changed or checkpointed, or its snapshot's name has moved.
func (v *Volume) IsFresh(ctx context.Context) (bool, error) {
	view, err := v.view()
	if err != nil {
		return false, nil
	}
	unsaved := checkSaved(view, v.Unsaved.createdFiles(), "")
	view.Release()
	status := v.Status()
	v.mu.Lock()
	checkpointed := v.record.Base.Generation > 0 || v.record.Next != nil
	v.mu.Unlock()
	if checkpointed || unsaved != nil {
		return false, nil
	}
	if !client.IsName(status.Origin) {
		return true, nil
	}
	named, err := v.findSnapshot(ctx, status.Origin)
	if errors.Is(err, api.NotFound) || errors.Is(err, api.NotGranted) {
		return false, nil
	}
	return named.GetId() == status.Snapshot, err
}
