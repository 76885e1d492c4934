package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/waits"
)

func mayStopCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "may-stop [URL]",
		Short: "Check that every shard can go on without a node",
		Long: `May-stop fails if a shard would lose its majority without the node, as it would
while another node is down or still catching up. It also fails if the node leads a
shard whose other nodes all run an earlier version, or is the last of a shard
that can use the buckets and the root keys. It changes nothing. Run it before
each step of a rolling restart. The packaged service runs it before it stops.`,
		Example: `  tidemark node may-stop http://catalog-1:7401 --wait 10m && ssh catalog-1 systemctl restart tidemark`,
		Args:    cobra.MaximumNArgs(1),
	}
	wait := cmd.Flags().Duration("wait", 0, "how long to wait for the node to become dispensable")
	path := cmd.Flags().String("config", "", "in place of URL, the node's configuration `file`, which also says how to reach it")
	r := newRemote(cmd, untilDone, func(ctx context.Context, r *remote, args []string) error {
		url := r.nodes[0]
		if len(args) > 0 {
			url = args[0]
		}
		waiting := waits.For("the other nodes")
		defer waiting.End()
		for until := time.Now().Add(*wait); ; {
			asking, cancel := context.WithTimeout(ctx, shortTimeout)
			status, err := r.Raw().GetStatus(asking, &api.GetStatusRequest{})
			cancel()
			if err != nil {
				return err
			}
			needy, err := shardsThatNeed(status, url)
			if err != nil {
				return err
			}
			if len(needy) == 0 {
				r.row(url + " may stop")
				return r.object(&api.NodeStatus{Url: url}, nil)
			}
			err = fmt.Errorf("the shards %v would stop with %s; bring the other nodes back first, and see tidemark status", needy, url)
			waiting.Failed(err)
			if time.Now().After(until) || !clock.Sleep(ctx, 500*time.Millisecond) {
				return err
			}
		}
	})
	cmd.PreRunE = func(_ *cobra.Command, args []string) error {
		if (*path == "") == (len(args) == 0) {
			return fmt.Errorf("%w: give either the node's URL or --config", ErrUsage)
		}
		if *path == "" {
			return nil
		}
		c, err := loadConfig(*path)
		r.nodes = []string{c.URL}
		r.credentialFile = c.Credential
		return err
	}
	return cmd
}

// shardsThatNeed returns the shards that would stop with a node.
func shardsThatNeed(status *api.GetStatusResponse, url string) (needy []uint32, _ error) {
	at := slices.IndexFunc(status.Nodes, func(n *api.NodeStatus) bool { return n.Url == url })
	if at < 0 {
		return nil, fmt.Errorf("%w: no node is called %q; give its URL as tidemark topology shows it", api.NotFound, url)
	}
	needy = slices.Concat(majoritiesThatNeed(status, status.Nodes[at]), shardsLedOnlyBy(status, status.Nodes[at]), shardsStoredOnlyBy(status, status.Nodes[at]))
	slices.Sort(needy)
	return slices.Compact(needy), nil
}

// majoritiesThatNeed returns the shards in which a node votes, and whose other voters are not known to be a ready majority.
// Whether the node's own replica is ready does not matter: it is not while its shard has no leader, and it is then needed most.
func majoritiesThatNeed(status *api.GetStatusResponse, stopping *api.NodeStatus) (needy []uint32) {
	if status.Copies == 0 { // With PostgreSQL, no node votes.
		return nil
	}
	for i, shard := range status.Shards {
		id := uint32(i)
		isOfShard := func(r *api.ReplicaStatus) bool { return r.Shard == id }
		isReady := func(r *api.ReplicaStatus) bool { return r.Shard == id && r.Ready }
		mayVote := func(node *api.NodeStatus) bool {
			if len(shard.Voters) == 0 { // The node that has answered does not know them.
				return node.Error != "" || slices.ContainsFunc(node.Replicas, isOfShard)
			}
			return slices.Contains(shard.Voters, node.Url)
		}
		possibleVoters, others := 0, 0
		for _, node := range status.Nodes {
			if !mayVote(node) {
				continue
			}
			possibleVoters++
			if node != stopping && slices.ContainsFunc(node.Replicas, isReady) {
				others++
			}
		}
		voters := cmp.Or(len(shard.Voters), max(possibleVoters, int(status.Copies)))
		if max(voters, int(status.Copies)) < 3 { // Such a shard never outlasts a stop, so there is nothing to wait for.
			continue
		}
		if majority := voters/2 + 1; mayVote(stopping) && others < majority {
			needy = append(needy, id)
		}
	}
	return needy
}

// shardsLedOnlyBy returns the shards that a node leads in a row format which none of its possible successors reads (C4).
func shardsLedOnlyBy(status *api.GetStatusResponse, stopping *api.NodeStatus) (needy []uint32) {
	for i, shard := range status.Shards {
		if shard.Leader != stopping.Url {
			continue
		}
		isReady := func(r *api.ReplicaStatus) bool { return r.Ready && r.Shard == uint32(i) }
		var formats []uint32
		for _, node := range status.Nodes {
			hasRows := status.Copies == 0 || slices.ContainsFunc(node.Replicas, isReady) // With PostgreSQL, every node has.
			isOther := node != stopping && node.Error == ""
			if isOther && hasRows {
				formats = append(formats, node.RowFormat)
			}
		}
		if len(formats) > 0 && slices.Max(formats) < stopping.RowFormat {
			needy = append(needy, uint32(i))
		}
	}
	return needy
}

// shardsStoredOnlyBy returns the shards in which a node can use the buckets and the root keys, and none of its possible successors can.
func shardsStoredOnlyBy(status *api.GetStatusResponse, stopping *api.NodeStatus) (needy []uint32) {
	for id := range uint32(len(status.Shards)) {
		isReady := func(r *api.ReplicaStatus) bool { return r.Ready && r.Shard == id }
		var candidates int
		var able []*api.NodeStatus
		for _, node := range status.Nodes {
			hasRows := status.Copies == 0 || slices.ContainsFunc(node.Replicas, isReady)
			if node.Error != "" || !hasRows {
				continue
			}
			candidates++
			if !node.LacksStore {
				able = append(able, node)
			}
		}
		if candidates > 1 && slices.Equal(able, []*api.NodeStatus{stopping}) {
			needy = append(needy, id)
		}
	}
	return needy
}
