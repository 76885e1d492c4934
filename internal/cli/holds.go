package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	cmd := &cobra.Command{
		Use:     "holds",
		Short:   "List a holder's active holds",
		Example: `  tidemark holds --holder $HOLDER`,
		Args:    cobra.NoArgs,
	}
	r := newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, _ []string) error {
		r.heading("HOLD", "LAYER", "TOKEN")
		return printAll(&r.printer, r.host().Holds(ctx), func(h *api.Hold) []any {
			return []any{h.Id, h.Layer, h.Token}
		})
	})
	r.addHolderFlag(cmd)
	root.AddCommand(cmd)
}
