// Package disposable keeps the tools that load and break clusters away from a
// cluster that has anybody else's data. They delete snapshots, fence holders and
// pause collectors without asking.
package disposable

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

// ErrInUse means that a cluster has data or hosts that are not the tool's.
var ErrInUse = errors.New("this tool destroys data, so it needs a new cluster that nobody else has used")

// claimBootID marks the holder by which a tool claims a cluster.
const claimBootID = "claimed this cluster while it was empty"

// CheckUnused returns nil only if no host has registered with the cluster, and
// every shard says that it is empty.
func CheckUnused(ctx context.Context, c *client.Client) error {
	for holder, err := range c.Holders(ctx, "") {
		if err != nil {
			return fmt.Errorf("checking that the cluster is unused: %w", err)
		}
		return usedBy(holder)
	}
	// Holders alone are not enough, because a restored catalog may have lost them.
	topology, err := c.Raw().GetTopology(ctx, &api.GetTopologyRequest{})
	if err != nil {
		return fmt.Errorf("checking that the cluster is unused: %w", err)
	}
	for shard := range topology.Leaders {
		counts, err := c.Raw().GetCollector(ctx, &api.GetCollectorRequest{Shard: uint32(shard)})
		if err != nil {
			return fmt.Errorf("checking that shard %d is empty: %w", shard, err)
		}
		if counts.Layers != 0 {
			return fmt.Errorf("%w; shard %d has %d layers", ErrInUse, shard, counts.Layers)
		}
	}
	return nil
}

// Claim is for a tool that runs many times on one cluster. It claims an unused
// cluster. It accepts one that the tool has claimed before, unless a host has
// registered since whose name is neither the tool's nor that with a "-" suffix.
func Claim(ctx context.Context, c *client.Client, tool string) error {
	claimed := false
	for holder, err := range c.Holders(ctx, "") {
		if err != nil {
			return fmt.Errorf("checking who uses the cluster: %w", err)
		}
		if holder.Host != tool && !strings.HasPrefix(holder.Host, tool+"-") {
			return usedBy(holder)
		}
		claimed = claimed || holder.Host == tool && holder.BootId == claimBootID
	}
	if claimed {
		return nil
	}
	if err := CheckUnused(ctx, c); err != nil {
		return err
	}
	_, err := c.Register(ctx, tool, claimBootID)
	return err
}

func usedBy(holder *api.Holder) error {
	return fmt.Errorf("%w; the host %q has registered with this one", ErrInUse, holder.Host)
}
