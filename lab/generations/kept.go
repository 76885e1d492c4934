package main

import (
	"context"
	"fmt"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/volume"
)

// A keptCheckpoint is a snapshot that has not been deleted, and its layers above the template.
type keptCheckpoint struct {
	id     string
	layers []volume.LayerStatus
}

// keepLast deletes the checkpoint that a new one displaces, and measures the rest. They can
// read what the oldest of them can, and what each later one has added in its last layer.
func (h *history) keepLast(ctx context.Context, newest *api.Snapshot, v *volume.Volume) error {
	h.kept = append(h.kept, keptCheckpoint{newest.Id, v.Status().Layers[1:]})
	if len(h.kept) > *keep {
		if err := h.sdk.DeleteSnapshot(ctx, h.kept[0].id); err != nil {
			return err
		}
		h.kept = h.kept[1:]
	}
	var stored, readable int64
	counted := map[string]bool{}
	for i, checkpoint := range h.kept {
		for depth, l := range checkpoint.layers {
			if !counted[l.ID] {
				counted[l.ID] = true
				stored += l.Stored
			}
			if i == 0 || depth == len(checkpoint.layers)-1 {
				readable += l.Visible
			}
		}
	}
	h.keptWaste = append(h.keptWaste, float64(stored)/float64(readable))
	return nil
}

func meanAndExcess(ratios []float64) string {
	var sum, above float64
	for _, ratio := range ratios {
		sum += ratio
		if ratio > 2 {
			above++
		}
	}
	n := float64(len(ratios))
	return fmt.Sprintf("(mean %.2f, above 2 after %.0f%% of the checkpoints)", sum/n, 100*above/n)
}
