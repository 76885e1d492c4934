package client

import (
	"context"
	"fmt"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/backoff"
	"github.com/tidemark/tidemark/internal/ids"
)

// CreateSandboxes is CreateSandbox for up to api.MaxSandboxes names, with one source. Each succeeds or fails by itself, and
// the results are in the order of the names. If ctx ends first, those that are still undecided have api.Unavailable
// or api.Overloaded. A second call is safe, since a sandbox that is what it would make counts as a success.
func (c *Client) CreateSandboxes(ctx context.Context, names []string, o SandboxOptions) ([]*api.SandboxResult, error) {
	req := &api.CreateSandboxesRequest{Token: ids.NewToken().String(), TtlMs: milliseconds(o.TTL), Labels: o.Labels}
	var err error
	if IsName(o.Source) {
		req.Source, err = c.Resolve(ctx, o.Source)
	} else {
		req.Source, err = c.SandboxID(ctx, o.Source)
	}
	if err != nil {
		return nil, err
	}
	if !IsName(o.Source) && ids.IsSandboxName(o.Source) {
		req.SourceName = o.Source
	}
	return untilDecided(ctx, names, func(names []string) (*api.SandboxesResponse, error) {
		req.Names = names
		return c.rpc.CreateSandboxes(ctx, req)
	})
}

// DeleteSandboxes is to DeleteSandbox what CreateSandboxes is to CreateSandbox.
func (c *Client) DeleteSandboxes(ctx context.Context, seen []*api.Sandbox, how SandboxDeletion) ([]*api.SandboxResult, error) {
	token := ids.NewToken().String()
	return untilDecided(ctx, seen, func(seen []*api.Sandbox) (*api.SandboxesResponse, error) {
		req := &api.DeleteSandboxesRequest{Token: token}
		for _, box := range seen {
			req.Requests = append(req.Requests, how.of(box))
		}
		return c.rpc.DeleteSandboxes(ctx, req)
	})
}

// untilDecided sends some parts, and then those of them that have no final result. It fails only if it has no result at all.
func untilDecided[Part any](ctx context.Context, parts []Part, send func([]Part) (*api.SandboxesResponse, error)) ([]*api.SandboxResult, error) {
	first, err := send(parts)
	if err != nil {
		return nil, err
	}
	results := first.Results
	if len(results) != len(parts) {
		return nil, fmt.Errorf("%w: a node gave %d results for %d sandboxes", api.Unavailable, len(results), len(parts))
	}
	for pause := new(backoff.Backoff); ; {
		var places []int
		var undecided []Part
		for i, result := range results {
			if api.Reason(result.Reason).Retryable() {
				places = append(places, i)
				undecided = append(undecided, parts[i])
			}
		}
		if len(undecided) == 0 || pause.Wait(ctx) != nil {
			return results, nil
		}
		reply, err := send(undecided)
		if err != nil || len(reply.Results) != len(undecided) {
			return results, nil // They say which are undecided.
		}
		for i, result := range reply.Results {
			results[places[i]] = result
		}
	}
}
