package torture

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/lab/torture/workload"
)

func TestFromThreeNodesToFiveAndBack(t *testing.T) {
	o := small(t)
	o.Rate = 10
	stage(t, o, func(ctx context.Context, r *run, _ *workload.Session) error {
		if err := r.injector.Renew(ctx); err != nil {
			return err
		}
		return awaitOnlyTheLast(ctx, r, 3)
	})
}

// awaitOnlyTheLast waits until the cluster lists its n newest nodes, and no others.
func awaitOnlyTheLast(ctx context.Context, r *run, n int) error {
	urls := r.cluster.File().URLs()
	urls = urls[len(urls)-n:]
	for _, url := range urls {
		if err := await(ctx, fmt.Sprint(url, " lists only ", urls), func() bool {
			topology, _ := api.NewRepositoryServiceClient(http.DefaultClient, url).GetTopology(ctx, &api.GetTopologyRequest{})
			return slices.Equal(topology.GetNodes(), slices.Sorted(slices.Values(urls)))
		}); err != nil {
			return err
		}
	}
	return nil
}
