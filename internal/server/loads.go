package server

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/shard"
)

// heardLoads is a reply of shard 0 that has passed through this node.
type heardLoads struct {
	*api.CompareLoadsResponse
	at time.Time
}

func (c calls) CompareLoads(ctx context.Context, req *api.ShardLoad) (*api.CompareLoadsResponse, error) {
	reply, err := via((*Local).CompareLoads, (*peer).CompareLoads).on(ctx, c, 0, req)
	if err == nil {
		c.loads.Store(&heardLoads{reply, time.Now()})
	}
	return reply, err
}

// openShards returns the shards that a host may name for new layers. Its request cannot go anywhere else afterwards,
// so this leaves out any that has not lately said that it is well.
func (r *Router) openShards() []uint32 {
	heard := r.loads.Load()
	if heard == nil {
		return nil
	}
	open := shard.OpenShards(heard.CompareLoadsResponse, time.Since(heard.at))
	return slices.DeleteFunc(open, func(id uint32) bool { return r.engine.Leader(ids.Shard(id)) == "" })
}
