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
	spread, cancel := context.WithTimeout(ctx, spreadTimeout)
	defer cancel()
	for changed := e.peers.Changed(); !e.peers.Spread(url); changed = e.peers.Changed() {
		pause(spread, changed)
		if spread.Err() != nil {
			return nil, errors.New("no other node has heard the order yet")
		}
	}
	left := e.peers.View().ShardsOn(url)
	if len(left) > 0 || nodeState == cluster.InService {
		return left, nil
	}
	return e.confirmShardsOn(ctx, url)
}

// confirmShardsOn asks the other nodes which shards have a replica on a node. The operator deletes
// that node's files if there are none, so this node's own lists, which may be stale, are not enough.
func (e *Engine) confirmShardsOn(ctx context.Context, url string) ([]ids.Shard, error) {
	ctx, cancel := context.WithTimeout(ctx, spreadTimeout)
	defer cancel()
	view := e.peers.Poll(ctx)
	for _, node := range view.Nodes {
		for shard, members := range node.Members {
			e.peers.Learn(shard, members)
		}
	}
	view.Members = e.peers.Members()
	if left := view.ShardsOn(url); len(left) > 0 {
		return left, nil
	}
	// Until the head has a removal, a cold start waits for the removed voter.
	for shard, members := range view.Members {
		if shipped := view.Shipped(shard).Index; shipped > 0 && shipped < members.Version {
			return nil, fmt.Errorf("the bucket has yet to learn of the last change of shard %d's members", shard)
		}
	}
	return nil, view.ListsAreCurrent()
}
