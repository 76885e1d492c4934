package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	var cited []string
	cmd := &cobra.Command{
		Use:     "layer LAYER",
		Short:   "Show a layer",
		Example: `  tidemark layer $LAYER --json | jq -r .layer.state`,
		Args:    cobra.ExactArgs(1),
	}
	newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, args []string) error {
		resp, err := r.Raw().GetLayer(ctx, &api.GetLayerRequest{Layer: args[0], CitedHolds: cited})
		if err != nil {
			return err
		}
		r.layers(resp.Layer)
		return r.object(resp, nil)
	})
	addCiteFlag(cmd, &cited)
	root.AddCommand(cmd)
}
