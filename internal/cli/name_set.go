package cli

import (
	"context"

	"github.com/spf13/cobra"
)

func init() {
	cmd := &cobra.Command{
		Use:   "set NAME SNAPSHOT",
		Short: "Point a name at a snapshot, atomically",
		Long: `Set makes a name, or moves it. Every command that takes a snapshot takes a name
too. A snapshot cannot be deleted while it has one.`,
		Example: `  tidemark name set python:latest $SNAPSHOT
  tidemark name set python:stable python:latest --expect $OLD_SNAPSHOT`,
		Args: cobra.ExactArgs(2),
	}
	change := changeName(cmd)
	newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, args []string) error {
		snapshot, err := r.Resolve(ctx, args[1])
		if err != nil {
			return err
		}
		return change(ctx, r, args[0], snapshot)
	})
	nameGroup.AddCommand(cmd)
}
