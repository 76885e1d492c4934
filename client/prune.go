package client

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
)

// Prune runs a retention rule once, through all pages, and returns what has become of each snapshot that
// was due. Try it with DryRun first. With an error it also returns what was done before that.
func (c *Client) Prune(ctx context.Context, req *api.PruneRequest) (all []*api.Pruned, _ error) {
	req = proto.CloneOf(req)
	for {
		page, err := c.rpc.Prune(ctx, req)
		all = append(all, page.GetSnapshots()...)
		req.PageToken = page.GetNextPageToken()
		if req.PageToken == "" {
			return all, err
		}
	}
}
