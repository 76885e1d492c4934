package volume

import (
	"context"
	"errors"
	"maps"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

// IsFresh reports whether the volume is what the call that made it would make now. It is not once it
// has been changed or checkpointed, or its snapshot's name has moved. The sizes are those given to Create.
func (v *Volume) IsFresh(ctx context.Context, created map[string]int64) (bool, error) {
	if v.broken != nil {
		return false, nil
	}
	status := v.Status()
	v.mu.Lock()
	checkpointed := v.record.Base.Generation > 0 || v.record.Next != nil
	sizes := v.record.Base.Chain.Sizes
	v.mu.Unlock()
	if status.Snapshot == "" {
		sizes = created
	}
	if checkpointed || status.DirtyBytes > 0 || !maps.Equal(sizes, v.overlay.Sizes()) {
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
