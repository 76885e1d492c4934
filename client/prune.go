package client

import (
	"cmp"
	"context"
	"iter"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/prunes"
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
// the requests for a page when the loop reaches it. So nothing is deleted unless you loop.
func (c *Client) PruneEach(ctx context.Context, req *api.PruneRequest) iter.Seq2[*api.Pruned, error] {
	return pages(func(token string) ([]*api.Pruned, string, error) {
		plan := proto.CloneOf(req)
		plan.DryRun = true
		plan.PageToken = cmp.Or(token, req.PageToken)
		page, err := c.rpc.Prune(ctx, plan)
		if err != nil || req.DryRun {
			return page.GetSnapshots(), page.GetNextPageToken(), err
		}
		pruned, err := c.carryOut(ctx, req, page.Snapshots)
		return pruned, page.NextPageToken, err
	})
}

// carryOut deletes only what a dry run has listed, so that a lost reply hides no deletion.
func (c *Client) carryOut(ctx context.Context, req *api.PruneRequest, planned []*api.Pruned) (pruned []*api.Pruned, _ error) {
	var due []*api.Snapshot
	for _, one := range planned {
		if one.Outcome == api.PruneDue || len(req.Only) > 0 {
			due = append(due, one.Snapshot)
		} else {
			pruned = append(pruned, one)
		}
	}
	err := prunes.CarryOut(ctx, c.rpc.Prune, req, due, func(one *api.Pruned) error {
		pruned = append(pruned, one)
		return nil
	})
	return pruned, err
}
