package cli

import (
	"cmp"
	"context"
	"os"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

func init() {
	cmd := &cobra.Command{
		Use:   "release HOLD...",
		Short: "End holds",
		Long: `Release ends holds. Layers that nothing else refers to are then deleted within
seconds. Releasing a hold twice is harmless.

A hold of another holder than yours is refused while that holder sends heartbeats.`,
		Example: `  tidemark release $HOLD
  tidemark holds --json | jq -r .id | xargs tidemark release     # all those of $TIDEMARK_HOLDER`,
		Args: cobra.MinimumNArgs(1),
	}
	holder := cmd.Flags().String("holder", "", "your own holder's `ID`, if you have one (default $TIDEMARK_HOLDER)")
	evenIfAlive := cmd.Flags().Bool("even-if-alive", false, "release them although their holder may still use them")
	newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, args []string) error {
		own, _ := ids.ParseHolder(cmp.Or(*holder, os.Getenv("TIDEMARK_HOLDER"))) // Without one, every hold is another's.
		topology, err := r.Raw().GetTopology(ctx, &api.GetTopologyRequest{Brief: true})
		if err != nil {
			return err
		}
		for _, hold := range args {
			id, _ := ids.ParseHold(hold) // The node refuses an invalid ID.
			forAnother := id.Holder != own.Number && !*evenIfAlive
			resp, err := r.Raw().Release(ctx, &api.ReleaseRequest{Hold: hold, ForAnother: forAnother, ForAnotherToken: ids.NewToken().String(), Durable: topology.IssuesTickets})
			if err == nil {
				r.row("released " + hold)
				err = r.object(resp, map[string]any{"hold": hold})
			}
			if err != nil {
				return err
			}
		}
		if dir, err := r.journalDir(ctx); err == nil { // Otherwise its files stay, which is safe.
			forgetServed(dir, args)
			r.endJournalsOf(ctx, dir, args)
		}
		return nil
	})
	root.AddCommand(cmd)
}
