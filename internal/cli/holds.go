package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"
)

func init() {
	cmd := &cobra.Command{
		Use:     "holds",
		Short:   "List a holder's active holds",
		Example: `  tidemark holds --holder $HOLDER`,
		Args:    cobra.NoArgs,
	}
	r := newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, _ []string) error { return listHolds(ctx, r, cmd.ErrOrStderr()) })
	r.addHolderFlag(cmd)
	root.AddCommand(cmd)
}

// holdsInDoubt follows a listing or a count of holds that may not be whole.
const holdsInDoubt = "It may have other holds, which it has yet to restore after an unclean stop; tidemark status names the holders that have not answered."

func listHolds(ctx context.Context, r *remote, notices io.Writer) error {
	r.heading("HOLD", "LAYER", "TOKEN")
	inDoubt := false
	for page, err := range r.host().HoldPages(ctx) {
		if err != nil {
			return err
		}
		inDoubt = inDoubt || len(page.ShardsInDoubt) > 0
		for _, hold := range page.Holds {
			r.row(hold.Id, hold.Layer, hold.Token)
			if err := r.object(hold, nil); err != nil {
				return err
			}
		}
	}
	if inDoubt {
		fmt.Fprintln(notices, "tidemark: this listing of the holder is not certain.", holdsInDoubt)
	}
	return nil
}
