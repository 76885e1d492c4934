package cli

import (
	"context"

	"github.com/spf13/cobra"
)

func init() {
	cmd := &cobra.Command{
		Use:     "remove NAME",
		Short:   "Remove a name, and keep its snapshot",
		Example: `  tidemark name remove python:3.11`,
		Args:    cobra.ExactArgs(1),
	}
	change := changeName(cmd)
	newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, args []string) error {
		return change(ctx, r, args[0], "")
	})
	nameGroup.AddCommand(cmd)
}
