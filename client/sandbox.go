package client

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

// This file has a scheduler's calls about sandboxes; see docs/how-to/sandboxes.md. A call that changes a sandbox
// takes it as the caller last read it, and fails with api.SandboxTaken or api.SandboxMoved if it has changed since.
// So it is safe to repeat one after a crash.

// SandboxOptions describe a new sandbox.
type SandboxOptions struct {
	// Source is a snapshot, or a sandbox whose head to take, by its ID or its name. Without it, the sandbox is empty.
	Source string
	// TTL, if set, has the cluster delete the sandbox after this long, once it has no writer.
	TTL time.Duration
	// Labels never change. Their names and values may have 512 bytes together.
	Labels map[string]string
}

// CreateSandbox creates or forks a sandbox with a name like "acme/box". If the name is taken, it fails
// with api.AlreadyExists, unless that sandbox starts from the same layers and has no checkpoint yet.
func (c *Client) CreateSandbox(ctx context.Context, name string, o SandboxOptions) (*api.Sandbox, error) {
	var sourceName string
	if !IsName(o.Source) && ids.IsSandboxName(o.Source) {
		sourceName = o.Source
	}
	create := func(source string) (*api.Sandbox, error) {
		return sandboxIn(c.rpc.CreateSandbox(ctx, &api.CreateSandboxRequest{
			Token: ids.NewToken().String(), Name: name, Source: source, SourceName: sourceName, TtlMs: milliseconds(o.TTL), Labels: o.Labels,
		}))
	}
	box, err := withSourceID(ctx, c, o.Source, create)
	if sourceName == "" || !errors.Is(err, api.NotFound) {
		return box, err
	}
	// The original is gone, but an earlier call may have forked it.
	box, repeatErr := create(sourceName)
	if repeatErr == nil || api.ReasonOf(repeatErr).Retryable() {
		return box, repeatErr
	}
	return nil, err
}

// withSourceID calls create with the ID of a snapshot or sandbox that may be given by its name.
func withSourceID[T any](ctx context.Context, c *Client, source string, create func(id string) (*T, error)) (*T, error) {
	if IsName(source) {
		return following(ctx, c, source, nil, create)
	}
	id, err := c.SandboxID(ctx, source)
	if err != nil {
		return nil, err
	}
	return create(id)
}

func sandboxIn(resp *api.SandboxResponse, err error) (*api.Sandbox, error) {
	return resp.GetSandbox(), err
}

// Sandbox reads a sandbox by its name or its ID. Only its ID finds one that is in the trash.
func (c *Client) Sandbox(ctx context.Context, sandbox string) (*api.Sandbox, error) {
	return sandboxIn(c.rpc.GetSandbox(ctx, &api.GetSandboxRequest{Sandbox: sandbox}))
}

// SandboxID returns the ID of the sandbox that has a name. Given an ID, it returns it unchanged.
func (c *Client) SandboxID(ctx context.Context, sandbox string) (string, error) {
	if !ids.IsSandboxName(sandbox) {
		return sandbox, nil
	}
	found, err := c.Sandbox(ctx, sandbox)
	return found.GetId(), err
}

// Sandboxes lists a namespace's sandboxes, shard by shard.
func (c *Client) Sandboxes(ctx context.Context, namespace string) iter.Seq2[*api.Sandbox, error] {
	return c.FindSandboxes(ctx, SandboxQuery{Namespace: namespace})
}

// DeletedSandboxes lists a namespace's sandboxes that are in the trash.
func (c *Client) DeletedSandboxes(ctx context.Context, namespace string) iter.Seq2[*api.Sandbox, error] {
	return c.FindSandboxes(ctx, SandboxQuery{Namespace: namespace, Deleted: true})
}

// Checkpoints lists the checkpoints of the sandbox with an ID, oldest first.
func (c *Client) Checkpoints(ctx context.Context, id string) iter.Seq2[*api.Snapshot, error] {
	return pages(func(token string) ([]*api.Snapshot, string, error) {
		resp, err := c.rpc.ListCheckpoints(ctx, &api.ListCheckpointsRequest{Sandbox: id, PageSize: pageSize, PageToken: token})
		return resp.GetSnapshots(), resp.GetNextPageToken(), err
	})
}

// RollBackSandbox makes the layers of the checkpoint with a sequence the head, as a new checkpoint. It deposes the writer.
func (c *Client) RollBackSandbox(ctx context.Context, seen *api.Sandbox, toSequence uint64) (*api.Sandbox, error) {
	return sandboxIn(c.rpc.RollBackSandbox(ctx, &api.RollBackSandboxRequest{
		Token: ids.NewToken().String(), Sandbox: seen.GetId(), ToSequence: toSequence,
		ExpectedGeneration: seen.GetGeneration(), ExpectedSequence: seen.GetSequence(),
	}))
}

// SetSandboxExpiry has the cluster delete a sandbox after this long, or never if that is 0.
func (c *Client) SetSandboxExpiry(ctx context.Context, seen *api.Sandbox, ttl time.Duration) (*api.Sandbox, error) {
	return sandboxIn(c.rpc.SetSandboxExpiry(ctx, &api.SetSandboxExpiryRequest{
		Token: ids.NewToken().String(), Sandbox: seen.GetId(), ExpectedExpiryVersion: seen.GetExpiryVersion(), TtlMs: milliseconds(ttl),
	}))
}

// A SandboxDeletion is to a sandbox what a Deletion is to a snapshot.
type SandboxDeletion struct {
	TrashFor time.Duration
	Mode     api.TrashMode
}

// DeleteSandbox deletes a sandbox with its checkpoints, and deposes its writer.
func (c *Client) DeleteSandbox(ctx context.Context, seen *api.Sandbox, how SandboxDeletion) (*api.Sandbox, error) {
	req := how.of(seen)
	req.Token = ids.NewToken().String()
	return sandboxIn(c.rpc.DeleteSandbox(ctx, req))
}

// of returns the request, with no token.
func (how SandboxDeletion) of(seen *api.Sandbox) *api.DeleteSandboxRequest {
	return &api.DeleteSandboxRequest{
		Sandbox: seen.GetId(), TrashForMs: milliseconds(how.TrashFor), TrashMode: how.Mode,
		ExpectedGeneration: seen.GetGeneration(), ExpectedSequence: seen.GetSequence(), Undeletions: seen.GetUndeletions(),
	}
}

// UndeleteSandbox takes a sandbox out of the trash.
func (c *Client) UndeleteSandbox(ctx context.Context, deleted *api.Sandbox) (*api.Sandbox, error) {
	return sandboxIn(c.rpc.UndeleteSandbox(ctx, &api.UndeleteSandboxRequest{
		Token: ids.NewToken().String(), Sandbox: deleted.GetId(), ExpectedGeneration: deleted.GetGeneration(),
	}))
}
