package node

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster/gossip"
)

// Nodes that cannot share a cluster refuse each other's calls (api.RequireProtocol), and safety rests on that.
// This file only spares an operator the outage that upgrading them one at a time would cause.

func usedByEarlierRelease(c config.Node) bool {
	text, _ := os.ReadFile(repositoryPath(c)) // openRepository reports an error
	return strings.HasSuffix(string(text), earlierDirFormat+"\n")
}

// requireEarlierNodesStopped returns an error if a node that the config names answers with a protocol that is too old.
func (n *node) requireEarlierNodesStopped(ctx context.Context) error {
	const timeout = 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	caller := gossip.NewHTTP(n.credential.ClientTLS())
	defer caller.CloseIdleConnections()
	var asking errgroup.Group
	for _, url := range slices.Concat(n.config.Founders, n.config.Join) {
		if url == n.config.URL {
			continue
		}
		asking.Go(func() error {
			topology, err := api.NewRepositoryServiceClient(caller, url).GetTopology(ctx, &api.GetTopologyRequest{Brief: true})
			if err == nil && topology.Protocol < api.OldestNodeProtocol {
				return fmt.Errorf("%w: %s runs a release that cannot share a cluster with this one; "+
					"stop all nodes and then start them all, or start the earlier version again", engine.ErrNotUpgradable, url)
			}
			return nil
		})
	}
	return asking.Wait()
}
