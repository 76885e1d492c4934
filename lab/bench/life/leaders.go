package life

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/local"
)

// leaderOf returns the node that leads a shard now.
func (r *run) leaderOf(ctx context.Context, shard int) (*local.Process, error) {
	topology, err := r.admin.Raw().GetTopology(ctx, &api.GetTopologyRequest{})
	if err != nil {
		return nil, err
	}
	if shard < len(topology.Leaders) {
		if i := slices.Index(r.cluster.File().URLs(), topology.Leaders[shard]); i >= 0 {
			return r.cluster.Nodes()[i], nil
		}
	}
	return nil, fmt.Errorf("shard %d has no leader", shard)
}

// freezeLeader stops a shard's leader until the audit. Its connections stay open, as when its machine is lost.
func (r *run) freezeLeader(ctx context.Context, shard int) error {
	node, err := r.leaderOf(ctx, shard)
	if err == nil {
		node.Freeze()
	}
	return err
}

// crowdLeader takes about two thirds of each core of a shard's leader until the last step ends, as a neighbour on its host would.
func (r *run) crowdLeader(ctx context.Context, shard int) error {
	node, err := r.leaderOf(ctx, shard)
	if err != nil {
		return err
	}
	var cores unix.CPUSet
	if err := unix.SchedGetaffinity(node.PID(), &cores); err != nil {
		return err
	}
	threads := 2 * cores.Count()
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + threads)
	var spinners errgroup.Group
	for range threads {
		spinners.Go(func() error {
			runtime.LockOSThread() // The thread ends with the goroutine, and its cores with it.
			err := unix.SchedSetaffinity(0, &cores)
			for err == nil && ctx.Err() == nil && time.Now().Before(r.record.start(r.Steps)) {
			}
			return err
		})
	}
	return spinners.Wait()
}
