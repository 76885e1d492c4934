package raft

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/ids"
)

const spreadTimeout = 2 * time.Second

// SetNodeState orders a node in or out of service, and returns the shards that still have a replica
// on it. It gives the order even if the node seems to have no replicas, because this node's view
// may be stale, and its order would outrank one from a better view.
func (e *Engine) SetNodeState(ctx context.Context, url string, nodeState cluster.NodeState) ([]ids.Shard, error) {
	view := e.peers.View()
	old := e.peers.NodeState(url)
	if _, known := view.Nodes[url]; !known && old == cluster.InService {
		return nil, fmt.Errorf("%w: no node is called %q; give its url as tidemark topology shows it. A dead node with no replicas is forgotten after replace_after, and needs no removal", cluster.ErrRefused, url)
	}
	if nodeState != cluster.InService && old == cluster.InService {
		if err := view.MayLeave(url); err != nil {
			return nil, err
		}
	}
	e.peers.Order(url, nodeState)
	// Wait until another node has the order, because this may be the very node that the caller is
	// about to turn off.
	ctx, cancel := context.WithTimeout(ctx, spreadTimeout)
	defer cancel()
	for changed := e.peers.Changed(); !e.peers.Spread(url); changed = e.peers.Changed() {
		pause(ctx, changed)
		if ctx.Err() != nil {
			return nil, errors.New("no other node has heard the order yet")
		}
	}
	return e.peers.View().ShardsOn(url), nil // this view includes the lists of the node that has the order
}
