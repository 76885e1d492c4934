package client

import (
	"context"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/api"
)

// OpenNewSandbox is CreateSandbox and then OpenSandbox, in one decision, and so in half the time. The options need a source, and may have no labels.
// Under a grant, both arguments may be left empty, and are then the grant's.
//
// After an error there is nothing to close, but the sandbox may exist. A second call then opens it, if it has no checkpoint yet.
func (h *Host) OpenNewSandbox(ctx context.Context, name string, o SandboxOptions) (*Hold, error) {
	if len(o.Labels) > 0 {
		return nil, fmt.Errorf("%w: a host cannot label a sandbox; use CreateSandbox, and then open it", api.InvalidArgument)
	}
	open := func(name, source string, ttl time.Duration) (*Hold, error) {
		box := &api.NewSandbox{Name: name, Source: source, TtlMs: milliseconds(ttl)}
		return h.pin(ctx, &api.PinRequest{Target: &api.PinRequest_NewSandbox{NewSandbox: box}})
	}
	if h.grant == "" {
		return withSourceID(ctx, h.c, o.Source, func(source string) (*Hold, error) { return open(name, source, o.TTL) })
	}
	g, err := ParseGrant(h.grant)
	if err != nil {
		return nil, err
	}
	isEmpty, isGranted := o.Source == "" && o.TTL == 0, o.Source == g.Source && o.TTL == g.TTL
	// A node would refuse these too, but that would use up the grant.
	switch {
	case g.NewSandbox == "":
		return nil, fmt.Errorf("%w: the grant names no new sandbox", api.InvalidArgument)
	case name != "" && name != g.NewSandbox:
		return nil, fmt.Errorf("%w: the grant is for the new sandbox %q, and not for %q", api.InvalidArgument, g.NewSandbox, name)
	case !isEmpty && !isGranted:
		return nil, fmt.Errorf("%w: the grant has the source %s and the lifetime %v; give those, or neither", api.InvalidArgument, g.Source, g.TTL)
	}
	return open(g.NewSandbox, g.Source, g.TTL)
}
