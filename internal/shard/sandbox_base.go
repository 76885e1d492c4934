package shard

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/grants"
)

// authorisePin lets whoever may read a sandbox pin the layer that it starts from, and gives the pin that layer's key.
// The layer's snapshot may be deleted. Such a caller could fork the sandbox, so it learns nothing new.
func (s *Shard) authorisePin(ctx context.Context, req *api.PinRequest, pin *catalog.Pin) (grants.Permit, error) {
	if req.CitedSandbox == "" || req.Grant != "" {
		return authorise(ctx, s, s.Grants.Pin, req)
	}
	if _, err := ids.ParseSandbox(req.CitedSandbox); err != nil {
		return grants.Permit{}, api.Errorf(api.InvalidArgument, "cited_sandbox: %v", err)
	}
	if err := s.Grants.WithoutGrant(req.Caller); err != nil {
		return grants.Permit{}, err
	}
	head, err := s.Sandboxes().askForSource(ctx, req.CitedSandbox, true, readableBy(req.Caller))
	if _, refused := errors.AsType[schema.Refusal](err); err != nil && !refused {
		return grants.Permit{}, err
	}
	if err != nil || head.Layer != pin.Layer {
		return authorise(ctx, s, s.Grants.Pin, req)
	}
	layer, _ := s.committed(ctx).LayerOrLink(pin.Layer.Serial) // The decision refuses a layer that has gone.
	pin.Key = policy.OfferedKey{Check: layer.Spec.KeyCheck(), Wrapped: head.Key}
	return grants.Permit{}, nil
}
