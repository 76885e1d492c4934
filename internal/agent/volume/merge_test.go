package volume_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/volume"
)

// No volume shows the hold of a merge that waits for the next checkpoint, so an
// operator may take it for a leak. A forced start can lose it too.
func aMergeThatWasTakenAwayStopsNoCheckpoint(t *testing.T, h *host) {
	l, v := newLineage(t, h)
	var hold *api.Hold
	for hold == nil {
		l.step(h, v, volume.PublishOptions{})
		time.Sleep(50 * time.Millisecond) // or the next step might use the merge before it is seen
		hold = holdOfMerge(t, h, v)
	}
	released := map[string]bool{}
	eventually(t, func() error {
		// A merge that has only just been sealed checks its hold, and replaces it.
		for present, err := range h.repository.sdk.Host(h.holder).Holds(t.Context()) {
			if err == nil && present.Layer == hold.Layer {
				released[present.Id] = true
				_, err = h.repository.sdk.Raw().Release(t.Context(), &api.ReleaseRequest{Hold: present.Id})
			}
			must(t, err)
		}
		if state := stateOf(t, h, hold.Layer); state != api.LayerState_LAYER_STATE_DELETED {
			return fmt.Errorf("the merged layer is %v", state)
		}
		return nil
	})
	if len(released) > 2 {
		t.Errorf("the merge took the holds %v", released)
	}
	l.step(h, v, volume.PublishOptions{})
	h.restartCold()
	expect(t, open(t, h, "fork", l.newest), l.files)
}

// holdOfMerge returns a hold on a sealed layer that the volume has never had, or nil.
func holdOfMerge(t *testing.T, h *host, v *volume.Volume) *api.Hold {
	layers := v.Status().Layers
	for hold, err := range h.repository.sdk.Host(h.holder).Holds(t.Context()) {
		must(t, err)
		inChain := slices.ContainsFunc(layers, func(l volume.LayerStatus) bool { return l.ID == hold.Layer })
		if !inChain && hold.Layer != v.Mapped().Head() && stateOf(t, h, hold.Layer) == api.LayerState_LAYER_STATE_SEALED {
			return hold
		}
	}
	return nil
}

func stateOf(t *testing.T, h *host, layer string) api.LayerState {
	reply, err := h.repository.sdk.Raw().GetLayer(t.Context(), &api.GetLayerRequest{Layer: layer})
	must(t, err)
	return reply.Layer.State
}
