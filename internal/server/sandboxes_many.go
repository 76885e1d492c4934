package server

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/panics"
	"github.com/tidemark/tidemark/internal/ids"
)

// This file has the calls for many sandboxes. Each part is an ordinary request with a token of its own, so it has that
// request's promises. The parts run side by side, and so share their shards' commits and writes to the bucket.

// partsPatience is how long a call waits for its parts. A shard that is down then costs only its own parts their answers.
const partsPatience = 8 * time.Second

// parts bounds those that a node runs at once, for all callers. They take turns, and leave the shards room for other calls.
var parts = semaphore.NewWeighted(api.MaxSandboxes)

func (c calls) CreateSandboxes(ctx context.Context, req *api.CreateSandboxesRequest) (*api.SandboxesResponse, error) {
	token, err := parseMany(req.Token, "names", len(req.Names))
	if err != nil {
		return nil, err
	}
	var source *api.SandboxSource
	if req.Source != "" && req.Source != req.SourceName {
		source, err = c.Peers().LookUpSource(ctx, &api.LookUpSourceRequest{Source: req.Source})
	}
	if err != nil && api.ReasonOf(err) != api.NotFound { // Each part finds that out for itself, and may have an earlier answer.
		return nil, err
	}
	return runParts(ctx, req.Names, func(ctx context.Context, name string) (*api.SandboxResponse, error) {
		anchor, anchors, err := c.anchorOf(ctx, "name", name)
		if err != nil {
			return nil, err
		}
		part := &api.CreateSandboxRequest{
			Token: token.Part(name).String(), Name: name, Source: req.Source, SourceName: req.SourceName, TtlMs: req.TtlMs, Labels: req.Labels, Caller: req.Caller,
		}
		return c.Peers().PlaceSandbox(ctx, &api.PlaceSandboxRequest{Shard: anchor, Request: part, Anchors: anchors, Source: source})
	}), nil
}

func (c calls) DeleteSandboxes(ctx context.Context, req *api.DeleteSandboxesRequest) (*api.SandboxesResponse, error) {
	token, err := parseMany(req.Token, "requests", len(req.Requests))
	if err != nil {
		return nil, err
	}
	for _, part := range req.Requests {
		if part.Token != "" {
			return nil, api.Errorf(api.InvalidArgument, "requests.token: leave it out; the call's token covers them all")
		}
		part.Token = token.Part(part.Sandbox).String()
		part.Caller = req.Caller
	}
	return runParts(ctx, req.Requests, calls{Router: c.Router}.DeleteSandbox), nil
}

func parseMany(token, field string, count int) (ids.Token, error) {
	parsed, err := ids.ParseToken(token)
	if err != nil {
		return parsed, api.Errorf(api.InvalidArgument, "token: %v", err)
	}
	if count == 0 || count > api.MaxSandboxes {
		return parsed, api.Errorf(api.InvalidArgument, "%s: give 1 to %d, and not %d", field, api.MaxSandboxes, count)
	}
	return parsed, nil
}

func runParts[Part any](ctx context.Context, all []Part, call func(context.Context, Part) (*api.SandboxResponse, error)) *api.SandboxesResponse {
	patience := partsPatience
	if deadline, set := ctx.Deadline(); set {
		patience = min(patience, time.Until(deadline)*3/4) // The caller must still be there for the results.
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	results := make([]*api.SandboxResult, len(all))
	var running sync.WaitGroup
	for i, part := range all {
		if err := parts.Acquire(ctx, 1); err != nil {
			results[i] = api.SandboxResultOf(nil, api.Errorf(api.Overloaded, "the node has had no time for it; repeat the call with its token"))
			continue
		}
		running.Go(func() {
			defer parts.Release(1)
			results[i] = api.SandboxResultOf(runPart(ctx, part, call))
		})
	}
	running.Wait()
	return &api.SandboxesResponse{Results: results}
}

func runPart[Part any](ctx context.Context, part Part, call func(context.Context, Part) (*api.SandboxResponse, error)) (_ *api.SandboxResponse, err error) {
	defer panics.Recover("a part of a call for many sandboxes", &err)
	return call(ctx, part)
}
