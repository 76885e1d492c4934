// Package prunes is the second half of a prune, as the Go SDK and the command line run it.
package prunes

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
)

// CarryOut has a node delete those of some snapshots that are still due, and reports what has become of each.
func CarryOut(ctx context.Context, prune func(context.Context, *api.PruneRequest) (*api.PruneResponse, error),
	req *api.PruneRequest, chosen []*api.Snapshot, report func(*api.Pruned) error,
) error {
	req = proto.CloneOf(req)
	req.Only, req.PageToken = nil, ""
	for _, s := range chosen {
		req.Only = append(req.Only, s.Id)
	}
	reported := map[string]bool{}
	unlisted := api.PruneGone
	for more := len(chosen) > 0; more; more = req.PageToken != "" {
		page, err := prune(ctx, req)
		if err != nil {
			return err
		}
		for _, one := range page.Snapshots {
			reported[one.Snapshot.Id] = true
			if err := report(one); err != nil {
				return err
			}
		}
		if page.Incomplete {
			unlisted = api.PruneSpared
		}
		req.PageToken = page.NextPageToken
	}
	for _, s := range chosen {
		if reported[s.Id] {
			continue
		}
		if err := report(&api.Pruned{Snapshot: s, Outcome: unlisted}); err != nil {
			return err
		}
	}
	return nil
}
