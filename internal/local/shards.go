package local

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/clock"
)

// AwaitShards waits until a node gets a commit from every shard. That a node is
// Ready says nothing about the shards that others lead.
func (c *Cluster) AwaitShards(ctx context.Context, node *Process) error {
	scheme := "http://"
	if c.admin != nil {
		scheme = "https://"
	}
	transport := &http.Transport{TLSClientConfig: c.admin.ClientTLS()}
	defer transport.CloseIdleConnections()
	admin := api.NewAdminServiceClient(&http.Client{Timeout: probeTimeout, Transport: transport}, scheme+node.Listen)
	for shard := range uint32(c.plan.Shards) {
		for {
			status, err := admin.GetCollector(ctx, &api.GetCollectorRequest{Shard: shard})
			if err == nil && status.GetOwnership().GetState() != api.OwnershipState_OWNERSHIP_STATE_UNCHECKED {
				break
			}
			if !node.Running() || !clock.Sleep(ctx, 25*time.Millisecond) {
				return fmt.Errorf("shard %d does not answer through %s (%v); see %s", shard, node.Name, err, node.Log)
			}
		}
	}
	return nil
}
