package client

import (
	"context"
	"fmt"
	"iter"

	"github.com/tidemark/tidemark/api"
)

// HostSandboxes lists the sandboxes that a host has open, or had open when it was fenced and nobody has opened
// since. The latter have no writer. With no namespace, it covers all that the caller may read.
func (c *Client) HostSandboxes(ctx context.Context, host, namespace string) iter.Seq2[*api.Sandbox, error] {
	return pages(func(token string) ([]*api.Sandbox, string, error) {
		if host == "" {
			return nil, "", fmt.Errorf("%w: give a host", api.InvalidArgument)
		}
		resp, err := c.rpc.ListSandboxes(ctx, &api.ListSandboxesRequest{Host: host, Namespace: namespace, PageSize: pageSize, PageToken: token})
		return resp.GetSandboxes(), resp.GetNextPageToken(), err
	})
}
