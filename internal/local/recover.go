package local

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/engine/raft"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster/gossip"
)

// Recover has the nodes, which have just been started, recover the shards that cannot start by themselves.
func (c *Cluster) Recover(ctx context.Context) error {
	if c.plan.engine() == config.EnginePostgres {
		return errors.New("only a cluster on the built-in engine can be recovered this way; for PostgreSQL, see tidemark recover --help")
	}
	client := gossip.NewHTTP(c.admin.ClientTLS())
	defer client.CloseIdleConnections()
	status, err := c.awaitGossip(ctx, client)
	if err != nil {
		return err
	}
	operator := raft.Operator{HTTP: client, Node: c.nodes[0].URL, Repository: status.Repository}
	return operator.Recover(ctx, raft.Order{}, func(s raft.ShardRecovery) {
		if c.options.Recover != nil {
			c.options.Recover(s)
		}
	})
}

// awaitGossip returns the first node's status, once that node hears all the others.
func (c *Cluster) awaitGossip(ctx context.Context, client *http.Client) (raft.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		status, err := raft.StatusOf(ctx, client, c.nodes[0].URL)
		if err == nil && len(status.Hears) >= len(c.nodes) {
			return status, nil
		}
		for _, node := range c.nodes {
			select {
			case <-node.Done():
				return raft.Status{}, fmt.Errorf("%s has ended; see %s", node.Name, node.Log)
			default:
			}
		}
		if !clock.Sleep(ctx, 100*time.Millisecond) {
			return raft.Status{}, fmt.Errorf("the nodes do not hear each other; see %s: %w", c.nodes[0].Log, ctx.Err())
		}
	}
}
