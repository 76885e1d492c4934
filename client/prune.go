package client

import (
	"cmp"
	"context"
	"iter"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
)

// Prune runs a retention rule once, through all pages, and returns what has become of each snapshot that
// was due. Try it with DryRun first. With an error it also returns what was done before that.
func (c *Client) Prune(ctx context.Context, req *api.PruneRequest) (all []*api.Pruned, _ error) {
	for pruned, err := range c.PruneEach(ctx, req) {
		if err != nil {
			return all, err
		}
		all = append(all, pruned)
	}
	return all, nil
}

// PruneEach is Prune for any number of snapshots. It keeps only one page in memory, and sends
// the request for a page when the loop reaches it. So nothing is deleted unless you loop.
func (c *Client) PruneEach(ctx context.Context, req *api.PruneRequest) iter.Seq2[*api.Pruned, error] {
	return pages(func(token string) ([]*api.Pruned, string, error) {
		next := proto.CloneOf(req)
		next.PageToken = cmp.Or(token, req.PageToken)
		page, err := c.rpc.Prune(ctx, next)
		return page.GetSnapshots(), page.GetNextPageToken(), err
	})
}
