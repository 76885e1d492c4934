package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

// PinAny takes a new hold on a chain, which is given by a snapshot's ID or name,
// by the ID of its last layer, or by the ID of a hold on it. The last two work
// for as long as the chain is held, even if its snapshot has been deleted.
func (h *Host) PinAny(ctx context.Context, target string) (*Hold, error) {
	if h.grant != "" {
		return h.Pin(ctx, target)
	}
	if _, err := ids.ParseLayer(target); err == nil {
		return h.PinLayer(ctx, target)
	}
	if _, err := ids.ParseHold(target); err != nil {
		return h.Pin(ctx, target)
	}
	found, err := h.c.rpc.GetHold(ctx, &api.GetHoldRequest{Hold: target})
	if err != nil {
		return nil, err
	}
	if found.Hold.Released {
		return nil, fmt.Errorf("hold %s: %w", target, ErrReleased)
	}
	return h.Citing(slices.Concat(h.cited, []string{target})...).PinLayerWithKey(ctx, found.Hold.Layer, found.EncryptionKey)
}
