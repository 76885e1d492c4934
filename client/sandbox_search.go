package client

import (
	"context"
	"iter"

	"github.com/tidemark/tidemark/api"
)

// A SandboxQuery chooses some of a namespace's sandboxes.
type SandboxQuery struct {
	Namespace string
	// Labels are those that a sandbox must all have.
	Labels map[string]string
	// Parent, if set, is the sandbox whose forks to list. Only its ID still works once it is deleted.
	Parent string
	// Deleted looks in the trash instead.
	Deleted bool
	// Host is as in HostSandboxes.
	Host string
}

// FindSandboxes lists the sandboxes that a query chooses, shard by shard.
func (c *Client) FindSandboxes(ctx context.Context, q SandboxQuery) iter.Seq2[*api.Sandbox, error] {
	return pages(func(token string) (_ []*api.Sandbox, next string, err error) {
		q.Parent, err = c.SandboxID(ctx, q.Parent)
		if err != nil {
			return nil, "", err
		}
		resp, err := c.rpc.ListSandboxes(ctx, &api.ListSandboxesRequest{
			Namespace: q.Namespace, Labels: q.Labels, Parent: q.Parent, Deleted: q.Deleted, Host: q.Host, PageSize: pageSize, PageToken: token,
		})
		return resp.GetSandboxes(), resp.GetNextPageToken(), err
	})
}
