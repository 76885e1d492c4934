package volume

import (
	"context"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/overlay"
	"github.com/tidemark/tidemark/layer"
	"github.com/tidemark/tidemark/volume/cache"
)

// Layers returns the layers of the Image's chain, root first. It waits for nothing.
func (i *Image) Layers() []*api.Layer {
	layers, _ := i.chain.readable()
	return layers
}

// Users returns how many volumes have the Image, plus one for each Retain.
func (i *Image) Users() int {
	i.m.mu.Lock()
	defer i.m.mu.Unlock()
	return i.users
}

// OpenChain is Chain for a caller who may give up, and wants to know why it has failed.
func (i *Image) OpenChain(ctx context.Context) (*cache.Chain, error) { return i.chain.open(ctx) }

// Overlaid returns, in order, every range in which the Image may not have its chain's bytes.
func (i *Image) Overlaid() (ranges []layer.Extent, err error) {
	if i.capture == nil {
		return nil, nil
	}
	view, err := i.capture.View(overlay.Newest)
	if err != nil {
		return nil, err
	}
	defer view.Release()
	for piece := range view.Pieces(i.file, 0, i.size) {
		if piece.Kind != overlay.Inherited {
			ranges = append(ranges, layer.Extent{Offset: piece.From, Length: piece.To - piece.From})
		}
	}
	return ranges, nil
}
