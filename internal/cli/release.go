package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	cmd := &cobra.Command{
		Use:   "release HOLD...",
		Short: "End holds",
		Long: `Release ends holds. Layers that nothing else refers to are then deleted within
seconds. Releasing a hold twice is harmless.`,
		Example: `  tidemark release $HOLD
  tidemark holds --json | jq -r .id | xargs tidemark release`,
		Args: cobra.MinimumNArgs(1),
	}
	newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, args []string) error {
		for _, hold := range args {
			resp, err := r.Raw().Release(ctx, &api.ReleaseRequest{Hold: hold, ByOperator: true})
			if err == nil {
				r.row("released " + hold)
				err = r.object(resp, map[string]any{"hold": hold})
			}
			if err != nil {
				return err
			}
		}
		r.forgetServed(ctx, args)
		return nil
	})
	root.AddCommand(cmd)
}
