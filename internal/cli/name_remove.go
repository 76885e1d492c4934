package cli

import (
	"context"

	"github.com/spf13/cobra"
)

func init() {
	cmd := &cobra.Command{
		Use:     "remove NAME",
		Short:   "Remove a name, and keep its snapshot",
		Long:    "Without its last name, a snapshot is deleted if it has expired, or if its namespace's retention rule does not keep it.",
		Example: `  tidemark name remove python:3.11`,
		Args:    cobra.ExactArgs(1),
	}
	change := changeName(cmd)
	newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, args []string) error {
		return change(ctx, r, args[0], "")
	})
	nameGroup.AddCommand(cmd)
}
