package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	cmd := &cobra.Command{
		Use:     "topology",
		Short:   "Show the nodes, and the leader of each shard",
		Example: `  tidemark topology --node http://10.0.0.1:7401`,
		Args:    cobra.NoArgs,
	}
	newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, _ []string) error {
		resp, err := r.Raw().GetTopology(ctx, &api.GetTopologyRequest{})
		if err != nil {
			return err
		}
		r.row("repository " + resp.Repository)
		r.row("nodes " + strings.Join(resp.Nodes, " "))
		r.heading("SHARD", "LEADER")
		for shard, leader := range resp.Leaders {
			r.row(shard, leader)
		}
		return r.object(resp, nil)
	})
	root.AddCommand(cmd)
}
